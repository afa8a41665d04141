import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseTest {
  @TempDir Path folder;

  /** JUnit would warn of each link that leads out of the folder. */
  @AfterEach
  void removeLinks() {
    Command.run(new ProcessBuilder("find", folder.toString(), "-type", "l", "-delete")).ok();
  }

  private String run(String... command) {
    var builder = new ProcessBuilder(command).directory(folder.toFile());
    // A release keeps an archive of its classes there, which should not pile up in the user's home.
    builder.environment().put("XDG_CACHE_HOME", Cluster.HOME.resolve("target/cache").toString());
    return Command.run(builder).ok();
  }

  @Test
  void anUnpackedReleaseStartsAProjectThatPassesItsTestAndDeploys() throws IOException {
    String archive = run(Cluster.HOME.resolve("package").toString()).strip();
    run("tar", "xf", archive, "--strip-components=1");
    assertThat(run(folder + "/bin/meridian", "--help")).contains("demo");
    assertThat(folder.resolve("scripts/main-job.sh")).isExecutable();
    run(folder + "/bin/blackboard", "new", "my shop");
    assertThat(folder.resolve("my shop/repository/dev/blackboard/blackboard-api"))
        .isDirectoryRecursivelyContaining("glob:**-sources.jar")
        .isDirectoryRecursivelyContaining("glob:**-javadoc.jar");

    String built =
        run(
            "mvn",
            "-B",
            "-f",
            "my shop",
            "-Dmaven.repo.local=" + cacheWithoutBlackboard(),
            "package");
    assertThat(built).contains("Tests run: 1, Failures: 0, Errors: 0");
    String cluster = Cluster.shared().folder.toString();
    assertThat(
            run(
                folder + "/bin/blackboard",
                "deploy",
                "--cluster",
                cluster,
                "--space",
                "shop",
                "my shop/target/my-shop.jar"))
        .startsWith("shop runs revision 1");
  }

  /** Shares the downloads of this build, but never an older copy of the jars under test. */
  private Path cacheWithoutBlackboard() throws IOException {
    Path cache = Files.createDirectory(folder.resolve("cache"));
    try (Stream<Path> groups = Files.list(Path.of(System.getProperty("localRepository")))) {
      for (Path group : groups.filter(group -> !group.endsWith("dev")).toList()) {
        Files.createSymbolicLink(cache.resolve(group.getFileName()), group);
      }
    }
    return cache;
  }
}
