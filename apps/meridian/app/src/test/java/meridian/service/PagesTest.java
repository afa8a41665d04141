package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.graph.EdgeList;
import meridian.graph.Origin;
import meridian.index.MeridianSpace;
import meridian.index.load.Loader;
import meridian.rules.Releases;
import meridian.rules.Standing;
import meridian.rules.Steer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A list's later pages are of the map of its first, at whichever service, or are refused. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
@Timeout(120)
class PagesTest {
  private static final String SPACE = "roads";
  private static final String REACH = "/v1/reach?origin=depot&page_size=100";
  private static final int LENGTH = 600;

  private final List<Service> services = new ArrayList<>();

  /** A cursor that was made before an upgrade from 0.4.0 was finalized does not. */
  @Parameter boolean cursorsNameTheirMap;

  private Embedded node;

  @BeforeEach
  void startNode() {
    node = Embedded.start();
  }

  @AfterEach
  void stop() {
    services.forEach(Service::close);
    node.close();
  }

  private void load(int length) {
    var edges = new EdgeList(2 * length);
    IntStream.range(1, length).forEach(v -> edges.addBothWays(v - 1, v, 10));
    var depot = new Origin("depot", new long[] {1}, OptionalLong.empty());
    new Loader(node.client(), SPACE, Deployment.withPartitions(2), _ -> {})
        .load(edges.toGraph(length), List.of(depot), true);
  }

  private ServiceClient serve() throws Exception {
    services.add(new Service(node.client(), SPACE, Service.Options.privately(false), _ -> {}));
    return new ServiceClient(services.getLast().url(), Optional.empty());
  }

  private Space space() {
    return MeridianSpace.open(node.client(), node.client().find(SPACE).orElseThrow());
  }

  private String next(JsonNode page) {
    String url = page.path("next").asString();
    return cursorsNameTheirMap ? url : url.replaceFirst("&map=[^&]*", "");
  }

  private List<JsonNode> all(JsonNode first, ServiceClient rest, String field) {
    return all(first, rest, field, this::next);
  }

  private static List<JsonNode> all(
      JsonNode first, ServiceClient rest, String field, Function<JsonNode, String> next) {
    List<JsonNode> items = new ArrayList<>(first.path(field).values());
    for (JsonNode page = first; page.has("next"); ) {
      page = rest.get(next.apply(page));
      items.addAll(page.path(field).values());
    }
    return items;
  }

  private void assertWhole(JsonNode first, ServiceClient rest) {
    assertThat(all(first, rest, "vertices")).hasSize(LENGTH).doesNotHaveDuplicates();
  }

  private void assertExpired(JsonNode first, ServiceClient rest) {
    assertThatThrownBy(() -> rest.get(next(first)))
        .hasMessageContaining("start again from the first");
  }

  @Test
  void aReachSetGoesOnAtAnotherServiceUntilItsMapIsReplaced() throws Exception {
    load(LENGTH);
    ServiceClient keeper = serve();
    ServiceClient other = serve();
    for (int releases = 0; releases < 2; releases++) {
      JsonNode first = keeper.get(REACH);
      keeper.post("/v1/traffic", "1,2," + releases);
      assertWhole(first, other);
      assertWhole(first, serve());
      load(LENGTH);
      assertExpired(first, other);
      // A service keeps a set under the name that it gave, whichever form that had.
      assertThat(all(first, keeper, "vertices", page -> page.path("next").asString()))
          .hasSize(LENGTH)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aCursorExpiresAlsoOnceItsMapIsForgotten() throws Exception {
    load(LENGTH);
    JsonNode first = serve().get(REACH);
    load(LENGTH);
    node.advance(Duration.ofMinutes(12));
    ServiceClient keeper = serve();
    ServiceClient other = serve();
    assertExpired(first, other);
    assertWhole(keeper.get(REACH), other);
  }

  @Test
  void aCursorOfADroppedSpaceExpiresThoughBothMapsAreFirstLoads() throws Exception {
    load(LENGTH);
    JsonNode first = serve().get(REACH);
    node.client().drop(SPACE);
    load(LENGTH);
    assertExpired(first, serve());
  }

  @Test
  void theListOfTrafficExpiresWithItsMap() throws Exception {
    int length = 52_000;
    load(length);
    ServiceClient service = serve();
    service.post(
        "/v1/traffic",
        IntStream.range(1, length)
            .mapToObj(v -> "%d,%d,7\n%d,%d,7\n".formatted(v, v + 1, v + 1, v))
            .collect(Collectors.joining()));
    JsonNode first = service.get("/v1/traffic");
    assertThat(all(first, service, "rows")).hasSize(2 * (length - 1));
    load(LENGTH);
    service.get("/v1/route?from=1&to=2");
    assertExpired(first, service);
  }

  /** An accepted loss leaves such a gap. */
  @Test
  void releasesGoOnAcrossAGapInTheMapsNumbers() throws Exception {
    load(LENGTH);
    Space space = space();
    space.write(new Steer(new Steer.Begin(70_000, 1, 4_000_000)));
    ServiceClient service = serve();
    for (int releases = 0; releases < 2; releases++) {
      JsonNode first = serve().get(REACH);
      load(LENGTH);
      assertExpired(first, service);
      assertWhole(service.get(REACH), service);
      assertThat(space.count(Match.of(Standing.class))).isOne();
    }
    assertThat(space.read(Match.of(Releases.class)).orElseThrow().lastMap()).isEqualTo(70_002);
  }
}
