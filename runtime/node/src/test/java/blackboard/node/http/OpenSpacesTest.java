package blackboard.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.program.ProgramJar;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Role;
import blackboard.wire.access.Token;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenSpacesTest {
  @TempDir Path folder;

  private void deploy(Blackboard cluster, String fields) throws IOException {
    String source =
        """
        import blackboard.api.*;
        public class Users implements Program {
          record User(%s) {}
          record Fields() {}
          public void define(Rules r) {
            r.table(User.class, r.hashed(Long.class), User::id);
            r.query(Fields.class, (question, state) -> "%1$s");
          }
        }
        """
            .formatted(fields);
    byte[] jar = ProgramJar.read(Files.writeString(folder.resolve("Users.java"), source));
    cluster.deploy("users", jar, Deployment.DEFAULT);
  }

  private static void write(OpenSpaces spaces, String json) {
    spaces
        .use(
            "users",
            Grant.OWNER,
            Runnable::run,
            open -> open.space().write(open.json().tuples("User", json.getBytes(UTF_8))))
        .join();
  }

  @Test
  void theFirstQueryAfterADeployRunsTheNewProgram() throws IOException {
    record Fields() {}
    try (Embedded node = Embedded.start();
        Blackboard idle = Blackboard.connect(node.address(), Optional.empty())) {
      deploy(node.client(), "long id");
      Space users = idle.space("users");
      assertThat(users.query(new Fields(), String.class)).isEqualTo("long id");

      deploy(node.client(), "long id, String name");

      assertThat(users.query(new Fields(), String.class)).isEqualTo("long id, String name");
    }
  }

  @Test
  void aNodeWhoseMapIsBehindFindsASpaceThatWasMadeAgain() throws IOException {
    try (Embedded node = Embedded.start()) {
      Blackboard cluster = node.client();
      deploy(cluster, "long id");
      ClusterMap old = cluster.client().currentMap().join();
      var spaces = new OpenSpaces(cluster.client());
      spaces.trust(() -> Optional.of(old));
      write(spaces, "{\"id\":1}");
      cluster.drop("users");
      deploy(cluster, "long id");

      write(spaces, "{\"id\":2}");
      assertThat(cluster.space("users").count(Match.of("User"))).isEqualTo(1);
    }
  }

  @Test
  void aNodeWhoseMapIsBehindKeepsADroppedSpacesTokenFromItsNamesake() throws IOException {
    try (Embedded node = Embedded.start()) {
      Blackboard cluster = node.client();
      deploy(cluster, "long id");
      var team = new Grant("team", Role.READ, List.of("users"), Token.digest("secret"));
      var all = new Grant("all", Role.READ, List.of(), Token.digest("other"));
      for (Grant grant : List.of(team, all)) {
        cluster.client().change(id -> new ControlRequest.AddToken(id, grant)).join();
      }
      ClusterMap old = cluster.client().currentMap().join();
      var spaces = new OpenSpaces(cluster.client());
      spaces.trust(() -> Optional.of(old));
      Function<Grant, Long> countAs =
          grant ->
              spaces
                  .use("users", grant, Runnable::run, open -> open.space().count(Match.of("User")))
                  .join();
      assertThat(countAs.apply(team)).isZero();
      cluster.drop("users");
      deploy(cluster, "long id");
      write(spaces, "{\"id\":1}");

      assertThat(countAs.apply(all)).isEqualTo(1);
      assertThatThrownBy(() -> countAs.apply(team)).hasMessageContaining("has just changed");
    }
  }

  @Test
  void aNodeWhoseMapIsBehindTakesAnAddedField() throws IOException {
    try (Embedded node = Embedded.start()) {
      Blackboard cluster = node.client();
      deploy(cluster, "long id");
      ClusterMap old = cluster.client().currentMap().join();
      var spaces = new OpenSpaces(cluster.client());
      spaces.trust(() -> Optional.of(old));
      write(spaces, "{\"id\":1}");
      deploy(cluster, "long id, String name");

      write(spaces, "{\"id\":2,\"name\":\"Ann\"}");
      assertThat(cluster.space("users").count(Match.of("User").where("name", "Ann"))).isEqualTo(1);
      assertThatThrownBy(() -> write(spaces, "{\"id\":3,\"age\":1}")).hasMessageContaining("age");
    }
  }
}
