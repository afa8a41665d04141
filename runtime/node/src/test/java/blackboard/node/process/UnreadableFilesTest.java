package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.core.log.Recovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link DamageTest} has the case in which the other nodes repair the file. */
class UnreadableFilesTest {
  @TempDir Path folder;

  /** Leaves a file that opens but gives an error for every read at a position. */
  static void spoil(Path file) throws IOException {
    Files.deleteIfExists(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().onExit().join().exitValue())
        .isZero();
  }

  @Test
  void aFileIsKeptWhileNoOtherNodeAnswers() throws IOException {
    Path file = folder.resolve("blob-map");
    spoil(file);
    assertThatThrownBy(
            () -> recover(() -> OtherNodes.holdAll(1, List.of(), Optional.empty()), _ -> {}))
        .hasMessageContainingAll("blob-map", "the file is kept", "move it");
    assertThat(file).exists();
  }

  @Test
  void anErrorThatPassesCostsNothing() throws IOException {
    Path good = Files.writeString(folder.resolve("good"), "");
    Path file = folder.resolve("blob-map");
    spoil(file);
    recover(() -> true, _ -> assertThat(good.toFile().renameTo(file.toFile())).isTrue());
    assertThat(file).isRegularFile();
  }

  private Recovery recover(BooleanSupplier othersHoldAll, Consumer<String> log) throws IOException {
    try (FolderDisk disk = FolderDisk.lock(folder)) {
      return UnreadableFiles.recover(disk, othersHoldAll, Duration.ZERO, log);
    }
  }
}
