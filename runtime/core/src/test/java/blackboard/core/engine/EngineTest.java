package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.engine.tuples.Audience;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.GrowthAllowance;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Delta;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.PartitionTable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What happens within one batch, where rows may be decoded and triggers still packed. */
class EngineTest implements Post, Audience {
  record Counter(long key, long count) {}

  /** Adds to a counter, so many times over. An amount of 0 removes it, and a negative one fails. */
  record Add(long key, long amount, int times) {}

  /** Waits for the counter at its key, and then needs one of the other partition's. */
  record Compare(long key) {}

  record Bolt(long key, long size) {}

  record Nut(long key, long size) {}

  private static final Program COUNTERS =
      rules -> {
        var keys = rules.ranged(100);
        var counters = rules.table(Counter.class, keys, Counter::key);
        var adds = rules.bag(Add.class, keys, Add::key);
        rules
            .rule("add", adds)
            .with(counters.slot())
            .fire((add, counter, out) -> {
              long before = counter.exists() ? counter.get().count() : 0;
              counter.set(new Counter(add.key(), before + add.amount()));
              if (add.amount() == 0) {
                counter.remove();
              } else if (add.amount() < 0) {
                throw new IllegalArgumentException("negative");
              } else if (add.times() > 1) {
                out.emit(adds, new Add(add.key(), add.amount(), add.times() - 1));
              }
            });
        rules
            .rule("compare", rules.bag(Compare.class, keys, Compare::key))
            .with(counters.existing(Compare::key))
            .with(counters.slot(_ -> 99L))
            .fire((_, _, _, _) -> {});
        var nuts = rules.bag(Nut.class, keys, Nut::key);
        rules
            .rule("pair", rules.bag(Bolt.class, keys, Bolt::key))
            .with(nuts.take(Bolt::key, (bolt, nut) -> bolt.size() == nut.size()))
            .fire((_, _, _) -> {});
      };

  private final Schema schema = Schema.of(COUNTERS, null);
  private final TupleType counters = schema.type(Counter.class);
  private final TupleType adds = schema.type(Add.class);
  private final Store store = new Store();
  private final Engine engine =
      new Engine(
          new Context(store, 0, new PartitionTable(PartitionTable.ONE_TIER, 2), false),
          this,
          new PlentyOfRoom(),
          schema,
          List.of(),
          this);
  private final List<Letter> letters = new ArrayList<>();

  static final class PlentyOfRoom implements GrowthAllowance {
    @Override
    public long freeBytes() {
      return 1 << 30;
    }

    @Override
    public long freeBytesWithSpare() {
      return freeBytes();
    }

    @Override
    public long freeBytesForTasks() {
      return freeBytes();
    }

    @Override
    public long freeBytesForWaits() {
      return freeBytes();
    }

    @Override
    public void charge(long bytes) {}
  }

  @BeforeEach
  void beginBatch() {
    engine.beginBatch(1, 0, 0, true);
  }

  @Test
  void aLoanHoldsWhatTheBatchHasSetSoFar() {
    run(new Add(1, 5, 3));
    var wanted = new Letter.Wanted(new Spot(counters.id(), 1, 0), Letter.Wanted.ALL);
    engine.receive(1, new Letter.Reserve(7, List.of(wanted)));
    run();
    var lent = new Store();
    Delta.apply(new Input(((Letter.Grant) letters.getLast()).rows()), lent);
    assertThat(tuples(lent, counters)).containsExactly(new Counter(1, 15));
  }

  @Test
  void aClientThatQueuesForAKeySeesWhatTheBatchHasSet() {
    run(new Add(1, 5, 1));
    var seen = new ArrayList<>();
    engine.whenHolding(
        List.of(new Spot(counters.id(), 1, 0)), () -> seen.addAll(tuples(store, counters)));
    run();
    assertThat(seen).containsExactly(new Counter(1, 5));
  }

  @Test
  void aRowThatIsSetAndThenRemovedStaysRemoved() {
    run(new Add(1, 5, 1), new Add(1, 0, 1), new Add(2, 5, 1), new Add(2, 0, 1), new Add(2, 1, 1));
    engine.endBatch();
    assertThat(tuples(store, counters)).containsExactly(new Counter(2, 1));
  }

  @Test
  void aTaskThatFailsLeavesTheRowAndIsParked() {
    run(new Add(1, 5, 1), new Add(1, -1, 1), new Add(1, 2, 1));
    engine.endBatch();
    assertThat(tuples(store, counters)).containsExactly(new Counter(1, 7));
    assertThat(tuples(store, adds)).containsExactly(new Add(1, -1, 1));
    assertThat(Tuples.parkedCount(store)).isEqualTo(1);
  }

  @Test
  void triggersThatTheBatchDidNotReachAreStored() {
    engine.addAll(chunk(new Add(1, 5, 2), new Add(2, 7, 1)));
    assertThat(engine.work()).isTrue();
    engine.endBatch();
    assertThat(tuples(store, adds)).containsExactly(new Add(1, 5, 1), new Add(2, 7, 1));

    beginBatch();
    run();
    engine.endBatch();
    assertThat(tuples(store, adds)).isEmpty();
    assertThat(tuples(store, counters)).containsExactly(new Counter(1, 10), new Counter(2, 7));
  }

