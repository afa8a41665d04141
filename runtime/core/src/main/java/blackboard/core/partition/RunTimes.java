package blackboard.core.partition;

import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Ledger;
import blackboard.core.progress.OtherLeaders;
import blackboard.core.progress.Signal;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a run one time in all tiers: that at which the coordinator began it. A later tier enters
 * the run some time afterwards, and asks only if a timer or a lease may have ended in between.
 *
 * <p>The answer is the time of asking less the run's age at the answer, so a slow message only
 * makes it early. journal/a-run-has-one-time.md has the reasons.
 */
final class RunTimes {
  private static final long ASK_AGAIN_MILLIS = 200;

  /** One clock may gain a part in so many on another. */
  private static final long DRIFT_PARTS = 100;

  private final Context context;
  private final Ledger ledger;
  private final OtherLeaders others;

  /** At the coordinator, when it began the runs that some tier has yet to end. */
  private final NavigableMap<Long, Long> begunMillis = new TreeMap<>();

  private Signal.@Nullable WhenBegun asked;
  private Signal.@Nullable BegunAt answer;

  RunTimes(Context context, Ledger ledger, OtherLeaders others) {
    this.context = context;
    this.ledger = ledger;
    this.others = others;
  }

  void runAdmitted() {
    if (context.partition == 0) {
      begunMillis.headMap(ledger.standing().phases().getLast().version()).clear();
      begunMillis.put(ledger.version(), context.clockMillis);
    }
  }

  /**
   * The partition's clock stood still before this leader, so a predecessor's run has no known age.
   * What is in doubt then waits for a later run.
   */
  void answer(int from, Signal.WhenBegun question) {
    Long begun = begunMillis.get(question.run());
    long millis = 0;
    if (begun != null) {
      long ageMillis = context.nowMillis() + 1 - begun;
      millis = question.askedMillis() - ageMillis - ageMillis / DRIFT_PARTS;
    }
    others.signal(from, ledger.phase(), new Signal.BegunAt(question.run(), millis));
  }

  void hear(Signal.BegunAt heard) {
    if (heard.run() == ledger.version()) {
      answer = heard;
    }
  }

  /** Takes up an answer, at the start of a batch. */
  void settle() {
    if (answer != null && answer.run() == ledger.version() && ledger.lacksRunTime()) {
      ledger.setRunTime(answer.millis());
    }
    answer = null;
  }

  /** Asks for the present run's time, and returns when to do so again. */
  long ask() {
    if (asked == null
        || asked.run() != ledger.version()
        || context.clockMillis >= asked.askedMillis() + ASK_AGAIN_MILLIS) {
      asked = new Signal.WhenBegun(ledger.version(), context.nowMillis());
      others.signal(0, ledger.phase(), asked);
    }
    return asked.askedMillis() + ASK_AGAIN_MILLIS;
  }
}
