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
  /** Senders may be so many runs ahead, and have told a leader's predecessor. */
  private static final int UNSURE_RUNS = 4;

  private final int partition;
  private final Ledger ledger;
  private final Outgoing outgoing;

  /** By run, and then by sender. */
  private final NavigableMap<Long, Map<Integer, Message.Done>> heard = new TreeMap<>();

  private final long firstRun;
  private long markedRun = -1;

  public EndMarks(int partition, Ledger ledger, Outgoing outgoing) {
    this.partition = partition;
    this.ledger = ledger;
    this.outgoing = outgoing;
    firstRun = ledger.version();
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
    // One to which nobody sends need not wait. A new leader cannot tell that from marks it missed.
    if (!heard.containsKey(run - 1) && run <= firstRun + UNSURE_RUNS) return Optional.empty();
    Map<Integer, Message.Done> before = heard.getOrDefault(run - 1, Map.of());
    Map<Integer, Message.Done> now = heard.getOrDefault(run, Map.of());
    for (Map.Entry<Integer, Message.Done> last : before.entrySet()) {
      if (last.getValue().goesOn() && !now.containsKey(last.getKey())) return Optional.empty();
    }
    var dues = new ArrayList<Due>(now.size());
    now.forEach((from, done) -> dues.add(new Due(from, partition, done.chunks())));
    return Optional.of(dues);
  }

  /** How many chunks it has accepted from each that has marked the present run. */
  public List<Due> accepted() {
    return heard.getOrDefault(ledger.version(), Map.of()).keySet().stream()
        .map(from -> new Due(from, partition, ledger.accepted(from)))
        .toList();
  }
}
