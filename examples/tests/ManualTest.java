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

/** Runs the examples on the manual's pages for programmers. */
class ManualTest {
  private static final String IMPORTS =
      """
      import blackboard.api.*;
      import java.time.*;
      import java.util.*;
      """;

  private static final String TYPE = "(?m)^ *((?:record|enum) .*)";

  @TempDir Path folder;

  /** JUnit would warn of each link that leads out of the folder. */
  @AfterEach
  void removeLinks() {
    Command.run(new ProcessBuilder("find", folder.toString(), "-type", "l", "-delete")).ok();
  }

  @Test
  void theDeclarationsOnEachPageMakeAProgram() throws IOException {
    assertThat(ruleNames(Manual.snippets("model.md", "java")))
        .containsExactly("deposit", "withdraw", "decline", "recompute", "expire Declined");
    assertThat(ruleNames(Manual.snippets("changing-programs.md", "java")))
        .containsExactly("convert");
    assertThat(ruleNames(Manual.snippets("internals/programs.md", "java")))
        .containsExactly("add up", "count", "halve");
  }

  @Test
  void theTutorialAndItsUpgradePrintWhatTheyShow() throws IOException {
    for (String source : Manual.snippets("tutorial.md", "java")) {
      String name = source.replaceAll("(?s).*public class (\\w+).*", "$1");
      Files.writeString(folder.resolve(name + ".java"), source);
    }
    Files.createSymbolicLink(folder.resolve("blackboard"), Cluster.HOME.resolve("blackboard"));
    Files.createSymbolicLink(
        folder.resolve("lib"), Cluster.HOME.resolve("target/builds/current/lib"));
    try {
      Manual.replay(
          folder,
          "tutorial.md",
          "",
          line -> line.replace("--nodes 3", "--nodes 3 --port 0 --memory 1500"));
      Manual.replay(
          folder,
          "changing-programs.md",
          "export BLACKBOARD_CLUSTER=shop-cluster BLACKBOARD_SPACE=shop",
          line -> line);
    } finally {
      Manual.bash(folder, "./blackboard cluster down --cluster shop-cluster");
    }
  }

  @Test
  void theClientsSnippetsPrintWhatTheirCommentsShow() throws IOException {
    String code = String.join("", Manual.snippets("client.md", "java"));
    Manual.deployBank("manual-client");
    String adapted =
        code.replace("127.0.0.1:7100", Cluster.shared().folder.toString())
            .replace("\"bank\"", "\"manual-client\"");
    assertThat(run("", adapted + "cluster.close();").lines())
        .containsExactlyElementsOf(Manual.groups("IO.println.*; // (.*)", code));
  }

  @Test
  void theShopsTestPassesAndItsReplayMendsAParkedTask() throws IOException {
    List<String> code = Manual.snippets("debugging.md", "java");
    String shop =
        Manual.groups(
                "(?s)implements Program \\{(.*)}",
                Manual.snippets("tutorial.md", "java").getFirst())
            .getFirst();
    String define = withoutTypes(shop);
    run(
        """
        %s
        public static class MyShopProgram implements Program { %s }
        public static class Faulty implements Program { %s }
        """
            .formatted(types(shop), define, define.replace("order.id()", "1 / order.id()")),
        """
        %s
        try (var production = Embedded.start()) {
          Space faulty = production.deploy("my-shop", new Faulty(), Deployment.DEFAULT);
          faulty.write(new Stock("tea", 5), new Order(0, "tea", 3));
          assertEquals(1, faulty.await(Duration.ofMinutes(2)).parked());
          %s
        }
        """
            .formatted(
                code.get(0), code.get(1).replace("\"127.0.0.1:7100\"", "production.address()")));
  }

