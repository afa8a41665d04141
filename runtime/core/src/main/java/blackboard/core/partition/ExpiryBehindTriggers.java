package blackboard.core.partition;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.verbs.Edit;
import blackboard.program.RowExpiry;
import blackboard.program.RuleDef;
import blackboard.program.TupleType;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Without runs, a due row waits as a write does for the older triggers at its key, since one may
 * renew it. It also waits for those that a write passes: of merged bags, and of rules that have a
 * priority. If its key is lent, it then joins that key's line. If rules reach its table from other
 * keys, it counts as due only by the time up to which their triggers have been tried.
 */
final class ExpiryBehindTriggers implements ExpiryQueue {
  /** Triggers may wait for a lost partition. The walk then goes on, and leaves contested rows. */
  private static final long PATIENCE_MILLIS = 1000;

  private final Context context;
  private final Engine engine;
  private final ExpirySteps steps;
  private final List<RuleDef> unordered;
  private final ArrayDeque<Edit.Expire> inTurn = new ArrayDeque<>();
  private final Set<Spot> inLine = new HashSet<>();
  private final Supplier<Batch> newBatch;

  /** The limits for the rows that get their keys between two turns of this queue. */
  private @Nullable Batch whileHolding;

  private final boolean hasDistantRenewals;

  /** The rows that wait for the other partitions' answers. */
  private Edit.@Nullable Expire found;

  private int waitingRows;
  private long lastMoveMillis;

  ExpiryBehindTriggers(
      Context context,
      Engine engine,
      RowExpiry expiry,
      ExpirySteps steps,
      Supplier<Batch> newBatch) {
    this.newBatch = newBatch;
    this.context = context;
    this.engine = engine;
    this.steps = steps;
    hasDistantRenewals = engine.renewals().concern(expiry.table());
    // Or each of a key's rows would wait for the tuple that the last one has become.
    TupleType bag = expiry.move().map(RowExpiry.Move::bag).orElse(null);
    unordered =
        engine.schema().rules().stream()
            .filter(it -> !it.keepsOrder() && !it.trigger().equals(bag))
            .filter(
                it -> it.inputs().stream().anyMatch(input -> input.type().equals(expiry.table())))
            .toList();
  }

  @Override
  public boolean mayTakeMore() {
    return found == null
        && inTurn.isEmpty()
        && (!isCrowded() || context.clockMillis >= patienceEndMillis());
  }

  private boolean isCrowded() {
    return waitingRows >= TableWalk.MOST_ROWS_AT_ONCE;
  }

  private long patienceEndMillis() {
    return lastMoveMillis + PATIENCE_MILLIS;
  }

  @Override
  public void add(Edit.Expire due) {
    if (hasDistantRenewals) {
      found = due;
      engine.renewals().ask(due.epochMillis());
    } else {
      queueAtKeys(due);
    }
  }

  private void queueAtKeys(Edit.Expire due) {
    Map<Spot, List<Position>> byKey =
        due.rows().stream()
            .collect(
                groupingBy(
                    at -> new Spot(due.type(), at.key().high(), at.key().low()),
                    LinkedHashMap::new,
                    toList()));
    engine.storeArrivals();
    Set<Spot> contested = Set.copyOf(engine.contested(byKey.keySet().stream()));
    boolean mayWait = !isCrowded();
    var free = new ArrayList<Position>();
    byKey.forEach((spot, rows) -> {
      if (!contested.contains(spot) && !hasUnorderedTask(spot)) {
        free.addAll(rows);
      } else if (mayWait) {
        waitingRows += rows.size();
        lastMoveMillis = context.clockMillis;
        await(spot, new Edit.Expire(due.type(), rows, due.epochMillis()));
      }
    });
    if (!free.isEmpty()) inTurn.add(new Edit.Expire(due.type(), free, due.epochMillis()));
  }

  private void await(Spot spot, Edit.Expire due) {
    engine.afterTriggers(
        List.of(spot),
        () -> {
          if (hasUnorderedTask(spot)) {
            await(spot, due);
          } else {
            waitingRows -= due.rows().size();
            lastMoveMillis = context.clockMillis;
            inTurn.add(due);
          }
        });
  }

  private boolean hasUnorderedTask(Spot spot) {
    return unordered.stream().anyMatch(rule -> engine.mayHaveTask(rule, spot.high(), spot.low()));
  }

  @Override
  public void work(Batch batch) {
    whileHolding = null;
    engine.renewals().repeatIfDue();
    if (found != null && !engine.renewals().isAsking()) {
      long epochMillis = Math.min(found.epochMillis(), engine.renewals().triedEpochMillis());
      queueAtKeys(new Edit.Expire(found.type(), found.rows(), epochMillis));
      found = null;
    }
    while (!inTurn.isEmpty() && steps.mayGoOn()) {
      Edit.Expire due = inTurn.remove();
      steps.expire(due, batch, spot -> joinsLine(spot, due)).ifPresent(inTurn::addFirst);
      if (!batch.hasRoomToShare() || engine.owesMerges()) return;
    }
  }

  /** A key that tasks keep reading goes from one straight to the next, and is never free. */
  private boolean joinsLine(Spot spot, Edit.Expire due) {
    if (!engine.isReserved(spot)) return false;
    if (inLine.size() < TableWalk.MOST_ROWS_AT_ONCE && inLine.add(spot)) {
      var key = new Key(spot.high(), spot.low());
      List<Position> rows = due.rows().stream().filter(it -> it.key().equals(key)).toList();
      var atKey = new Edit.Expire(due.type(), rows, due.epochMillis());
      var _ = engine.whenHolding(List.of(spot), () -> expireHeld(spot, atKey));
    }
    return true;
  }

  private void expireHeld(Spot spot, Edit.Expire due) {
    inLine.remove(spot);
    if (whileHolding == null) {
      whileHolding = newBatch.get();
    } else if (!whileHolding.hasRoomToShare()) {
      inTurn.add(due);
      return;
    }
    steps.expire(due, whileHolding, _ -> false).ifPresent(inTurn::add);
  }

  @Override
  public long dueMillis() {
    if (!inTurn.isEmpty()) return steps.dueMillis();
    if (found != null) {
      return engine.renewals().isAsking() ? engine.renewals().repeatMillis() : context.clockMillis;
    }
    return mayTakeMore() ? Long.MAX_VALUE : patienceEndMillis();
  }
}
