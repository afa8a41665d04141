package blackboard.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class NodeLogTest {
  @Test
  void aFileKeepsOnlyItsLatestLines(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("node.log");
    NodeLog log = NodeLog.toFile(file);
    IntStream.range(0, 100).forEach(line -> log.accept("x".repeat(100_000) + " " + line));
    log.accept("the end");
    while (!Files.readString(file).strip().endsWith("the end")) {
      Thread.sleep(10);
    }
    List<String> kept =
        Stream.concat(lastWords(folder.resolve("node.log.1")), lastWords(file)).toList();
    assertThat(kept.subList(0, kept.size() - 1))
        .isEqualTo(IntStream.range(63, 100).mapToObj(String::valueOf).toList());
  }

  @Test
  void auditLinesReachTheirCopyPastALogThatIsStuck(@TempDir Path folder) throws Exception {
    var pipe = new CompletableFuture<Boolean>();
    var log =
        new NodeLog(new PrintStream(new ByteArrayOutputStream()), pipe::join, Optional.empty());
    Path copy = folder.resolve("audit.log");
    log.copyAuditLinesTo(copy);
    log.accept("noise");
    log.flush();
    assertThat(copy).doesNotExist();

    log.accept("audit: first");
    log.accept("audit: second");
    while (!Files.exists(copy) || lastWords(copy).count() < 2) {
      Thread.sleep(10);
    }
    assertThat(lastWords(copy)).containsExactly("first", "second");
    pipe.complete(true);
  }

  @Test
  void everyAuditLineIsSyncedHoweverManyWait() {
    var out = new ByteArrayOutputStream();
    var disk = new CompletableFuture<Boolean>();
    var lastSynced = new CompletableFuture<String>();
    Runnable sync =
        () -> {
          disk.join();
          if (out.toString(UTF_8).contains("last")) lastSynced.complete(out.toString(UTF_8));
        };
    var log = new NodeLog(new PrintStream(out, true, UTF_8), sync, Optional.empty());
    log.accept("audit: first");
    IntStream.range(0, 2000).forEach(_ -> log.accept("noise"));
    log.accept("audit: last");
    disk.complete(true);

    assertThat(lastSynced)
        .succeedsWithin(Duration.ofMinutes(1))
        .asString()
        .contains("were dropped");
  }

  private static Stream<String> lastWords(Path file) throws IOException {
    return Files.readAllLines(file).stream().map(line -> line.substring(line.lastIndexOf(' ') + 1));
  }
}
