package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.api.Slot;
import blackboard.client.Match;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule fires at the instant that its trigger names, whatever has happened meanwhile. */
class InstantsTest {
  record Offer(long id, Instant end) {}

  record Offers(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var offers =
          rules.bag(Offer.class, rules.hashed(Long.class), Offer::id).merge((_, next) -> next);
      rules.rule("lapse", offers).at(Offer::end).fire((_, _) -> {});
    }
  }

  private Script script;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutagePutsNoInstantOff(boolean inRuns) {
    script = new Script(3, 2, new Offers(inRuns));
    write(1, 30);
    write(2, 90);
    script.await(script.space.write(new Offer(3, Instant.MAX), new Offer(4, Instant.MIN)));
    script.cluster.nodes().forEach(SimNode::kill);
    script.runFor(60 * SECONDS);
    script.cluster.nodes().forEach(SimNode::start);

    assertThat(leftAfter(10)).containsExactly(2L, 3L);
    assertThat(leftAfter(15)).containsExactly(2L, 3L);
    assertThat(leftAfter(8)).containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timersFollowAClockThatIsSteppedAndATupleThatIsMerged(boolean inRuns) {
    script = new Script(1, 1, new Offers(inRuns));
    write(1, 10);
    write(2, 100);
    write(3, 10);
    write(3, 1000);
    write(4, 1000);
    SimProcess node = script.leader(script.partition(0)).process();

    node.stepWallClock(-20 * SECONDS);
    assertThat(leftAfter(25)).containsExactly(1L, 2L, 3L, 4L);
    assertThat(leftAfter(8)).containsExactly(2L, 3L, 4L);
    node.stepWallClock(100 * SECONDS);
    write(4, 50);
    assertThat(leftAfter(2)).containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneFastClockBringsNoInstantForward(boolean restarts) {
    script = new Script(3, 6, new Offers(restarts));
    LongStream.range(0, 20).forEach(id -> write(id, 60));
    if (restarts) {
      script.cluster.nodes().forEach(SimNode::kill);
      script.cluster.nodes().forEach(SimNode::start);
    }
    script.cluster.nodes().getFirst().process().stepWallClock(600 * SECONDS);
    assertThat(leftAfter(50)).hasSize(20);
    assertThat(leftAfter(13)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10})
  void twoFastClocksOfFiveBringNoInstantForwardThoughTheyStartFirst(int partitions) {
    script = new Script(5, partitions, new Offers(false));
    LongStream.range(0, 20).forEach(id -> write(id, 90));
    List<SimNode> fast =
        script.placement(script.partition(0)).replicas().stream()
            .limit(2)
            .map(script.cluster::node)
            .toList();
    script.cluster.nodes().forEach(SimNode::kill);
    fast.forEach(SimNode::start);
    fast.forEach(node -> node.process().stepWallClock(600 * SECONDS));
    script.runFor(20 * SECONDS);
    script.cluster.nodes().forEach(SimNode::start);

    assertThat(leftAfter(50)).hasSize(20);
    assertThat(leftAfter(25)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void slowAnswersAndDeadNodesLendNoSupportToAFastClock(int seed) {
    var random = new Random(seed * 7919L);
    script = new Script(3, 6, new Offers(false));
    List<SimNode> nodes = new ArrayList<>(script.cluster.nodes());
    Collections.shuffle(nodes, random);
    long firstMillis = script.clients.process.epochMillis() + 10_000;
    List<Offer> offers =
        LongStream.range(0, 600)
            .mapToObj(id -> new Offer(id, Instant.ofEpochMilli(firstMillis + 100 * id)))
            .toList();
    script.await(script.space.write(offers));
    boolean dies = seed % 4 == 0;
    if (dies) {
      // No two running clocks are ever fast together.
      nodes.get(1).process().stepWallClock(60 * SECONDS);
      script.runFor(6 * SECONDS);
      nodes.get(1).kill();
      script.runFor(12 * SECONDS);
    }
    nodes.getFirst().process().stepWallClock(60 * SECONDS);
    for (int turn = 0; turn < 12; turn++) {
      if (!dies) nodes.get(1).process().standStill(random.nextLong(SECONDS / 2, 2 * SECONDS));
      for (int look = 0; look < 8; look++) {
        script.runFor(SECONDS / 4);
        long left =
            script.await(script.clients.insist(() -> script.space.count(Match.of(Offer.class))));
        long mayBeDue = (script.clients.process.epochMillis() + 300 - firstMillis) / 100 + 1;
        assertThat(offers.size() - left).isLessThanOrEqualTo(Math.max(0, mayBeDue));
      }
    }
    assertThat(leftAfter(70)).isEmpty();
  }

  @Test
  void aDeadNodesClockStillOutvotesASlowOne() {
    script = new Script(3, 6, new Offers(false));
    script.cluster.nodes().getFirst().process().stepWallClock(-600 * SECONDS);
    LongStream.range(0, 60).forEach(id -> write(id, 30));
    script.runFor(6 * SECONDS);
    script.cluster.nodes().getLast().kill();

    assertThat(leftAfter(40)).hasSizeLessThan(60);
  }

  /** Of two clocks either may be the right one, and a late timer does less harm. */
  @Test
  void aSlowClockHoldsUpANodeThatHasHeardNoOther() {
    script = new Script(3, 6, new Offers(false));
    List<SimNode> nodes = List.copyOf(script.cluster.nodes());
    nodes.get(0).process().stepWallClock(-600 * SECONDS);
    LongStream.range(0, 60).forEach(id -> write(id, 30));
    nodes.get(2).kill();
    nodes.get(1).kill();
    nodes.get(1).start();

    assertThat(leftAfter(40)).hasSize(60);
  }

  record Lapsed(long id) {}

  record Archive() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var lapsed = rules.bag(Lapsed.class, ids, Lapsed::id);
      rules
          .rule("lapse", rules.bag(Offer.class, ids, Offer::id))
          .at(Offer::end)
          .fire((offer, out) -> out.emit(lapsed, new Lapsed(offer.id)));
    }
  }

  @Test
  void instantsComeWithoutTheControlGroup() {
    script = Script.withVoters(Set.of(1, 2, 3), 6, 12, new Archive());
    LongStream.range(0, 60).forEach(id -> write(id, 20));
    script.runFor(2 * SECONDS);
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().stream().filter(node -> node.id() > 3).forEach(SimNode::start);
    script.runFor(30 * SECONDS);
    var reads =
        LongStream.range(0, 60)
            .mapToObj(id -> script.space.read(Match.of(Lapsed.class).at(id)))
            .toList();
    script.runFor(5 * SECONDS);
    assertThat(reads)
        .anyMatch(read -> read.state() == Future.State.SUCCESS && read.join().isPresent());
  }

  record Change(long item, long price, Instant from) {}

  record Prices(long item, List<Long> all) {}

  record Sale(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var items = rules.hashed(Long.class);
      var prices = rules.table(Prices.class, items, Prices::item);
      // For some items the row is at another partition, so their tasks wait in a lane.
      rules
          .rule("change", rules.bag(Change.class, items, it -> -it.item))
          .at(Change::from)
          .with(prices.slot(Change::item))
          .fire((change, row, _) -> append(row, change.item, change.price));
    }
  }

  private static void append(Slot<Prices> row, long item, long price) {
    var before = row.orElse(new Prices(item, List.of())).all.stream();
    row.set(new Prices(item, Stream.concat(before, Stream.of(price)).toList()));
  }

  record Delay(long item, long price) {}

  record Gate(long item) {}

  record BothKinds() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var items = rules.hashed(Long.class);
      var prices = rules.table(Prices.class, items, Prices::item);
      rules.rule("gate", rules.bag(Gate.class, items, Gate::item)).fire((_, _) -> {});
      rules
          .rule("change", rules.bag(Change.class, items, Change::item))
          .at(Change::from)
          .with(prices.slot())
          .fire((it, row, _) -> append(row, it.item, it.price));
      rules
          .rule("delay", rules.bag(Delay.class, items, Delay::item))
          .after(Duration.ofSeconds(8))
          .with(prices.slot())
          .fire((it, row, _) -> append(row, it.item, it.price));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void overdueTimersOfBothKindsKeepTheirOrderThroughOutages(int outages) {
    script = new Script(3, 1, new BothKinds());
    script.await(script.clients.pause(script.spec, "gate", true));
    Instant now = Instant.ofEpochMilli(script.clients.process.epochMillis());
    script.await(script.space.write(new Delay(1, 8)));
    for (long seconds : List.of(40L, 12L, 4L)) {
      script.await(script.space.write(new Change(1, seconds, now.plusSeconds(seconds))));
    }
    script.runFor(SECONDS);
    script.await(script.space.write(new Gate(1)));
    for (int i = 0; i < outages; i++) {
      script.runFor(15 * SECONDS);
      script.await(script.space.write(new Gate(2)));
      script.cluster.nodes().forEach(SimNode::kill);
      script.runFor(60 * SECONDS);
      script.cluster.nodes().forEach(SimNode::start);
    }
    script.await(script.clients.pause(script.spec, "gate", false));
    script.runFor(20 * SECONDS);

    assertThat(script.readAll(Prices.class))
        .containsExactly(new Prices(1, List.of(4L, 8L, 12L, 40L)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void instantsThatPassInAnOutageFireInTheirOrder(boolean inRuns) {
    script = new Script(3, 2, new Sale(inRuns));
    Instant now = Instant.ofEpochMilli(script.clients.process.epochMillis());
    List<Long> inOrder = LongStream.range(20, 30).boxed().toList();
    var changes = new ArrayList<Change>();
    for (long item = 0; item < 8; item++) {
      for (long price : inOrder) changes.add(new Change(item, price, now.plusSeconds(price)));
    }
    Collections.shuffle(changes, new Random(1));
    script.await(script.space.write(changes));
    script.cluster.nodes().forEach(SimNode::kill);
    script.runFor(60 * SECONDS);
    script.cluster.nodes().forEach(SimNode::start);
    script.runFor(20 * SECONDS);

    assertThat(script.readAll(Prices.class))
        .hasSize(8)
        .extracting(Prices::all)
        .containsOnly(inOrder);
  }

  private void write(long id, long seconds) {
    long now = script.clients.process.epochMillis();
    script.await(script.space.write(new Offer(id, Instant.ofEpochMilli(now).plusSeconds(seconds))));
  }

  private List<Long> leftAfter(long seconds) {
    script.runFor(seconds * SECONDS);
    return script.readAll(Offer.class).stream().map(Offer::id).sorted().toList();
  }
}
