package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.bench.CommandedCluster;

/** A cluster of real processes in a folder, and the {@code meridian} command run in that folder. */
final class Shell implements AutoCloseable {
  record Result(int exit, String out, String err) {}

  record Served(Process process, URI url, Path log) {}

  final CommandedCluster cluster;
  private final Path folder;
  private final List<Process> services = new ArrayList<>();

  Shell(Path folder) {
    this(folder, 3);
  }

  Shell(Path folder, int nodes) {
    this.folder = folder;
    cluster = new CommandedCluster(folder.resolve("c"));
    cluster.create(nodes);
  }

  void write(String name, String text) throws IOException {
    Files.writeString(folder.resolve(name), text);
  }

  private ProcessBuilder command(String words) {
    String launcher = Path.of(System.getProperty("blackboard.home"), "meridian").toString();
    return new ProcessBuilder(
            Stream.concat(Stream.of(launcher), Stream.of(words.split(" "))).toList())
        .directory(folder.toFile());
  }

  Result run(String words) {
    try {
      Path errors = Files.createTempFile(folder, "stderr", ".txt");
      Process process = command(words).redirectError(errors.toFile()).start();
      String out = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Result(process.onExit().join().exitValue(), out, Files.readString(errors));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String succeed(String words) {
    Result result = run(words);
    assertThat(result.exit()).as("%s: %s", words, result).isZero();
    return result.out();
  }

  Served serve(String flags) throws IOException {
    return serve(flags, "");
  }

  Served serve(String flags, String javaOptions) throws IOException {
    return serve(flags, javaOptions, Map.of());
  }

  Served serve(String flags, String javaOptions, Map<String, String> environment)
      throws IOException {
    Path log = Files.createTempFile(folder, "serve", ".txt");
    ProcessBuilder command = command("serve --cluster c --port 0 " + flags);
    command.environment().putAll(environment);
    command.environment().merge("BLACKBOARD_JAVA_OPTS", javaOptions, (a, b) -> a + " " + b);
    Process process = command.redirectError(log.toFile()).start();
    services.add(process);
    String line = process.inputReader().readLine();
    assertThat(line).as(Files.readString(log)).startsWith("Serving on ");
    return new Served(process, URI.create(line.substring("Serving on ".length())), log);
  }

  @Override
  public void close() {
    services.forEach(Process::destroyForcibly);
    cluster.stop();
  }
}
