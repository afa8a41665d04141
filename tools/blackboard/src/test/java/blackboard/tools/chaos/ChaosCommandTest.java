package blackboard.tools.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.tools.Tools;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChaosCommandTest {
  private static final Path BANK =
      Path.of(System.getProperty("blackboard.home"), "examples", "Bank.java");

  @TempDir Path folder;

  @Test
  void thePromisesHoldOnRealProcessesUnderFaults() {
    String out = run(0, "chaos", "--seconds=25", "--every=3", "--memory=400", "--seed=1");

    assertThat(out)
        .containsPattern("\\d+ rounds; [1-9]\\d* faults")
        .contains("promise 1  held", "promise 2  held", "promise 3  held", "promise 4  held");
  }

  @Test
  void aUsersOwnProgramIsReplayed() throws IOException {
    String transfers =
        IntStream.range(0, 300)
            .mapToObj(i -> "{'id':%d,'from':%d,'to':%d,'amount':%d}".formatted(i, i % 3, i % 2, i))
            .collect(Collectors.joining(","));
    String accounts = "{'id':0,'balance':900},{'id':1,'balance':0},{'id':2,'balance':4000}";
    Path input = folder.resolve("input.json");
    Files.writeString(
        input,
        "{'Account':[%s],'Transfer':[%s]}".formatted(accounts, transfers).replace('\'', '"'));

    String out =
        run(
            0,
            "chaos",
            "--program=" + BANK,
            "--input=" + input,
            "--seconds=4",
            "--every=2",
            "--faults=kill",
            "--memory=400");

    assertThat(out).contains("promise 3  untested", "promise 4  held");
  }

  @Test
  void mistakesAreNamedBeforeAnythingStarts() {
    assertThat(run(1, "chaos", "--nodes=2")).contains("at least 3 nodes");
    assertThat(run(1, "chaos", "--program=" + BANK)).contains("--input");
    assertThat(run(1, "chaos", "--cluster=" + folder)).contains("holds no cluster");
  }

  private static String run(int exit, String... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int status =
        Tools.commandLine(arguments)
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(arguments);
    assertThat(status).as("%s%s", out, err).isEqualTo(exit);
    return (exit == 0 ? out : err).toString();
  }
}
