import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    }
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
