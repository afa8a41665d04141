package blackboard.core.progress;

import static blackboard.core.progress.Signal.NO_QUESTION;

/**
 * Shows readers that the last run is still fresh, so that they need no empty one. It asks every
 * partition a question, as an await does where rules fire at once, and nothing is logged. A write
 * that was acknowledged before the question is in a run, or has its partition ask for one.
 *
 * <p>A question stays until all have answered it, and no run begins meanwhile. None could end
 * without all of them either. See journal/fresh-without-a-run.md.
 */
final class RollCall {
  /** The newest run that a reader waits for, unless an answer shows that it would be empty. */
  private long wishedRun = -1;

  private long wantedQuestion = NO_QUESTION;
  private long open = NO_QUESTION;

  /** The reader's question must be one that has yet to be asked. */
  Goal wish(long run, long question) {
    wishedRun = run;
    wantedQuestion = question;
    return new Goal.Unchanged(run, question);
  }

  /** Whether a reader still waits for this run, or for word that it is not needed. */
  boolean awaits(long run) {
    return wishedRun >= run;
  }

  /** Notes that the space was at rest in all the answers to a question. */
  void rested(long question) {
    if (question >= wantedQuestion) {
      wishedRun = -1;
    }
  }

  void begin(long question) {
    open = question;
  }

  void end() {
    open = NO_QUESTION;
  }

  /** The one that is being asked, or {@link Signal#NO_QUESTION}. */
  long question() {
    return open;
  }
}
