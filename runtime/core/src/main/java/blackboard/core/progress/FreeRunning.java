package blackboard.core.progress;

/**
 * A space whose rules fire at once. It leaves a version only when a reader wants it, and closes it
 * when the chunks that were sent in it have all arrived. The end is found by a numbered question,
 * for which nothing is logged.
 */
final class FreeRunning implements Protocol {
  /** The rest of a question's number is the term, so that no two leaders ask the same. */
  private static final int QUESTION_BITS = 36;

  private long wantedVersion = -1;
  private long lastQuestion;
  private long wantedQuestion;
  private boolean asking;

  FreeRunning(long term) {
    lastQuestion = term << QUESTION_BITS;
  }

  @Override
  public Goal fresh(Phase phase) {
    wantedVersion = Math.max(wantedVersion, phase.version());
    return new Goal.Version(phase.version());
  }

  /** A deposed leader gets no answer to a question that is yet to be asked. */
  @Override
  public Goal end(Phase phase) {
    wantedQuestion = lastQuestion + 1;
    return new Goal.Quiet(wantedQuestion);
  }

  /** One question at a time, or a stream of awaits would keep any from being answered. */
  @Override
  public long ask(boolean endAwaited, boolean answered) {
    if (endAwaited && wantedQuestion > lastQuestion && (answered || !asking)) {
      lastQuestion++;
    }
    asking = endAwaited;
    return asking ? lastQuestion : Signal.NO_QUESTION;
  }

  @Override
  public Phase next(Phase phase, Report report) {
    Phase next = report.late().isZero() ? phase.closing(phase.version() - 1) : phase;
    boolean opens = !isUnderWay(next) && wantedVersion >= phase.version();
    return opens ? next.nextVersion(0) : next;
  }

  @Override
  public Ending ending(Phase phase, Report report) {
    return new Ending(phase.version() - 1, report.parkedBefore());
  }

  @Override
  public boolean isUnderWay(Phase phase) {
    return phase.closed() < phase.version() - 1;
  }

  @Override
  public String describe(Phase phase) {
    return "";
  }
}
