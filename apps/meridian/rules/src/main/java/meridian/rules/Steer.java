package meridian.rules;

/**
 * A change to the {@link Releases}. One for a map that is no longer being built does nothing.
 *
 * @param turn for a {@link Begin}, the run at which its loader started
 */
public record Steer(Step step, long turn) {
  public Steer(Step step) {
    this(step, 0);
  }

  /** A write that only makes a run, and learns its number. */
  public static final Steer NOTHING = new Steer(new Nothing());

  /** What has happened. */
  public sealed interface Step {}

  /** A load takes a higher number than the last, and supersedes any other that started no later. */
  public record Begin(long map, long loader, int nextCell) implements Step {}

  /** The loader lives. */
  public record Beat(long map) implements Step {}

  /** The switch may come {@link Releases#NOTICE_RUNS} runs from now. */
  public record Notice(long map) implements Step {}

  /** Deletes a map whose loader can write no more, unless it has been switched to. */
  public record Abandon(long map) implements Step {}

  /** Abandons a map whose loader has not been heard from since this beat. */
  public record Lapse(long map, long beats) implements Step {}

  /** Deletes a retired map. */
  public record Forget(long map) implements Step {}

  /** An origin has changed. Only the rules of 0.6.0 send it. */
  public record Redefined() implements Step {}

  /** Says whether the served map's cells lie in their tiers. If not, all runs must be joint. */
  public record Dealt(boolean inTiers) implements Step {}

  public record Nothing() implements Step {}
}
