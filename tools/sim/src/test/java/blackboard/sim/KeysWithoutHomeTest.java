package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.OldWrites;
import blackboard.program.Schema;
import blackboard.program.error.ProgramException;
import blackboard.wire.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyed calls while two of five nodes are cut off, and some keys' homes with them. */
class KeysWithoutHomeTest {
  private static final int PARTITIONS = 20;

  /** Enough for every lost partition to be the home of some. */
  private static final int KEYS = 60;

  /** A deploy that moved common values would be refused. */
  private static final long RARE = 4711;

  record Order(long number, long kind, long before, long after) {}

  record Done(long number) {}

  record Job(long partition, long number) {}

  record Row(long partition, long number) {}

  /** An order lies in the partition that one of its fields names. */
  record Shop(boolean moved) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(PARTITIONS);
      var done = rules.bag(Done.class, keys, _ -> 0L);
      rules.bag(Job.class, keys, Job::partition);
      rules.table(Row.class, keys, Row::partition, Row::number);
      rules
          .rule(
              "ship",
              rules.bag(
                  Order.class, keys, it -> moved && it.kind() == RARE ? it.after() : it.before()))
          .fire((order, out) -> out.emit(done, new Done(order.number())));
    }
  }

  private final Script script = Script.withVoters(Set.of(1, 3, 5), 5, PARTITIONS, new Shop(false));
  private AsyncSpace space = script.space.within(Duration.ofSeconds(8));
  private List<SimNode> two = List.of();
  private int lost;
  private int here;
  private int there;

  @BeforeEach
  void spareTheControlGroup() {
    chooseTwo(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsGoOnWithoutTheirHomes(boolean withoutControlGroup) {
    chooseTwo(withoutControlGroup);
    Runnable calls =
        () -> {
          succeed(each(n -> space.once("job" + n).write(new Job(here, n), new Job(there, n))));
          succeed(each(n -> space.once("take" + n).take(Match.of(Job.class).at((long) there))));
          succeed(each(n -> space.once("row" + n).write(new Row(here, n))));
          succeed(each(n -> space.once("gone" + n).remove(Match.of(Row.class).at((long) here), n)));
        };
    calls.run();
    Runnable mend = loseTwo();
    calls.run();
    mend.run();

    assertThat(script.readAll(Job.class)).hasSize(KEYS).allMatch(it -> it.partition() == here);
    assertThat(script.readAll(Row.class)).isEmpty();
  }

  @Test
  void aKeyThatOnlyLostPartitionsKnowIsNotUsedAgain() {
    succeed(each(n -> space.once("k" + n).write(new Job(lost, n))));
    Runnable mend = loseTwo();
    for (var other : each(n -> space.once("k" + n).write(new Job(here, -1)))) {
      assertThat(Depot.failureOf(script, other)).isInstanceOf(Refused.class);
    }
    mend.run();

    assertThat(script.readAll(Job.class)).hasSize(KEYS).allMatch(it -> it.partition() == lost);
  }

  @Test
  void aNewKeyWaitsForItsHomeAndNoOtherPartition() {
    Runnable mend = loseTwo();
    var calls =
        each(n -> space.within(Duration.ofMinutes(1)).once("k" + n).write(new Job(here, n)));
    script.runFor(10 * SECONDS);
    assertThat(calls).anyMatch(CompletableFuture::isDone).anyMatch(it -> !it.isDone());
    mend.run();
    succeed(calls);
    assertOthersAreRefused();

    assertThat(script.readAll(Job.class)).hasSize(KEYS);
  }

  @Test
  void aKeyThatWasUsedBeforeTheLossIsRefusedToOtherCalls() {
    succeed(each(n -> space.once("k" + n).write(new Job(here, n))));
    Runnable mend = loseTwo();
    for (var other : each(n -> space.once("k" + n).write(new Job(here, -1)))) {
      assertThat(Depot.failureOf(script, other)).hasMessageContaining("a different request");
    }
    mend.run();
    assertOthersAreRefused();

    assertThat(script.readAll(Job.class)).hasSize(KEYS);
  }

  @Test
  void aWriteDuringTheLossIsNotAppliedAgainAfterADeployThatMovesIt() {
    Runnable mend = loseTwo();
    attempt(orders(here, there));
    mend.run();
    deployMove();
    succeed(orders(here, there));

    assertShippedOnce();
  }

  @Test
  void aWriteBeforeADeployThatMovesItIsNotAppliedAgainDuringTheLoss() {
    succeed(orders(here, there));
    deployMove();
    Runnable mend = loseTwo();
    attempt(orders(here, there));
    attempt(each(n -> space.once("new" + n).write(new Job(here, n))));
    mend.run();

    assertShippedOnce();
  }

  @Test
  void aRepeatThatOnlyLostPartitionsCouldKnowIsNotApplied() {
    succeed(orders(lost, there));
    deployMove();
    Runnable mend = loseTwo();
    for (CompletableFuture<?> repeat : orders(lost, there)) {
      assertThat(Depot.failureOf(script, repeat).reason()).isEqualTo(Reason.UNAVAILABLE);
    }
    mend.run();

    assertShippedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsItByAClientThatCannotLoadTheEarlierProgram(boolean lacksMemory) {
    succeed(orders(lost, there));
    deployMove();
    var small =
        new SimClients(
            "small",
            script.world,
            script.cluster,
            (jar, layout) -> {
              Schema schema = script.cluster.load(jar, layout);
              if (schema.program().equals(new Shop(true))) return schema;
              throw new ProgramException(
                  "it cannot start",
                  lacksMemory ? new OutOfMemoryError() : new UnsupportedClassVersionError());
            });
    space = script.await(small.operator().space("test")).within(Duration.ofSeconds(8));
    Runnable mend = loseTwo();
    orders(lost, there).forEach(it -> script.await(it.handle((_, _) -> true)));
    mend.run();

    assertShippedOnce();
  }

  @Test
  void aLateCompletionWaitsForTheEarlierProgramsForAsLongAsItsCallerDoes() {
    deployMove();
    chooseTwo(true);
    script.await(space.write(new Job(here, 1)));
    var job = space.lease(Match.of(Job.class), Duration.ofMillis(1), Duration.ZERO);
    String lease = script.await(job).orElseThrow().lease();
    Function<Duration, CompletableFuture<?>> complete =
        patience -> space.within(patience).complete(lease, List.of(new Done(1)));
    script.runFor(5 * SECONDS);
    // The client keeps the list of programs from this call, but not their jars.
    Depot.failureOf(script, complete.apply(Duration.ofSeconds(8)));
    script.runFor(70 * SECONDS);
    Runnable mend = loseTwo();
    CompletableFuture<?> patient = complete.apply(Duration.ofMinutes(4));
    CompletableFuture<?> hasty = complete.apply(Duration.ofSeconds(3));
    script.runFor(10 * SECONDS);
    assertThat(hasty).isCompletedExceptionally();
    script.runFor(80 * SECONDS);
    assertThat(patient).isNotDone();
    mend.run();

    assertThat(Depot.failureOf(script, patient).reason()).isEqualTo(Reason.EXPIRED);
  }

  @Test
  void aUseThatNeverAppliedGivesWayToTheOneThatDidWithoutTheHome() {
    applyMovedOrdersWithoutTheirHomes().run();
    script.rest();
    deploy(new Shop(false));
    succeed(orders(lost, there));

    assertShippedOnce();
  }

  @Test
  void aUseThatNeverAppliedIsNotTrustedWhileTheLetterAboutItsRepeatIsStuck() {
    Runnable mendHomes = applyMovedOrdersWithoutTheirHomes();
    Runnable mendAnchor = isolate(othersThatHold(there));
    mendHomes.run();
    script.runFor(5 * SECONDS);
    List<CompletableFuture<?>> repeats = orders(lost, there);
    script.runFor(6 * SECONDS);
    mendAnchor.run();
    script.rest();
    repeats.forEach(it -> script.await(it.handle((_, _) -> true)));
    succeed(orders(lost, there));

    assertShippedOnce();
  }

  @Test
  void aFirstAttemptThatIsHeldUpUntilItsRepeatHasAppliedGoesWhereThatWent() {
    Runnable goOn = holdUpFirstAttempts();
    deployMove();
    Runnable mend = loseTwo();
    attempt(orders(here, there));
    mend.run();
    goOn.run();

    assertShippedOnce();
  }

  @Test
  void norDoesItApplyOnceTheDeployIsRolledBack() {
    Runnable goOn = holdUpFirstAttempts();
    deployMove();
    Runnable mend = loseTwo();
    attempt(orders(here, there));
    mend.run();
    deploy(new Shop(false));
    goOn.run();

    assertShippedOnce();
  }

  @Test
  void aClientThatMissedTheDeployMeetsOneThatDidNotWithoutTheHome() {
    AsyncSpace older = connect("older");
    deployMove();
    Runnable mend = loseTwo();
    List<CompletableFuture<?>> newer = orders(here, there);
    space = older;
    attempt(orders(here, there));
    attempt(newer);
    mend.run();
    succeed(orders(here, there));

    assertShippedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteOfAnOlderReleaseIsNotAppliedAgainAfterADeployThatMovesIt(boolean withoutHome) {
    succeed(oldOrders(OldWrites::tellHome));
    succeed(oldOrders(OldWrites::write));
    deployMove();
    Runnable mend = withoutHome ? loseTwo() : () -> {};
    attempt(orders(here, there));
    mend.run();
    succeed(orders(here, there));

    assertShippedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aUseOfAnOlderReleaseThatNeverAppliedGivesWayToItsRepeat(boolean withoutHome) {
    succeed(oldOrders(OldWrites::tellHome));
    deployMove();
    Runnable mend = withoutHome ? loseTwo() : () -> {};
    attempt(orders(here, there));
    mend.run();
    deploy(new Shop(false));
    succeed(orders(here, there));

    assertShippedOnce();
  }

  private List<CompletableFuture<?>> oldOrders(Function<OldWrites, CompletableFuture<?>> step) {
    return each(
        n -> step.apply(new OldWrites(space, "order" + n, new Order(n, RARE, here, there))));
  }

  /** Orders reach their homes, but not the leader of their anchor. Gives what lets them end. */
  private Runnable holdUpFirstAttempts() {
    space = connect("first").within(Duration.ofMinutes(4));
    List<String> anchor = List.of(script.leader(script.partition(here)).address());
    Runnable mendAnchor = script.world.network().cut(List.of("first"), anchor);
    List<CompletableFuture<?>> first = orders(here, there);
    script.runFor(SECONDS / 5);
    Runnable mendAll =
        script
            .world
            .network()
            .cut(List.of("first"), script.cluster.nodes().stream().map(SimNode::address).toList());
    return () -> {
      mendAnchor.run();
      mendAll.run();
      first.forEach(it -> script.await(it.handle((_, _) -> true)));
      succeed(orders(here, there));
    };
  }

  private AsyncSpace connect(String name) {
    return script.await(
        new SimClients(name, script.world, script.cluster).operator().space("test"));
  }

  /** The homes hear of first attempts that fail, and miss the repeats. Gives what mends them. */
  private Runnable applyMovedOrdersWithoutTheirHomes() {
    List<List<SimNode>> sparing =
        pairs().stream().filter(pair -> !isLostWith(pair, Group.CONTROL)).toList();
    List<SimNode> second =
        sparing.stream().filter(this::chooseOrdersToSurvive).findFirst().orElseThrow();
    two = sparing.stream().filter(pair -> isLostWith(pair, lost)).findFirst().orElseThrow();
    Runnable mend = loseTwo();
    for (CompletableFuture<?> first : orders(lost, there)) {
      assertThat(Depot.failureOf(script, first).reason()).isEqualTo(Reason.UNAVAILABLE);
    }
    mend.run();
    deployMove();
    two = second;
    Runnable mendHomes = isolate(two);
    script.runFor(3 * SECONDS);
    attempt(orders(lost, there));
    return mendHomes;
  }

  /** Finds two partitions that outlast a pair, of which only one goes with two other nodes. */
  private boolean chooseOrdersToSurvive(List<SimNode> pair) {
    two = pair;
    if (partitions(it -> isLostWith(pair, it)).size() <= 2) return false;
    for (int to : partitions(it -> !isLostWith(pair, it))) {
      List<SimNode> others = othersThatHold(to);
      List<Integer> from = partitions(it -> !isLostWith(pair, it) && !isLostWith(others, it));
      if (!from.isEmpty() && !isLostWith(others, Group.CONTROL)) {
        lost = from.getFirst();
        there = to;
        return true;
      }
    }
    return false;
  }

  private List<SimNode> othersThatHold(int partition) {
    return pairs().stream()
        .filter(pair -> Collections.disjoint(pair, two) && isLostWith(pair, partition))
        .findFirst()
        .orElseThrow();
  }

  private void assertOthersAreRefused() {
    for (int partition : List.of(here, there)) {
      for (var other : each(n -> space.once("k" + n).write(new Job(partition, -1)))) {
        assertThat(Depot.failureOf(script, other)).hasMessageContaining("a different request");
      }
    }
  }

  private void assertShippedOnce() {
    script.finish();
    assertThat(script.readAll(Done.class)).hasSize(KEYS).doesNotHaveDuplicates();
  }

  private List<CompletableFuture<?>> orders(int before, int after) {
    return each(n -> space.once("order" + n).write(new Order(n, RARE, before, after)));
  }

  private static List<CompletableFuture<?>> each(Function<Long, CompletableFuture<?>> call) {
    return LongStream.range(0, KEYS).boxed().map(call).toList();
  }

  private void succeed(List<CompletableFuture<?>> calls) {
    calls.forEach(script::await);
  }

  /** Those whose homes are lost may be refused. */
  private void attempt(List<CompletableFuture<?>> calls) {
    for (CompletableFuture<?> call : calls) {
      if (script.await(call.handle((_, failure) -> failure != null))) {
        assertThat(Depot.failureOf(script, call).reason()).isEqualTo(Reason.UNAVAILABLE);
      }
    }
  }

  private void deployMove() {
    deploy(new Shop(true));
  }

  private void deploy(Shop program) {
    script.finish();
    space = script.deploy(program).within(Duration.ofSeconds(8));
  }

  private Runnable loseTwo() {
    Runnable mend = isolate(two);
    script.runFor(3 * SECONDS);
    return () -> {
      mend.run();
      script.rest();
    };
  }

  private Runnable isolate(List<SimNode> nodes) {
    List<Runnable> mends = nodes.stream().map(script::isolate).toList();
    return () -> mends.forEach(Runnable::run);
  }

  private List<List<SimNode>> pairs() {
    List<List<SimNode>> pairs = new ArrayList<>();
    List<SimNode> nodes = List.copyOf(script.cluster.nodes());
    for (int i = 0; i < nodes.size(); i++) {
      for (int j = 0; j < i; j++) pairs.add(List.of(nodes.get(i), nodes.get(j)));
    }
    return pairs;
  }

  private void chooseTwo(boolean withControlGroup) {
    two =
        pairs().stream()
            .filter(pair -> isLostWith(pair, Group.CONTROL) == withControlGroup)
            .filter(pair -> partitions(it -> isLostWith(pair, it)).size() > 2)
            .findFirst()
            .orElseThrow();
    lost = partitions(it -> isLostWith(two, it)).getFirst();
    here = partitions(it -> !isLostWith(two, it)).get(1);
    there = partitions(it -> !isLostWith(two, it)).get(2);
  }

  private boolean isLostWith(List<SimNode> pair, int partition) {
    return isLostWith(pair, script.partition(partition));
  }

  private boolean isLostWith(List<SimNode> pair, Group group) {
    var holders = Set.copyOf(script.placement(group).holders());
    return pair.stream().allMatch(node -> holders.contains(node.id()));
  }

  private static List<Integer> partitions(IntPredicate wanted) {
    return IntStream.range(0, PARTITIONS).filter(wanted).boxed().toList();
  }
}
