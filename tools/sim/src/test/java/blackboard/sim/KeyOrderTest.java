package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Bag;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.api.Slot;
import blackboard.check.Checkers;
import blackboard.check.Ending;
import blackboard.check.Promise;
import blackboard.check.Verdict;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.program.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What comes to a key first takes effect first, wherever the other inputs of its task are. */
class KeyOrderTest {
  private static final int PARTITIONS = 6;
  private static final int PEERS = 50;

  record Visit(long key, long number, long peer, int copies) {}

  record Stamp(long key, long number) {}

  record Peer(long id) {}

  /** A row that only the client writes. */
  record Era(long key, long since) {}

  record Count(long key, long count) {}

  record Seen(long key, long number, long position, long era) {}

  record Copy(long id) {}

  /** Notes the position at which each tuple fired at its key, and the era that it saw. */
  record Visiting(boolean newestFirst, boolean inOrder) implements Program {
    Visiting(boolean newestFirst) {
      this(newestFirst, false);
    }

    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var peers = rules.table(Peer.class, keys, Peer::id);
      var eras = rules.table(Era.class, keys, Era::key);
      var counts = rules.table(Count.class, keys, Count::key);
      var seen = rules.bag(Seen.class, keys, Seen::key);
      var copies = rules.bag(Copy.class, keys, Copy::id);
      var visiting =
          rules.rule("visit", ordered(inOrder, rules.bag(Visit.class, keys, Visit::key)));
      (newestFirst ? visiting.priority(visit -> -visit.number()) : visiting)
          .with(peers.slot(Visit::peer))
          .with(eras.slot())
          .with(counts.slot())
          .fire((visit, _, era, count, out) -> {
            long position = count.exists() ? count.get().count() : 0;
            count.set(new Count(visit.key(), position + 1));
            long since = era.exists() ? era.get().since() : 0;
            out.emit(seen, new Seen(visit.key(), visit.number(), position, since));
            for (int i = 0; i < visit.copies(); i++) {
              out.emit(copies, new Copy(i));
            }
          });
      rules
          .rule("stamp", ordered(inOrder, rules.bag(Stamp.class, keys, Stamp::key)))
          .with(counts.slot())
          .fire((stamp, count, out) -> {
            long position = count.exists() ? count.get().count() : 0;
            count.set(new Count(stamp.key(), position + 1));
            out.emit(seen, new Seen(stamp.key(), stamp.number(), position, 0));
          });
      rules.rule("drop", copies).fire((_, _) -> {});
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void triggersOfAnyRuleFireInTheirOrderAndSeeNoLaterWriteThroughFailovers(int keys) {
    Script script = new Script(3, PARTITIONS, new Visiting(false));
    var random = new Random(keys);
    int steps = 12;
    int perStep = 10;
    for (int step = 0; step < steps; step++) {
      var tuples = new ArrayList<Record>();
      for (long number = (long) step * perStep; number < (step + 1L) * perStep; number++) {
        for (long key = 0; key < keys; key++) {
          tuples.add(
              number % 4 == 3
                  ? new Stamp(key, number)
                  : new Visit(key, number, random.nextInt(PEERS), 0));
        }
      }
      script.await(script.space.write(tuples));
      Runnable heal =
          step % 3 == 1
              ? script.isolate(script.leader(script.partition(step % PARTITIONS)))
              : () -> {};
      long since = (step + 1L) * perStep;
      script.await(
          script.space.write(LongStream.range(0, keys).mapToObj(k -> new Era(k, since)).toList()));
      heal.run();
    }
    script.finish();

    assertThat(script.readAll(Seen.class))
        .hasSize(keys * steps * perStep)
        .allMatch(seen -> seen.position() == seen.number())
        .filteredOn(seen -> seen.number() % 4 != 3)
        .allMatch(seen -> seen.era() == seen.number() / perStep * perStep);
  }

  @Test
  void aTaskThatIsHeldBackIsNotOvertakenByItsRule() {
    Script script = new Script(3, PARTITIONS, new Visiting(false), 32L << 20);
    List<Visit> visits =
        LongStream.range(0, 60).mapToObj(n -> new Visit(0, n, 0, n % 2 == 0 ? 20_000 : 0)).toList();
    script.await(script.space.write(visits));
    script.await(script.space.write(new Era(0, 1)));
    script.finish();

    assertThat(script.readAll(Seen.class))
        .hasSize(visits.size())
        .allMatch(seen -> seen.position() == seen.number() && seen.era() == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, PARTITIONS})
  void aTaskThatWaitsOutABurstIsNotOvertakenByAnotherRule(int partitions) {
    Script script = new Script(3, partitions, new Visiting(false));
    List<Record> tuples = visitsAndStamps(-1, 40, 20_000);
    script.await(script.space.write(tuples));
    script.finish();

    assertThat(script.readAll(Seen.class))
        .hasSize(tuples.size())
        .allMatch(seen -> seen.position() == seen.number());
  }

