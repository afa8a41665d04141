import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The map, kept open in a real browser while its ends, its service and its cluster go wrong. */
class MapPageTest {
  /** A street, and a scrap of road 22 km to the north of it. */
  private static final String MAP =
      """
      <osm version="0.6">
        <node id="1" lon="7" lat="0"/><node id="2" lon="7.01" lat="0"/><node id="3" lon="7.02" lat="0"/>
        <node id="4" lon="7" lat="0.2"/><node id="5" lon="7.01" lat="0.2"/>
        <way id="1"><nd ref="1"/><nd ref="2"/><nd ref="3"/><tag k="highway" v="road"/></way>
        <way id="2"><nd ref="4"/><nd ref="5"/><tag k="highway" v="road"/></way>
      </osm>
      """;

  @TempDir Path folder;

  @Test
  void thePageSaysWhatIsWrong() throws IOException, InterruptedException {
    Browser.assumeInstalled();
    Path map = Files.writeString(folder.resolve("map.osm"), MAP);
    try (var service = new MapService("map-page", map);
        var page = new Browser(service.url + "/?from=7.005,0.001&to=7.005,0.2#x,y,5")) {
      page.awaitText("#ends", "A is 111 m from its road. B is cut off");
      page.awaitText("#credit", "OpenStreetMap");
      page.click("#fit");
      page.await("location.hash.startsWith('#7.010000,0.100000,')");
      page.run("location.hash = '#7.01,0,5e4'");
      page.await("location.hash === '#7.010000,0.000000,50000'");
      page.run("document.querySelector('canvas').setPointerCapture = () => {}");
      page.run(press("button: 2") + press("") + press(""));
      page.await("location.hash.endsWith(',100000')");
      assertThat(page.text("#answer")).isEqualTo("No route");

      signal("STOP", service.process);
      page.awaitText("#problem", "out of date");
      signal("CONT", service.process);
      page.await("document.querySelector('#problem').innerText === ''");

      Cluster.shared().kill(1, 2);
      try {
        page.run(press("shiftKey: true"));
        page.awaitText("#stale", "answers are stale");
        page.awaitText("#write", "may not have been closed");
      } finally {
        Cluster.shared().restart();
      }
      page.await("document.querySelector('#stale').innerText === ''");
      assertThat(page.text("#write")).contains("may not have been closed");
    }
  }

  @Test
  void thePageGivesDirectionsShadesIsochronesAndClosesRoadsWithIncidents() throws Exception {
    Browser.assumeInstalled();
    String incidents = "fetch('/v1/incidents').then((reply) => reply.text())";
    String shaded =
        "document.querySelector('canvas').getContext('2d').getImageData(innerWidth / 2, innerHeight / 2 + 25, 1, 1).data[3]";
    try (var service = new MapService("map-page", Cluster.HOME.resolve("examples/town.osm"));
        var page = new Browser(service.url + "/?from=7.001,45&to=7.006,45.003#7.0035,45,1e5")) {
      page.awaitText("#directions", "At the roundabout, take exit 3 onto North Road");
      page.await(shaded + " === 0");
      page.run(choose("reach", "1,2,3") + choose("ttl", "3600"));
      page.await(shaded + " > 0");

      page.run("document.querySelector('canvas').setPointerCapture = () => {}");
      page.run(press("shiftKey: true"));
      page.awaitText("#answer", "No route");
      assertThat(page.text("#directions")).isEmpty();
      assertThat(page.run(incidents).asString()).contains("map-2-3", "[2,3]", "[3,2]", "ends_at");
      // The page marks the closure in red once it has fetched the roads again.
      page.await(shaded.replace("+ 25", "+ 7").replace("[3]", "[0]") + " === 0xd3");
      page.run(press("shiftKey: true"));
      page.awaitText("#directions", "North Road");
      assertThat(page.run(incidents).asString()).doesNotContain("map-2-3");

      goesBackToAnEarlierRoute(page);
      keepsItsAreasInItsAddress(page, service);
      closesALongSegmentAndLeavesOthersClosuresAlone(page, service);
      routesBetweenIdsOnAPhone(page, service);
      forgetsARouteThatAReleaseDoesNotCover(page, service);
      marksAClosedLaneAmongMoreRoadsThanItDraws(page);
    }
  }

