package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Failure;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParkedArrivals;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.ledger.Regrouped;
import blackboard.core.ledger.TierMeta;
import blackboard.core.progress.Phase;
import blackboard.core.store.Store;
import blackboard.core.verbs.Regrouping;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.PartitionTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RegroupingTest {
  record Hit(long key, long page) {}

  record Other(long key) {}

  record Hits(boolean declared, boolean merged) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      rules.bag(Other.class, keys, Other::key);
      if (declared) {
        var hits = rules.bag(Hit.class, keys, Hit::key);
        if (merged) hits.merge(Hit::page, (waiting, _) -> waiting);
      }
    }
  }

  private final Context context =
      new Context(new Store(), 0, new PartitionTable(PartitionTable.ONE_TIER, 1), false);
  private final Schema merged = Schema.of(new Hits(true, true), null);
  private final Schema plain = Schema.of(new Hits(true, false), merged.layout());

  private void add(Schema schema, Hit hit) {
    TupleType type = schema.type(Hit.class);
    Tuples.add(
        context.store, schema, Parcel.of(type, hit, type.codec().encode(hit)), context::newNumber);
  }

  private void regroup(Schema schema, int revision, long version) {
    Regrouping.prepare(context, schema, revision, version);
    Regrouping.advance(context, schema, false, _ -> true, () -> true);
  }

  @Test
  void aLeaderWhoseProgramLacksTheMergeTurnsBackFromAnyStepAndKeepsEveryTuple() {
    Schema without = Schema.of(new Hits(false, false), merged.layout());
    int tree = Trees.tuples(plain.type(Hit.class).id());
    regroup(plain, 1, 0);
    for (int i = 0; i < 9; i++) add(plain, new Hit(i % 3, i));
    for (int steps = 1; steps < 25; steps++) {
      Regrouping.prepare(context, merged, 2 * steps, 0);
      var left = new AtomicInteger(steps);
      Regrouping.advance(context, merged, false, _ -> true, () -> left.decrementAndGet() > 0);
      assertThat(Regrouped.isUnderWay(context.store)).isTrue();
      long firstNumber = context.nextNumber;
      regroup(without, 2 * steps + 1, 0);

      var hits = new ArrayList<Object>();
      context.store.scan(
          tree,
          row ->
              row.row() >= firstNumber
                  && hits.add(plain.type(Hit.class).codec().decode(row.bytes())));
      assertThat(hits).hasSize(9).doesNotHaveDuplicates();
      assertThat(context.store.rowCount(tree)).isEqualTo(9);
    }
  }

  /** As after a restore, the store has only ever been led under a program that leaves it out. */
  @Test
  void manyParkedArrivalsShareOneDateAndKeepItAsTheLastOnesGo() {
    int type = merged.type(Hit.class).id();
    Store store = context.store;
    add(merged, new Hit(1, 0));
    var aside = new ArrayList<Parcel>();
    for (long page = 1; page <= 5000; page++) {
      var hit = new Hit(1, page);
      Parcel parcel = Parcel.of(merged.type(type), hit, merged.type(type).codec().encode(hit));
      parcel = Tuples.parkAside(store, parcel, new Failure("merge Hit", ""), context::newNumber);
      store.put(Trees.tuples(type), parcel.high(), parcel.low(), parcel.row(), parcel.bytes());
      aside.add(parcel);
    }
    add(merged, new Hit(1, 9999));
    long before = store.sizeBytes();
    new ParkedArrivals(store, aside.getFirst().spot()).dateBefore(9999, () -> 7);
    assertThat(store.sizeBytes() - before).isLessThan(1000);

    for (Parcel gone : List.of(aside.get(4999), aside.get(0), aside.get(4998))) {
      Tuples.remove(store, type, gone.high(), gone.low(), gone.row());
    }
    Regrouping.prepare(context, merged, 1, 1);
    regroup(plain, 2, 2);
    var pages = new ArrayList<Long>();
    store.scan(
        Trees.tuples(type),
        row -> pages.add(((Hit) plain.type(type).codec().decode(row.bytes())).page()));
    assertThat(pages).hasSize(4999).isSorted().startsWith(0L, 2L).endsWith(4998L, 9999L);
  }

  @Test
  void aBagThatComesBackWithoutItsMergeHasNoRowThatAnArrivalCouldOverwrite() {
    add(merged, new Hit(1, 1));
    regroup(Schema.of(new Hits(false, false), merged.layout()), 1, 0);
    regroup(plain, 3, 0);
    add(plain, new Hit(1, 7));
    add(plain, new Hit(1, 8));

    assertThat(context.store.rowCount(Trees.tuples(plain.type(Hit.class).id()))).isEqualTo(3);
  }

  @Test
  void noEarlierRevisionMaySeeARegroupedStore() {
    regroup(merged, 2, 0);
    assertThat(Regrouping.leastRevision(context.store)).isZero();
    regroup(plain, 3, 0);
    regroup(plain, 4, 0);
    assertThat(Regrouping.leastRevision(context.store)).isEqualTo(3);
  }

  @Test
  void aStateThatWasRegroupedBetweenRunsDoesNotStandForTheRunBefore() {
    regroup(merged, 2, 5);
    assertThat(TierMeta.isAsRunLeftIt(context.store, before(5))).isTrue();
    regroup(plain, 3, 5);
    assertThat(TierMeta.isAsRunLeftIt(context.store, before(5))).isFalse();
    assertThat(TierMeta.isAsRunLeftIt(context.store, before(6))).isTrue();
  }

  @Test
  void norDoesOneWithATupleThatWasParkedSince() {
    context.store.put(Trees.parked(plain.type(Hit.class).id()), 1, 0, 1, new byte[0]);
    assertThat(TierMeta.isAsRunLeftIt(context.store, before(5))).isFalse();
  }

  private static Phase before(long run) {
    return new Phase(run, Phase.BETWEEN_RUNS, run - 1, 3, false, false);
  }
}