  record Page(long key, String text) {}

  /**
   * Visits at key 0 send pages to a key, where they are dropped. Stamps only count. With {@code
   * echoes}, each visit also emits one to key 1, which does nothing.
   */
  record Printing(long to, boolean echoes, boolean inOrder) implements Program {
    Printing(long to, boolean echoes) {
      this(to, echoes, false);
    }

    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(2 * Tills.FAR);
      var counts = rules.table(Count.class, keys, Count::key);
      var seen = rules.bag(Seen.class, keys, Seen::key);
      var pages = rules.bag(Page.class, keys, Page::key);
      var visits = ordered(inOrder, rules.bag(Visit.class, keys, Visit::key));
      rules
          .rule("visit", visits)
          .with(counts.slot())
          .fire((it, count, out) -> {
            if (it.key != 0) {
              return;
            }
            if (echoes) {
              out.emit(visits, new Visit(1, 0, 0, 0));
            }
            out.emit(seen, new Seen(0, it.number, Tills.next(count), 0));
            for (int i = 0; i < it.copies; i++) {
              out.emit(pages, new Page(to, "x".repeat(1000)));
            }
          });
      rules
          .rule("stamp", ordered(inOrder, rules.bag(Stamp.class, keys, Stamp::key)))
          .with(counts.slot())
          .fire((it, count, out) -> out.emit(seen, new Seen(0, it.number, Tills.next(count), 0)));
      rules.rule("drop", pages).fire((_, _) -> {});
      rules.table(Ballast.class, keys, Ballast::key);
      rules
          .rule("feed", rules.bag(Feed.class, keys, Feed::key))
          .fire((_, out) ->
              LongStream.range(0, 100)
                  .forEach(_ -> out.emit(pages, new Page(0, "x".repeat(1000)))));
    }
  }

  record Ballast(long key, byte[] bytes) {}

  /** Sends pages to key 0. */
  record Feed(long key) {}

  private static <B> Bag<Long, B> ordered(boolean inOrder, Bag<Long, B> bag) {
    return inOrder ? bag.inOrder() : bag;
  }

  private static List<Record> visitsAndStamps(long key, int count, int copies) {
    return LongStream.range(0, count)
        .<Record>mapToObj(n -> n % 2 == 0 ? new Visit(key, n, 0, copies) : new Stamp(key, n))
        .toList();
  }

  private static boolean keepsOrder(Program program, List<Record> tuples) {
    Script script = new Script(3, 2, program, 64L << 20);
    script.await(script.space.write(tuples));
    return endsInOrder(script, tuples.size());
  }

  private static boolean endsInOrder(Script script, int count) {
    script.finish();
    List<Seen> all = script.readAll(Seen.class);
    assertThat(all).hasSize(count);
    return all.stream().allMatch(seen -> seen.position() == seen.number());
  }

  @Test
  void aTaskThatWaitsForAFullChannelIsNotOvertakenByAnotherRule() {
    assertThat(keepsOrder(new Printing(Tills.FAR, false), visitsAndStamps(0, 400, 100))).isTrue();
  }

  @Test
  void growthElsewhereDoesNotEndALongPause() {
    Script script = new Script(3, 2, new Printing(Tills.FAR, false), 64L << 20);
    script.await(script.space.write(visitsAndStamps(0, 2000, 100)));
    script.await(script.space.write(new Ballast(5, new byte[3 << 20])));
    assertThat(script.await(script.space.count(Match.of(Visit.class)))).isPositive();
    assertThat(endsInOrder(script, 2000)).isTrue();
  }

  @Test
  void anotherProducersConsumersDoNotPileUpAtAPausedKey() {
    Script script = new Script(3, 2, new Printing(Tills.FAR, false), 64L << 20);
    script.await(script.space.write(visitsAndStamps(0, 200, 100)));
    script.await(script.space.write(Collections.nCopies(10, new Feed(2))));
    while (script.await(script.space.count(Match.of(Feed.class))) > 0) {
      script.runFor(Timeline.SECONDS / 20);
    }
    while (script.await(script.space.count(Match.of(Page.class).at(0L))) > 0) {
      script.runFor(Timeline.SECONDS / 20);
    }
    assertThat(script.await(script.space.count(Match.of(Visit.class)))).isPositive();
  }

