import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.program.RuleDef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void theModelsSnippetsMakeOneProgramAndTiersAnother() throws IOException {
    var isTiered =
        Manual.snippets("model.md", "java").stream()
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
    for (String source : Manual.snippets("tutorial.md", "java")) {
      String name = source.replaceAll("(?s).*public class (\\w+).*", "$1");
      Files.writeString(folder.resolve(name + ".java"), source);
    }
    for (String name : List.of("blackboard", "target")) {
      Files.createSymbolicLink(folder.resolve(name), Cluster.HOME.resolve(name));
    }
    try {
      Manual.replay(
          folder,
          "tutorial.md",
          "",
          line -> line.replace("--nodes 3", "--nodes 3 --port 0 --memory 1500"));
    } finally {
      Manual.bash(folder, "./blackboard cluster down --cluster shop-cluster");
    }
  }

  @Test
  void theClientsSnippetsPrintWhatTheirCommentsShow() throws IOException {
    String code = String.join("", Manual.snippets("client.md", "java"));
    Manual.deployBank("manual-client");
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
    assertThat(
            Manual.bash(folder, "$JAVA_HOME/bin/java -cp '" + jars + "' Manual.java").ok().lines())
        .containsExactlyElementsOf(Manual.groups("IO.println.*; // (.*)", code));
  }

  @Test
  void someTestTakesEachPagesJavaAndTheReadmesIsTheBanks() throws IOException {
    var tested = new ArrayList<String>();
    try (var tests =
        Files.newDirectoryStream(Cluster.HOME.resolve("examples/tests"), "*Test.java")) {
      for (Path test : tests) {
        tested.addAll(Manual.groups("snippets\\(\"(\\S+)\", \"java\"\\)", Files.readString(test)));
      }
    }
    try (Stream<Path> pages = Files.list(Cluster.HOME.resolve("docs"))) {
      for (String page : pages.map(path -> path.getFileName().toString()).toList()) {
        if (page.endsWith(".md") && !Manual.snippets(page, "java").isEmpty()) {
          assertThat(tested).as("the pages whose Java a test compiles or runs").contains(page);
        }
      }
    }
    assertThat(Files.readString(Cluster.HOME.resolve("examples/Bank.java")))
        .containsIgnoringWhitespaces(
            Manual.snippets("../README.md", "java").toArray(String[]::new));
  }
}
