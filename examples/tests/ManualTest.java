import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.program.ProgramJar;
import blackboard.wire.program.Programs;
import blackboard.wire.program.RuleDef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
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
    return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
        .matcher(text)
        .results()
        .map(block -> block.group(1))
        .toList();
  }

  @Test
  void theModelsSnippetsMakeOneProgram() throws IOException {
    String program =
        """
        import blackboard.api.*;
        import java.time.Duration;
        public class Model implements Program { public void define(Rules rules) { %s } }
        """
            .formatted(String.join("", snippets("model.md", "java")));
    byte[] jar = ProgramJar.read(Files.writeString(folder.resolve("Model.java"), program));
    assertThat(Programs.load(jar, null).rules())
        .extracting(RuleDef::name)
        .containsExactly("deposit", "withdraw", "lapse", "recompute", "expire Lapsed");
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
    var script = new StringBuilder("set -e; PATH=$JAVA_HOME/bin:$PATH\n");
    var shown = new StringBuilder();
    List<String> lines = String.join("", snippets("tutorial.md", "console")).lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).startsWith("$ ")) {
        boolean showsOutput = i + 1 < lines.size() && !lines.get(i + 1).startsWith("$ ");
        script.append(
            lines.get(i).substring(2).replace("--nodes 3", "--nodes 3 --port 0 --memory 1500"));
        script.append(showsOutput ? "\n" : " >&2\n");
      } else {
        shown.append(lines.get(i)).append('\n');
      }
    }
    try {
      assertThat(bash(script.toString()).ok()).isEqualTo(shown.toString());
    } finally {
      bash("./blackboard cluster down --cluster shop-cluster");
    }
  }

  private Command.Result bash(String script) {
    return Command.run(new ProcessBuilder("bash", "-c", script).directory(folder.toFile()));
  }
}
