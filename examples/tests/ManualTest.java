import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.program.ProgramJar;
import blackboard.wire.program.Programs;
import blackboard.wire.program.RuleDef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's snippets are taken from its pages and run, so they cannot go stale. */
class ManualTest {
  @TempDir Path folder;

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
}
