package blackboard.node.access;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import blackboard.core.limits.Tuning;
import blackboard.net.Address;
import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.node.Ran;
import blackboard.node.http.NodeHttp;
import blackboard.node.process.RunningNode;
import blackboard.program.Programs;
import blackboard.wire.FormatLevel;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Three real nodes in this process, under TLS, with HTTPS beside the last. */
final class SecureCluster implements AutoCloseable {
  static final String OWNER = "owner";

  final List<String> log = new CopyOnWriteArrayList<>();
  final List<RunningNode> nodes = new ArrayList<>();
  final Credentials credentials;
  final Blackboard owner;
  private final Path folder;
  private final NodeHttp server;
  private final HttpClient http;

  SecureCluster(Path folder) throws IOException {
    this.folder = folder;
    Authority.issue(folder.resolve(OWNER), List.of());
    credentials = credentialsOf(OWNER);
    for (int id = 1; id <= 3; id++) {
      var settings =
          new RunningNode.Settings(
              folder.resolve("node-" + id),
              id,
              id == 1,
              FormatLevel.NEWEST,
              id == 1 ? List.of() : List.of(Address.parse(address(1))),
              new Address("127.0.0.1", 0),
              Optional.empty(),
              "",
              "",
              "",
              1,
              256 << 20,
              false,
              Tuning.DEFAULT,
              Optional.of(credentials));
      nodes.add(RunningNode.start(settings, Programs::load, log::add));
    }
    RunningNode last = nodes.getLast();
    server =
        NodeHttp.start(
            new Address("127.0.0.1", 0),
            address(3),
            Optional.of(credentials),
            last.memory(),
            log::add);
    server.useMapOf(last::map);
    server.useStatusOf(last::diagnosis);
    server.useReadingsOf(last::readings);
    last.tellGrantsTo(server::accept);
    http = HttpClient.newBuilder().sslContext(credentials.sslContext()).build();
    owner = connect(OWNER);
  }

  String address(int node) {
    return nodes.get(node - 1).serving().join().toString();
  }

  Credentials credentialsOf(String holder) {
    return Credentials.load(folder.resolve(holder));
  }

  Blackboard connect(String holder) {
    return Blackboard.connect(address(2), Optional.of(credentialsOf(holder)));
  }

  Ran run(String holder, String command) {
    return Ran.on(
        Path.of(address(1)),
        Stream.concat(
            Stream.of(command.split(" ")), Stream.of("--credentials=" + folder.resolve(holder))));
  }

  /** Makes a token and its holder's folder, and gives the token. */
  String add(String holder, String options) {
    Ran ran =
        run(OWNER, "access add %s %s --out %s".formatted(holder, options, folder.resolve(holder)));
    assertThat(ran.exit()).as(ran.err()).isZero();
    return credentialsOf(holder).token();
  }

  /** Sends a request, written as "METHOD PATH" or "METHOD PATH BODY". */
  CompletableFuture<HttpResponse<String>> send(String token, String line) {
    return send(http, token, line);
  }

  /** The end of a token closes its connections, which a pool may not have noticed yet. */
  HttpResponse<String> sendOnNewConnection(String token, String line) {
    try (var own = HttpClient.newBuilder().sslContext(credentials.sslContext()).build()) {
      return send(own, token, line).join();
    }
  }

  private CompletableFuture<HttpResponse<String>> send(HttpClient by, String token, String line) {
    String[] parts = line.split(" ", 3);
    var request =
        HttpRequest.newBuilder(URI.create(server.url() + parts[1]))
            .method(
                parts[0], HttpRequest.BodyPublishers.ofString(parts.length > 2 ? parts[2] : ""));
    if (!token.isEmpty()) request.header("Authorization", "Bearer " + token);
    return by.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public void close() throws IOException {
    http.shutdownNow();
    owner.close();
    server.close();
    for (RunningNode node : nodes) node.close();
  }
}
