package blackboard.core.progress;

/**
 * A channel with <i>deferred</i> chunks: those for a later stage or tier. No stage's end waits for
 * them. Their receiver starts no task in its next stage until it has accepted them.
 *
 * @param count how many chunks the sender had committed on the channel, with the last of those
 */
public record Due(int from, int to, long count) {
  /** Whether a receiver that has accepted so much has all these chunks. */
  boolean isMetBy(Due accepted) {
    return from == accepted.from && to == accepted.to && count <= accepted.count;
  }
}
