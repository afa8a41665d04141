package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Out;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.api.Table;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.BiConsumer;

/**
 * Retires a replaced map's cells, and later deletes them, a few in each run. The {@link Gates} have
 * silenced them already, so nothing waits for this but memory.
 */
public final class Dismantler {
  private static final Duration REST = Duration.ofMillis(200);

  /** These are four or five subtrees, each of which takes its partition a few milliseconds. */
  private static final int LEAST_CELLS_PER_RUN = 256;

  /** A map that would need more runs than this has enough partitions to take more at once. */
  private static final int MOST_RUNS = 2048;

  /** What a pass over the roster does. Cells are deleted first, which makes room for the rest. */
  public enum Pass {
    RETIRE_CELLS,
    DELETE_CELLS,
    DELETE_KEYS
  }

  /**
   * How far a pass has come.
   *
   * @param retired how many cells of this part of the roster it has retired
   * @param perRun how many cells or keys one run may take
   * @param left how many of those this run has left
   */
  public record Dismantling(long map, Pass pass, long part, int retired, int perRun, int left) {
    Dismantling at(Pass nextPass, long nextPart) {
      return new Dismantling(map, nextPass, nextPart, 0, perRun, left);
    }

    Dismantling after(int count) {
      return new Dismantling(map, pass, part, retired + count, perRun, left - count);
    }

    Dismantling rested() {
      return new Dismantling(map, pass, part, retired, perRun, perRun);
    }
  }

  private final Bag<Long, Dismantling> steps;
  private final Table<Long, Roster> rosters;
  private final Bag<Long, Chore> chores;
  private final Bag<Long, Erase> erasures;
  private final BiConsumer<long[], Out> cellDeleter;

  Dismantler(
      Bag<Long, Dismantling> steps,
      Table<Long, Roster> rosters,
      Bag<Long, Chore> chores,
      Bag<Long, Erase> erasures,
      BiConsumer<long[], Out> cellDeleter) {
    this.steps = steps;
    this.rosters = rosters;
    this.chores = chores;
    this.erasures = erasures;
    this.cellDeleter = cellDeleter;
  }

  /** How many cells a release may work on in one run, where a map like this one is served. */
  public static int cellsPerRun(Catalog served) {
    return Math.max(
        LEAST_CELLS_PER_RUN, (Names.number(served.root()) - served.firstCell()) / MOST_RUNS);
  }

  void define(Rules rules) {
    rules
        .rule("dismantle map", steps)
        .when(step -> step.left() > 0)
        .with(rosters.rows())
        .fire(this::advance);
    rules
        .rule("rest from dismantling", steps)
        .when(step -> step.left() == 0)
        .after(REST)
        .fire((step, out) -> out.emit(steps, step.rested()));
  }

  /** It begins with a rest, since the switch's own run has enough to do. */
  void retire(long map, Catalog served, Out out) {
    out.emit(steps, new Dismantling(map, Pass.RETIRE_CELLS, 0, 0, cellsPerRun(served), 0));
  }

  void delete(long map, Catalog served, Out out) {
    out.emit(steps, new Dismantling(map, Pass.DELETE_CELLS, 0, 0, cellsPerRun(served), 0).rested());
  }

  private void advance(Dismantling step, Rows<Roster> parts, Out out) {
    Iterator<Roster> rest = parts.range(step.part(), Long.MAX_VALUE).iterator();
    if (rest.hasNext()) {
      Roster roster = rest.next();
      int count =
          switch (step.pass()) {
            case RETIRE_CELLS -> retireCells(step, roster, out);
            case DELETE_CELLS -> deleteCells(step, roster, parts, out);
            case DELETE_KEYS -> deleteKeys(step, roster, parts, out);
          };
      Dismantling next = step.after(count);
      out.emit(steps, next.left() == 0 ? next : next.at(step.pass(), roster.part() + 1));
    } else if (step.pass() == Pass.DELETE_CELLS) {
      out.emit(steps, step.at(Pass.DELETE_KEYS, 0));
    } else if (step.pass() == Pass.DELETE_KEYS) {
      out.emit(erasures, new Erase(Catalog.spareKey(step.map())));
    }
  }

  private int retireCells(Dismantling step, Roster roster, Out out) {
    long[] cells = Arrays.stream(roster.cells()).skip(step.retired()).limit(step.left()).toArray();
    for (long cell : cells) {
      out.emit(chores, new Chore(cell, new Chore.Retire()));
    }
    return cells.length;
  }

  /** The roster shrinks by more than the deletion takes, so that it works in a full space. */
  private int deleteCells(Dismantling step, Roster roster, Rows<Roster> parts, Out out) {
    long[] cells = roster.cells();
    int kept = Math.max(0, cells.length - step.left());
    cellDeleter.accept(Arrays.copyOfRange(cells, kept, cells.length), out);
    parts.put(Roster.of(roster.map(), roster.part(), Arrays.copyOf(cells, kept), roster.keys()));
    return cells.length - kept;
  }

  /** The catalog goes last, since it keeps later maps from taking this one's cell numbers. */
  private int deleteKeys(Dismantling step, Roster roster, Rows<Roster> parts, Out out) {
    long[] keys = roster.keys();
    int kept = Math.max(0, keys.length - step.left());
    Arrays.stream(keys, kept, keys.length)
        .filter(key -> key != Catalog.spareKey(roster.map()))
        .forEach(key -> out.emit(erasures, new Erase(key)));
    if (kept == 0) {
      parts.remove(roster.part());
    } else {
      parts.put(Roster.of(roster.map(), roster.part(), roster.cells(), Arrays.copyOf(keys, kept)));
    }
    return keys.length - kept;
  }
}
