package blackboard.core.partition;

import blackboard.core.ledger.Ledger;
import blackboard.core.progress.OtherLeaders;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** At the coordinator, tells others which run their writes must join, and which has finished. */
final class RunQuestions {
  private final Ledger ledger;
  private final OtherLeaders others;

  /** By the run that will be the answer, each partition's newest question. */
  private final NavigableMap<Long, Map<Integer, Long>> open = new TreeMap<>();

  RunQuestions(Ledger ledger, OtherLeaders others) {
    this.ledger = ledger;
    this.others = others;
  }

  /** A deposed coordinator would name too early a run. */
  void hear(int from, Signal.WhichRun asked) {
    others.whenConfirmed(() ->
        open.computeIfAbsent(ledger.phase().nextRun(), _ -> new TreeMap<>())
            .merge(from, asked.question(), Math::max));
  }

  /** Names a run only once no partition of the first tier can give a write an earlier one. */
  void answer(boolean cutHasPassed) {
    long newest = ledger.phase().nextRun() - (cutHasPassed ? 0 : 1);
    while (!open.isEmpty() && open.firstKey() <= newest) {
      Phase ofLastTier = ledger.standing().phases().getLast();
      var ofRun = open.pollFirstEntry();
      ofRun
          .getValue()
          .forEach((to, question) ->
              others.signal(to, ofLastTier, new Signal.ThisRun(question, ofRun.getKey())));
    }
  }
}