  @Test
  void thePageShowsAProfileThatIsLoadedAndReleasedWhileANodeIsDown() throws Exception {
    Browser.assumeInstalled();
    Path town = Cluster.HOME.resolve("examples/town.osm");
    Path van =
        Files.writeString(folder.resolve("van.json"), "{\"name\":\"van\",\"like\":\"truck\"}");
    Path lowered =
        Files.writeString(
            folder.resolve("lowered.osm"),
            Files.readString(town)
                .replace("v=\"North Road\"/>", "v=\"North Road\"/><tag k='maxheight' v='3'/>"));
    try (var service = new MapService("map-page", town);
        var page = new Browser(service.url + "/?from=1&to=9#7.0035,45,1e5")) {
      page.awaitText("#directions", "North Road");
      String byCar = page.text("#answer");
      service.load(town.toString(), "--profile", van.toString(), "--partitions", "2").ok();
      assertThat(service.load(town.toString(), "--profile", van.toString()).err())
          .contains("add --replace");
      page.awaitText("#profile", "van");
      page.run(choose("profile", "van"));
      page.awaitText("#directions", "North Road");
      assertThat(page.text("#answer")).isNotEqualTo(byCar);
      assertThat(page.run("by.selectedOptions[0].text").asString()).isEqualTo("van");

      Cluster.shared().kill(1);
      try {
        service.release(lowered);
        page.awaitText("#answer", "No route");
        page.run(choose("profile", ""));
        page.awaitText("#answer", byCar);
      } finally {
        Cluster.shared().restart();
      }
    }
  }

  @Test
  void thePageFollowsAJourneyThatADelayChanges() throws Exception {
    Browser.assumeInstalled();
    Path examples = Cluster.HOME.resolve("examples");
    try (var service = new MapService("map-page", examples.resolve("town.osm"));
        var page =
            new Browser(
                service.url
                    + "/?from=7.001,45.004&to=7.2,45.07&by=transit&reach=20,40,60&leave=2027-03-01T00:00")) {
      page.awaitText("#problem", "no timetable is loaded");
      service.loadTimetable(examples.resolve("town-gtfs"));
      // The field is in the browser's own time zone.
      page.run(
          """
          const leave = document.querySelector('#leave'), at = new Date('2027-03-01T06:57Z');
          leave.value = new Date(at - 60000 * at.getTimezoneOffset()).toISOString().slice(0, 16);
          leave.dispatchEvent(new Event('change', {bubbles: true}));
          """);
      page.awaitText("#answer", "07:58 to 08:30, 1 change");
      page.awaitText("#directions", "Take R to City");
      page.awaitText("#shades", "60 min");
      postLateBus(page);
      page.awaitText("#answer", "to 09:00");
      assertThat(page.text("#change")).contains("Before: 07:58 to 08:30");

      givesTheSameJourneyInAnotherTimeZone(page, service);
      showsPlannedTimesAndTheNextDay(page, service);
      reachesAsFarAsItsJourneyByCar(page, service);
      saysThatOnlyTheTimetablesAreStale(page, service);
      marksAJourneyThatItCannotRenew(page);
    }
  }

  @Test
  void thePageNeedsNoMapForJourneys() throws Exception {
    Browser.assumeInstalled();
    try (var service =
            MapService.ofTimetableAlone("map-page", Cluster.HOME.resolve("examples/town-gtfs"));
        var page =
            new Browser(service.url + "/?from=7,45.004&to=7.2,45.07&leave=2027-03-01T06:57Z")) {
      page.awaitText("#answer", "07:57 to 08:30, 0 changes");
      assertThat(page.text("#problem")).isEmpty();
      page.click("#fit");
      page.await("location.hash.startsWith('#7.100000,45.035000,')");
    }
  }

  private static void givesTheSameJourneyInAnotherTimeZone(Browser page, MapService service) {
    String address = service.url + "/" + page.run("location.search").asString();
    page.moveTo("America/New_York");
    page.open(address);
    page.awaitText("#answer", "to 09:00");
    assertThat(page.run("leave.value").asString()).isEqualTo("2027-03-01T01:57");
    assertThat(page.text("#ends")).contains("UTC+01:00");
    page.await("by.getBoundingClientRect().width > 150 && by.offsetLeft > 0");
  }

