package blackboard.core.engine;

import blackboard.core.engine.matching.Matcher;
import blackboard.core.engine.reservations.Locks;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.GrowthAllowance;
import blackboard.core.engine.tuples.Outputs;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.core.engine.tuples.UserCode;
import blackboard.program.RowExpiry;
import blackboard.program.TupleType;
import blackboard.wire.space.Position;
import blackboard.wire.space.TraceEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Deletes tables' expired rows, or moves them to their bags, in one step for each. */
public final class ExpiredRows {
  /** A full space still moves rows to a bag that is smaller, since taking them makes room. */
  private static final long SMALL_BAG_BYTES = 128 << 10;

  private final Context context;
  private final TypePlan plan;
  private final List<RowExpiry> running;
  private final GrowthAllowance room;
  private final Locks locks;
  private final Matcher matcher;
  private Optional<String> failure = Optional.empty();
  private long failedMillis;

  ExpiredRows(
      Context context,
      TypePlan plan,
      List<String> paused,
      GrowthAllowance room,
      Locks locks,
      Matcher matcher) {
    this.context = context;
    this.plan = plan;
    this.room = room;
    this.locks = locks;
    this.matcher = matcher;
    running =
        plan.schema.rowExpiries().stream()
            .filter(it -> !paused.contains(it.name()) && !plan.isUsedByPausedRule(it.table()))
            .toList();
  }

  /** Those that are not paused. */
  public List<RowExpiry> expiries() {
    return running;
  }

  public boolean hasRoomFor(RowExpiry expiry) {
    return hasRoomFor(expiry, 0);
  }

  private boolean hasRoomFor(RowExpiry expiry, long comingBytes) {
    return expiry.move().isEmpty()
        || room.freeBytes() > 0
        || comingBytes + context.store.sizeBytes(Trees.tuples(expiry.move().get().bag().id()))
            < SMALL_BAG_BYTES;
  }

  /**
   * Each row is judged anew, since it or the program may have changed since it was found. One that
   * is lent, or has no room or no valid form in its bag, stays to be found again.
   */
  public void expire(int table, List<Position> rows, long epochMillis) {
    running.stream()
        .filter(it -> it.table().id() == table)
        .forEach(it -> expire(it, rows, epochMillis));
  }

  private void expire(RowExpiry expiry, List<Position> rows, long epochMillis) {
    int table = expiry.table().id();
    var moved = new ArrayList<Parcel>();
    long movedBytes = 0;
    for (Position at : rows) {
      long high = at.key().high();
      long low = at.key().low();
      byte[] bytes = context.store.get(Trees.tuples(table), high, low, at.row());
      if (bytes == null || !expiry.isDue(bytes, epochMillis)) continue;
      var row = new Parcel(table, high, low, at.row(), bytes);
      if (locks.isHeld(row.spot()) || !hasRoomFor(expiry, movedBytes)) continue;
      if (expiry.move().isPresent()) {
        Parcel tuple = converted(expiry, row).orElse(null);
        if (tuple == null) continue;
        long weight = plan.weights.of(tuple.type(), tuple.bytes().length);
        room.charge(weight);
        movedBytes += weight;
        moved.add(tuple);
      }
      context.trace(time -> new TraceEvent.Removed(time, row.tuple()));
      matcher.remove(table, high, low, at.row());
    }
    // An arrival can leave a merge owed, after which nothing may look at the tuples.
    for (Parcel tuple : moved) {
      context.trace(time -> new TraceEvent.Wrote(time, tuple.tuple()));
      matcher.add(tuple);
    }
  }

  private Optional<Parcel> converted(RowExpiry expiry, Parcel row) {
    TupleType table = expiry.table();
    RowExpiry.Move move = expiry.move().orElseThrow();
    return UserCode.orElse(
        () -> {
          if (table.wouldLoseData(row.bytes())) {
            throw new IllegalStateException("it has fields that this program lacks");
          }
          Object tuple = move.conversion().apply(table.codec().decode(row.bytes()));
          byte[] bytes = move.bag().codec().encode(tuple);
          Outputs.checkSize(move.bag(), bytes.length);
          Parcel parcel = Parcel.of(move.bag(), tuple, bytes);
          if (!parcel.key().equals(row.key())) {
            throw new IllegalStateException("the " + move.bag() + " must have the row's key");
          }
          return Optional.of(parcel);
        },
        error -> {
          failedMillis = context.clockMillis;
          failure =
              Optional.of(
                  "%s leaves %s in its table: %s"
                      .formatted(
                          expiry.name(),
                          table.describe(row.bytes()),
                          error.lines().findFirst().orElse("")));
          return Optional.empty();
        });
  }

  /** Why a row has failed to move, if one has since some time. */
  public Optional<String> failureSince(long clockMillis) {
    return failure.filter(_ -> failedMillis >= clockMillis);
  }
}
