package blackboard.program;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import blackboard.wire.space.SpaceSpec;
import java.util.Arrays;
import java.util.List;

/**
 * The bags that a backup's program has left out, and whose tasks may be discarded. A restored space
 * has no earlier programs to ask, so this follows the layout of its first revision.
 */
@Since(6)
public record DiscardableBags(List<Integer> types) {
  private static final Codec<DiscardableBags> CODEC = Codec.of(DiscardableBags.class);

  public static DiscardableBags of(SpaceSpec spec) {
    byte[] all = spec.layout();
    int start = Layout.decode(all).encode().length;
    return start >= all.length
        ? new DiscardableBags(List.of())
        : CODEC.decode(Arrays.copyOfRange(all, start, all.length));
  }

  public byte[] encodeAfter(Layout layout) {
    return types.isEmpty()
        ? layout.encode()
        : AddedFields.join(layout.encode(), CODEC.encode(this));
  }
}