  /** In strict order a recursion goes breadth first, which may fill the memory. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecursiveRuleKeepsItsOrderInABurstOnlyIfItsBagsAreInOrder(boolean inOrder) {
    assertThat(keepsOrder(new Printing(Tills.FAR, true, inOrder), visitsAndStamps(0, 400, 100)))
        .isEqualTo(inOrder);
  }

  /** The consumers at its own key must be able to pass it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesARuleThatFeedsItsOwnKey(boolean inOrder) {
    assertThat(keepsOrder(new Visiting(false, inOrder), visitsAndStamps(0, 40, 20_000)))
        .isEqualTo(inOrder);
  }

  /** All at one key, each visit makes 1,000 stamps, and each stamp a page that is dropped. */
  record Pipeline() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var stamps = rules.bag(Stamp.class, keys, Stamp::key);
      var pages = rules.bag(Page.class, keys, Page::key);
      rules
          .rule("split", rules.bag(Visit.class, keys, Visit::key))
          .fire((_, out) ->
              LongStream.range(0, 1000).forEach(n -> out.emit(stamps, new Stamp(0, n))));
      rules.rule("print", stamps).fire((_, out) -> out.emit(pages, new Page(0, "x".repeat(100))));
      rules.rule("drop", pages).fire((_, _) -> {});
    }
  }

  @Test
  void consumersDoNotPileUpBehindTheirPausedProducer() {
    Script script = new Script(1, 1, new Pipeline());
    script.await(script.space.write(visits(400)));
    long most = 0;
    while (!script.await(script.space.await(Duration.ofMillis(5))).finished()) {
      most = Math.max(most, script.await(script.space.count(Match.of(Stamp.class))));
    }
    assertThat(most).isBetween(1L, 150_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1000})
  void tasksThatMakeRoomStillPassOnceTheSpaceIsFull(int copies) {
    Script script = new Script(3, 2, new Printing(0, false), 32L << 20);
    List<Record> tuples = visitsAndStamps(0, 120_000 / copies, copies);
    script.await(script.space.write(tuples));
    script.finish();

    assertThat(script.readAll(Seen.class)).hasSize(tuples.size());
    assertThat(script.readAll(Page.class)).isEmpty();
  }

  record Sale(long key, long number) {}

  record Refund(long key, long number) {}

  /** Two rules count at key 0, and report to the second partition. */
  record Tills(boolean inOrder) implements Program {
    static final long FAR = 10;

    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(2 * FAR);
      var counts = rules.table(Count.class, keys, Count::key);
      var peers = rules.table(Peer.class, keys, Peer::id);
      var seen = rules.bag(Seen.class, keys, Seen::key);
      rules
          .rule("sell", ordered(inOrder, rules.bag(Sale.class, keys, Sale::key)))
          .with(counts.slot())
          .with(peers.slot(_ -> FAR))
          .fire((it, count, _, out) -> out.emit(seen, new Seen(FAR, it.number, next(count), 0)));
      rules
          .rule("refund", ordered(inOrder, rules.bag(Refund.class, keys, Refund::key)))
          .with(counts.slot())
          .with(peers.slot(_ -> FAR))
          .fire((it, count, _, out) -> out.emit(seen, new Seen(0, it.number, next(count), 0)));
    }

    static long next(Slot<Count> count) {
      long position = count.orElse(new Count(0, 0)).count();
      count.set(new Count(0, position + 1));
      return position;
    }
  }

  /** Any other rule may be what makes room, so all pass a held task. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTaskThatWaitsForAFullDiskIsOvertakenUnlessTheBagsAreInOrder(boolean inOrder) {
    var script = new Script(6, 2, new Tills(inOrder), 32L << 20);
    List<SimDisk> disks = fillFarDisks(script);
    int count = 400;
    List<Record> tuples =
        LongStream.range(0, count)
            .<Record>mapToObj(n -> n / 8 % 2 == 0 ? new Sale(0, n) : new Refund(0, n))
            .toList();
    script.await(script.space.write(tuples.subList(0, 16)));
    script.runFor(Timeline.SECONDS);
    script.await(script.space.write(tuples.subList(16, count)));
    script.runFor(3 * Timeline.SECONDS);
    assertThat(script.await(script.space.count(Match.of(Sale.class)))).isPositive();
    disks.forEach(SimDisk::makeRoom);

    assertThat(endsInOrder(script, count)).isEqualTo(inOrder);
  }

  private static List<SimDisk> fillFarDisks(Script script) {
    var far = script.placement(script.partition(1));
    var disks =
        script.cluster.nodes().stream()
            .filter(it -> far.holds(it.id()))
            .map(it -> it.disk)
            .toList();
    disks.forEach(disk -> disk.fill(300 << 10));
    script.runFor(3 * Timeline.SECONDS);
    return disks;
  }

  /** So many are held back that the rest of their rule's are not even tried. */
  @Test
  void tasksThatAreNotTriedKeepTheirPlaceInOrderedBagsAndLetOtherKeysGoOn() {
    Program program =
        rules -> {
          var keys = rules.ranged(60_000);
          var counts = rules.table(Count.class, keys, Count::key);
          var pages = rules.bag(Page.class, keys, Page::key);
          var seen = rules.bag(Seen.class, keys, Seen::key);
          rules
              .rule("sell", rules.bag(Sale.class, keys, Sale::key).inOrder())
              .with(counts.slot())
              .fire((it, count, out) -> {
                count.set(new Count(it.key, 1));
                out.emit(pages, new Page(59_999, "x".repeat(200)));
              });
          rules
              .rule("refund", rules.bag(Refund.class, keys, Refund::key).inOrder())
              .with(counts.slot())
              .fire((it, count, out) ->
                  out.emit(seen, new Seen(it.key, it.number, count.exists() ? 1 : 0, 0)));
          rules.table(Ballast.class, keys, Ballast::key);
        };
    var script = new Script(6, 2, program, 8L << 20);
    List<SimDisk> disks = fillFarDisks(script);
    for (long key = 0; key < 24; key++) {
      script.await(script.space.write(new Ballast(key, new byte[50_000])));
    }
    int sales = 12_000;
    var tuples = new ArrayList<Record>();
    LongStream.range(0, sales).forEach(key -> tuples.add(new Sale(key, 0)));
    Collections.addAll(tuples, new Refund(sales - 1, 1), new Refund(sales, 0));
    script.await(script.space.write(tuples));
    script.runFor(Timeline.SECONDS);
    assertThat(script.await(script.space.read(Match.of(Seen.class).at((long) sales)))).isPresent();
    assertThat(script.await(script.space.read(Match.of(Sale.class).at(sales - 1L)))).isPresent();
    disks.forEach(SimDisk::makeRoom);

    assertThat(endsInOrder(script, 2)).isTrue();
  }

  @Test
  void aBusyKeyTakesFewRoundsWhateverPartitionsItsTasksName() {
    Script script = new Script(3, PARTITIONS, new Visiting(false));
    long one = nanosToVisit(script, 1);
    assertThat(nanosToVisit(script, 3000)).isLessThan(20 * one);
  }

  private static long nanosToVisit(Script script, int count) {
    long start = script.world.timeline().nanos();
    script.await(script.space.write(visits(count)));
    script.finish();
    return script.world.timeline().nanos() - start;
  }

  /** The planted bug is a priority that the checker is not told of. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theCheckerCatchesARuntimeThatFiresTheNewestFirst(boolean planted) {
    Script script = new Script(3, 1, new Visiting(false));
    script.await(script.clients.create("traced", new Visiting(planted), PARTITIONS, true));
    AsyncSpace space =
        script.await(script.clients.operator().space("traced")).within(Duration.ofSeconds(50));
    script.await(space.write(visits(40)));
    assertThat(script.await(space.await(Duration.ofSeconds(50))).finished()).isTrue();

    var tuples = new ArrayList<Record>(script.await(space.readAll(Match.of(Seen.class))));
    tuples.addAll(script.await(space.readAll(Match.of(Count.class))));
    var verdict = new Verdict();
    Checkers.checkSnapshot(
        new Ending(
            List.of(Schema.of(new Visiting(false), null)),
            tuples,
            List.of(),
            Optional.of(script.await(space.storedTrace())),
            false),
        verdict);

    assertThat(verdict.passed()).as("%s", verdict).isEqualTo(!planted);
    assertThat(verdict.violations(Promise.SERIAL).toString().contains("before the younger"))
        .isEqualTo(planted);
  }

  private static List<Visit> visits(int count) {
    return LongStream.range(0, count).mapToObj(n -> new Visit(0, n, n % PEERS, 0)).toList();
  }
}
