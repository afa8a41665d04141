package meridian.rules.transit;

import java.util.List;
import java.util.Optional;

/**
 * One request of a real-time feed. It is one tuple, so that all of it shows in the same run.
 *
 * @param feed a hash of the feed's name
 * @param isFull whether it replaces all that the feed has said
 * @param savedMillis by the nodes' clock
 */
public record Message(
    long feed, boolean isFull, long savedMillis, int ttlSeconds, List<Entity> entities) {
  /**
   * It replaces what the feed has said under the same id.
   *
   * @param id a hash of the feed's own id for it
   * @param report empty if the entity is deleted
   */
  public record Entity(long id, Optional<TripReport> report) {}

  public Message with(List<Entity> others) {
    return new Message(feed, isFull, savedMillis, ttlSeconds, others);
  }

  /** What follows this one's entities adds to them. */
  Message sequel() {
    return new Message(feed, false, savedMillis, ttlSeconds, List.of());
  }
}
