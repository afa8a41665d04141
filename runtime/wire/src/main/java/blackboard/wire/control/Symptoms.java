package blackboard.wire.control;

import blackboard.wire.codec.Since;
import java.util.List;

/**
 * What one node sees of trouble that leaves every group with its leader and its replicas.
 *
 * @param presentMillis for how long it has taken part, since it started or was last unfit
 */
@Since(value = 5, anyLevel = true)
public record Symptoms(long presentMillis, List<BadLink> links, List<AwaitedRun> runs) {
  /** A node of 0.4.0 can tell no more than this. */
  public static final Symptoms UNKNOWN = new Symptoms(Long.MAX_VALUE, List.of(), List.of());

  /**
   * A link to another node that does not work as it should.
   *
   * @param cut whether nothing passes; otherwise beats do, and some of the rest is lost
   * @param why what was seen of it, in words for a user
   */
  @Since(value = 5, anyLevel = true)
  public record BadLink(int peer, boolean cut, String why) {
    public String state() {
      return cut ? "cut" : "lossy";
    }
  }

  /**
   * The oldest run whose end a leader here waits for.
   *
   * @param millis the time since that leader first had work for it, or saw it begin; 0 if it waits
   *     for none
   * @param why what it waits for, in words for a user; empty if the wait is short or unexplained
   */
  @Since(value = 5, anyLevel = true)
  public record AwaitedRun(String space, int partition, long run, long millis, String why) {}
}
