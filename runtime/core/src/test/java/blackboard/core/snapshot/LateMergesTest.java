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
import blackboard.core.room.Surroundings;
import blackboard.core.store.HeldStates;
import blackboard.core.store.Purpose;
import blackboard.core.store.Store;
import blackboard.core.verbs.Refusal;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.program.budget.Budget;
import blackboard.wire.codec.Output;
import blackboard.wire.space.SpaceSpec;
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

  private static final Schema LARGE = Schema.of(new Summing(1000), null);
  private static final Schema SMALL = Schema.of(new Summing(10), null);
  private static final TupleType SUMS = LARGE.types().getFirst();

  private final AtomicLong numbers = new AtomicLong();
  private final Store live = new Store();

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

  /** Returns the state on leaving the version. */
  private Store lead(Schema leader, List<Long> early, List<Long> late) {
    early.forEach(amount -> Tuples.add(live, leader, parcel(amount), numbers::incrementAndGet));
    Store left = live.fork();
    var parcels = new Output();
    for (long amount : late) {
      new ParcelView(parcel(amount)).write(parcels);
      var _ = Tuples.add(live, leader, parcel(amount), numbers::incrementAndGet);
    }
    live.put(Trees.LATE, 0, 0, 0, Chunk.encode(new Chunk.Header(0, 0, List.of()), parcels));
    return left;
  }

  private static Parcel parcel(long amount) {
    var sum = new Sum(1, amount);
    return Parcel.of(SUMS, sum, SUMS.codec().encode(sum));
  }

  private List<Long> amounts(Store left, Schema replica) {
    var spec = new SpaceSpec(1, "s", 1, false, 0, 1, "", replica.layout().encode(), List.of());
    var held = new HeldStates((_, _) -> {}).hold(left, Purpose.SPARE_VERSION);
    Store state = new Snapshot(0, held, live.fork()).state(new Surroundings.Loaded(spec, replica));
    var amounts = new ArrayList<Long>();
    state.scan(
        Trees.tuples(SUMS.id()),
        row -> amounts.add(((Sum) SUMS.codec().decode(row.bytes())).amount));
    return amounts;
  }
}
