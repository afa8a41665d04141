package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import blackboard.core.log.Identity;
import blackboard.core.log.Recovery;
import blackboard.node.Embedded;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone node's folder of 0.5.0 takes the place of another, whose witness is still there. */
@Timeout(60)
class OldReleasesCopyTest {
  private static final String FIXTURE = "new-forms-5.zip";

  @TempDir Path folder;

  /** 0.5.0 names no boot id in a witness, and a reboot under it has drawn an unrelated one. */
  @ParameterizedTest
  @ValueSource(longs = {0, 0x1234_5678_9abc_def0L})
  void itIsRefusedIfTheSameNodeHadGoneFurther(long bootId) throws IOException {
    Path data = replaceFolderOf(UnaryOperator.identity(), bootId);
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(() -> Embedded.start(data)).hasStackTraceContaining("it is a copy");
    }
  }

  @Test
  void itOpensIfThatWasAnotherClustersNode() throws IOException {
    Path data = replaceFolderOf(own -> new Identity(own.cluster() + 2, own.node()), 0);
    try (Embedded node = Embedded.start(data)) {
      assertThat(node.client().find("shop")).isPresent();
    }
  }

  private Path replaceFolderOf(UnaryOperator<Identity> owner, long bootId) throws IOException {
    Path data = folder.resolve("data");
    Fixtures.unpack(FIXTURE, folder);
    try (FolderDisk disk = FolderDisk.lock(data)) {
      assumeTrue(disk.hasWitness());
      disk.claim(owner.apply(new Recovery(disk).identity().orElseThrow()));
      int format = 1;
      long saltOfALaterSegment = 77;
      disk.writeWitness(
          ByteBuffer.allocate(28)
              .putInt(format)
              .putLong(saltOfALaterSegment)
              .putLong(100)
              .putLong(bootId)
              .array());
    }
    Files.move(data, folder.resolve("original"));
    Fixtures.unpack(FIXTURE, folder.resolve("copy"));
    return Files.move(folder.resolve("copy/data"), data);
  }

  @AfterEach
  void eraseWitness() throws IOException {
    FolderDisk.erase(folder.resolve("data"));
  }
}