  private static void showsPlannedTimesAndTheNextDay(Browser page, MapService service) {
    page.open(service.url + "/?from=7,45.004&to=7.01,45&by=transit&leave=2027-03-01T06:59Z");
    page.awaitText("#directions", "arriving 08:12 (planned 08:05, 7\u00a0min late)");
    String leavesLateAndCatchesUp =
        """
        import("/journeys.js").then(async ({asRoute}) => {
          const reply = await (await fetch(
            "/v1/journeys?from_stop=station&to_stop=city&geometry=true&depart_at=2027-03-01T07:00Z")).json();
          reply.journeys[0].legs[0].departure = "2027-03-01T08:12:00+01:00";
          return asRoute(reply, new Date()).steps[0].text;
        })\
        """;
    assertThat(page.run(leavesLateAndCatchesUp).asString())
        .isEqualTo(
            "08:12 (planned 08:10, 2\u00a0min late) Take R to City, arriving 08:30 (as planned)");
    page.open(service.url + "/?from=7.01,45&to=7.2,45.07&by=transit&leave=2027-03-01T22:50Z");
    page.awaitText("#answer", "06:10 on 2 March to 06:30, 0 changes");
  }

  /** Only a drive catches the train at 08:10. */
  private static void reachesAsFarAsItsJourneyByCar(Browser page, MapService service) {
    page.open(
        service.url
            + "/?from=7.001,45&to=7.2,45.07&by=both&reach=20,40,60&leave=2027-03-02T07:04Z#7.2,45.07,1e5");
    page.awaitText("#answer", "to 08:30");
    // The city lies within 40 minutes, and so under two shades.
    page.await(
        "document.querySelector('canvas').getContext('2d').getImageData(innerWidth / 2 + 25, innerHeight / 2 - 25, 1, 1).data[3] > 60");
  }

  private static void saysThatOnlyTheTimetablesAreStale(Browser page, MapService service)
      throws IOException {
    page.open(service.url + "/?from=7.001,45.004&to=7.2,45.07&by=transit&leave=2027-03-01T06:57Z");
    page.awaitText("#answer", "to 09:00");
    Cluster.shared().ok("pause", "--space", "map-page-transit", "store reports");
    postLateBus(page);
    page.awaitText("#stale", "journeys are stale");
    Cluster.shared().ok("resume", "--space", "map-page-transit", "store reports");
    page.await("stale.innerText === ''");
  }

  private static void marksAJourneyThatItCannotRenew(Browser page) {
    Cluster.shared().client.drop("map-page-transit");
    page.awaitText("#problem", "no timetable is loaded");
    page.awaitText("#answer", "Out of date: ");
    page.run(
        """
        window.blinks = window.polls = 0;
        new MutationObserver(() => blinks += !problem.textContent).observe(problem, {childList: true});
        new MutationObserver(() => polls++).observe(document.querySelector('#status'), {childList: true})\
        """);
    page.await("polls > 5");
    assertThat(page.run("blinks").asInt()).isZero();
  }

  private static void postLateBus(Browser page) throws IOException {
    byte[] message = Files.readAllBytes(Cluster.HOME.resolve("examples/town-late-bus.pb"));
    page.run(
        "fetch('/v1/gtfs-rt', {method: 'POST', body: new Int8Array(%s)})"
            .formatted(Arrays.toString(message)));
  }

  private static void goesBackToAnEarlierRoute(Browser page) {
    String first = page.text("#answer");
    page.click("#directions a");
    page.run("document.querySelector('#write').textContent = 'No road was found there.'");
    page.run(press(""));
    page.awaitText("#answer", "Now click where to go.");
    assertThat(page.text("#write")).isEmpty();
    page.run("history.back()");
    page.awaitText("#answer", first);
  }

  private static void keepsItsAreasInItsAddress(Browser page, MapService service) {
    page.open(service.url + "/" + page.run("location.search").asString());
    page.awaitText("#shades", "3 min");
  }

