import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.graphhopper.jsprit.core.algorithm.box.Jsprit;
import com.graphhopper.jsprit.core.problem.Location;
import com.graphhopper.jsprit.core.problem.VehicleRoutingProblem;
import com.graphhopper.jsprit.core.problem.job.Service;
import com.graphhopper.jsprit.core.problem.solution.route.VehicleRoute;
import com.graphhopper.jsprit.core.problem.vehicle.VehicleImpl;
import com.graphhopper.jsprit.core.util.FastVehicleRoutingTransportCostsMatrix;
import com.graphhopper.jsprit.core.util.Solutions;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Clients that were written for OSRM work unchanged with Meridian. */
class OsrmClientsTest {
  private static final Path FILES = Cluster.HOME.resolve("examples/tests/osrm");
  private static final List<String> STOPS =
      List.of("7.001,45", "7.004,45.004", "7.009,45", "7.006,44.997");

  private static final List<String> DIRECTIONS =
      List.of(
          "Head east on High Street",
          "take the 3rd exit onto North Road",
          "onto Église Road",
          "You have arrived at your 1st destination",
          "Head west on Église Road",
          "Turn left onto Down Street",
          "take the 2nd exit onto East Road (B1)",
          "Make a U-turn");

  @TempDir static Path site;
  private static HttpServer pages;
  private static MapService service;

  @BeforeAll
  static void serve() throws IOException {
    for (String file : List.of("package.json", "directions.js", "leaflet.html")) {
      Files.copy(FILES.resolve(file), site.resolve(file));
    }
    run("npm", "install", "--ignore-scripts", "--no-audit", "--no-fund", "--prefer-offline");
    pages =
        SimpleFileServer.createFileServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            site,
            SimpleFileServer.OutputLevel.NONE);
    pages.start();
    service =
        new MapService(
            "osrm", Cluster.HOME.resolve("examples/town.osm"), "--allow-origin", origin());
  }

  @AfterAll
  static void stop() {
    pages.stop(0);
    service.close();
  }

  private static String origin() {
    return "http://127.0.0.1:" + pages.getAddress().getPort();
  }

  private static String run(String... command) {
    return Command.run(new ProcessBuilder(command).directory(site.toFile())).ok();
  }

  private static JsonNode get(String name, List<String> stops, String options) throws IOException {
    String url =
        "%s/%s/v1/driving/%s?%s".formatted(service.url, name, String.join(";", stops), options);
    try (InputStream reply = URI.create(url).toURL().openStream()) {
      return JsonMapper.shared().readTree(reply);
    }
  }

  @Test
  void theJavaScriptClientsPutARouteIntoWords() {
    assertThat(run("node", "directions.js", service.url, "[[" + String.join("],[", STOPS) + "]]"))
        .containsSubsequence(DIRECTIONS);
  }

  @Test
  void leafletRoutingMachineDrawsARouteOnAnotherSitesPage() throws Exception {
    Browser.assumeInstalled();
    String query = "?service=" + service.url + "&stops=" + String.join(";", STOPS);
    try (var page = new Browser(origin() + "/leaflet.html" + query)) {
      page.awaitText(".leaflet-routing-alt", DIRECTIONS.getFirst());
      assertThat(page.text(".leaflet-routing-alt")).containsSubsequence(DIRECTIONS);
      page.await("document.querySelector('.leaflet-overlay-pane path')");
      // Its second request has the hints of the first reply.
      page.run("void control.spliceWaypoints(1, 2)");
      page.awaitText(".leaflet-routing-alt", "take the 1st exit onto Mill Lane");
    }
  }

  @Test
  void jspritPlansFromOneTableATourThatTakesAsLongAsItsRoute() throws IOException {
    JsonNode table = get("table", STOPS, "annotations=duration,distance");
    var costs = FastVehicleRoutingTransportCostsMatrix.Builder.newInstance(STOPS.size(), false);
    var problem =
        VehicleRoutingProblem.Builder.newInstance()
            .setFleetSize(VehicleRoutingProblem.FleetSize.FINITE)
            .addVehicle(
                VehicleImpl.Builder.newInstance("van")
                    .setStartLocation(Location.newInstance(0))
                    .build());
    for (int from = 0; from < STOPS.size(); from++) {
      for (int to = 0; to < STOPS.size(); to++) {
        costs.addTransportTime(from, to, table.path("durations").get(from).get(to).asDouble());
        costs.addTransportDistance(from, to, table.path("distances").get(from).get(to).asDouble());
      }
      if (from > 0) {
        problem.addJob(
            Service.Builder.newInstance("stop " + from)
                .setLocation(Location.newInstance(from))
                .build());
      }
    }
    var search = Jsprit.createAlgorithm(problem.setRoutingCost(costs.build()).build());
    search.setMaxIterations(20);
    VehicleRoute tour = Solutions.bestOf(search.searchSolutions()).getRoutes().iterator().next();

    List<String> order = new ArrayList<>(List.of(STOPS.getFirst()));
    tour.getActivities().forEach(visit -> order.add(STOPS.get(visit.getLocation().getIndex())));
    assertThat(order).containsExactlyInAnyOrderElementsOf(STOPS);
    order.add(STOPS.getFirst());
    assertThat(get("route", order, "continue_straight=false").at("/routes/0/duration").asDouble())
        .isCloseTo(tour.getEnd().getArrTime(), within(0.001));
  }
}
