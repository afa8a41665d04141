package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import meridian.graph.Columns;
import meridian.graph.Graph;
import meridian.graph.HeapMaps;
import meridian.graph.StoredMap;
import meridian.graph.StoredParts;
import meridian.index.MeridianSpace;
import meridian.index.load.Loader;
import meridian.index.load.ProfileList;
import meridian.osm.OpenStreetMap;
import meridian.osm.Profile;
import meridian.osm.ProfileFile;
import meridian.rules.Blueprint;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One node and its services, which a test speaks to as a feed does. */
final class FeedRig implements AutoCloseable {
  static final String SPACE = "roads";

  final Embedded node;
  private final List<Service> services = new ArrayList<>();
  private final HttpClient http = HttpClient.newHttpClient();

  /** That of a new space, in place of the loader's choice. */
  Optional<Blueprint> blueprint = Optional.empty();

  FeedRig(Embedded node) {
    this.node = node;
  }

  Loader loader(int partitions, Consumer<String> progress) {
    var loader = new Loader(node.client(), SPACE, Deployment.withPartitions(partitions), progress);
    return blueprint.map(loader::layingOut).orElse(loader);
  }

  /** Loads a profile beside the car, or releases its map. */
  void load(ProfileFile file, Path map, Consumer<String> progress) {
    load(file, map, 2, progress);
  }

  void load(ProfileFile file, Path map, int partitions, Consumer<String> progress) {
    load(SPACE, file, map, partitions, progress);
  }

  void load(
      String carSpace, ProfileFile file, Path map, int partitions, Consumer<String> progress) {
    load(node.client(), carSpace, file, map, partitions, progress);
  }

  static void load(
      Blackboard cluster,
      String carSpace,
      ProfileFile file,
      Path map,
      int partitions,
      Consumer<String> progress) {
    Profile profile = file.profile();
    var list = new ProfileList(cluster, carSpace, progress);
    var entry =
        new ProfileList.Entry(profile.name(), file.text(), profile.drives(), profile.topSpeed());
    StoredMap stored =
        OpenStreetMap.store(
            map, profile, StoredParts.BLOCK_SIZE, Columns.TEMPORARY, _ -> {}, _ -> {});

    Graph graph = HeapMaps.of(stored);
    list.begin(entry);
    new Loader(
            cluster, list.spaceOf(profile.name()), Deployment.withPartitions(partitions), progress)
        .load(graph, List.of(), true);
    list.finish(entry, graph.edgeCount());
  }

  /** Leaves all that follows the switch undone. */
  void releaseAndDieAtTheSwitch(Graph graph) {
    Consumer<String> dying =
        step -> {
          if (step.contains("is served from")) throw new IllegalStateException("killed");
        };
    assertThatThrownBy(() ->
            new Loader(node.client(), SPACE, Deployment.DEFAULT, dying)
                .load(graph, List.of(), true))
        .hasMessage("killed");
  }

  Space space() {
    return MeridianSpace.open(node.client(), node.client().find(SPACE).orElseThrow());
  }

  /** Starts a service, which gets all requests from now on. */
  Service serve(Consumer<String> log) throws IOException, InterruptedException {
    return serve(SPACE, false, log);
  }

  Service serve(String space, boolean warm, Consumer<String> log)
      throws IOException, InterruptedException {
    services.add(new Service(node.client(), space, Service.Options.privately(warm), log));
    return services.getLast();
  }

  /** A request is a method and a target. Spaces divide the lines of its body. */
  HttpResponse<String> send(String request, String body, String... headers) {
    String[] words = request.split(" ", 2);
    var builder =
        HttpRequest.newBuilder(services.getLast().url().resolve(words[1]))
            .method(words[0], HttpRequest.BodyPublishers.ofString(body.replace(' ', '\n')));
    if (headers.length > 0) {
      builder.headers(headers);
    }
    return http.sendAsync(builder.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  JsonNode ok(String request, String body, String... headers) {
    HttpResponse<String> reply = send(request, body, headers);
    assertThat(reply.statusCode()).as("%s: %s", request, reply.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(reply.body());
  }

  List<String> changes() {
    List<String> rows = new ArrayList<>();
    for (String next = "/v1/traffic"; !next.isEmpty(); ) {
      JsonNode page = ok("GET " + next, "");
      page.path("rows").forEach(row -> rows.add(row.toString()));
      next = page.path("next").asString("");
    }
    return rows;
  }

  List<String> incidents() {
    return ok("GET /v1/incidents", "")
        .path("incidents")
        .valueStream()
        .map(it -> it.path("id").asString())
        .toList();
  }

  @Override
  public void close() {
    services.forEach(Service::close);
    node.close();
  }
}
