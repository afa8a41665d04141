import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A map in a space of the shared cluster, and a Meridian service for it. */
final class MapService implements AutoCloseable {
  final Process process;
  final String url;
  private final String space;

  MapService(String space, Path map, String... flags) throws IOException {
    this(space, List.of(map.toString()), flags);
  }

  static MapService ofTimetableAlone(String space, Path feed) throws IOException {
    return new MapService(space, List.of("--gtfs", feed.toString()));
  }

  private MapService(String space, List<String> loaded, String... flags) throws IOException {
    this.space = space;
    ProcessBuilder load = meridian("load", "--partitions", "2");
    load.command().addAll(loaded);
    Command.run(load).ok();
    ProcessBuilder serve = meridian("serve", "--port", "0", "--warm-up", "0");
    serve.command().addAll(List.of(flags));
    process = serve.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    url = process.inputReader().readLine().replace("Serving on ", "");
  }

  void release(Path map) {
    load(map.toString(), "--replace").ok();
  }

  Command.Result load(String... arguments) {
    ProcessBuilder load = meridian("load");
    load.command().addAll(List.of(arguments));
    return Command.run(load);
  }

  void loadTimetable(Path feed) {
    Command.run(meridian("load", "--gtfs", feed.toString())).ok();
  }

  private ProcessBuilder meridian(String... arguments) {
    var builder = new ProcessBuilder(Cluster.HOME.resolve("meridian").toString());
    builder.command().addAll(List.of(arguments));
    builder.command().addAll(List.of("--space", space));
    builder.environment().put("BLACKBOARD_CLUSTER", Cluster.shared().folder.toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  @Override
  public void close() {
    process.destroyForcibly();
    for (String ending : List.of("", "-transit", "-van")) {
      Cluster.shared()
          .client
          .find(space + ending)
          .ifPresent(it -> Cluster.shared().client.drop(it.name()));
    }
  }
}
