package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Backup;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.backup.BackupFile;
import blackboard.client.deploy.Deployer;
import blackboard.client.deploy.Dropping;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.Group;
import blackboard.wire.space.SpaceSpec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No node that runs has heard of a deploy when its loss is accepted, but its tuples survive. */
class LostLayoutsTest {
  record First() implements Program {
    record Row(long id) {}

    @Override
    public void define(Rules rules) {
      rules.table(First.Row.class, rules.hashed(Long.class), First.Row::id);
    }
  }

  record Lost() implements Program {
    record Row(long id, long secret) {}

    record Salary(long id) {}

    @Override
    public void define(Rules rules) {
      rules.table(Lost.Row.class, rules.hashed(Long.class), Lost.Row::id);
      rules.table(Salary.class, rules.hashed(Long.class), Salary::id);
    }
  }

  record OtherType() implements Program {
    record Bonus(long id) {}

    @Override
    public void define(Rules rules) {
      new First().define(rules);
      rules.table(Bonus.class, rules.hashed(Long.class), Bonus::id);
    }
  }

  record OtherField() implements Program {
    record Row(long id, long price) {}

    @Override
    public void define(Rules rules) {
      rules.table(OtherField.Row.class, rules.hashed(Long.class), OtherField.Row::id);
    }
  }

