package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.api.Table;
import java.util.List;

/**
 * Keeps a retry from losing what was parked when its map was replaced.
 *
 * <p>The rules drop what comes for a replaced map, since its service writes it again. But a write
 * that was parked at the switch has been acknowledged. It is <i>stranded</i>: too late for the new
 * map, where it could undo newer ones. So each rule on a write's way {@linkplain #report reports}
 * its retries to one key, where a stranded one is parked again until a loader lists it.
 */
public final class Stranding {
  /** In the last tier, to which every task may emit. */
  public static final long KEY = AddedEdges.KEY;

  /** A replaced map that may still have parked tasks. The loader that lists them removes this. */
  public record Unsettled(long map, int firstCell, long root, long lastRun) {
    public static Unsettled of(Catalog old, long lastRun) {
      return new Unsettled(old.map(), old.firstCell(), old.root(), lastRun);
    }

    public boolean owns(Work work) {
      return switch (work) {
        case OfCell it -> Names.number(it.cell) >= firstCell && it.cell <= root;
        case OfIncident it -> it.report.map() == map;
        case OfOrigin it -> it.define.map() == map;
        case OfHandOver _ -> true;
      };
    }
  }

  /** Brings that row from the switch, whose task has all the inputs that it may have. */
  public record Replaced(Unsettled old) {}

  /** A copy of what a retried task consumed. */
  public record Retried(long run, Work work) {}

  /** What a task had to do. */
  public sealed interface Work {}

  /** Changes for a cell, or that it passes on to the next map. */
  public record OfCell(long cell, List<Change> changes) implements Work {}

  public record OfIncident(IncidentReport report) implements Work {}

  public record OfOrigin(Define define) implements Work {}

  /** It holds no write, but without it the next map's cells may not match the incidents. */
  public record OfHandOver() implements Work {}

  private final Table<Long, Unsettled> unsettled;
  private final Bag<Long, Replaced> replacements;
  private final Bag<Long, Retried> retries;

  Stranding(Rules rules, Keys<Long> sums) {
    unsettled = rules.table(Unsettled.class, sums, _ -> KEY, Unsettled::map);
    replacements = rules.bag(Replaced.class, sums, _ -> KEY);
    retries =
        rules
            .bag(Retried.class, sums, _ -> KEY)
            .neverDiscard("it may hold acknowledged writes. 'meridian load --replace' lists them");
  }

  void define(Rules rules) {
    rules
        .rule("note replaced map", replacements)
        .with(unsettled.rows())
        .fire((replaced, maps, _) -> maps.put(replaced.old));
    rules
        .rule("check retry", retries)
        .stage(_ -> Releasing.LAST_STAGE)
        .with(unsettled.rows())
        .fire((retried, maps, _) -> check(retried, maps));
  }

  void noteSwitch(Catalog old, Out out) {
    out.emit(replacements, new Replaced(Unsettled.of(old, out.run())));
  }

  /** For a task of which {@link Out#retried} is true. */
  void report(Work work, Out out) {
    out.emit(retries, new Retried(out.run(), work));
  }

  /** A retry in the switch's own run came before it. */
  private static void check(Retried retried, Rows<Unsettled> maps) {
    for (Unsettled old : maps) {
      if (retried.run != old.lastRun && old.owns(retried.work)) {
        throw new IllegalStateException(
            "the map was replaced while this task was parked, so no retry can apply it; 'meridian load --replace' lists its rows as leftovers");
      }
    }
  }
}
