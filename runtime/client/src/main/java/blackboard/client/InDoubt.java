package blackboard.client;

import java.util.List;
import java.util.Optional;

/**
 * The tuples that were taken, and whose takers never confirmed that they arrived.
 *
 * @param tuples some of them
 */
public record InDoubt(long total, List<Item> tuples) {
  /**
   * One tuple in doubt.
   *
   * @param id names it to {@link Space#returnInDoubt} and {@link Space#discardInDoubt}
   * @param tuple a {@link Parked.Unreadable} if the program's record no longer accepts it
   * @param ageMillis about how long ago it was taken
   * @param reachedNobody whether its taker has said so since
   * @param obstacle why it cannot go back, if it cannot
   */
  public record Item(
      String id,
      int partition,
      String type,
      Record tuple,
      long ageMillis,
      boolean reachedNobody,
      Optional<String> obstacle) {}

  /** How many tuples a call has returned or discarded, and how many could not go back. */
  public record Resolved(long count, long left) {}
}