  @Test
  void aWriteWaitsForATriggerThatTheWriteJustBeforeItWoke() {
    engine.add(parcel(new Compare(1)));
    run();
    engine.endBatch();
    long round = ((Letter.Reserve) letters.getLast()).round();
    beginBatch();
    engine.receive(1, new Letter.Grant(round, new byte[0], List.of()));

    engine.add(parcel(new Counter(1, 5)));
    var written = new AtomicBoolean();
    engine.afterTriggers(List.of(new Spot(counters.id(), 1, 0)), () -> written.set(true));
    run();
    engine.endBatch();
    assertThat(written).isFalse();
  }

  @Test
  void aTupleThatReturnsToItsOldRowIsOfferedToACrowd() {
    Parcel away = parcel(new Nut(1, 5)).atRow(0);
    List.of(new Bolt(1, 4), new Nut(1, 9), new Bolt(1, 5))
        .forEach(tuple -> engine.add(parcel(tuple)));
    run();
    store.put(Trees.tuples(away.type()), 1, 0, away.row(), away.bytes());
    engine.returned(away.spot(), away.row());
    run();
    engine.endBatch();
    assertThat(tuples(store, schema.type(Bolt.class))).containsExactly(new Bolt(1, 4));
  }

  record Session(long key, Instant seen) {}

  private static final Program RENEWALS =
      rules -> {
        var keys = rules.ranged(100);
        var sessions = rules.table(Session.class, keys, Session::key);
        sessions.expireAfter(Duration.ofHours(1), Session::seen);
        rules
            .rule("renew", rules.bag(Bolt.class, keys, Bolt::key))
            .with(rules.table(Counter.class, keys, Counter::key).existing(Bolt::key))
            .with(sessions.slot(Bolt::size))
            .when((bolt, counter, _) -> counter.get().count() >= bolt.size())
            .fire((_, _, _, _) -> {});
      };

  /** An expiry goes by this lag. The task that stays blocked has none. */
  @Test
  void theLagOfACrowdCountsFromTheChangeThatOpenedIt() {
    Schema renewals = Schema.of(RENEWALS, null);
    var context =
        new Context(new Store(), 0, new PartitionTable(PartitionTable.ONE_TIER, 2), false);
    var renewing = new Engine(context, this, new PlentyOfRoom(), renewals, List.of(), this);
    renewing.beginBatch(1, 0, 0, true);
    renewing.add(parcel(renewals, new Counter(1, 0)));
    for (int size = 1; size <= 21; size++) renewing.add(parcel(renewals, new Bolt(1, size)));
    while (renewing.work()) {
      // Until all are blocked.
    }
    renewing.endBatch();
    assertThat(tuples(context.store, renewals.type(Bolt.class))).hasSize(21);

    long openedMillis = 60_000;
    context.clockMillis = openedMillis;
    renewing.beginBatch(2, 0, 0, true);
    renewing.add(parcel(renewals, new Counter(1, 20)));
    while (tuples(context.store, renewals.type(Bolt.class)).size() > 1) {
      context.clockMillis += 1000;
      assertThat(lagOf(renewing)).isEqualTo(context.clockMillis - openedMillis);
      assertThat(renewing.work()).isTrue();
    }
    while (renewing.work()) {
      // Until the last is blocked again.
    }
    context.clockMillis += 1000;
    assertThat(lagOf(renewing)).isZero();
  }

  private long lagOf(Engine asked) {
    asked.receive(1, new Letter.AskLag(1));
    return ((Letter.Lag) letters.getLast()).millis();
  }

  private Parcel parcel(Record tuple) {
    return parcel(schema, tuple);
  }

  private static Parcel parcel(Schema schema, Record tuple) {
    TupleType type = schema.type(tuple.getClass());
    return Parcel.of(type, tuple, type.codec().encode(tuple));
  }

  private void run(Add... arriving) {
    engine.addAll(chunk(arriving));
    while (engine.work()) {
      // Until nothing is left to do.
    }
  }

  private Input chunk(Add... tuples) {
    var out = new Output();
    for (Add add : tuples) {
      new ParcelView(parcel(add)).write(out);
    }
    return new Input(out.toArray());
  }

  private static List<Object> tuples(Store from, TupleType type) {
    var tuples = new ArrayList<>();
    from.scan(Trees.tuples(type.id()), row -> tuples.add(type.codec().decode(row.bytes())));
    return tuples;
  }

  @Override
  public void send(int partition, ParcelView parcel) {
    throw new AssertionError("all keys are on partition 0");
  }

  @Override
  public void send(int partition, Letter letter) {
    letters.add(letter);
  }

  @Override
  public void endChunk(int partition) {}

  @Override
  public boolean isFull(int partition) {
    return false;
  }

  @Override
  public boolean isListening() {
    return false;
  }

  @Override
  public void arrived(Parcel parcel) {}
}
