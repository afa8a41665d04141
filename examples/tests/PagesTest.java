import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard and the map, as a real browser shows them. */
class PagesTest {
  record Note(long id, String text) {}

  record Divide(long id, long by) {}

  static class Sums implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var notes = rules.bag(Note.class, ids, Note::id);
      rules
          .rule("divide", rules.bag(Divide.class, ids, Divide::id))
          .fire((task, out) -> out.emit(notes, new Note(task.id(), "" + 100 / task.by())));
    }
  }

  @TempDir Path folder;

  @BeforeAll
  static void needsABrowser() {
    Browser.assumeInstalled();
  }

  @Test
  void theDashboardShowsRulesParkedTasksAndTuplesAsText() {
    Cluster cluster = Cluster.shared();
    cluster.client.deploy("sums", Sums.class, Deployment.withPartitions(4));
    Space space = cluster.client.space("sums");
    space.write(new Note(9007199254740993L, "<b>bold</b>"), new Divide(1, 0));
    space.await(Cluster.PATIENCE);
    cluster.ok("pause", "--space", "sums", "divide");
    space.write(new Divide(2, 1));

    assertThat(browse(cluster.nodes().get(0).get("http").asString() + "/#space=sums"))
        .contains(
            "3 of 3 up",
            ">divide</text>",
            "by zero",
            "waits for the paused rule",
            "<td>9007199254740993</td><td>&lt;b&gt;bold&lt;/b&gt;</td>");
  }

  @Test
  void theMapShowsARouteAndItsDetour() throws IOException {
    write("g.gr", "a 1 2 60000\na 1 3 70000\na 3 2 70000");
    write("g.co", "v 1 7000000 0\nv 2 7020000 0\nv 3 7010000 10000");
    write("closure.csv", "1,2,closed");
    Command.run(meridian("load", "g.gr", "--coords", "g.co", "--partitions", "2")).ok();
    Process service =
        meridian("serve", "--port", "0", "--warm-up", "0")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      String url = service.inputReader().readLine().replace("Serving on ", "");
      String page = url + "/?from=7,0&to=7.02,0";
      // With --url, the environment's cluster is left alone.
      assertThat(Command.run(meridian("route", "--url", url, "--from", "1", "--to", "2")).ok())
          .startsWith("60000");
      assertThat(browse(url + "/?from=0,7&to=0,7.02")).contains("give the longitude first");
      assertThat(browse(page)).contains("3 edges", "1 min 0 s, 2.2 km");

      Command.run(meridian("traffic", "--url", url, "closure.csv")).ok();
      // The page shows finished runs, which a lookup waits for.
      Command.run(meridian("route", "--url", url, "--from", "1", "--to", "2")).ok();
      assertThat(browse(page)).contains("2 min 20 s, 3.1 km");
    } finally {
      service.destroyForcibly();
    }
  }

  private void write(String file, String text) throws IOException {
    Files.writeString(folder.resolve(file), text);
  }

  private ProcessBuilder meridian(String... arguments) {
    var builder = new ProcessBuilder(Cluster.HOME.resolve("meridian").toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("BLACKBOARD_CLUSTER", Cluster.shared().folder.toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder.directory(folder.toFile());
  }

  /**
   * The page after its scripts have run for three seconds, not counting their waits for replies.
   */
  private String browse(String url) {
    List<String> command =
        Browser.command(folder.resolve("browser"), "--virtual-time-budget=3000", "--dump-dom", url);
    return Command.run(new ProcessBuilder(command)).ok();
  }
}
