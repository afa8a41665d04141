package blackboard.core.channel;

import blackboard.core.ledger.Ledger;
import blackboard.core.progress.Due;
import blackboard.core.progress.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Guesses when a partition has all that earlier tiers will send it in a run, so that it can start
 * before the {@link Phase#ahead seal}. Each sender marks the end of its run on every channel that
 * it has lately used, and a receiver waits for those that marked the last one.
 *
 * <p>Nothing is stored or sent again. A mark that is missing costs the wait for the seal, and one
 * that is wrong lets tasks run twice on parts of their input.
 */
public final class EndMarks {
  private final int partition;
  private final Ledger ledger;
  private final Outgoing outgoing;

  /** By run, and then by sender. */
  private final NavigableMap<Long, Map<Integer, Message.Done>> heard = new TreeMap<>();

  private long markedRun = -1;

  public EndMarks(int partition, Ledger ledger, Outgoing outgoing) {
    this.partition = partition;
    this.ledger = ledger;
    this.outgoing = outgoing;
  }

  /** Tells the later tiers, once, that this partition has done its work of the present run. */
  public void mark() {
    long run = ledger.version();
    if (run == markedRun) return;
    markedRun = run;
    for (Due due : ledger.dues()) {
      if (ledger.isForLaterTier(due)) {
        outgoing.send(
            due.to(), new Message.Done(run, due.count(), ledger.keepsDueIn(run + 1, due)));
      }
    }
  }

  public void hear(int from, Message.Done done) {
    heard.computeIfAbsent(done.run(), _ -> new TreeMap<>()).put(from, done);
    heard.headMap(ledger.version() - 1).clear();
  }

  /** What this partition seems to be owed in a run, once all its usual senders have spoken. */
  public Optional<List<Due>> owedIn(long run) {
    Map<Integer, Message.Done> before = heard.get(run - 1);
    Map<Integer, Message.Done> now = heard.get(run);
    if (before == null || now == null) return Optional.empty();
    for (Map.Entry<Integer, Message.Done> last : before.entrySet()) {
      if (last.getValue().goesOn() && !now.containsKey(last.getKey())) return Optional.empty();
    }
    var dues = new ArrayList<Due>(now.size());
    now.forEach((from, done) -> dues.add(new Due(from, partition, done.chunks())));
    return Optional.of(dues);
  }
}
