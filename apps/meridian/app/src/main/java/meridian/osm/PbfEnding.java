package meridian.osm;

import crosby.binary.Osmformat;
import java.util.Optional;

/**
 * Tells whether a PBF file seems to stop early. The format has no mark for its end, but writers put
 * the relations last, and begin a new block when one is full.
 */
final class PbfEnding {
  private int fullestBefore;
  private int inLastBlock;
  private boolean hasRelations;

  void count(Osmformat.PrimitiveBlock block) {
    fullestBefore = Math.max(fullestBefore, inLastBlock);
    inLastBlock = 0;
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
    return inLastBlock == fullestBefore ? Optional.of("ends with a full block") : Optional.empty();
  }
}
