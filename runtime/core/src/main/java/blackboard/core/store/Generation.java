package blackboard.core.store;

import org.jspecify.annotations.Nullable;

/**
 * The changes that one store makes between two forks. It owns the pages and arrays that it makes,
 * and may change those in place. Generations are numbered along a line of forks, so the number of a
 * part's maker tells which earlier states have that part.
 */
final class Generation implements Parts {
  final long number;
  private final int regionBytes;

  /** An ended generation has none, since its pages would keep the list alive. */
  private @Nullable Dropped dropped;

  Generation(long number, int regionBytes, Dropped dropped) {
    this.number = number;
    this.regionBytes = regionBytes;
    this.dropped = dropped;
  }

  /** Notes that the store no longer has a part. One that it made itself is only garbage. */
  void drop(long birth, long bytes) {
    if (birth < number && dropped != null) {
      dropped.add(birth, bytes);
    }
  }

  /** It drops each part that it is shown. */
  @Override
  public void visit(Object part, long birth, long bytes) {
    drop(birth, bytes);
  }

  /** The heap that a large row's array takes. */
  long rowBytes(int length) {
    return Parts.arrayBytes(length, 1) + Waste.of(length, regionBytes);
  }

  void end() {
    dropped = null;
  }
}
