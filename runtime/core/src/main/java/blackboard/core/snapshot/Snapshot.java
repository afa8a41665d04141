package blackboard.core.snapshot;

import blackboard.core.channel.Chunk;
import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.reservations.LentChanges;
import blackboard.core.engine.tuples.Indexes;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.OvertaxedMerges;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.ledger.Meta;
import blackboard.core.room.OldStateBudget;
import blackboard.core.room.Surroundings;
import blackboard.core.store.HeldState;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.core.verbs.DoubtList;
import blackboard.core.verbs.Edit;
import blackboard.core.verbs.Refusal;
import blackboard.core.verbs.Regrouping;
import blackboard.program.Schema;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Away;
import blackboard.wire.space.Reply;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One closed version of a partition: its state on leaving that version, plus the chunks of the
 * version that arrived afterwards, and the tuples taken in it that came back. These are added when
 * it is first read, since they may need the program's merges, and in the logged order, so that
 * every replica comes to the same rows. One whose node cannot repeat a merge, or has no room for
 * the results, refuses.
 */
final class Snapshot {

  private record Late(Store chunks, OvertaxedMerges overtaxed, OldStateBudget budget) {}

  final long version;
  private final int revision;

  /** A leader that takes over in mid-deploy accepts late chunks with a newer program. */
  private final int lateRevision;

  /** A version that is only foreseen has none, since its state is about to be the live one. */
  private final @Nullable HeldState held;

  private volatile Store state;
  private @Nullable Late late;
  private long nextRow;
  private long returnedCount;

  /** {@code late} is the state just before the version closed, if anything can have come late. */
  Snapshot(long version, HeldState held, @Nullable Store late, OldStateBudget budget) {
    Store left = held.store();
    this.version = version;
    this.state = left;
    this.held = held;
    // The rest of the late state would be a second version's worth of memory.
    this.late =
        late == null || (late.isEmpty(Trees.LATE) && !Handovers.anyArrivals(left))
            ? null
            : new Late(late.forkOf(Trees.LATE), new OvertaxedMerges(left, late), budget);
    lateRevision = late == null ? 0 : Regrouping.newestRevision(late);
    revision = Meta.of(left, 0).phase().revision();
    if (late != null) {
      held.addOwnBytes(late.sizeBytes(Trees.LATE));
    }
  }

  Snapshot(long version, Store foreseen) {
    this.version = version;
    state = foreseen;
    held = null;
    lateRevision = 0;
    revision = Meta.of(foreseen, 0).phase().revision();
  }

  HeldState held() {
    return Objects.requireNonNull(held);
  }

  synchronized Store state(Surroundings.Loaded program) {
    if (program.spec().revision() < revision) {
      throw Refusal.noProgram();
    }
    if (late != null) {
      // A newer program's merges would make tuples that the partition never had.
      Schema schema = program.schemaOf(Math.max(1, revision)).orElse(null);
      if (schema == null || mayHaveMergedOtherwise(schema, program)) {
        throw new Refusal(
            Reply.Why.DROPPED,
            "version %d is of an earlier program; read a newer one".formatted(version));
      }
      state = withLateChunks(late, schema);
      late = null;
    }
    return state;
  }

  @SuppressWarnings("ReferenceEquality") // Revisions that keep the program share its schema.
  private boolean mayHaveMergedOtherwise(Schema own, Surroundings.Loaded program) {
    Schema newer = program.schemaOf(lateRevision).orElse(null);
    return lateRevision > Math.max(1, revision)
        && newer != own
        && (newer == null || own.hasMerge() || newer.hasMerge());
  }

  private Store withLateChunks(Late came, Schema schema) {
    Store whole = state.fork();
    try (var growth = new LateGrowth(version, held(), whole, came.budget)) {
      addLate(came, schema, whole, growth);
      growth.keep(came.chunks.sizeBytes());
    }
    return whole.fork();
  }

  private void addLate(Late came, Schema schema, Store whole, LateGrowth growth) {
    nextRow = Tuples.FIRST_LATE_ROW;
    returnedCount = 0;
    Store chunks = came.chunks;
    var _ = Indexes.keptIn(whole);
    OvertaxedMerges.Repetition merges = came.overtaxed.repeat(state, whole);
    Consumer<Parcel> add =
        parcel -> {
          merges.add(schema, parcel, () -> nextRow++);
          growth.makeRoom();
        };
    Consumer<Parcel> remove = p -> Tuples.remove(whole, p.type(), p.high(), p.low(), p.row());
    var lent = new LentChanges(whole, add, remove, _ -> {});
    // What arrived at a tuple's key while it was away waited for it, before the cut and after.
    var rows = new ArrayList<Row>();
    chunks.scanAt(Trees.LATE, Trees.LATE_RETURNS, 0, 0, rows::add);
    for (Row row : rows) {
      putBack((Edit.PutBack) Edit.CODEC.decode(row.bytes()), whole, schema, growth);
    }
    rows.clear();
    chunks.scan(
        Trees.LATE, Trees.LATE_DOUBTS, 0, 0, it -> it.high() == Trees.LATE_DOUBTS && rows.add(it));
    for (Row row : rows) {
      new DoubtList(whole).addLate(row, schema);
      growth.makeRoom();
    }
    Handovers.arrivals(state).forEach(add);
    rows.clear();
    chunks.scanAt(Trees.LATE, 0, 0, 0, rows::add);
    for (Row row : rows) {
      var chunk = new Chunk(row.bytes());
      chunk.readParcels(add);
      for (Letter letter : chunk.header.letters()) {
        if (letter instanceof Letter.Release release) {
          lent.read(release.changes());
        } else if (letter instanceof Letter.Changes some) {
          lent.read(some.changes());
        }
      }
    }
    if (merges.hasDeparted()) {
      throw new Refusal(
          Reply.Why.DROPPED,
          "a merge in version %d needs more memory or time than this node gives it; read a newer one"
              .formatted(version));
    }
  }

  /** A trace has the take, and so must end with its undoing. */
  private void putBack(Edit.PutBack back, Store whole, Schema schema, LateGrowth growth) {
    for (Away tuple : back.tuples()) {
      Tuples.putBack(whole, schema, back.type(), tuple, () -> nextRow++);
      growth.makeRoom();
      if (!whole.isEmpty(Trees.TRACE)) {
        returnedCount++;
        long time = Meta.of(whole, 0).logicalTime() + returnedCount;
        var event = new TraceEvent.Returned(time, new Tuple(back.type(), tuple.bytes()), false);
        whole.put(Trees.TRACE, 0, 0, time, Codec.of(TraceEvent.class).encode(event));
      }
    }
  }
}
