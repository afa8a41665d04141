import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Deployment;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.program.RuleDef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's snippets are taken from its pages and run, so they cannot go stale. */
class ManualTest {
  @TempDir Path folder;

  /** JUnit would warn of each link that leads out of the folder. */
  @AfterEach
  void removeLinks() {
    Command.run(new ProcessBuilder("find", folder.toString(), "-type", "l", "-delete")).ok();
  }

  private static List<String> snippets(String page, String language) throws IOException {
    String text = Files.readString(Cluster.HOME.resolve("docs").resolve(page));
    return groups("(?s)```" + language + "\n(.*?)```", text);
  }

  private static List<String> groups(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(found -> found.group(1)).toList();
  }

  @Test
  void theModelsSnippetsMakeOneProgramAndTiersAnother() throws IOException {
    var isTiered =
        snippets("model.md", "java").stream()
            .collect(partitioningBy(code -> code.contains("inTiers"), joining()));
    assertThat(ruleNames(isTiered.get(false)))
        .containsExactly("deposit", "withdraw", "lapse", "recompute", "count", "expire Lapsed");
    assertThat(ruleNames(isTiered.get(true))).containsExactly("add up");
  }

  private List<String> ruleNames(String definition) throws IOException {
    String program =
        """
        import blackboard.api.*;
        import java.time.Duration;
        public class Model implements Program { public void define(Rules rules) { %s } }
        """
            .formatted(definition);
    byte[] jar = ProgramJar.read(Files.writeString(folder.resolve("Model.java"), program));
    return Programs.load(jar, null).rules().stream().map(RuleDef::name).toList();
  }

  @Test
  void theTutorialsCommandsPrintWhatItShows() throws IOException {
    for (String source : snippets("tutorial.md", "java")) {
      String name = source.replaceAll("(?s).*public class (\\w+).*", "$1");
      Files.writeString(folder.resolve(name + ".java"), source);
    }
    for (String name : List.of("blackboard", "target")) {
      Files.createSymbolicLink(folder.resolve(name), Cluster.HOME.resolve(name));
    }
    try {
      replay(
          "tutorial.md", "", line -> line.replace("--nodes 3", "--nodes 3 --port 0 --memory 1500"));
    } finally {
      bash("./blackboard cluster down --cluster shop-cluster");
    }
  }

  @Test
  void theClientsSnippetsPrintWhatTheirCommentsShow() throws IOException {
    String code = String.join("", snippets("client.md", "java"));
    deployBank("manual-client");
    String source =
        """
        import blackboard.client.*;
        import java.time.*;
        import java.util.*;
        void main() {
          %s
          cluster.close();
        }
        """
            .formatted(
                code.replace("127.0.0.1:7100", Cluster.shared().folder.toString())
                    .replace("\"bank\"", "\"manual-client\""));
    Files.writeString(folder.resolve("Manual.java"), source);
    String jars = Cluster.HOME + "/target/builds/current/lib/blackboard/*";
    assertThat(bash("$JAVA_HOME/bin/java -cp '" + jars + "' Manual.java").ok().lines())
        .containsExactlyElementsOf(groups("IO.println.*; // (.*)", code));
  }

  @Test
  void theHttpRequestsGetTheRepliesShown() throws IOException {
    deployBank("manual-http");
    String space =
        Cluster.shared().nodes().get(0).get("http").asString() + "/v1/spaces/manual-http";
    replay(
        "http.md",
        "curl() { command curl -sS --noproxy '*' \"$@\"; echo; }",
        line -> line.startsWith("S=") ? "S=" + space : line);
  }

  @Test
  void theCommandsPrintWhatIsShown() throws IOException {
    deployBank("manual-commands");
    replay(
        "commands.md",
        "cd '%s'; export BLACKBOARD_CLUSTER='%s' BLACKBOARD_SPACE=manual-commands"
            .formatted(Cluster.HOME, Cluster.shared().folder),
        line -> line);
  }

  @Test
  void aCommandKeepsItsTextWithoutALocale() {
    Cluster.shared()
        .client
        .deploy(
            "manual-text",
            ProgramJar.read(Cluster.HOME.resolve("examples/Jobs.java")),
            Deployment.withPartitions(1));
    String script =
        """
        export LC_ALL=C BLACKBOARD_CLUSTER='%s' BLACKBOARD_SPACE=manual-text; cd '%s'
        ./blackboard write Progress $'{"batch":"caf\\xc3\\xa9","done":1}' >&2
        ./blackboard read Progress $'batch=caf\\xc3\\xa9'
        """
            .formatted(Cluster.shared().folder, Cluster.HOME);
    assertThat(bash(script).ok()).isEqualTo("{\"batch\":\"café\",\"done\":1}\n");
  }

  @Test
  void noOtherPageHasJavaAndTheReadmesIsTheBanks() throws IOException {
    try (Stream<Path> pages = Files.list(Cluster.HOME.resolve("docs"))) {
      for (String page : pages.map(path -> path.getFileName().toString()).toList()) {
        if (page.endsWith(".md") && !snippets(page, "java").isEmpty()) {
          assertThat(page).isIn("model.md", "tutorial.md", "client.md");
        }
      }
    }
    assertThat(Files.readString(Cluster.HOME.resolve("examples/Bank.java")))
        .containsIgnoringWhitespaces(snippets("../README.md", "java").toArray(String[]::new));
  }

  private static void deployBank(String space) {
    byte[] jar = ProgramJar.read(Cluster.HOME.resolve("examples/Bank.java"));
    Cluster.shared().client.deploy(space, jar, Deployment.withPartitions(2));
  }

  /** Runs a page's console commands, and compares their output wherever it shows any. */
  private void replay(String page, String setUp, UnaryOperator<String> adapt) throws IOException {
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
    assertThat(bash(script.toString()).ok()).isNotEmpty().isEqualTo(shown.toString());
  }

  private Command.Result bash(String script) {
    return Command.run(new ProcessBuilder("bash", "-c", script).directory(folder.toFile()));
  }
}
