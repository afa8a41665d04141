import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Meridian's pages share one town and its service, so their examples run as one story. */
class MeridianManualTest {
  private static final String SPACE = "manual-town";

  private static final List<String> PAGES =
      List.of(
          "meridian.md",
          "meridian-osrm.md",
          "meridian-feeds.md",
          "meridian-maps.md",
          "meridian-timetables.md",
          "meridian-operations.md",
          "meridian-profiles.md");

  @TempDir Path folder;

  /** A service takes any free port, and its address is kept in a file named for the page's port. */
  private static String setUp() {
    return """
    export BLACKBOARD_CLUSTER='%s' BLACKBOARD_JAVA_OPTS=-Xmx512m
    meridian='%s/meridian'
    curl() { command curl -sS --noproxy '*' "$@"; echo; }
    serve() {
      read -r line < <(echo $BASHPID >>pids; exec "$meridian" serve --space %s --port 0)
      echo "${line#Serving on }" >"$1.url"
      echo "${line%%:*}:$1"
    }
    """
        .formatted(Cluster.shared().folder, Cluster.HOME, SPACE);
  }

  @Test
  void theExamplesPrintWhatThePagesShow() throws IOException {
    Path pids = Files.createFile(folder.resolve("pids"));
    try {
      for (String page : PAGES) {
        Manual.replay(folder, page, setUp(), MeridianManualTest::adapt, MeridianManualTest::mask);
      }
    } finally {
      for (String pid : Files.readAllLines(pids)) {
        ProcessHandle.of(Long.parseLong(pid)).ifPresent(ProcessHandle::destroyForcibly);
      }
    }
    for (String ending : List.of("", "-transit", "-truck", "-foot")) {
      Cluster.shared().client.drop(SPACE + ending);
    }
  }

  private static String adapt(String command) {
    return command
        .replaceFirst("^(export BLACKBOARD_CLUSTER|./blackboard cluster up).*", "true")
        .replace("load examples/", "load --partitions 2 examples/")
        .replace("load --profile", "load --partitions 2 --profile")
        .replace("./meridian serve &", "serve 7080")
        .replaceFirst("./meridian serve --port (\\d+) &", "serve $1")
        .replaceFirst("^./meridian (\\w+)", "\"\\$meridian\" $1 --space " + SPACE)
        .replaceFirst("http://127.0.0.1:(\\d+)", "\\$(cat $1.url)")
        .replace("$M", "$(cat 7080.url)")
        .replaceFirst(".* > .*", "($0)")
        .replace(" -o ", " --fail -o ")
        .replace("examples/", "'" + Cluster.HOME + "'/examples/");
  }

  /** Hides the numbers of runs, the time that a load took, and the name of the test's space. */
  private static String mask(String output) {
    return output
        .replaceAll("(\"run\":|\"truck\":|from run )\\d+", "$1N")
        .replaceAll("(?<=\"runs\":\\[[\\d,]{0,99})\\d+", "N")
        .replaceAll(" in [\\d.]+ s", " in N s")
        .replace(SPACE, "meridian");
  }
}
