package meridian.top;

import blackboard.client.Match;
import blackboard.client.Space;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import meridian.index.load.Upload;
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.Names;
import meridian.rules.Times;
import meridian.rules.Weights;

/**
 * Plays runs on a cluster at a steady rate, and times each write until its run is announced. A
 * recording lasts only seconds, so the regions' changes are played forwards and then backwards,
 * again and again. The few rows for the top's own edges are left out.
 */
public final class ClusterReplay {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int WRITES_PER_SECOND = 50;
  private static final int WRITES_PER_LINE = 5 * WRITES_PER_SECOND;

  private record Outcome(long run, long nanos) {}

  private final Top top;
  private final Space space;
  private final PrintWriter out;

  /** The space must be empty, and the top as it was before the runs that are to be played. */
  public ClusterReplay(Top top, Space space, PrintWriter out) {
    this.top = top;
    this.space = space.within(PATIENCE);
    this.out = out;
  }

  /** Returns whether every arc has its first time again at the end. */
  public boolean measure(List<Recording.Run> runs, int updatesPerSecond, int leastSeconds) {
    var upload = new Upload(space.async()::write);
    top.rows().forEach(row -> upload.whole(List.of(row)));
    space.freshVersion();
    List<Change> lap = thereAndBack(runs);
    double lapSeconds = 2.0 * runs.size() * runs.getFirst().updates() / updatesPerSecond;
    long lapWrites = (long) Math.ceil(lapSeconds * WRITES_PER_SECOND);
    List<CompletableFuture<Outcome>> writes = new ArrayList<>();
    long due = System.nanoTime();
    for (int laps = 0; laps * lapSeconds < leastSeconds; laps++) {
      for (long i = 0; i < lapWrites; i++, due += 1_000_000_000 / WRITES_PER_SECOND) {
        LockSupport.parkNanos(due - System.nanoTime());
        int first = (int) (i * lap.size() / lapWrites);
        int end = (int) ((i + 1) * lap.size() / lapWrites);
        if (first < end) {
          writes.add(write(lap.subList(first, end), due));
        }
      }
    }
    report(writes.stream().map(CompletableFuture::join).toList());
    return space.freshVersion().parked() == 0
        && top.rows().stream().allMatch(row -> !(row instanceof Weights first) || isBack(first));
  }

  private CompletableFuture<Outcome> write(List<Change> changes, long dueNanos) {
    return space
        .async()
        .write(changes)
        .thenCompose(saved -> space.async().latestVersion(saved.version(), PATIENCE))
        .thenApply(seen -> new Outcome(seen.version(), System.nanoTime() - dueNanos));
  }

  private boolean isBack(Weights first) {
    Weights now = space.read(Match.of(Weights.class).at(Names.key(first.cell()))).orElseThrow();
    return Arrays.equals(now.up().narrow(), first.up().narrow())
        && Arrays.equals(now.down().narrow(), first.down().narrow());
  }

  private List<Change> thereAndBack(List<Recording.Run> runs) {
    Map<Long, Times> cliques = new HashMap<>();
    List<Change> there = new ArrayList<>();
    List<Change> back = new ArrayList<>();
    for (Change change : runs.stream().flatMap(run -> top.changesIn(run).stream()).toList()) {
      if (change.edit() instanceof Edit.Retimed news) {
        Times clique =
            cliques.computeIfAbsent(news.child(), child -> top.clique(change.cell(), child));
        there.add(change);
        back.add(new Change(change.cell(), news.inverse(clique)));
        cliques.put(news.child(), news.applyTo(clique));
      }
    }
    there.addAll(back.reversed());
    return there;
  }

  private void report(List<Outcome> outcomes) {
    out.println("from second   runs  p50 ms  p99 ms  worst ms");
    for (int first = 0; first < outcomes.size(); first += WRITES_PER_LINE) {
      print(
          String.valueOf(first / WRITES_PER_SECOND),
          outcomes.subList(first, Math.min(first + WRITES_PER_LINE, outcomes.size())));
    }
    print("last half", outcomes.subList(outcomes.size() / 2, outcomes.size()));
  }

  private void print(String when, List<Outcome> outcomes) {
    long[] millis = outcomes.stream().mapToLong(one -> one.nanos() / 1_000_000).sorted().toArray();
    out.printf(
        "%11s %6d %7d %7d %9d%n",
        when,
        outcomes.stream().mapToLong(Outcome::run).distinct().count(),
        millis[millis.length / 2],
        millis[millis.length * 99 / 100],
        millis[millis.length - 1]);
  }
}
