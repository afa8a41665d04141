package meridian.service;

import static meridian.service.FeedRig.SPACE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Access;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Mirror;
import blackboard.client.Space;
import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.wire.access.Role;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.load.Loader;
import meridian.osm.MapText;
import meridian.osm.ProfileFile;
import meridian.rules.Steer;
import meridian.transit.FeedText;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Profiles and timetables share the car's tokens and protection, on a node with credentials. */
@Timeout(300)
class FamilyTest {
  private static final List<String> MEMBERS = List.of("truck", "foot", "transit");

  /** Only trucks have the road from 1 to 4. */
  private static final MapText TOWN =
      new MapText()
          .node(1, 0, 0, "")
          .node(2, 5, 1, "")
          .node(3, 10, 0, "")
          .node(4, 5, -8, "")
          .way(1, "highway=primary", 1, 2, 3)
          .way(2, "highway=primary,access=no,hgv=yes", 1, 4, 3);

  @TempDir Path folder;
  private final Deque<AutoCloseable> started = new ArrayDeque<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private String address;
  private Credentials credentials;
  private Blackboard owner;
  private Path map;

  @BeforeEach
  void start() throws IOException {
    Authority.issue(folder.resolve("owner"), List.of());
    credentials = Credentials.load(folder.resolve("owner"));
    String words;
    try (var peers = new ServerSocket(0);
        var web = new ServerSocket(0)) {
      address = "127.0.0.1:" + peers.getLocalPort();
      words =
          "node --data node --create --credentials owner --listen %s --http 127.0.0.1:%d"
              .formatted(address, web.getLocalPort());
    }
    List<String> command = new ArrayList<>(List.of(words.split(" ")));
    command.addFirst(Path.of(System.getProperty("blackboard.home"), "blackboard").toString());
    Process node =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    started.push(() -> node.destroyForcibly().onExit().join());
    assertThat(node.inputReader().lines().anyMatch(it -> it.contains("is serving on"))).isTrue();
    owner = Blackboard.connect(address, Optional.of(credentials));
    started.push(owner);
    map = TOWN.write(folder);
    new Loader(owner, SPACE, Deployment.withPartitions(1), _ -> {})
        .load(TOWN.read(folder), List.of(), false);
  }

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : started) each.close();
  }

  @Test
  void randomLoadsDropsAndProtectionsAgreeWithAModel() throws Exception {
    Service service = serve("service", MEMBERS);
    var random = new Random(1);
    Set<String> loaded = new HashSet<>();
    for (int step = 0; step < 3; step++) {
      boolean isProtected = step % 2 == 1;
      owner.protect(SPACE, isProtected);
      List<String> two = new ArrayList<>(MEMBERS);
      Collections.shuffle(two, random);
      two.removeLast();
      for (String member : two) {
        if (loaded.remove(member)) {
          owner.protect(spaceOf(member), false);
          owner.drop(spaceOf(member));
          // Until the service has noticed, it may ask for a request to be sent again.
          await(() -> {
            HttpResponse<String> status = send(service, "/v1/status", "");
            return status.statusCode() == 200 && !status.body().contains('"' + member + '"');
          });
        }
      }
      assertServes(service, loaded);
      two.stream()
          .map(it -> CompletableFuture.runAsync(() -> load(it), Thread::startVirtualThread))
          .toList()
          .forEach(CompletableFuture::join);
      loaded.addAll(two);
      assertServes(service, loaded);
      assertThat(two).allMatch(it -> owner.isProtected(spaceOf(it)) == isProtected);
    }
  }

  private void assertServes(Service service, Set<String> loaded) {
    HttpResponse<String> feed = send(service, "/v1/speeds", "1,4,30\n1,2,30");
    assertThat(feed.statusCode()).as(feed.body()).isEqualTo(200);
    if (loaded.contains("truck")) assertThat(feed.body()).contains("\"rejected\":[]");
    for (String member : loaded) {
      String lookup =
          member.equals("transit")
              ? "/v1/journeys?from_stop=A&to_stop=B"
              : "/v1/route?from=1&to=3&profile=" + member;
      HttpResponse<String> reply = send(service, lookup, "");
      assertThat(reply.statusCode()).as("%s: %s", member, reply.body()).isEqualTo(200);
    }
  }

  @Test
  void aProfileThatARunningServiceCouldNotOpenIsRefusedAndALaterServiceShowsIt() throws Exception {
    Service early = serve("early", List.of());
    assertThatThrownBy(() -> load("truck")).hasMessageContaining("These lack it: early");
    assertServes(early, Set.of());
    started.pop().close();

    load("truck");
    load("transit");
    Service late = serve("late", List.of());
    awaitText(late, "/metrics", "meridian_unreadable_spaces 2");
    awaitText(late, "/ready", "the profile truck cannot be reached");
    assertThat(send(late, "/metrics", "").body()).contains("meridian_ready 0");
    assertThat(send(late, "/v1/speeds", "1,4,30").statusCode()).isEqualTo(503);
  }

  @Test
  void protectionThatComesAfterALoadIsNamedByAnyServiceAndPassedOnByAnAdmins() throws Exception {
    load("truck");
    load("transit");
    Service writer = serve("service", MEMBERS);
    owner.protect(SPACE, true);
    awaitText(writer, "/v1/status", "blackboard protect --space");

    started.push(new Service(owner, SPACE, Service.Options.privately(false), _ -> {}));
    await(() -> owner.isProtected(spaceOf("truck")) && owner.isProtected(spaceOf("transit")));
    await(() -> !send(writer, "/v1/status", "").body().contains("blackboard protect --space"));
  }

  @Test
  void aServiceThatMayOnlyWriteLearnsThatItIsLeftBehind() throws Exception {
    serve("twin", MEMBERS);
    Space space = MeridianSpace.open(connect("slow", MEMBERS), owner.find(SPACE).orElseThrow());
    Mirror mirror =
        MeridianSpace.open(connect("held", MEMBERS), space.spec())
            .mirror(1 << 20, RoadIndex.TABLES);
    var release = new CompletableFuture<Boolean>();
    started.push(() -> release.complete(true));
    long first = mirror.latest().version();
    mirror.beforeEachView(view -> {
      if (view.version() > first) release.join();
    });
    space.write(Steer.NOTHING);
    var twins = new Twins(space, mirror, Currency.of(space, mirror));

    await(() -> {
      twins.review();
      return twins.isLeftBehind();
    });
    assertThat(mirror.latest().version()).isEqualTo(first);
  }

  private void awaitText(Service service, String target, String text) throws InterruptedException {
    await(() -> send(service, target, "").body().contains(text));
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) Thread.sleep(50);
  }

  private static String spaceOf(String member) {
    return SPACE + "-" + member;
  }

  private void load(String member) {
    if (member.equals("transit")) {
      var feed = GtfsFeed.read("town", FeedText.small().zip(folder.resolve("feed.zip")));
      new TimetableLoader(owner, SPACE, _ -> {})
          .load(List.of(feed), false, Deployment.withPartitions(1));
    } else {
      FeedRig.load(owner, SPACE, ProfileFile.named(member), map, 1, _ -> {});
    }
  }

  /** With a token for writing to the car's space and to these. */
  private Blackboard connect(String token, List<String> members) throws Exception {
    List<String> spaces = new ArrayList<>(List.of(SPACE));
    members.forEach(it -> spaces.add(spaceOf(it)));
    Path own = folder.resolve(token);
    Authority.prepareClientFolder(own, credentials);
    Authority.writeToken(own, new Access(owner.client()).add(token, Role.WRITE, spaces));
    Blackboard connection = Blackboard.connect(address, Optional.of(Credentials.load(own)));
    started.push(connection);
    return connection;
  }

  private Service serve(String token, List<String> members) throws Exception {
    var service =
        new Service(connect(token, members), SPACE, Service.Options.privately(true), _ -> {});
    started.push(service);
    return service;
  }

  private HttpResponse<String> send(Service service, String target, String body) {
    var request = HttpRequest.newBuilder(service.url().resolve(target));
    if (!body.isEmpty()) request.POST(HttpRequest.BodyPublishers.ofString(body));
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }
}
