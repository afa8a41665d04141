package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Backup;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Restore;
import blackboard.node.Embedded;
import blackboard.wire.FormatLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ProtectedCopyTest {
  public record Note(long id) {}

  public static final class Notes implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Note.class, rules.hashed(Long.class), Note::id);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyACopyUnderItsSpacesNameIsProtectedAsThatWas(boolean isFinalized, @TempDir Path folder)
      throws IOException {
    try (Embedded node = Embedded.start(folder.resolve("data"), FormatLevel.FLOOR.number())) {
      if (isFinalized) node.finalizeUpgrade();
      Blackboard cluster = node.client();
      cluster.deploy("notes", Notes.class, Deployment.withPartitions(1));
      cluster.protect("notes", true);
      Path file = folder.resolve("backup");
      try (var out = Files.newOutputStream(file)) {
        Backup.save(cluster.client(), "notes", out).join();
      }
      cluster.protect("notes", false);
      cluster.drop("notes");

      Restore.from(file, cluster, Optional.of("trial"), OptionalInt.empty());
      Restore.from(file, cluster, Optional.empty(), OptionalInt.empty());

      assertThat(cluster.isProtected("trial")).isFalse();
      assertThat(cluster.isProtected("notes")).isEqualTo(isFinalized);
    }
  }
}
