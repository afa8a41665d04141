package blackboard.core.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.core.channel.Chunk;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.room.OldStateBudget;
import blackboard.core.room.Quota;
import blackboard.core.room.Surroundings;
import blackboard.core.store.HeldState;
import blackboard.core.store.HeldStates;
import blackboard.core.store.Purpose;
import blackboard.core.store.Store;
import blackboard.core.verbs.Refusal;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.program.budget.Budget;
import blackboard.wire.codec.Output;
import blackboard.wire.memory.Account;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Replicas that differ in their heaps show the same snapshot, or none. */
class LateMergesTest {
  record Sum(long key, long amount) {}

  /** Its merge has no room for an arrival above a size, and always fails on a negative one. */
  record Summing(long mostAmount) implements Program {
    @Override
    public void define(Rules rules) {
      rules
          .bag(Sum.class, rules.hashed(Long.class), Sum::key)
          .merge((a, b) -> {
            if (b.amount > mostAmount) throw new Budget.Exceeded("it needs too much memory");
            if (b.amount < 0) throw new IllegalArgumentException("negative");
            return new Sum(a.key, a.amount + b.amount);
          });
    }
  }

  record Lines(long key, String text) {}

  /** Its merge adds up what it makes. */
  record Appending(AtomicLong madeBytes) implements Program {
    @Override
    public void define(Rules rules) {
      rules
          .bag(Lines.class, rules.hashed(Long.class), Lines::key)
          .merge((a, b) -> {
            madeBytes.addAndGet(a.text.length());
            return new Lines(a.key, a.text + b.text);
          });
    }
  }

  private static final int TEXT_BYTES = 100_000;
  private static final Schema LARGE = Schema.of(new Summing(1000), null);
  private static final Schema SMALL = Schema.of(new Summing(10), null);
  private static final TupleType SUMS = LARGE.types().getFirst();

  private final AtomicLong numbers = new AtomicLong();
  private final Store live = new Store();
  private final Account account = new Account(8 << 20);
  private final OldStateBudget budget = new OldStateBudget(account, Long.MAX_VALUE, () -> false);
  private final ArrayDeque<HeldState> versions = new ArrayDeque<>();
  private final HeldStates states =
      new HeldStates(budget.open(new Quota(account), _ -> giveUpOldest())::add);

  @Test
  void aReplicaThatCannotRepeatItsLeadersMergeRefuses() {
    Store left = lead(LARGE, List.of(1L), List.of(2L, 100L));

    assertThat(amounts(left, LARGE)).containsExactly(103L);
    assertThatExceptionOfType(Refusal.class).isThrownBy(() -> amounts(left, SMALL));
  }

  @Test
  void whatItsLeaderHadNoRoomForIsParkedAtEveryReplica() {
    Store left = lead(SMALL, List.of(1L, 50L), List.of(100L, 2L, -1L, 100L));

    assertThat(amounts(left, SMALL)).containsExactly(50L, 100L, -1L, 100L, 3L);
    assertThat(amounts(left, LARGE)).isEqualTo(amounts(left, SMALL));
  }

  @Test
  void mergesWhoseResultsHaveNoRoomStopInTime() {
    var madeBytes = new AtomicLong();
    Schema schema = Schema.of(new Appending(madeBytes), null);
    Snapshot snapshot = withLateLines(schema, 200);

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> snapshot.state(loaded(schema)))
        .withMessageContaining("no room");
    assertThat(madeBytes.get()).isLessThan(account.limitBytes());
    assertThat(account.heldBytes()).isZero();
  }

  @Test
  void anOlderVersionGivesWayToThem() {
    HeldState older = holdVersion();
    older.addOwnBytes(account.limitBytes() / 2);
    Schema schema = Schema.of(new Appending(new AtomicLong()), null);

    Store state = withLateLines(schema, 50).state(loaded(schema));

    assertThat(state.rowCount(Trees.tuples(schema.types().getFirst().id()))).isEqualTo(50);
    assertThat(versions).hasSize(1).doesNotContain(older);
    assertThat(account.heldBytes()).isBetween(50L * TEXT_BYTES, 51L * TEXT_BYTES);
  }

  /** A letter is on its way to each of so many large tuples. */
  private Snapshot withLateLines(Schema schema, int keys) {
    TupleType type = schema.types().getFirst();
    var parcels = new Output();
    for (long key = 0; key < keys; key++) {
      Parcel large = parcel(type, new Lines(key, "a".repeat(TEXT_BYTES)));
      var _ = Tuples.add(live, schema, large, numbers::incrementAndGet);
      new ParcelView(parcel(type, new Lines(key, "b"))).write(parcels);
    }
    HeldState left = holdVersion();
    arriveLate(parcels);
    return new Snapshot(0, left, live.fork(), budget);
  }

  private HeldState holdVersion() {
    versions.add(states.hold(live, Purpose.SPARE_VERSION));
    return versions.getLast();
  }

  private boolean giveUpOldest() {
    versions.remove().close();
    return true;
  }

  /** Returns the state on leaving the version. */
  private Store lead(Schema leader, List<Long> early, List<Long> late) {
    early.forEach(amount -> Tuples.add(live, leader, parcel(amount), numbers::incrementAndGet));
    Store left = live.fork();
    var parcels = new Output();
    for (long amount : late) {
      new ParcelView(parcel(amount)).write(parcels);
      var _ = Tuples.add(live, leader, parcel(amount), numbers::incrementAndGet);
    }
    arriveLate(parcels);
    return left;
  }

  private void arriveLate(Output parcels) {
    live.put(Trees.LATE, 0, 0, 0, Chunk.encode(new Chunk.Header(0, 0, List.of()), parcels));
  }

  private static Parcel parcel(long amount) {
    return parcel(SUMS, new Sum(1, amount));
  }

  private static Parcel parcel(TupleType type, Record tuple) {
    return Parcel.of(type, tuple, type.codec().encode(tuple));
  }

  private static Surroundings.Loaded loaded(Schema schema) {
    var spec = new SpaceSpec(1, "s", 1, false, 0, 1, "", schema.layout().encode(), List.of());
    return new Surroundings.Loaded(spec, schema);
  }

  private List<Long> amounts(Store left, Schema replica) {
    var held = new HeldStates((_, _) -> {}).hold(left, Purpose.SPARE_VERSION);
    Store state = new Snapshot(0, held, live.fork(), budget).state(loaded(replica));
    var amounts = new ArrayList<Long>();
    state.scan(
        Trees.tuples(SUMS.id()),
        row -> amounts.add(((Sum) SUMS.codec().decode(row.bytes())).amount));
    return amounts;
  }
}
