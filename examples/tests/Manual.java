import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Deployment;
import blackboard.program.ProgramJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Takes snippets from the pages in docs/ and runs them, so that they cannot go stale. */
final class Manual {
  private Manual() {}

  /** Returns a page's code blocks in one language, in their order. */
  static List<String> snippets(String page, String language) throws IOException {
    String text = Files.readString(Cluster.HOME.resolve("docs").resolve(page));
    return groups("(?s)```" + language + "\n(.*?)```", text);
  }

  /** Returns the first group of each match. */
  static List<String> groups(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(found -> found.group(1)).toList();
  }

  /**
   * Runs a page's console commands in a folder, and compares their output wherever it shows any.
   *
   * @param setUp lines of bash that run first
   * @param adapt fits each command to the test's cluster
   */
  static void replay(Path folder, String page, String setUp, UnaryOperator<String> adapt)
      throws IOException {
    replay(folder, page, setUp, adapt, UnaryOperator.identity());
  }

  /** Does the same, but first hides with {@code mask} whatever may differ between two outputs. */
  static void replay(
      Path folder,
      String page,
      String setUp,
      UnaryOperator<String> adapt,
      UnaryOperator<String> mask)
      throws IOException {
    var script = new StringBuilder("set -e; PATH=$JAVA_HOME/bin:$PATH\n" + setUp + "\n");
    var shown = new StringBuilder();
    List<String> lines = String.join("", snippets(page, "console")).lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).startsWith("$ ")) {
        boolean showsOutput = i + 1 < lines.size() && !lines.get(i + 1).startsWith("$ ");
        script.append(adapt.apply(lines.get(i).substring(2))).append(showsOutput ? "\n" : " >&2\n");
      } else {
        shown.append(lines.get(i)).append('\n');
      }
    }
    String printed = bash(folder, script.toString()).ok();
    assertThat(mask.apply(printed)).isNotEmpty().isEqualTo(mask.apply(shown.toString()));
  }

  static Command.Result bash(Path folder, String script) {
    return Command.run(new ProcessBuilder("bash", "-c", script).directory(folder.toFile()));
  }

  /** Deploys examples/Bank.java to the shared cluster. */
  static void deployBank(String space) {
    byte[] jar = ProgramJar.read(Cluster.HOME.resolve("examples/Bank.java"));
    Cluster.shared().client.deploy(space, jar, Deployment.withPartitions(2));
  }
}
