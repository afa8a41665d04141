package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Step;
import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.sim.GainedTiersTest.Road;
import blackboard.sim.GainedTiersTest.Visits;
import blackboard.sim.GainedTiersTest.Walker;
import blackboard.wire.Group;
import blackboard.wire.control.NodeRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a partition has gone back, every write has its full effect, and the space can be read. */
class NewLifeTest {
  private static final int PARTITIONS = 8;
  private static final int ACCOUNTS = 12;
  private static final Duration LONG = Duration.ofSeconds(50);

  enum Kind {
    FREE_RUNNING,
    IN_RUNS,
    IN_TIERS
  }

  record Transfer(long id, long from, long to) {}

  /** Large, so that a release patches it. */
  record Account(long id, long balance, long[] padding) {}

  record Notice(long key, long transfer) {}

  record Posting(long key, long transfer) {}

  record Receipt(long key, long transfer) {}

  /** A transfer reserves two accounts, and its receipt takes three hops. */
  record Bank(Kind kind) implements Program {
    @Override
    public void define(Rules rules) {
      var tiers = kind == Kind.IN_TIERS ? rules.inTiers(2, 1, 1) : null;
      var keys = rules.hashed(Long.class);
      var middle = tiers == null ? keys : tiers.in(1, keys);
      var last = tiers == null ? keys : tiers.in(2, keys);
      if (kind == Kind.IN_RUNS) {
        rules.inRuns();
      }
      var accounts = rules.table(Account.class, keys, Account::id);
      var notices = rules.bag(Notice.class, keys, Notice::key);
      var postings = rules.bag(Posting.class, middle, Posting::key);
      var receipts = rules.bag(Receipt.class, last, Receipt::key);
      rules
          .rule("transfer", rules.bag(Transfer.class, keys, Transfer::id))
          .with(accounts.slot(Transfer::from))
          .with(accounts.slot(Transfer::to))
          .fire((transfer, from, to, out) -> {
            from.set(account(transfer.from, (from.exists() ? from.get().balance : 0) - 1));
            to.set(account(transfer.to, (to.exists() ? to.get().balance : 0) + 1));
            out.emit(notices, new Notice(transfer.to, transfer.id));
          });
      var post = rules.rule("post", notices);
      (kind == Kind.FREE_RUNNING ? post : post.stage(_ -> 1))
          .fire((it, out) -> out.emit(postings, new Posting(it.transfer * 3, it.transfer)));
      rules
          .rule("file", postings)
          .fire((it, out) -> out.emit(receipts, new Receipt(it.transfer * 7, it.transfer)));
    }

    private static Account account(long id, long balance) {
      return new Account(id, balance, new long[600]);
    }
  }

  private final List<CompletableFuture<?>> writes = new ArrayList<>();
  private Script script;
  private long nextId;

  static Stream<Arguments> kindsAndMoments() {
    return Stream.of(Kind.values())
        .flatMap(kind ->
            IntStream.range(0, Integer.getInteger("moments", 5))
                .mapToObj(moment -> Arguments.of(kind, moment)));
  }

  @ParameterizedTest
  @MethodSource("kindsAndMoments")
  void twoNodesAreLostUnderLoadWhileAThirdIsBehind(Kind kind, int moment) {
    script = AcceptedLossTest.unaudited(5, PARTITIONS, new Bank(kind));
    Mirror mirror = mirror();
    List<Integer> holders = script.placement(script.partition(moment % PARTITIONS)).replicas();
    SimNode behind = script.cluster.node(holders.getLast());
    transfer(30 + moment);
    behind.kill();
    transfer(150);
    script.await(mirror.fresh(LONG));
    if (moment % 2 == 0) {
      script.await(script.clients.pause(script.spec, "file", true));
      script.await(script.clients.pause(script.spec, "file", false));
    }
    transfer(20 + moment);
    holders.subList(0, 2).forEach(id -> script.cluster.node(id).destroy());
    behind.start();
    script.runFor(5 * SECONDS);

    long first = nextId;
    transfer(10);
    AcceptedLossTest.remove(script, holders.subList(0, 2));
    transfer(50);
    settle();
    assertThat(receiptsFrom(first)).isEqualTo(idsFrom(first));
    assertLaterTransfersAreExact(balances(), mirror);
  }

