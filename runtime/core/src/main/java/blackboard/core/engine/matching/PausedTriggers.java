package blackboard.core.engine.matching;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.core.engine.tuples.UserCode;
import blackboard.core.engine.tuples.WrittenWhilePaused;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.RuleDef;
import blackboard.program.TupleType;
import java.util.ArrayDeque;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a paused rule holds a trigger: one that its {@code when} accepts, that is due, and
 * that is neither parked nor leased. Such rules have no tasks, so it keeps one tuple as a witness,
 * and searches for another only when that has gone.
 */
public final class PausedTriggers {
  private static final int ROWS_PER_STEP = 256;
  private static final long NEVER = Long.MAX_VALUE;

  private final Store store;
  private final TypePlan plan;
  private final PriorClaims claims;

  /** When a rule may fire for a tuple. It runs user code. */
  private final ToLongBiFunction<RuleDef, Parcel> dueMillis;

  private final ArrayDeque<TupleType> toSearch = new ArrayDeque<>();
  private @Nullable Row searchFrom;
  private @Nullable Parcel witness;

  /** No tuple that has been looked at comes due before this. */
  private long nextDueMillis = NEVER;

  private long timerMillis;
  private boolean ignoresTimers;
  private final boolean passesRestored;

  PausedTriggers(
      Context context,
      TypePlan plan,
      PriorClaims claims,
      ToLongBiFunction<RuleDef, Parcel> dueMillis) {
    this.claims = claims;
    this.store = context.store;
    passesRestored = context.isPausedByRestore && plan.schema.inRuns();
    this.plan = plan;
    this.dueMillis = dueMillis;
    searchAnew();
  }

  /** Sets the time up to which timers are due. */
  public void open(long millis) {
    if (millis < timerMillis && holdsOne()) {
      searchAnew();
    }
    timerMillis = millis;
  }

  public void ignoreTimers() {
    ignoresTimers = true;
    searchAnew();
  }

  public boolean holdsOne() {
    return witness != null;
  }

  /** Until a search has ended, it must be assumed that there is one. */
  public boolean any() {
    return isSearching() || witness != null;
  }

  public boolean isSearching() {
    if (witness == null ? nextDueMillis <= timerMillis : !isFree(witness)) {
      searchAnew();
    }
    return witness == null && !toSearch.isEmpty();
  }

  /** For a tuple that has been stored, merged into, or is no longer set aside. */
  void arrived(Parcel tuple) {
    if (witness == null) {
      consider(tuple);
    } else if (witness.row() == tuple.row() && witness.spot().equals(tuple.spot())) {
      searchAnew();
      consider(tuple);
    }
  }

  public void searchSome() {
    int type = toSearch.element().id();
    int[] rows = {0};
    Store.Visitor visitor =
        row -> {
          searchFrom = row;
          return ++rows[0] <= ROWS_PER_STEP && !consider(Parcel.of(type, row));
        };
    Row from = searchFrom;
    if (from == null
        ? store.scan(Trees.tuples(type), visitor)
        : store.scan(Trees.tuples(type), from.high(), from.low(), from.row(), visitor)) {
      toSearch.remove();
      searchFrom = null;
    }
  }

  /** Forgets what it has found, since the tuples or their times have changed. */
  public void searchAnew() {
    witness = null;
    nextDueMillis = NEVER;
    searchFrom = null;
    toSearch.clear();
    plan.pausedTriggers.stream()
        .filter(type -> !store.isEmpty(Trees.tuples(type.id())))
        .forEach(toSearch::add);
  }

  /** Makes a tuple the witness, if it is one. */
  private boolean consider(Parcel tuple) {
    for (RuleDef rule : plan.pausedRules) {
      if (rule.trigger().id() == tuple.type() && !isPassed(rule) && isFree(tuple)) {
        // One for which the rule throws waits to be parked, and may be why the rule is paused.
        long due =
            UserCode.orElse(
                () -> claims.accepts(rule, tuple) ? dueMillis.applyAsLong(rule, tuple) : NEVER,
                _ -> 0L);
        if (due <= timerMillis) {
          witness = tuple;
          return true;
        }
        nextDueMillis = Math.min(nextDueMillis, due);
      }
    }
    return false;
  }

  private boolean isPassed(RuleDef rule) {
    return rule.isTimed()
        ? ignoresTimers
        : passesRestored && !WrittenWhilePaused.has(store, rule.trigger().id());
  }

  private boolean isFree(Parcel it) {
    return store.contains(Trees.tuples(it.type()), it.high(), it.low(), it.row())
        && !Tuples.isAside(store, it.type(), it.high(), it.low(), it.row());
  }
}