  @Test
  void theSearchesFollowTheirIndex() throws IOException {
    List<String> code = Manual.snippets("indexes.md", "java");
    runOnShop(
        code.get(0),
        """
        var monday = Instant.parse("2027-01-04T00:00:00Z");
        var saturday = monday.plus(Duration.ofDays(5));
        var first = new Order(2, 7, Status.OPEN, monday);
        var last = new Order(1, 7, Status.OPEN, saturday);
        shop.write(last, first, new Order(3, 8, Status.SHIPPED, monday));
        %s
        assertEquals(List.of(last, first), newest.tuples());
        assertEquals(List.of(first), thisWeek);
        assertEquals(Optional.of(first), oldest);
        """
            .formatted(code.get(1)));
  }

  @Test
  void theWorkerCompletesOneJobAndGivesUpAnotherAfterFiveAttempts() throws IOException {
    List<String> code = Manual.snippets("outside-services.md", "java");
    runOnShop(
        code.get(0),
        """
        interface Payments { String charge(String idempotencyKey, long cents) throws IOException; }
        Payments payments = (idempotencyKey, cents) -> {
          if (cents > 100) throw new IOException("declined");
          return idempotencyKey;
        };
        shop.write(new Charge(1, 7, 100), new Charge(2, 8, 101));
        for (int turn = 0; turn < 1 + 5; turn++) {
          %s
          assertTrue(job.isPresent());
          node.advance(Duration.ofSeconds(16));
        }
        assertEquals(List.of(new Charged(1, "charge-1")), shop.readAll(Match.of(Charged.class)));
        assertEquals(List.of(new Failed(new Charge(2, 8, 101))), shop.readAll(Match.of(Failed.class)));
        """
            .formatted(code.get(1)));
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
    Path docs = Cluster.HOME.resolve("docs");
    try (Stream<Path> pages = Files.walk(docs)) {
      for (String page : pages.map(path -> docs.relativize(path).toString()).toList()) {
        if (page.endsWith(".md") && !Manual.snippets(page, "java").isEmpty()) {
          assertThat(tested).as("the pages whose Java a test compiles or runs").contains(page);
        }
      }
    }
    assertThat(Files.readString(Cluster.HOME.resolve("examples/Bank.java")))
        .containsIgnoringWhitespaces(
            Manual.snippets("../README.md", "java").toArray(String[]::new));
  }

  private List<String> ruleNames(List<String> definition) throws IOException {
    String program =
        "%s public class Model implements Program { public void define(Rules rules) { %s } }"
            .formatted(IMPORTS, String.join("", definition));
    byte[] jar = ProgramJar.read(Files.writeString(folder.resolve("Model.java"), program));
    return Programs.load(jar, null).rules().stream().map(RuleDef::name).toList();
  }

  /** Runs statements that see an embedded {@code node}, and {@code shop} with this definition. */
  private void runOnShop(String definition, String statements) throws IOException {
    run(
        "%s public static class Shop implements Program { public void define(Rules rules) { %s } }"
            .formatted(types(definition), withoutTypes(definition)),
        "try (var node = Embedded.start()) { Space shop = node.deploy(new Shop()); %s }"
            .formatted(statements));
  }

  /** Compiles and runs a class with these members and this main method, and returns its output. */
  private String run(String members, String main) throws IOException {
    Files.writeString(
        folder.resolve("Page.java"),
        """
        import static org.junit.jupiter.api.Assertions.*;
        import blackboard.client.*;
        import blackboard.node.Embedded;
        import java.io.IOException;
        %s
        public class Page { %s public static void main(String[] args) { %s } }
        """
            .formatted(IMPORTS, members, main));
    String script =
        """
        export CLASSPATH='.:%s'
        $JAVA_HOME/bin/javac -proc:none Page.java && $JAVA_HOME/bin/java -Xmx1g Page
        """
            .formatted(System.getProperty("java.class.path"));
    return Manual.bash(folder, script).ok();
  }

  private static String types(String code) {
    return String.join("\n", Manual.groups(TYPE, code));
  }

  private static String withoutTypes(String code) {
    return code.replaceAll(TYPE, "");
  }
}
