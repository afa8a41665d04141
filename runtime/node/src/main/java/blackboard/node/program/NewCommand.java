package blackboard.node.program;

import blackboard.node.command.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Starts a Maven project. It gets its own copy of Blackboard's jars, so it builds anywhere. */
@Command(name = "new", description = "Starts a Maven project with a rule and its test.")
public final class NewCommand implements Callable<Integer> {
  private static final List<String> FILES =
      List.of(
          "pom.xml", "README.md", "src/main/java/app/Shop.java", "src/test/java/app/ShopTest.java");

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
        Path file = folder.resolve(name);
        Files.createDirectories(file.toAbsolutePath().getParent());
        Files.copy(in, file);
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
