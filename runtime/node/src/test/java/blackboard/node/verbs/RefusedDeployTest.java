package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.node.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RefusedDeployTest {
  record User(String mail) {}

  public static class Exact implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(User.class, rules.hashed(String.class), User::mail);
    }
  }

  public static class Stripped implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(User.class, rules.hashed(String.class), user -> user.mail().replace(".@.", ""));
    }
  }

  @Test
  void neitherTheProgramNorTheReplicasChangeIfEitherIsRefused(@TempDir Path folder) {
    try (var nodes = LocalCluster.create(folder, LocalCluster.Options.small(5), _ -> {})) {
      nodes.up();
      try (Blackboard cluster = Blackboard.connect(folder.toString())) {
        var first =
            cluster.deploy("users", Exact.class, Deployment.withPartitions(1).withReplicas(5));
        assertThatThrownBy(
                () -> cluster.deploy("users", Stripped.class, Deployment.DEFAULT.withReplicas(4)))
            .hasMessageContaining("3 or 5");
        cluster.space("users").write(new User("a.@.b"));
        assertThatThrownBy(
                () -> cluster.deploy("users", Stripped.class, Deployment.DEFAULT.withReplicas(3)))
            .hasMessageContaining("another key");

        var map = cluster.client().confirmedMap().join();
        var spec = map.space("users").orElseThrow().spec();
        assertThat(map.replicasOf(spec.id())).isEqualTo(5);
        assertThat(cluster.spaces().getFirst().program()).isEqualTo(first.program());
      } finally {
        nodes.kill(nodes.nodes());
      }
    }
  }
}
