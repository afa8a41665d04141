package meridian.osm;

import crosby.binary.Osmformat;
import java.util.Optional;

/**
 * Tells whether a PBF file seems to stop early. The format has no mark for its end, but writers put
 * the relations last, and begin a new block when one is full.
 */
final class PbfEnding {
  /** Writers also end a block as it nears 16 MiB, which the format advises, or twice that. */
  private static final int FULL_BYTES = 15 << 20;

  private Osmformat.PrimitiveBlock last = Osmformat.PrimitiveBlock.getDefaultInstance();
  private int fullestBefore;
  private int inLastBlock;
  private boolean hasRelations;

  void count(Osmformat.PrimitiveBlock block) {
    fullestBefore = Math.max(fullestBefore, inLastBlock);
    inLastBlock = 0;
    last = block;
    for (Osmformat.PrimitiveGroup group : block.getPrimitivegroupList()) {
      hasRelations |= group.getRelationsCount() > 0;
      inLastBlock +=
          group.getNodesCount()
              + group.getDense().getIdCount()
              + group.getWaysCount()
              + group.getRelationsCount();
    }
  }

  Optional<String> signOfACut() {
    if (!hasRelations) return Optional.of("has no relations");
    return inLastBlock == fullestBefore || last.getSerializedSize() >= FULL_BYTES
        ? Optional.of("ends with a full block")
        : Optional.empty();
  }
}
