package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderDiskTest {
  @Test
  void everyFileIsItsOwnersAloneSinceTheFolderMayBeAnothers(@TempDir Path parent)
      throws IOException {
    Path folder = Files.createDirectory(parent.resolve("data"));
    Path old = Files.createFile(folder.resolve("log-00000001"));
    Files.setPosixFilePermissions(old, PosixFilePermissions.fromString("rw-r--r--"));
    try (FolderDisk disk = FolderDisk.lock(folder)) {
      disk.open("log-00000002").close();
      assertThat(disk.list())
          .hasSize(3)
          .allSatisfy(name ->
              assertThat(Files.getPosixFilePermissions(folder.resolve(name)))
                  .isEqualTo(PosixFilePermissions.fromString("rw-------")));
    }
    FolderDisk.erase(folder);
  }
}
