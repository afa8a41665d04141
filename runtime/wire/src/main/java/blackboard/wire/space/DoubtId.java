package blackboard.wire.space;

import blackboard.wire.codec.Since;

/** Names a tuple in doubt within its partition. Those of older takes come first. */
@Since(7)
public record DoubtId(long take, long index) {
  public static final DoubtId FIRST = new DoubtId(0, 0);
  public static final DoubtId LAST = new DoubtId(Long.MAX_VALUE, Long.MAX_VALUE);

  public DoubtId next() {
    return new DoubtId(take, index + 1);
  }

  public DoubtId previous() {
    return new DoubtId(take, index - 1);
  }
}
