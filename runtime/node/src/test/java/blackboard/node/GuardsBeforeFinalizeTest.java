package blackboard.node;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.program.ProgramJar;
import blackboard.wire.FormatLevel;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Until an upgrade is finalized, 0.6.0 may run a program. It guards only those that ask. */
class GuardsBeforeFinalizeTest {
  record Cart(long id, List<Long> items) {}

  record Add(long id) {}

  record Plain() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Cart.class, rules.ranged(10), Cart::id);
    }
  }

  record ChangesItsDefault() implements Program {
    static final Cart EMPTY = new Cart(0, new ArrayList<>());

    @Override
    public void define(Rules rules) {
      var ids = rules.ranged(10);
      var carts = rules.table(Cart.class, ids, Cart::id);
      rules
          .rule("add", rules.bag(Add.class, ids, Add::id))
          .with(carts.slot())
          .fire((it, cart, _) -> cart.orElse(EMPTY).items().add(it.id()));
    }
  }

  @Test
  void aJarAsksOnlyBeforeFinalizeAndIfAConstantCanChange(@TempDir Path data) throws IOException {
    try (var node = Embedded.start(data, FormatLevel.FLOOR.number())) {
      try (var jar =
          new JarInputStream(
              new ByteArrayInputStream(stored(node, "before", ChangesItsDefault.class)))) {
        assertThat(jar.getManifest().getMainAttributes().getValue("Blackboard-Doubts")).isNotNull();
      }
      assertThat(stored(node, "plain", Plain.class)).isEqualTo(ProgramJar.of(Plain.class));

      node.finalizeUpgrade();
      assertThat(stored(node, "after", ChangesItsDefault.class))
          .isEqualTo(ProgramJar.of(ChangesItsDefault.class));
    }
  }

  private static byte[] stored(Embedded node, String space, Class<? extends Program> program) {
    node.client().deploy(space, program, Deployment.DEFAULT);
    var client = node.client().client();
    return client.jar(client.currentMap().join().space(space).orElseThrow().spec()).join();
  }
}
