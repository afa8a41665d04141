package blackboard.core.engine;

import blackboard.core.engine.execution.RuleCounters;
import blackboard.core.engine.matching.Matcher;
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
import blackboard.wire.space.Reply;
import blackboard.wire.space.TraceEvent;
import java.util.List;
import java.util.Optional;

/** Deletes one table's expired rows, or moves them to its bag, each in one step. */
public final class ExpiredRows {
  /** A full space still moves rows to a bag that is smaller, since taking them makes room. */
  private static final long SMALL_BAG_BYTES = 128 << 10;

  /** What has become of a row. */
  public sealed interface Fate {
    /** It has been renewed or removed since it was found. */
    record Spared() implements Fate {}

    /** So many bytes have gone to the bag. */
    record Expired(int movedBytes) implements Fate {}

    /** It has no valid form in its bag, and stays. */
    record Failed(byte[] row, String error) implements Fate {}
  }

  public final RowExpiry expiry;
  public final boolean isPaused;
  public final StuckRows stuck = new StuckRows();
  private final Context context;
  private final TypePlan plan;
  private final GrowthAllowance room;
  private final Matcher matcher;
  private final RuleCounters tally;

  /** What this batch has moved. A tuple whose task is about to run is not in the store. */
  private long movedBytes;

  ExpiredRows(
      RowExpiry expiry,
      boolean isPaused,
      Context context,
      TypePlan plan,
      GrowthAllowance room,
      Matcher matcher,
      RuleCounters tally) {
    this.expiry = expiry;
    this.isPaused = isPaused;
    this.context = context;
    this.plan = plan;
    this.room = room;
    this.matcher = matcher;
    this.tally = tally;
  }

  void beginBatch() {
    movedBytes = 0;
  }

  public boolean hasRoom() {
    return expiry.move().isEmpty()
        || room.freeBytes() > 0
        || movedBytes + context.store.sizeBytes(Trees.tuples(expiry.move().get().bag().id()))
            < SMALL_BAG_BYTES;
  }

  /**
   * The row is judged anew, since it or the program may have changed since it was found. No task
   * may hold its key. None holds the bag's, since no rule may read that bag whole.
   */
  public Fate expire(Position at, long epochMillis) {
    int table = expiry.table().id();
    long high = at.key().high();
    long low = at.key().low();
    byte[] bytes = context.store.get(Trees.tuples(table), high, low, at.row());
    if (bytes == null || !expiry.isDue(bytes, epochMillis)) return new Fate.Spared();
    var row = new Parcel(table, high, low, at.row(), bytes);
    if (expiry.move().isEmpty()) {
      remove(row, at);
      return new Fate.Expired(0);
    }
    return switch (UserCode.<Conversion>orElse(() -> convert(row), Conversion.Failure::new)) {
      case Conversion.Failure(String error) -> new Fate.Failed(bytes, error);
      case Conversion.Result(Parcel tuple) -> {
        long weight = plan.weights.of(tuple.type(), tuple.bytes().length);
        room.charge(weight);
        movedBytes += weight;
        remove(row, at);
        context.trace(time -> new TraceEvent.Wrote(time, tuple.tuple()));
        matcher.add(tuple);
        yield new Fate.Expired(tuple.bytes().length);
      }
    };
  }

  private void remove(Parcel row, Position at) {
    context.trace(time -> new TraceEvent.Removed(time, row.tuple()));
    matcher.remove(row.type(), row.high(), row.low(), row.row());
    stuck.forget(at);
    tally.expired(expiry);
  }

  private sealed interface Conversion {
    record Result(Parcel tuple) implements Conversion {}

    record Failure(String error) implements Conversion {}
  }

  private Conversion convert(Parcel row) {
    TupleType table = expiry.table();
    RowExpiry.Move move = expiry.move().orElseThrow();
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
    return new Conversion.Result(parcel);
  }

  Reply.RuleStats stats() {
    List<String> emits = expiry.move().map(it -> it.bag().name()).stream().toList();
    return new Reply.RuleStats(expiry.name(), tally.of(expiry), 0, stuck.count(), 0, emits);
  }

  /** Why a row of its table is still there. */
  String explain(Parcel row) {
    Optional<String> error = stuck.errorOf(new Position(row.key(), row.row()), row.bytes());
    String why;
    if (isPaused) {
      why = "it is paused, or a rule that uses the table is";
    } else if (expiry.lacksTime(row.bytes())) {
      why = "the row's time is not set, so it never expires";
    } else {
      why = error.map(it -> "fails with " + it).orElse("the row goes soon after its time");
    }
    return expiry.name() + ": " + why;
  }

  /** How many rows cannot move, if any. Any token may see this, so it shows nothing of a row. */
  public Optional<String> problem() {
    return stuck.count() == 0
        ? Optional.empty()
        : Optional.of(
            "%s cannot move %s%d of its rows on partition %d"
                .formatted(
                    expiry.name(),
                    stuck.hasForgotten() ? "over " : "",
                    stuck.count(),
                    context.partition));
  }

  /** The same with one row's key, as the statistics show hot keys. */
  public Optional<String> problemWithKey() {
    TupleType table = expiry.table();
    Optional<String> key = stuck.first().flatMap(this::rowAt).flatMap(table::describeKey);
    return problem()
        .map(it ->
            it
                + key.map(("; see 'blackboard explain " + table.name() + " --key %s'")::formatted)
                    .orElse(""));
  }

  private Optional<byte[]> rowAt(Position at) {
    int tree = Trees.tuples(expiry.table().id());
    return Optional.ofNullable(context.store.get(tree, at.key().high(), at.key().low(), at.row()));
  }
}
