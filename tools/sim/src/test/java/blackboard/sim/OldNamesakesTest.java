package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.program.Layout;
import blackboard.wire.control.ControlRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class OldNamesakesTest {
  interface User {
    record Id(long number) {}
  }

  interface Shop {
    record Id(long number, long branch) {}
  }

  record Before() implements Program {
    record Parties(User.Id buyer, Shop.Id shop, User.Id payer) {}

    record Sale(Parties parties) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Sale.class, rules.hashed(Long.class), _ -> 0L);
    }
  }

  record After() implements Program {
    record Parties(User.Id buyer, Shop.Id shop, Shop.Id payer) {}

    record Sale(Parties parties) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Sale.class, rules.hashed(Long.class), _ -> 0L);
    }
  }

  @Test
  void aFieldCannotBecomeANamesakeThoughTheStoredLayoutNumbersNone() {
    var script = new Script(1, 1, new Before());
    Layout.Type now = Layout.decode(script.spec.layout()).types().getFirst();
    var field = new Layout.Field("parties", now.fields().getFirst().type().replace("#1", ""));
    var old =
        new Layout.Type(
            0,
            now.name(),
            now.kind(),
            now.keys(),
            now.keyField(),
            now.keyProbes(),
            now.rowProbes(),
            now.fixedWidth(),
            1,
            List.of(field));
    byte[] layout = new Layout(false, List.of(old), List.of()).encode();
    byte[] jar = script.cluster.jarOf(new Before());
    int space = script.spec.id();
    script.await(
        script.clients.change(
            new ControlRequest.UpgradeSpace(1, space, script.spec.revision(), jar, layout)));

    assertThat(Depot.failureOf(script, script.clients.upgradeJudged(space, new After())))
        .hasMessageContaining("cannot change");
  }
}
