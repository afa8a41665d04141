package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Stats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A change at a busy key costs what it enables, and gives what trying everything would. */
class CrowdsTest {
  private static final int CROWD = 3000;
  private static final AtomicLong LOOKS = new AtomicLong();

  record Stock(long item, long count) {}

  record Order(long item, long id, long count, long account) {
    long needed() {
      LOOKS.incrementAndGet();
      return count;
    }
  }

  record Charge(long item, long id, long count, long account) {}

  record Wish(long item, long count) {}

  record Account(long id) {}

  record Left(long key, long id) {}

  record Right(long key, long id) {
    long name() {
      LOOKS.incrementAndGet();
      return id;
    }
  }

  record Waiter(long key, long id) {}

  record Permit(long key) {}

  record Link(long vertex, long other, long weight) {}

  /** Sums some rows of a vertex and removes the first, or follows weights from row to row. */
  record Probe(long id, long vertex, long first, int width, int hops) {}

  record Done(long id, long value) {}

  record Patterns() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var done = rules.bag(Done.class, keys, Done::id);
      var stock = rules.table(Stock.class, keys, Stock::item);
      rules
          .rule("ship", rules.bag(Order.class, keys, Order::item))
          .with(stock.existing(Order::item))
          .when((order, slot) -> slot.get().count() >= order.needed())
          .fire((order, slot, out) -> {
            slot.set(new Stock(order.item(), slot.get().count() - order.count()));
            out.emit(done, new Done(order.id(), 0));
          });
      rules
          .rule("charge", rules.bag(Charge.class, keys, Charge::item))
          .with(stock.slot())
          .with(rules.table(Account.class, keys, Account::id).slot(Charge::account))
          .when((charge, slot, _) -> slot.exists() && charge.count() <= slot.get().count())
          .fire((charge, slot, _, out) -> {
            slot.set(new Stock(charge.item(), slot.get().count() - charge.count()));
            out.emit(done, new Done(charge.id(), 0));
          });
      rules
          .rule("wish", rules.bag(Wish.class, keys, Wish::item))
          .with(stock.existing(Wish::item))
          .when((wish, slot) -> slot.get().count() % wish.count() == 0)
          .fire((_, _, _) -> {});
      var rights = rules.bag(Right.class, keys, Right::key);
      rules
          .rule("join", rules.bag(Left.class, keys, Left::key))
          .with(rights.take(Left::key, (left, right) -> left.id() == right.name()))
          .fire((left, _, out) -> out.emit(done, new Done(left.id(), 0)));
      rules
          .rule("enter", rules.bag(Waiter.class, keys, Waiter::key))
          .with(rules.bag(Permit.class, keys, Permit::key).take(Waiter::key))
          .fire((waiter, _, out) -> out.emit(done, new Done(waiter.id(), 0)));
      rules
          .rule("probe", rules.bag(Probe.class, keys, Probe::id))
          .with(rules.table(Link.class, keys, Link::vertex, Link::other).rows(Probe::vertex))
          .fire((probe, links, out) -> {
            long value = 0;
            for (Link link : links.range(probe.first(), probe.first() + probe.width())) {
              value += link.weight();
            }
            long row = probe.first();
            for (int hop = 0; hop < probe.hops(); hop++) {
              row = links.find(row).map(Link::weight).orElse(-1L);
              value += row;
            }
            links.remove(probe.first());
            out.emit(done, new Done(probe.id(), value));
          });
    }
  }

  private final Script script = new Script(3, 4, new Patterns());
  private final Random random = new Random(1);

  @Test
  void aRestockShipsTheOldestOrdersThatFitAndLooksAtFewOthers() {
    var waiting = new ArrayList<Order>();
    LongStream.range(0, CROWD).forEach(id -> waiting.add(new Order(1, id, amount(), 0)));
    write(waiting);
    for (int restock = 0; restock < 30; restock++) {
      if (restock == 15) {
        failOver();
      }
      long left = 1L + random.nextInt(2000);
      LOOKS.set(0);
      write(List.of(new Stock(1, left)));
      int before = waiting.size();
      for (var orders = waiting.iterator(); orders.hasNext(); ) {
        long count = orders.next().count();
        if (count <= left) {
          left -= count;
          orders.remove();
        }
      }
      assertThat(LOOKS.get()).isLessThanOrEqualTo(before - waiting.size() + 10);
      assertThat(script.readAll(Order.class)).isEqualTo(waiting);
    }
  }

  @Test
  void soDoesARuleThatAlsoNamesOtherPartitions() {
    var waiting = new ArrayList<Charge>();
    LongStream.range(0, CROWD).forEach(id -> waiting.add(new Charge(1, id, amount(), id)));
    write(waiting);
    for (long restock : List.of(5, 700, 300_000)) {
      long[] left = {restock};
      write(List.of(new Stock(1, restock)));
      waiting.removeIf(it -> it.count() <= left[0] && (left[0] -= it.count()) >= 0);
      assertThat(script.readAll(Charge.class)).isEqualTo(waiting);
    }
    assertThat(retriedInVain("charge")).isLessThan(CROWD / 2);
  }

  @Test
  void anArrivalMeetsOnlyItsPartner() {
    write(LongStream.range(0, CROWD).mapToObj(id -> new Right(0, -1 - id)).toList());
    write(LongStream.range(0, CROWD).mapToObj(id -> new Left(0, id)).toList());
    LOOKS.set(0);
    write(List.of(new Right(0, 77)));
    write(List.of(new Left(0, -2000)));
    write(List.of(new Left(0, CROWD), new Right(0, CROWD)));
    assertThat(doneIds()).containsExactlyInAnyOrder(77L, -2000L, (long) CROWD);
    assertThat(LOOKS.get()).isLessThan(300);

    var rest = new ArrayList<Record>();
    LongStream.range(0, CROWD).forEach(id -> rest.add(new Right(0, id)));
    LongStream.range(0, CROWD).forEach(id -> rest.add(new Left(0, -1 - id)));
    Collections.shuffle(rest, random);
    write(rest.subList(0, CROWD));
    failOver();
    write(rest.subList(CROWD, rest.size()));
    assertThat(script.readAll(Left.class)).containsExactly(new Left(0, -2000));
    assertThat(script.readAll(Right.class)).containsExactly(new Right(0, 77));
  }

  @Test
  void aPermitWakesOneWaiter() {
    write(LongStream.range(0, CROWD).mapToObj(id -> new Waiter(0, id)).toList());
    write(List.of(new Permit(0)));
    write(Collections.nCopies(4, new Permit(0)));
    assertThat(doneIds()).containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L);
    assertThat(retriedInVain("enter")).isLessThan(10);
  }

  @Test
  void aTaskWhoseComparisonFailsIsNotWokenByItsOtherInputs() {
    write(List.of(new Stock(1, 0), new Charge(1, 1, 5, 9)));
    write(List.of(new Account(9)));
    assertThat(retriedInVain("charge")).isZero();
    write(List.of(new Stock(1, 5)));
    assertThat(doneIds()).containsExactly(1L);
  }

  @Test
  void aGuardWithoutAGateIsCounted() {
    write(Collections.nCopies(100, new Wish(1, 7)));
    write(List.of(new Stock(1, 1)));
    write(List.of(new Stock(1, 2)));
    assertThat(retriedInVain("wish")).isEqualTo(200);
  }

  @Test
  void aTaskThatBorrowsPartOfALargeKeySeesWhatItWouldOfTheWhole() {
    var rows = new TreeMap<Long, Long>();
    LongStream.range(0, CROWD).forEach(_ -> rows.put(row(), row()));
    write(rows.entrySet().stream().map(it -> new Link(-1, it.getKey(), it.getValue())).toList());
    var expected = new ArrayList<Done>();
    for (long id = 0; id < 12; id++) {
      var probes = new ArrayList<Probe>();
      for (int i = 0; i < 20; i++) {
        var probe =
            new Probe(id, -1, row(), random.nextInt(2) * 40, random.nextInt(id < 9 ? 2 : 6));
        long first = probe.first();
        long value =
            rows.subMap(first, first + probe.width()).values().stream().reduce(0L, Long::sum);
        for (long hop = 0, row = first; hop < probe.hops(); hop++) {
          row = rows.getOrDefault(row, -1L);
          value += row;
        }
        rows.remove(first);
        probes.add(probe);
        expected.add(new Done(id, value));
      }
      write(probes);
    }
    assertThat(script.readAll(Done.class)).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(script.readAll(Link.class).stream().map(Link::other))
        .containsExactlyElementsOf(rows.keySet());
  }

  private long row() {
    return random.nextInt(CROWD);
  }

  private long amount() {
    return 1L + random.nextInt(1000);
  }

  private void write(List<? extends Record> tuples) {
    script.await(script.space.write(tuples));
    script.finish();
  }

  private void failOver() {
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    script.finish();
  }

  private List<Long> doneIds() {
    return script.readAll(Done.class).stream().map(Done::id).toList();
  }

  private long retriedInVain(String rule) {
    return script.await(script.space.stats()).stream()
        .flatMap(stats -> stats.rules().stream())
        .filter(stats -> stats.rule().equals(rule))
        .mapToLong(Stats.RuleStats::retriedInVain)
        .sum();
  }
}