  record OtherKey() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(
          First.Row.class, rules.hashed(Long.class), row -> row.id() == 4711 ? 4712 : row.id());
    }
  }

  record OtherMeaning() implements Program {
    @Override
    public void define(Rules rules) {
      new First().define(rules);
      rules.dataVersion(1);
    }
  }

  record OneColor() implements Program {
    enum Color {
      RED
    }

    record Paint(long id, OneColor.Color color) {}

    @Override
    public void define(Rules rules) {
      rules.table(OneColor.Paint.class, rules.hashed(Long.class), OneColor.Paint::id);
    }
  }

  record TwoColors() implements Program {
    enum Color {
      RED,
      BLUE
    }

    record Paint(long id, TwoColors.Color color) {}

    @Override
    public void define(Rules rules) {
      rules.table(TwoColors.Paint.class, rules.hashed(Long.class), TwoColors.Paint::id);
    }
  }

  private final Script script = Script.withVoters(Set.of(1, 2, 3), 9, 1, new First());
  private String name;
  private List<SimNode> others;
  private Runnable afterLostWrite = () -> {};

  @BeforeEach
  void allowTwoHistories() {
    AcceptedLossTest.stopAuditing(script);
  }

  private void loseADeploy() {
    loseADeploy(new Lost(), new Lost.Row(1, 42), new Lost.Salary(7));
  }

  private void loseADeploy(Program lost, Record... written) {
    placeApart(1, 0);
    loseTheNextDeploy(lost, written);
    assertThat(Layout.decode(spec().layout()).types()).hasSize(1);
  }

  private void loseTheNextDeploy(Program lost, Record... written) {
    List<Integer> voters = script.placement(Group.CONTROL).replicas();
    others = script.cluster.nodes().stream().filter(it -> !voters.contains(it.id())).toList();
    SimNode behind = script.cluster.node(voters.getLast());
    behind.kill();
    deploy(lost);
    script.await(space().write(written));
    afterLostWrite.run();

    others.forEach(SimNode::kill);
    loseAllBut(behind, voters);
  }

  private void loseAllBut(SimNode behind, List<Integer> replicas) {
    List<Integer> gone = replicas.subList(0, replicas.size() - 1);
    gone.forEach(id -> script.cluster.node(id).destroy());
    behind.start();
    script.runFor(5 * SECONDS);
    AcceptedLossTest.remove(script, gone);
  }

  /** Makes the only space, and gives the nodes of a partition that shares none with any group. */
  private List<Integer> placeApart(int partitions, int apart) {
    for (int i = 0; i < 200; i++) {
      name = "s" + i;
      SpaceSpec spec = script.await(script.clients.create(name, new First(), partitions, false));
      script.runFor(2 * SECONDS);
      List<Integer> replicas = script.placement(new Group(spec.id(), apart)).replicas();
      if (IntStream.range(0, partitions)
          .mapToObj(other -> other == apart ? Group.CONTROL : new Group(spec.id(), other))
          .flatMap(group -> script.placement(group).replicas().stream())
          .noneMatch(replicas::contains)) {
        dropOtherSpaces();
        return replicas;
      }
    }
    throw new AssertionError("no space lies apart from the control group");
  }

  private void dropOtherSpaces() {
    for (SpaceSpec spec : script.await(script.clients.operator().currentMap()).specs()) {
      if (!spec.name().equals(name)) {
        script.await(Dropping.of(script.clients.operator(), spec.name(), false));
      }
    }
  }

  private void startOthers() {
    others.forEach(SimNode::start);
    script.runFor(10 * SECONDS);
  }

  @Test
  void aLostKeyFunctionStopsTheSpaceUntilADeployHasCheckedItsTuples() {
    var row = new First.Row(4711);
    loseADeploy(new OtherKey(), row);
    startOthers();
    assertThatThrownBy(() -> script.await(space().write(row)))
        .hasMessageContaining("needs a deploy");
    assertThatThrownBy(this::rows).hasMessageContaining("needs a deploy");
    assertThat(others.stream().flatMap(it -> it.status().orElseThrow().problems().stream()))
        .anyMatch(it -> it.contains("needs a deploy"));

    assertThatThrownBy(() -> deploy(new First())).hasMessageContaining("would get another key");
    script.await(space().write(row));
    assertThat(rows()).containsExactly(row);
  }

  /** This shows a known issue: no node makes a deploy's checks by itself. */
  @Test
  void aLostKeyFunctionStillStopsASpaceWhoseTuplesAllFit() {
    loseADeploy(new OtherKey(), new First.Row(1));
    startOthers();
    assertThatThrownBy(this::rows).hasMessageContaining("needs a deploy");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eitherProgramFreesASpaceWhoseTuplesFitIt(boolean deploysTheLostOne) {
    var row = new First.Row(1);
    loseADeploy(new OtherKey(), row);
    startOthers();
    deploy(deploysTheLostOne ? new OtherKey() : new First());
    script.await(space().write(row));
    assertThat(rows()).containsExactly(row);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostDataVersionStopsTheSpaceUntilItsProgramIsBack(boolean loads) {
    var row = new First.Row(1);
    loseADeploy(new OtherMeaning(), row);
    others.forEach(node -> node.cannotLoad = it -> !loads && it instanceof OtherMeaning);
    startOthers();
    assertThatThrownBy(this::rows).hasMessageContaining("needs a deploy");
    if (loads) {
      assertThatThrownBy(() -> deploy(new First())).hasMessageContaining("data version 1");
    } else {
      others.forEach(node -> node.cannotLoad = _ -> false);
      deploy(new OtherMeaning());
    }
    assertThat(rows()).containsExactly(row);
  }

  @Test
  void aClientThatHearsOfTheLossBeforeTheLeaderMissesNoRow() {
    loseADeploy(new OtherKey(), new First.Row(4711));
    List<String> unaware = others.stream().map(SimNode::address).toList();
    List<String> aware =
        script.cluster.nodes().stream().filter(SimNode::isRunning).map(SimNode::address).toList();
    var _ = script.world.network().cut(aware, unaware);
    var _ = script.world.network().cut(unaware, aware);
    startOthers();
    assertKeyedCallsAreRefused("accepted loss");
  }

  @Test
  void aLostProgramThatNoNodeCanLoadStopsTheSpaceUntilItIsDeployed() {
    var row = new First.Row(4711);
    loseADeploy(new OtherKey(), row);
    others.forEach(node -> node.cannotLoad = new OtherKey()::equals);
    startOthers();
    assertKeyedCallsAreRefused("needs a deploy");
    assertThatThrownBy(() -> script.await(space().write(row)))
        .hasMessageContaining("needs a deploy");

    others.forEach(node -> node.cannotLoad = _ -> false);
    deploy(new OtherKey());
    script.await(space().write(row));
    assertThat(rows()).containsExactly(row);
  }

  @Test
  void aSpaceWhoseTuplesFitGoesOnWithoutALostProgramThatNoNodeCanLoad() {
    var row = new First.Row(1);
    loseADeploy(new OtherKey(), row);
    others.forEach(node -> node.cannotLoad = new OtherKey()::equals);
    startOthers();
    script.await(space().write(row));
    assertThat(rows()).containsExactly(row);
  }

  @Test
  void aLostConstantStopsTheSpaceSinceItsOlderProgramCannotReadIt() {
    loseAConstant();
    startOthers();
    assertThatThrownBy(this::paints).hasMessageContaining("needs a deploy");
    assertThatThrownBy(() -> deploy(new OneColor())).hasMessageContaining("BLUE");
  }

  @Test
  void soDoesOneThatNoNodeCanLoad() {
    loseAConstant();
    others.forEach(node -> node.cannotLoad = new TwoColors()::equals);
    startOthers();
    assertThatThrownBy(() -> script.await(space().write(new OneColor.Paint(2, OneColor.Color.RED))))
        .hasMessageContainingAll("needs a deploy", "fail on a stored Paint");
    assertThatThrownBy(this::paints).hasMessageContaining("needs a deploy");

    others.forEach(node -> node.cannotLoad = _ -> false);
    deploy(new TwoColors());
    assertThat(script.await(space().readAll(Match.of(TwoColors.Paint.class))))
        .containsExactly(new TwoColors.Paint(1, TwoColors.Color.BLUE));
  }

  /**
   * The row lies where the lost program put it, so a fetch by the older one's key would miss it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOpenMirrorFetchesNothingFromALostProgramsVersion(boolean loads) {
    placeApart(1, 0);
    Mirror mirror =
        script.await(
            Mirror.open(space(), 1 << 20, List.of(First.Row.class), script.clients.process));
    afterLostWrite = () -> script.await(mirror.fresh(Duration.ofSeconds(50)));
    loseTheNextDeploy(new OtherKey(), new First.Row(4711));
    others.forEach(node -> node.cannotLoad = it -> !loads && it instanceof OtherKey);
    startOthers();
    assertThatThrownBy(() -> script.await(mirror.latest().load(First.Row.class, 4711)))
        .hasMessageContaining("accepted loss");

    others.forEach(node -> node.cannotLoad = _ -> false);
    deploy(new OtherKey());
    var view = script.await(mirror.fresh(Duration.ofSeconds(50)));
    assertThat(script.await(view.load(First.Row.class, 4712))).hasSize(1);
  }

  private void loseAConstant() {
    placeApart(1, 0);
    deploy(new OneColor());
    loseTheNextDeploy(new TwoColors(), new TwoColors.Paint(1, TwoColors.Color.BLUE));
  }

  private List<OneColor.Paint> paints() {
    return script.await(space().readAll(Match.of(OneColor.Paint.class)));
  }

  private void assertKeyedCallsAreRefused(String why) {
    var byKey = Match.of(First.Row.class).where(First.Row::id, 4711L);
    AsyncSpace space = space();
    assertThatThrownBy(() -> script.await(space.read(byKey))).hasMessageContaining(why);
    assertThatThrownBy(() -> script.await(space.count(byKey))).hasMessageContaining(why);
    assertThatThrownBy(() -> script.await(space.remove(byKey, 0))).hasMessageContaining(why);
  }

  /** The control group keeps the deploy, and a partition gets back a row that was in its way. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aPartitionThatGoesBackToBeforeADeployKeepsOneRowForAKey(int partitions) {
    var row = new First.Row(4711);
    TupleType type = Schema.of(new First(), null).types().getFirst();
    int home = type.partitionOf(type.keyOf(row), partitions);
    List<Integer> replicas = placeApart(partitions, home);
    script.await(space().write(row));
    script.runFor(2 * SECONDS);
    SimNode behind = script.cluster.node(replicas.getLast());
    behind.kill();
    script.await(space().take(Match.of(First.Row.class)));
    deploy(new OtherKey());
    loseAllBut(behind, replicas);
    script.runFor(10 * SECONDS);

    if (partitions == 1) {
      assertThatThrownBy(this::rows).hasMessageContaining("needs a deploy");
      assertThatThrownBy(() -> deploy(new OtherKey())).hasMessageContaining("another key");
    }
    script.await(space().write(row));
    assertThat(rows()).containsExactly(row);
  }

  private List<First.Row> rows() {
    return script.await(space().readAll(Match.of(First.Row.class)));
  }

  @Test
  void noLaterTypeOrFieldShowsItsTuples() {
    loseADeploy();
    assertThatThrownBy(() -> deploy(new OtherType())).hasMessageContaining("every partition");
    startOthers();
    // What a partition keeps must outlast its leaders and further revisions.
    deploy(new First());
    others.forEach(SimNode::kill);
    startOthers();

    assertThatThrownBy(() -> deploy(new OtherField()))
        .hasMessageContaining("stored as `long secret`");
    deploy(new OtherType());
    assertThat(script.await(space().readAll(Match.of(OtherType.Bonus.class)))).isEmpty();

    deploy(new Lost());
    assertThat(script.await(space().readAll(Match.of(Lost.Salary.class))))
        .containsExactly(new Lost.Salary(7));
    assertThat(script.await(space().readAll(Match.of(Lost.Row.class))))
        .containsExactly(new Lost.Row(1, 42));
  }

  @Test
  void aBackupNamesTheFieldsThatItsTuplesHave() {
    loseADeploy();
    startOthers();
    var file = new ByteArrayOutputStream();
    script.await(Backup.save(script.clients.operator(), name, file));
    var head = new BackupFile.Reader(new ByteArrayInputStream(file.toByteArray()), name).head();
    assertThat(Layout.decode(head.spec().layout()).types().getFirst().fields())
        .map(Layout.Field::name)
        .containsExactly("id", "secret");
  }

  @Test
  void aBackupHasTheTuplesOfALostDeploysTypes() {
    loseADeploy();
    startOthers();
    var file = new ByteArrayOutputStream();
    assertThat(script.await(Backup.save(script.clients.operator(), name, file)).tuples())
        .isEqualTo(2);
  }

  private SpaceSpec spec() {
    return script.await(script.clients.operator().currentMap()).space(name).orElseThrow().spec();
  }

  private AsyncSpace space() {
    return script.await(script.clients.operator().space(name));
  }

  private void deploy(Program program) {
    var operator = script.clients.operator();
    SpaceSpec old = spec();
    Schema next = Schema.of(program, Layout.decode(old.layout()));
    byte[] jar = script.cluster.jarOf(program);
    script.await(Deployer.to(operator, old, jar, next).thenCompose(operator::awaitRevision));
  }
}
