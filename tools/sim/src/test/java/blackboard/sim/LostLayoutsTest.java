package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Backup;
import blackboard.client.Match;
import blackboard.client.backup.BackupFile;
import blackboard.client.deploy.Dropping;
import blackboard.client.deploy.Upgrade;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.Group;
import blackboard.wire.space.SpaceSpec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  private final Script script = AcceptedLossTest.unaudited(9, 1, new First());
  private String name;
  private List<SimNode> others;

  private void loseADeploy() {
    loseADeploy(new Lost(), new Lost.Row(1, 42), new Lost.Salary(7));
  }

  private void loseADeploy(Program lost, Record... written) {
    List<Integer> voters = script.placement(Group.CONTROL).replicas();
    List<Integer> replicas = voters;
    for (int i = 0; replicas.stream().anyMatch(voters::contains); i++) {
      assertThat(i).as("spaces until one lies apart from the control group").isLessThan(30);
      name = "s" + i;
      SpaceSpec spec = script.await(script.clients.create(name, new First(), 1, false));
      script.runFor(2 * SECONDS);
      replicas = script.placement(new Group(spec.id(), 0)).replicas();
    }
    for (SpaceSpec spec : script.await(script.clients.operator().currentMap()).specs()) {
      if (!spec.name().equals(name)) {
        script.await(Dropping.of(script.clients.operator(), spec.name(), false));
      }
    }
    others = script.cluster.nodes().stream().filter(it -> !voters.contains(it.id())).toList();
    SimNode behind = script.cluster.node(voters.getLast());
    behind.kill();
    deploy(lost);
    script.await(space().write(written));

    others.forEach(SimNode::kill);
    List<Integer> gone = voters.subList(0, voters.size() - 1);
    gone.forEach(id -> script.cluster.node(id).destroy());
    behind.start();
    script.runFor(5 * SECONDS);
    AcceptedLossTest.remove(script, gone);
    assertThat(Layout.decode(spec().layout()).types()).hasSize(1);
  }

  private void startOthers() {
    others.forEach(SimNode::start);
    script.runFor(10 * SECONDS);
  }

  /** This shows a known issue. Once that is mended, the table must have one row. */
  @Test
  void aLostKeyFunctionIsExpectedToLeaveTwoRowsForOneKey() {
    var row = new First.Row(4711);
    loseADeploy(new OtherKey(), row);
    startOthers();
    script.await(space().write(row));

    assertThat(script.await(space().readAll(Match.of(First.Row.class)))).containsExactly(row, row);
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
    script.await(Upgrade.to(operator, old, jar, next).thenCompose(operator::awaitRevision));
  }
}
