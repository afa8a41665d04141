package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.node.process.Shelf.Box;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class EmbeddedTest {
  @TempDir Path folder;

  @Test
  void eachDeploymentIsAFreshSpaceAndClosingEndsTheNodesThreads() {
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    Set<Thread> started;
    try (Embedded embedded = Embedded.start()) {
      Space first = embedded.deploy(new Shelf());
      first.write(Shelf.boxes(0, 10));
      assertThat(embedded.deploy(new Shelf()).count(Match.of(Box.class))).isZero();
      assertThat(first.count(Match.of(Box.class))).isEqualTo(10);
      started = new HashSet<>(Thread.getAllStackTraces().keySet());
    }
    started.removeAll(before);
    assertThat(started)
        .filteredOn(thread -> thread.getName().matches("loop|(worker|reader|syncer)-\\d+"))
        .isNotEmpty()
        .noneMatch(Thread::isAlive);
  }

  @Test
  void aKeptFolderCarriesOnAndServesOneNodeAtATime() {
    fill();
    try (Embedded again = Embedded.start(folder)) {
      assertThatThrownBy(() -> Embedded.start(folder))
          .hasMessageContaining("another node is using");
      assertThat(again.client().space("shelf", new Shelf()).count(Match.of(Box.class)))
          .isEqualTo(10);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aLoneNodeRefusesToHideALossAndLeavesTheFolderAsItIs() throws IOException {
    fill();
    Path log = DamageTest.files(folder, "log-").getLast();
    long offset = Math.min(Files.size(log), 10L * Shelf.BOX_BYTES) / 2;
    DamageTest.flip(log, offset);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> Embedded.start(folder)).hasMessageContaining("has lost data");
    }
    DamageTest.flip(log, offset);
    try (Embedded mended = Embedded.start(folder)) {
      assertThat(mended.client().space("shelf", new Shelf()).count(Match.of(Box.class)))
          .isEqualTo(10);
    }
  }

  private void fill() {
    try (Embedded embedded = Embedded.start(folder)) {
      embedded.deploy("shelf", new Shelf(), Deployment.withPartitions(2)).write(Shelf.boxes(0, 10));
    }
  }
}
