package blackboard.core.partition;

/** What the leaders of a space's partitions tell each other. Any may be lost, late or repeated. */
sealed interface Message {
  /** A message as it travels, with its sender's phase. */
  record Mail(Phase phase, Message message) {}

  /**
   * A channel's encoded {@link Chunk}, numbered from 0.
   *
   * @param committed how many chunks its sender has committed from the opposite channel, at least
   */
  record Data(long sequence, byte[] chunk, long committed) implements Message {}

  /**
   * How many chunks the receiver has committed, and how many it holds in all.
   *
   * @param resend whether the sender should go on from {@code held}, since later ones were lost
   */
  record Ack(long committed, long held, boolean resend, Pressure pressure) implements Message {}

  /** Asks for an {@link Ack}, having sent this many chunks. */
  record Poke(long sent) implements Message {}

  /**
   * Goes down the tree of partitions with a new phase or question.
   *
   * @param question while somebody waits for a free-running space to finish, a number that the
   *     space has never used for an earlier question; otherwise {@link Reporter#NO_QUESTION}
   * @param again whether to report even if nothing has changed
   */
  record Probe(long question, boolean again) implements Message {}

  /** Goes up. If the report is current, it is only of states from after the question was asked. */
  record Answer(long question, Report report) implements Message {}

  /**
   * Committed facts about a partition and all below it.
   *
   * @param current whether all of them have reported the sender's phase
   * @param quiet whether none of them had anything to do when it reported
   * @param nextStage the lowest stage that is not open and has tasks, or {@link #RULE_PAUSED}
   * @param wantsRun whether something waits for the next run
   * @param waitsFor why they are not current or not quiet, in words for a user
   */
  record Report(
      boolean current,
      Balance late,
      boolean quiet,
      Balance unsettled,
      int nextStage,
      boolean wantsRun,
      long parked,
      String waitsFor) {
    /** Comes before every stage: a paused rule has a trigger, so nothing may open or end. */
    static final int RULE_PAUSED = Integer.MIN_VALUE;
  }
}
