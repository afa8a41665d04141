package blackboard.node.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.backup.FolderTarget;
import blackboard.backup.Target;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Neither a target nor a reader of its output can hold up a follower or a standby for good. */
@Timeout(60)
class TimedTargetTest {
  @Test
  void aCallThatHangsIsReportedAndGivenUp(@TempDir Path folder) throws IOException {
    boolean[] hangs = {true};
    Executor threads =
        job -> {
          if (!hangs[0]) job.run();
        };
    List<String> notices = new ArrayList<>();
    var target =
        new TimedTarget(new FolderTarget(folder), threads, Duration.ofMillis(5), notices::add);

    assertThatThrownBy(() -> target.read("steps", "0")).hasMessageContaining("does not answer");
    assertThat(notices).singleElement().asString().contains("slow to answer");
    hangs[0] = false;
    assertThat(target.create("steps", "0", new byte[1])).isTrue();
  }

  @Test
  void printingDoesNotWaitForItsReader() {
    var reads = new CompletableFuture<Boolean>();
    var text = new StringWriter();
    var blocked =
        new PrintWriter(text) {
          @Override
          public void println(String line) {
            reads.join();
            super.println(line);
          }
        };
    try (var lines = new Lines(blocked)) {
      for (int i = 0; i <= 20_000; i++) lines.print("line " + i);
      reads.complete(true);
    }
    assertThat(text.toString()).contains("line 20000");
  }

  @Test
  void aBucketsAddressWithOneSlashIsNoFolder() {
    assertThatThrownBy(() -> Target.open("s3:/bucket/x")).hasMessageContaining("neither a folder");
  }
}
