package blackboard.core.room;

/** How short of room a channel's receiver is. It accepts every chunk, so senders must hold back. */
public enum Pressure {
  NONE,
  /**
   * A sender that has room itself sends only completions' small outputs, and triggers on trial. One
   * that has none only passes tuples on.
   */
  NO_SPARE,
  /** It gets only a few small triggers, on trial. */
  NO_ROOM
}