  private static void closesALongSegmentAndLeavesOthersClosuresAlone(
      Browser page, MapService service) {
    page.resize(800, 700);
    page.open(service.url + "/#7.0035,45,1e6");
    page.awaitText("#status", "edges");
    page.run("document.querySelector('canvas').setPointerCapture = () => {}");
    page.run(press("shiftKey: true"));
    page.await(
        "document.querySelector('canvas').getContext('2d').getImageData(600, 350, 1, 1).data[0] === 0xd3");

    send(page, "DELETE /v1/incidents/map-2-3", "");
    send(page, "PUT /v1/incidents/crash", "{\"edges\":[[2,3],[3,2]]}");
    send(page, "POST /v1/traffic", "2,3,closed\n3,2,closed");
    awaitLatestRun(page);
    page.run(press("shiftKey: true"));
    page.awaitText("#write", "still closed for another reason");
    send(page, "DELETE /v1/incidents/crash", "");
    assertThat(send(page, "GET /v1/traffic", "").path("rows")).hasSize(2);
    send(page, "POST /v1/traffic", "2,3,open\n3,2,open");
    page.await("document.querySelector('#write').innerText === ''");
  }

  private static void routesBetweenIdsOnAPhone(Browser page, MapService service) {
    String laidOut =
        """
        ((map, panel, step) => (map.bottom <= panel.top + 1 || map.right <= panel.left + 1)
            && step.height > 0 && step.bottom <= panel.bottom)(
          ...['canvas', 'main', '#directions'].map((it) => document.querySelector(it).getBoundingClientRect()))\
        """;
    page.open(service.url + "/?from=1&to=9");
    page.awaitText("#directions", "North Road");
    page.resize(390, 720);
    page.await(laidOut);
    page.resize(844, 390);
    page.await(laidOut);
  }

  private void forgetsARouteThatAReleaseDoesNotCover(Browser page, MapService service)
      throws IOException {
    page.open(service.url + "/?from=7.001,45&to=7.006,45.003");
    page.awaitText("#directions", "North Road");
    service.release(Files.writeString(folder.resolve("map.osm"), city()));
    page.awaitText("#answer", "from the nearest road");
    assertThat(page.text("main")).doesNotContain("North Road", "larger radius");
  }

  private static void marksAClosedLaneAmongMoreRoadsThanItDraws(Browser page) {
    send(page, "POST /v1/traffic", "99,100,closed");
    awaitLatestRun(page);
    page.click("#fit");
    page.await(
        "document.querySelector('canvas').getContext('2d').getImageData(0, 0, innerWidth, innerHeight).data"
            + ".some((red, i, all) => i % 4 === 0 && red === 0xd3 && all[i + 1] === 0x26)");
  }

  /** A fast road of over 60,000 edges, far from the town, and a slow lane from node 99 to it. */
  private static String city() {
    var nodes = new StringBuilder("<node id='99' lon='6.999' lat='46'/>");
    var road = new StringBuilder();
    for (int i = 0; i < 30_100; i++) {
      int row = i / 200;
      int column = row % 2 == 0 ? i % 200 : 199 - i % 200;
      nodes.append("<node id='%d' lon='7.%03d' lat='46.%03d'/>".formatted(100 + i, column, row));
      road.append("<nd ref='%d'/>".formatted(100 + i));
    }
    return """
    <osm version='0.6'>%s<way id='1'>%s<tag k='highway' v='primary'/></way>
    <way id='2'><nd ref='99'/><nd ref='100'/><tag k='highway' v='living_street'/></way></osm>
    """
        .formatted(nodes, road);
  }

  private static void awaitLatestRun(Browser page) {
    long run = send(page, "GET /v1/traffic", "").path("run").asLong();
    page.await("parseInt(document.querySelector('#status').innerText.slice(4)) >= " + run);
  }

  private static JsonNode send(Browser page, String request, String body) {
    String[] words = request.split(" ", 2);
    JsonNode reply =
        page.run(
            "fetch('%s', {method: '%s', body: `%s` || null}).then((reply) => reply.json())"
                .formatted(words[1], words[0], body));
    assertThat(reply.has("message")).as("%s", reply).isFalse();
    return reply;
  }

  private static String choose(String id, String value) {
    return "Object.assign(document.getElementById('%s'), {value: '%s'}).dispatchEvent(new Event('change'));"
        .formatted(id, value);
  }

  /** A press and a release in the middle of the map. */
  private static String press(String options) {
    return """
    for (const type of ["pointerdown", "pointerup"]) document.querySelector("canvas").dispatchEvent(
      new PointerEvent(type, {clientX: innerWidth / 2, clientY: innerHeight / 2, %s}));
    """
        .formatted(options);
  }

  private static void signal(String name, Process process) {
    Command.run(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())).ok();
  }
}
