package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.context.ClientSettings;
import blackboard.client.deploy.Deployer;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.error.ProgramException;
import blackboard.wire.Group;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy, pause or hold that cannot finish leaves the old revision working. */
class UnfinishedUpgradesTest {
  private static final int PARTITIONS = 10;
  private static final long FIRST_NUMBER = 7777;

  record Add(long key, long number) {}

  record Done(long key, long number, int by) {}

  record Other(long key) {}

  /** Its table has rows, so every deploy needs a hold. Edition 9 would move some. */
  record Adding(boolean inRuns, int edition) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.ranged(PARTITIONS);
      var done =
          rules.table(
              Done.class,
              keys,
              Done::key,
              it -> edition == 9 && it.number == FIRST_NUMBER ? 0 : it.number);
      rules
          .rule("add", rules.bag(Add.class, keys, Add::key))
          .with(done.rows())
          .fire((add, rows, _) -> rows.put(new Done(add.key, add.number, edition)));
      rules.rule("other", rules.bag(Other.class, keys, Other::key)).fire((_, _) -> {});
    }
  }

  /** No deploy of it needs a hold. */
  record Plain(int edition) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(PARTITIONS);
      var done = rules.bag(Done.class, keys, Done::key);
      rules
          .rule("add", rules.bag(Add.class, keys, Add::key))
          .fire((add, out) -> out.emit(done, new Done(add.key, add.number, edition)));
    }
  }

  record Versioned(int edition) implements Program {
    @Override
    public void define(Rules rules) {
      new Plain(edition).define(rules);
      rules.dataVersion(1);
    }
  }

  private Script script;
  private AsyncSpace space;
  private boolean inRuns;
  private long nextNumber = FIRST_NUMBER;

  private void start(int nodes, boolean runs) {
    inRuns = runs;
    script =
        Script.withVoters(
            nodes == 5 ? Set.of(1, 3, 5) : Set.of(1, 2, 3), nodes, PARTITIONS, new Adding(runs, 1));
    space = script.space;
    script.runFor(10 * SECONDS);
    script.rest();
    assertFires(1, all());
  }

  /** Killed after the pause, the nodes go at each moment of its drain in turn. */
  @ParameterizedTest
  @ValueSource(ints = {-3000, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 24, 28})
  void aPauseStopsNoPartitionForLongWhileAnotherLacksItsMajority(int killAfterMillis) {
    start(5, false);
    List<SimNode> doomed = pairThatSpares(script.partition(0), Group.CONTROL);
    if (killAfterMillis < 0) {
      doomed.forEach(SimNode::kill);
      script.runFor(-killAfterMillis * MILLIS);
    }
    var pausing = script.clients.pause(script.spec, "other", true);
    script.runFor(Math.max(0, killAfterMillis) * MILLIS);
    doomed.forEach(SimNode::kill);
    script.await(pausing);
    script.runFor((killAfterMillis < 0 ? 1 : 5) * SECONDS);
    assertFires(1, survivingWithout(doomed));

    doomed.forEach(SimNode::start);
    script.await(script.clients.operator().awaitRevision(spec()));
    assertFires(1, all());
  }

  @Test
  void nodesThatRestartWhileAPauseWaitsGoOnWithTheRevisionThatRuns() {
    start(5, false);
    List<SimNode> doomed = pairThatSpares(script.partition(0), Group.CONTROL);
    doomed.forEach(SimNode::kill);
    script.runFor(3 * SECONDS);
    script.await(script.clients.pause(script.spec, "other", true));
    script.runFor(3 * SECONDS);
    restart(node -> !doomed.contains(node));

    assertFires(1, survivingWithout(doomed));
    Client newer = new SimClients("newer", script.world, script.cluster).operator();
    space = script.await(newer.space("test"));
    assertFires(1, survivingWithout(doomed));
  }

  @Test
  void aHoldLapsesWithoutTheControlGroupOrPartitionZero() {
    start(5, false);
    holdAndDie();
    List<SimNode> doomed =
        script.placement(Group.CONTROL).replicas().stream()
            .filter(script.placement(script.partition(0))::holds)
            .limit(2)
            .map(script.cluster::node)
            .toList();
    assertThat(doomed).hasSize(2).allSatisfy(SimNode::kill);
    script.runFor(17 * SECONDS);
    for (int key : survivingWithout(doomed)) {
      script.await(space.within(Duration.ofSeconds(2)).write(new Done(key, -1, 0)));
    }
  }

  @Test
  void aTaskThatWaitsForALostPartitionZeroSaysSo() {
    start(5, false);
    holdAndDie();
    List<SimNode> doomed = pair(nodes -> !survives(script.partition(0), nodes));
    doomed.forEach(SimNode::kill);
    script.runFor(17 * SECONDS);
    long key = survivingWithout(doomed).getFirst();
    script.await(space.write(new Add(key, 1)));

    assertThat(script.await(space.explain(Match.of(Add.class).at(key), 1)).getFirst().reasons())
        .singleElement()
        .asString()
        .contains("until partition 0 ends a deploy's pause");
  }

  @Test
  void tasksGoOnAfterSuchAHoldWhilePartitionZeroWorks() {
    start(5, false);
    holdAndDie();
    List<SimNode> doomed =
        pair(nodes -> !survives(Group.CONTROL, nodes) && survives(script.partition(0), nodes));
    doomed.forEach(SimNode::kill);
    script.runFor(17 * SECONDS);
    assertFires(1, survivingWithout(doomed));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeployIsNotSavedOnAHoldThatHasLapsed(boolean runs) {
    start(3, runs);
    SimProcess slow = new SimClients("deploy", script.world, script.cluster).process;
    var patient =
        new Client(
            slow,
            List.of(SimNode.addressOf(1)),
            script.world.dice().fork(),
            slow,
            script.cluster::load,
            ClientSettings.DEFAULT);
    var deploying = deploying(patient, 2);
    script.world.timeline().runUntil(() -> spec().isHeld(), 10 * SECONDS);
    slow.pause();
    // Its signs of life reach the control group, and no partition.
    for (int second = 0; second < 17; second++) {
      script.await(script.clients.operator().control(new ControlRequest.Attend(script.spec.id())));
      script.runFor(SECONDS);
    }
    SpaceSpec held = spec();
    assertThat(held.isHeld()).isTrue();
    assertFires(1, all());

    slow.resume();
    SpaceSpec saved = script.await(deploying);
    assertThat(saved.revision()).as("after a second hold").isEqualTo(held.revision() + 3);
    script.await(script.clients.operator().awaitRevision(saved));
    assertFires(2, all());
  }

  @Test
  void aProgramThatANodeCannotLoadIsRefusedBeforeTheSpaceIsHeld() {
    start(3, false);
    script.cluster.node(2).cannotLoad = new Adding(false, 2)::equals;
    assertThat(refusalOf(2)).contains("node 2 cannot load it: it needs more memory");
    assertThat(spec().revision()).isEqualTo(1);
  }

  @Test
  void beforeAHoldEveryNodeOfALargeClusterTriesIt() {
    start(PARTITIONS, false);
    for (SimNode node : script.cluster.nodes()) {
      node.cannotLoad = new Adding(false, 2)::equals;
      assertThat(refusalOf(2)).contains("node %d cannot load it".formatted(node.id()));
      node.cannotLoad = _ -> false;
    }
    assertThat(spec().revision()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"false, 3, 1", "false, 3, 3", "false, 1, 3", "true, 3, 1", "true, 1, 3"})
  void oneThatFailsOnlyOnceItIsSavedIsReplacedAfterARestart(
      boolean runs, int failing, int edition) {
    start(3, runs);
    var deploying = deploying(script.clients.operator(), 2);
    script.world.timeline().runUntil(() -> spec().isHeld(), 10 * SECONDS);
    for (SimNode node : script.cluster.nodes().subList(3 - failing, 3)) {
      node.cannotLoad = new Adding(runs, 2)::equals;
    }
    script.await(deploying);
    script.runFor(3 * SECONDS);
    if (failing == 3) {
      restart(_ -> true);
    }

    if (edition != 1) {
      assertThat(refusalOf(9)).contains("would get another row");
    }
    assertThat(refusalOf(edition)).isEmpty();
    script.await(script.clients.operator().awaitRevision(spec()));
    assertFires(edition, all());
  }

  @Test
  void oneThatNeedsNoHoldIsTriedOnTheNodesToo() {
    startPlain();
    script.cluster.node(2).cannotLoad = new Plain(2)::equals;
    assertThat(refusalOf(new Plain(2))).contains("node 2 cannot load it");
    assertThat(spec().revision()).isEqualTo(1);
  }

  @Test
  void aDeployThatFailsAfterTheSpaceHasGoneBackDoesNotClaimToHaveChangedNothing() {
    start(3, false);
    assertFires(1, all());
    var deploying = deploying(script.clients.operator(), 2);
    script.world.timeline().runUntil(() -> spec().isHeld(), 10 * SECONDS);
    script.cluster.nodes().forEach(node -> node.cannotLoad = new Adding(false, 2)::equals);
    script.await(deploying);
    script.runFor(3 * SECONDS);

    assertThat(Depot.failureOf(script, deploying(script.clients.operator(), 9)))
        .isInstanceOf(Unknown.class)
        .hasMessageContainingAll("has gone back", "would get another row");
  }

  @Test
  void goingBackNeedsNoSecondCopyOfTheProgramThatRuns() {
    startPlain();
    saveUnloadable(_ -> true);
    assertThat(refusalOf(new Plain(1))).isEmpty();
    script.await(script.clients.operator().awaitRevision(spec()));
    assertFires(1, all());
  }

  @Test
  void aClientThatCannotLoadTheSavedProgramUsesTheOneThatRunsUntilTheSwitch() {
    startPlain();
    saveUnloadable(new Plain(2)::equals);
    var failures = new AtomicInteger();
    Client client = clientThatLoadsAsNodesDo(failures);
    space = script.await(client.space("test"));
    assertFires(1, all());
    assertThat(script.await(client.space("test")).spec().revision()).isEqualTo(1);
    assertThat(failures).hasValue(1);

    script.cluster.nodes().forEach(node -> node.cannotLoad = _ -> false);
    script.runFor(20 * SECONDS);
    assertThat(script.await(client.space("test")).spec().revision()).isEqualTo(2);
    assertFires(2, all());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theProgramThatRunsIsTriedUntilItLoads(boolean isReplaced) {
    startPlain();
    if (isReplaced) saveUnloadable(new Plain(2)::equals);
    script.cluster.nodes().forEach(node -> node.cannotLoad = _ -> true);
    restart(_ -> true);
    script.runFor(250 * SECONDS);
    script.cluster.nodes().forEach(node -> node.cannotLoad = new Plain(2)::equals);
    script.runFor(250 * SECONDS);
    assertFires(1, all());
  }

  @Test
  void aLeaderThatCannotLoadTheProgramHandsOver() {
    startPlain();
    SimNode small = script.cluster.node(1);
    small.cannotLoad = _ -> true;
    restart(_ -> true);
    Group group =
        IntStream.range(0, PARTITIONS)
            .mapToObj(script::partition)
            .filter(it -> script.placement(it).leader() == 1)
            .findFirst()
            .orElseThrow();
    // As if it had won an election.
    var wish = new NodeRequest.WantLead(1, List.of(group));
    var _ = script.clients.operator().node(script.leader(group).address(), wish);
    assertThat(
            script
                .world
                .timeline()
                .runUntil(
                    () -> script.cluster.leader(group).filter(small::equals).isPresent(), SECONDS))
        .isTrue();
    script.runFor(10 * SECONDS);
    assertThat(script.leader(group)).isNotSameAs(small);
    assertFires(1, all());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProgramThatNoLongerLoadsKeepsItsDataVersion(boolean restarts) {
    script = new Script(3, PARTITIONS, new Versioned(1));
    space = script.space;
    script.runFor(10 * SECONDS);
    script.cluster.nodes().forEach(node -> node.cannotLoad = new Versioned(1)::equals);
    restart(_ -> restarts);
    Client client = clientThatLoadsAsNodesDo(new AtomicInteger());

    assertThatThrownBy(() -> script.await(deploying(client, new Plain(2))))
        .hasMessageContaining("has data version 1");
    script.await(deploying(client, new Versioned(2)).thenCompose(client::awaitRevision));
    assertFires(2, all());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSuccessorOfAProgramThatNoLongerLoadsIsJudged(boolean clientLoadsIt) {
    start(3, false);
    script.cluster.nodes().forEach(node -> node.cannotLoad = new Adding(false, 1)::equals);
    restart(_ -> true);
    Client client =
        clientLoadsIt ? script.clients.operator() : clientThatLoadsAsNodesDo(new AtomicInteger());

    assertThatThrownBy(() -> script.await(deploying(client, 9)))
        .hasMessageContaining("would get another row");
    script.await(deploying(client, 2).thenCompose(client::awaitRevision));
    assertFires(2, all());
  }

  private Client clientThatLoadsAsNodesDo(AtomicInteger failures) {
    SimProcess process = new SimClients("http", script.world, script.cluster).process;
    return new Client(
        process,
        List.of(SimNode.addressOf(1)),
        script.world.dice().fork(),
        process,
        (jar, layout) -> {
          Schema schema = script.cluster.load(jar, layout);
          if (!script.cluster.node(1).cannotLoad.test(schema.program())) return schema;
          failures.incrementAndGet();
          throw new ProgramException("it needs more memory");
        },
        ClientSettings.DEFAULT);
  }

  private void startPlain() {
    script = new Script(3, PARTITIONS, new Plain(1));
    space = script.space;
    script.runFor(10 * SECONDS);
  }

  /** As if the nodes had failed only after their trial. */
  private void saveUnloadable(Predicate<Program> cannotLoad) {
    script.cluster.nodes().forEach(node -> node.cannotLoad = cannotLoad);
    script.await(script.clients.upgrade(spec(), new Plain(2)));
    script.runFor(3 * SECONDS);
  }

  private void holdAndDie() {
    Client doomed = new SimClients("deploy", script.world, script.cluster).operator();
    var _ = deploying(doomed, 2);
    assertThat(script.world.timeline().runUntil(() -> spec().isHeld(), 10 * SECONDS)).isTrue();
    doomed.close();
    script.runFor(SECONDS);
  }

  private void restart(Predicate<SimNode> which) {
    List<SimNode> nodes = script.cluster.nodes().stream().filter(which).toList();
    nodes.forEach(SimNode::kill);
    nodes.forEach(SimNode::start);
    script.runFor(8 * SECONDS);
  }

  private SpaceSpec spec() {
    return script.cluster.map().orElseThrow().space("test").orElseThrow().spec();
  }

  private CompletableFuture<SpaceSpec> deploying(Client by, int edition) {
    return deploying(by, new Adding(inRuns, edition));
  }

  private CompletableFuture<SpaceSpec> deploying(Client by, Program program) {
    Schema next = Schema.of(program, Layout.decode(spec().layout()));
    return Deployer.to(by, spec(), script.cluster.jarOf(program), next);
  }

  private String refusalOf(int edition) {
    return refusalOf(new Adding(inRuns, edition));
  }

  private String refusalOf(Program program) {
    return script.await(
        deploying(script.clients.operator(), program)
            .handle((_, failure) -> failure == null ? "" : failure.getMessage()));
  }

  private void assertFires(int edition, List<Integer> keys) {
    long number = nextNumber++;
    script.await(space.write(keys.stream().map(key -> new Add(key, number)).toList()));
    script.runFor(SECONDS);
    for (int key : keys) {
      assertThat(script.await(space.readAll(Match.of(Done.class).at((long) key))))
          .contains(new Done(key, number, edition));
    }
  }

  private static List<Integer> all() {
    return IntStream.range(0, PARTITIONS).boxed().toList();
  }

  private List<Integer> survivingWithout(List<SimNode> nodes) {
    return all().stream().filter(it -> survives(script.partition(it), nodes)).toList();
  }

  private boolean survives(Group group, List<SimNode> without) {
    return !without.stream().map(SimNode::id).allMatch(script.placement(group)::holds);
  }

  private List<SimNode> pairThatSpares(Group one, Group other) {
    return pair(nodes -> survives(one, nodes) && survives(other, nodes));
  }

  /** Two nodes without which some partition lacks its majority. */
  private List<SimNode> pair(Predicate<List<SimNode>> suits) {
    List<SimNode> nodes = script.cluster.nodes();
    return nodes.stream()
        .flatMap(a -> nodes.stream().filter(b -> a.id() < b.id()).map(b -> List.of(a, b)))
        .filter(suits.and(two -> survivingWithout(two).size() < PARTITIONS))
        .findFirst()
        .orElseThrow();
  }
}
