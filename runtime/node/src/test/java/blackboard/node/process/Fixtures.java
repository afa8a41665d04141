package blackboard.node.process;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** Folders that a release wrote, kept as zip files among the tests' resources. */
final class Fixtures {
  private Fixtures() {}

  static void unpack(String name, Path folder) throws IOException {
    try (var zip = new ZipInputStream(Fixtures.class.getResourceAsStream("/" + name))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = folder.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
  }

  /** It uses a space of its own, since a traced one would keep every byte. */
  static void fillLogUntilCheckpoints(Embedded embedded, Path data, int count) throws IOException {
    Space filler = embedded.deploy("filler", new Everything(), Deployment.withPartitions(1));
    while (DamageTest.files(data, "checkpoint-").size() < count) {
      filler.write(new Everything.Grid(0, new int[50_000]));
      filler.remove(Match.of(Everything.Grid.class).at(0L));
    }
    embedded.client().drop("filler");
  }

  /** Writes to the folder that {@code scripts/write-fixture.sh} names. */
  static void pack(Path folder, String name) throws IOException {
    Path target = Path.of(System.getProperty("fixture.folder"), name);
    try (var zip = new ZipOutputStream(Files.newOutputStream(target));
        Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        zip.putNextEntry(new ZipEntry(folder.relativize(file).toString()));
        Files.copy(file, zip);
      }
    }
  }
}
