package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import blackboard.core.log.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessTest {
  private static final byte[] MARK = {1, 2, 3};

  /** All of a user's witnesses lie side by side, those of other tests too. */
  private final long cluster = new SecureRandom().nextLong();

  @TempDir Path folder;

  @Test
  void aNodeThatRunsOnOneFolderVoidsTheWitnessOfItsOthers() throws IOException {
    List<String> names = List.of("first", "neighbour", "second");
    runOn("first", 1);
    runOn("neighbour", 2);
    runOn("second", 1);

    assertThat(names).map(this::witnessOf).containsExactly(new byte[0], MARK, MARK);
    for (String name : names) {
      FolderDisk.erase(folder.resolve(name));
    }
  }

  @Test
  void aNodeGoesWithoutAWitnessIfTheMemoryIsFull() throws IOException {
    Path full = Path.of("/dev/full");
    assumeThat(full).exists();
    assertThat(WitnessFile.open(Files.createSymbolicLink(folder.resolve("witness"), full), 1))
        .isEmpty();
  }

  @Test
  void aNodeThatHasNoWitnessStillVoidsThoseOfItsOtherFolders() throws IOException {
    runOn("first", 1);
    WitnessFile.voidOthers(Optional.empty(), new Identity(cluster, 1));

    assertThat(witnessOf("first")).isEmpty();
    FolderDisk.erase(folder.resolve("first"));
  }

  private void runOn(String name, int node) throws IOException {
    try (FolderDisk disk = FolderDisk.lock(folder.resolve(name))) {
      assumeThat(disk.hasWitness()).isTrue();
      disk.voidOthers(new Identity(cluster, node));
      disk.claim(new Identity(cluster, node));
      disk.writeWitness(MARK);
    }
  }

  private byte[] witnessOf(String name) throws IOException {
    try (FolderDisk disk = FolderDisk.lock(folder.resolve(name))) {
      return disk.readWitness();
    }
  }
}
