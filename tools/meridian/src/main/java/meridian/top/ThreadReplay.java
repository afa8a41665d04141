package meridian.top;

import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.Names;
import meridian.rules.Shape;

/** Plays runs one task after the other, and reports the time of each level's tasks. */
public final class ThreadReplay extends Top {
  private static final class Level {
    final Map<Long, Long> nanosByCell = new HashMap<>();
    long tasks;
    long sentEntries;
    long sentBytes;
    long entries;

    /** The longest task of this run, and the sum of those of the earlier runs. */
    long longestNanos;

    long chainNanos;
  }

  private final Map<Integer, Level> levels = new TreeMap<>();

  /** With more than one core, it reports the time that passes, and not the processor's. */
  public ThreadReplay(int cores) {
    if (cores > 1) {
      crew = new Helpers(cores - 1);
    }
  }

  public void measure(List<Recording.Run> runs, PrintWriter out) {
    levels.clear();
    long[] chains = new long[runs.size()];
    for (int i = 0; i < chains.length; i++) {
      play(runs.subList(i, i + 1));
      for (Level level : levels.values()) {
        chains[i] += level.longestNanos;
        level.chainNanos += level.longestNanos;
        level.longestNanos = 0;
      }
    }
    out.printf("The mean of %d runs of %,d updates:%n", chains.length, runs.getFirst().updates());
    out.println("level  tasks      ms  longest ms  own, boundary  entries changed  sent up KB");
    levels.forEach((number, level) -> print(number, level, chains.length, out));
    Arrays.sort(chains);
    out.printf(
        "The chain of longest tasks: mean %.0f ms, median %.0f, worst %.0f. All tasks: %.0f ms.%n%n",
        Arrays.stream(chains).average().orElseThrow() / 1e6,
        (double) chains[chains.length / 2] / 1e6,
        (double) chains[chains.length - 1] / 1e6,
        levels.values().stream().mapToDouble(ThreadReplay::millis).sum() / chains.length);
  }

  private static double millis(Level level) {
    return level.nanosByCell.values().stream().mapToDouble(Long::doubleValue).sum() / 1e6;
  }

  private void print(int number, Level level, double runs, PrintWriter out) {
    Shape slowest =
        shape(
            level.nanosByCell.keySet().stream()
                .max(Comparator.comparing(level.nanosByCell::get))
                .orElseThrow());
    out.printf(
        "%5d %6.1f %7.1f %11.1f %6d, %6d %15.1f%% %11.0f%n",
        number,
        (double) level.tasks / runs,
        millis(level) / runs,
        (double) level.chainNanos / 1e6 / runs,
        slowest.own(),
        slowest.vertices().length - slowest.own(),
        100 * (double) level.sentEntries / (double) Math.max(1, level.entries),
        (double) level.sentBytes / 1024 / runs);
  }

  private Level levelOf(long cell) {
    return levels.computeIfAbsent(Names.level(cell), _ -> new Level());
  }

  @Override
  protected void fired(Object trigger, long nanos) {
    long cell = ((Change) trigger).cell();
    Shape shape = shape(cell);
    Level level = levelOf(cell);
    level.tasks++;
    level.entries += (long) (shape.vertices().length - shape.own()) * (shape.real() - shape.own());
    level.nanosByCell.merge(cell, nanos, Long::sum);
    level.longestNanos = Math.max(level.longestNanos, nanos);
  }

  @Override
  protected void sent(Object tuple, int bytes) {
    if (tuple instanceof Change change
        && change.edit() instanceof Edit.Retimed news
        && has(news.child())) {
      levelOf(news.child()).sentEntries += news.count();
      levelOf(news.child()).sentBytes += bytes;
    }
  }
}
