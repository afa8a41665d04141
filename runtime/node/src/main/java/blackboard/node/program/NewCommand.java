package blackboard.node.program;

import blackboard.node.command.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Starts a Maven project. It gets its own copy of Blackboard's jars, so it builds anywhere. */
@Command(name = "new", description = "Starts a Maven project with a rule and its test.")
public final class NewCommand implements Callable<Integer> {
  private static final List<String> FILES =
      List.of(
          "pom.xml",
          "README.md",
          "src/main/java/app/Starter.java",
          "src/test/java/app/StarterTest.java");

  private static final Pattern WORD = Pattern.compile("[A-Za-z][A-Za-z0-9]*");
  private static final Pattern STARTER = Pattern.compile("[Ss]tarter");

  @Parameters(paramLabel = "DIR", description = "The new project's folder.")
  private Path folder = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.exists(folder) && !isEmptyFolder(folder)) {
      throw new CommandException(
          folder + " exists and is not an empty folder; choose another name");
    }
    Path jars = repository();
    for (String name : FILES) {
      try (InputStream in =
          Objects.requireNonNull(NewCommand.class.getResourceAsStream("/starter/" + name))) {
        Path file = folder.resolve(named(name));
        Files.createDirectories(file.toAbsolutePath().getParent());
        Files.writeString(file, named(new String(in.readAllBytes(), StandardCharsets.UTF_8)));
      }
    }
    Files.writeString(folder.resolve(".gitignore"), "target/\n");
    try (Stream<Path> files = Files.walk(jars)) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve("repository").resolve(jars.relativize(file)));
      }
    }
    System.out.printf(
        "Made %s. With JAVA_HOME=%s, 'mvn package' there tests and builds it.%n",
        folder, System.getProperty("java.home"));
    return 0;
  }

  /**
   * Calls the project after its folder. The suffix keeps the class apart from the records and
   * imports beside it, as in a folder named "order".
   */
  private String named(String text) {
    String name = String.valueOf(folder.toAbsolutePath().normalize().getFileName());
    List<String> words =
        WORD.matcher(name).results().map(MatchResult::group).collect(Collectors.toList());
    if (words.isEmpty()) {
      words.add("my");
    }
    String type =
        words.stream()
            .map(word -> Character.toUpperCase(word.charAt(0)) + word.substring(1))
            .collect(Collectors.joining("", "", "Program"));
    String artifact = String.join("-", words).toLowerCase(Locale.ROOT);
    return STARTER
        .matcher(text)
        .replaceAll(found -> found.group().equals("Starter") ? type : artifact);
  }

  private static boolean isEmptyFolder(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.findAny().isEmpty();
    }
  }

  /** A release carries a Maven repository; a checkout has to build one first. */
  private static Path repository() throws IOException, InterruptedException {
    Path home = Path.of(System.getProperty("blackboard.home", "."));
    if (Files.isDirectory(home.resolve("repository"))) {
      return home.resolve("repository");
    }
    var build =
        new ProcessBuilder(home.resolve("package").toString())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    if (build.start().waitFor() != 0) {
      throw new CommandException("./package failed, so there are no jars for a new project");
    }
    return home.resolve("dist/repository");
  }
}