  /** An operator may accept a loss where nothing was lost. */
  @ParameterizedTest
  @MethodSource("kindsAndMoments")
  void partitionsThatHaveLostNothingLoseAndRepeatNothing(Kind kind, int moment) {
    script = new Script(3, PARTITIONS, new Bank(kind));
    Mirror mirror = mirror();
    for (int alarm = 0; alarm < 3; alarm++) {
      transfer(40 + moment);
      suspect(script.partition((moment + alarm) % PARTITIONS));
      transfer(moment % 3 * 5);
      suspect(script.partition((moment + alarm + 3) % PARTITIONS));
      transfer(20 + 7 * moment % 50);
      SimNode victim = script.cluster.node(1 + alarm);
      victim.kill();
      transfer(20);
      victim.start();
      transfer(100);
    }
    settle();
    assertThat(receiptsFrom(0)).isEqualTo(idsFrom(0));
    assertThat(balances()).isEqualTo(withTransfersFrom(0, Map.of()));
    assertLaterTransfersAreExact(balances(), mirror);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWaitingWriteComesAfterARoundThatHeldItsRow(boolean isDecided) {
    var hasRun = new AtomicBoolean();
    var loses = new AtomicBoolean();
    Program counting =
        rules -> {
          rules.inRuns();
          var keys = rules.ranged(3);
          rules
              .rule("add", rules.bag(Notice.class, keys, Notice::key))
              .with(rules.table(Receipt.class, keys, Receipt::key).slot(_ -> 2L))
              .fire((_, row, _) -> {
                hasRun.set(true);
                row.set(new Receipt(2, row.get().transfer + 1));
              });
        };
    // Either the release is lost, or the grant. Without partition 2's reports no write is saved.
    Predicate<Group> isLost =
        from ->
            loses.get()
                && (isDecided ? hasRun.get() && from.partition() == 1 : from.partition() == 2);
    script =
        new Script(
            3,
            3,
            counting,
            Limits.forHeap(1L << 30),
            (_, real) ->
                PlantedBugsTest.replace(
                    Machine.class,
                    real,
                    "receive",
                    post -> {
                      Message message = Outgoing.MAIL.decode((byte[]) post[1]).message();
                      if (!isLost.test((Group) post[0])
                          || (!isDecided && message instanceof Message.Progress)) {
                        real.receive((Group) post[0], (byte[]) post[1]);
                      }
                    }));
    script.await(script.space.write(new Receipt(2, 0)));
    script.finish();
    loses.set(true);
    script.await(script.space.write(new Notice(1, 0)));
    script.runFor(SECONDS);
    assertThat(hasRun.get()).isEqualTo(isDecided);
    script.await(script.space.write(new Receipt(2, 100)));
    suspect(script.partition(2));
    script.runFor(3 * SECONDS);
    loses.set(false);
    script.finish();

    assertThat(script.readAll(Receipt.class))
        .containsExactly(new Receipt(2, isDecided ? 100 : 101));
  }

  /**
   * A round's release follows the output on its channel, and must land before the waiting write.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutputOnItsWayStaysAWriteAndFollowsEarlierOnes(boolean releaseFollows) {
    Program passing =
        rules -> {
          rules.inRuns();
          var keys = rules.ranged(3);
          rules.bag(Transfer.class, keys, Transfer::id);
          rules.bag(Posting.class, keys, Posting::key).merge((_, later) -> later);
          rules
              .rule("add", rules.bag(Notice.class, keys, Notice::key))
              .with(rules.table(Receipt.class, keys, Receipt::key).slot(_ -> 2L))
              .fire((_, row, _) -> row.set(new Receipt(2, 1)));
        };
    Set<Integer> unheard = new HashSet<>();
    script =
        new Script(
            3,
            1,
            passing,
            Limits.forHeap(1L << 30),
            (_, real) ->
                PlantedBugsTest.replace(
                    Machine.class,
                    real,
                    "receive",
                    post -> {
                      Message message = Outgoing.MAIL.decode((byte[]) post[1]).message();
                      Group from = (Group) post[0];
                      if (!(message instanceof Message.Data
                          && unheard.contains(from.partition()))) {
                        real.receive(from, (byte[]) post[1]);
                      }
                    }));
    int id = script.await(script.clients.create("traced", passing, 3, true)).id();
    var space = script.await(script.clients.operator().space("traced")).within(LONG);
    script.await(space.write(new Transfer(1, 0, 0)));
    var job = script.await(space.lease(Match.of(Transfer.class), 1, LONG, LONG)).getFirst();
    script.await(space.await(LONG));
    if (releaseFollows) {
      unheard.add(2);
      script.await(space.write(new Notice(1, 0)));
      script.runFor(200 * MILLIS);
    }
    script.await(space.write(new Posting(2, 1)));
    unheard.add(1);
    var completed = space.complete(job.lease(), List.of(new Posting(2, 2)));
    script.runFor(200 * MILLIS);
    unheard.remove(2);
    script.runFor(SECONDS);
    suspect(new Group(id, 2));
    script.runFor(3 * SECONDS);
    unheard.clear();
    script.await(completed);
    assertThat(script.await(space.await(LONG)).finished()).isTrue();

    assertThat(script.await(space.readAll(Match.of(Posting.class))))
        .containsExactly(new Posting(2, 2));
    assertThat(script.await(space.trace()).get(2))
        .filteredOn(it -> it instanceof Step.Wrote wrote && wrote.tuple().type().equals("Posting"))
        .hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void aLoneNodeLosesOnePartitionsCheckpointTwice(Kind kind) {
    script = AcceptedLossTest.unaudited(1, 4, new Bank(kind));
    SimNode only = script.cluster.node(1);
    only.acceptsLoss = true;
    for (int partition : List.of(1, 0)) {
      String lost = "checkpoint-1-" + partition + "-";
      while (only.disk.copy().keySet().stream().noneMatch(name -> name.startsWith(lost))) {
        transfer(200);
      }
      settle();
      only.kill();
      Map<String, byte[]> files = only.disk.copy();
      files.keySet().removeIf(name -> name.startsWith(lost));
      only.disk.restore(files);
      only.start();
      settle();
      assertLaterTransfersAreExact(balances(), mirror());
    }
  }

  /** Each group is cut back to its own checkpoint, and knows of no commit that it lacks. */
  @ParameterizedTest
  @EnumSource
  void aLoneNodeLosesASegmentOfItsLog(Kind kind) {
    script = AcceptedLossTest.unaudited(1, 4, new Bank(kind));
    SimNode only = script.cluster.node(1);
    only.acceptsLoss = true;
    for (int loss = 0; loss < 3; loss++) {
      transfer(700);
      settle();
      only.kill();
      Map<String, byte[]> files = only.disk.copy();
      List<String> log =
          files.keySet().stream().filter(it -> it.startsWith("log-")).sorted().toList();
      files.remove(log.get(log.size() - 2));
      only.disk.restore(files);
      only.start();
      settle();
      assertLaterTransfersAreExact(balances(), mirror());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7})
  void aPartitionGoesBackToBeforeItsSpaceGainedTiers(int partition) {
    script = AcceptedLossTest.unaudited(5, PARTITIONS, new Road());
    Walker[] walkers =
        LongStream.range(0, 10).mapToObj(key -> new Walker(key, 3, 5)).toArray(Walker[]::new);
    List<Integer> holders = script.placement(script.partition(partition)).replicas();
    SimNode behind = script.cluster.node(holders.getLast());
    script.await(script.space.write(walkers));
    behind.kill();
    var tiered = script.await(script.clients.upgradeJudged(script.spec.id(), new Road(2, 1, 1)));
    script.await(script.clients.operator().awaitRevision(tiered));
    script.await(script.space.write(walkers));
    holders.subList(0, 2).forEach(id -> script.cluster.node(id).destroy());
    behind.start();
    script.runFor(5 * SECONDS);
    AcceptedLossTest.remove(script, holders.subList(0, 2));
    script.finish();

    for (int run = 0; run < 3; run++) {
      long before = visits();
      script.await(script.space.write(walkers));
      script.finish();
      assertThat(visits()).isEqualTo(before + 50);
    }
    assertThat(script.readAll(Visits.class)).noneMatch(Visits::joint);
  }

  private long visits() {
    return script.readAll(Visits.class).stream().mapToLong(Visits::count).sum();
  }

  private void suspect(Group group) {
    long term =
        script.leader(group).status().orElseThrow().replicas().stream()
            .filter(it -> it.group().equals(group))
            .findFirst()
            .orElseThrow()
            .term();
    var abandon =
        new NodeRequest.Abandon(
            List.of(), List.of(new NodeRequest.BestLog(group, term, 0)), List.of(group), List.of());
    for (SimNode node : script.cluster.nodes()) {
      var _ = script.clients.operator().node(node.address(), abandon);
    }
  }

  private void assertLaterTransfersAreExact(Map<Long, Long> before, Mirror mirror) {
    long first = nextId;
    transfer(50);
    settle();
    assertThat(receiptsFrom(first)).isEqualTo(idsFrom(first));
    Map<Long, Long> expected = withTransfersFrom(first, before);
    assertThat(balances()).isEqualTo(expected);
    assertThat(balancesIn(mirror)).isEqualTo(expected);
    assertThat(script.await(new Backups(script.world, script.clients).save("test")).bytes())
        .isNotEmpty();
  }

  private Mirror mirror() {
    Mirror mirror =
        script.await(
            Mirror.open(script.space, 1 << 20, List.of(Account.class), script.clients.process));
    var _ = balancesIn(mirror);
    return mirror;
  }

  private Map<Long, Long> balancesIn(Mirror mirror) {
    MirrorView view = script.await(mirror.fresh(LONG));
    var balances = new TreeMap<Long, Long>();
    for (long id = 0; id < ACCOUNTS; id++) {
      script.await(view.load(Account.class, id)).forEach(it -> balances.put(it.id, it.balance));
    }
    return balances;
  }

  private static Transfer numbered(long id) {
    return new Transfer(id, id % 5, 5 + id % (ACCOUNTS - 5));
  }

  private void transfer(int count) {
    for (int i = 0; i < count; i++) {
      writes.add(script.space.write(numbered(nextId++)));
      script.runFor(5 * MILLIS);
    }
  }

  private void settle() {
    writes.forEach(script::await);
    writes.clear();
    script.finish();
  }

  private List<Long> idsFrom(long first) {
    return LongStream.range(first, nextId).boxed().toList();
  }

  private List<Long> receiptsFrom(long first) {
    return script.readAll(Receipt.class).stream()
        .map(Receipt::transfer)
        .filter(id -> id >= first)
        .sorted()
        .toList();
  }

  private Map<Long, Long> balances() {
    var balances = new TreeMap<Long, Long>();
    script.readAll(Account.class).forEach(it -> balances.put(it.id, it.balance));
    return balances;
  }

  private Map<Long, Long> withTransfersFrom(long first, Map<Long, Long> before) {
    var balances = new TreeMap<>(before);
    for (long id : idsFrom(first)) {
      balances.merge(numbered(id).from, -1L, Long::sum);
      balances.merge(numbered(id).to, 1L, Long::sum);
    }
    return balances;
  }
}
