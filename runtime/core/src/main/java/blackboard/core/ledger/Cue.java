package blackboard.core.ledger;

/** What an entry tells the followers that practise. No state depends on it. */
public record Cue(long leadersMicros) {
  public static final Cue NONE = new Cue(-1);

  /** The state after this entry holds a stage's tasks, of which none has run. */
  public static final Cue SAMPLE = new Cue(0);

  /** The last sample's run has ended, and its leader worked on it for so long. */
  public static Cue took(long nanos) {
    return new Cue(Math.max(1, nanos / 1000));
  }

  public boolean endsSample() {
    return leadersMicros > 0;
  }
}
