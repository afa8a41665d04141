package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Ledger;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;

/** Asks the coordinator how far the runs have come, for calls that cannot go by the last news. */
final class RunInquiry {
  private static final long ASK_AGAIN_MILLIS = 200;

  private final Context context;
  private final Ledger ledger;
  private final Outgoing outgoing;
  private long neededQuestion;
  private long askedQuestion;
  private long askedMillis;
  private long answeredQuestion;
  private long namedRun = Long.MIN_VALUE;
  private long finishedRun = Long.MIN_VALUE;

  RunInquiry(Context context, long term, Ledger ledger, Outgoing outgoing) {
    this.context = context;
    this.ledger = ledger;
    this.outgoing = outgoing;
    askedQuestion = Signal.beforeQuestionsOf(term);
  }

  /** The number of a question that has yet to be sent. */
  long ask() {
    neededQuestion = askedQuestion + 1;
    return neededQuestion;
  }

  boolean isAnswered(long question) {
    return question <= answeredQuestion;
  }

  /** No write had a later run when the last answered question was asked. */
  long namedRun() {
    return namedRun;
  }

  /** No client had been told of a later run's end by then. */
  long finishedRun() {
    return finishedRun;
  }

  void hear(Signal.ThisRun answer, Phase ofLastTier) {
    // A deposed leader may get the answer to its successor's question.
    if (answer.question() <= askedQuestion) {
      answeredQuestion = Math.max(answeredQuestion, answer.question());
      finishedRun = Math.max(finishedRun, ofLastTier.closed());
      // The first tier learns its writes' runs from the cuts.
      if (context.tier > 0) namedRun = Math.max(namedRun, answer.run());
    }
  }

  /** Sends the open question, and returns when to do so again. */
  long send() {
    if (isAnswered(neededQuestion)) {
      return Long.MAX_VALUE;
    }
    if (neededQuestion > askedQuestion || context.clockMillis >= askedMillis + ASK_AGAIN_MILLIS) {
      askedQuestion = neededQuestion;
      askedMillis = context.clockMillis;
      outgoing.signal(0, ledger.phase(), new Signal.WhichRun(askedQuestion));
    }
    return askedMillis + ASK_AGAIN_MILLIS;
  }
}
