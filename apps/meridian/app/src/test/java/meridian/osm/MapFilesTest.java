package meridian.osm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.graph.Graph;
import meridian.graph.StreetMap;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapFilesTest {
  private static final String ROAD = "<tag k='highway' v='primary'/>";

  @TempDir Path folder;
  private final MapText map =
      new MapText()
          .node(1, 0, 0, "")
          .node(2, 1, 0, "")
          .node(3, 2, 0, "")
          .way(1, "highway=primary", 1, 2);

  private void secondWay(String attributes, String tags) {
    map.raw("<way id='2' %s><nd ref='2'/><nd ref='3'/>%s</way>".formatted(attributes, tags));
  }

  @Test
  void theNewestVersionCountsWhereverItStands() {
    secondWay("version='3'", ROAD + "<tag k='oneway' v='yes'/>");
    secondWay("version='2'", ROAD);
    map.raw("<node id='3' version='2' lon='0.005' lat='0'/>");
    Graph graph = map.read(folder);
    assertThat(graph.edge(2, 1)).isEqualTo(-1);
    assertThat(graph.coordinates().longitudes()).containsExactly(0, 1000, 5000);

    secondWay("version='4'", "<tag k='highway' v='footway'/>");
    assertThat(map.read(folder).ids()).containsExactly(1, 2);
  }

  @Test
  void twoContentsOfOneVersionAreRefusedAndARepeatIsNot() {
    secondWay("", ROAD);
    secondWay("", ROAD);
    secondWay("", "");
    assertThat(map.read(folder).edgeCount()).isEqualTo(4);
    secondWay("", ROAD + "<tag k='oneway' v='yes'/>");
    assertThatThrownBy(() -> map.read(folder)).hasMessageContaining("has way 2 twice");
  }

  @Test
  void anEditorsNewNodesGetIdsOfTheirOwnAndItsDeletedWaysAreGone() {
    secondWay("action='delete'", ROAD);
    map.node(-7, 1, 1, "").way(-1, "highway=primary", 2, -7);
    assertThat(map.read(folder).ids()).containsExactly(1, 2, 1_000_000_000_000_007L);
    assertThat(map.notes).anyMatch(note -> note.contains("negative id"));
  }

  @Test
  void positionsOnWaysAreUsedAndMissingNodesAreCounted() {
    map.raw(
        "<way id='2'><nd ref='2'/><nd ref='8' lon='0.001' lat='0.001'/><nd ref='9'/><nd ref='3'/>%s</way>"
            .formatted(ROAD));
    map.way(3, "highway=primary,access=private", 2, 3);
    assertThat(map.read(folder).ids()).containsExactly(1, 2, 8);
    assertThat(map.notes)
        .containsExactly(
            "Left out segments with a node that the file lacks: 2, such as node 9 of way 2",
            "Left out ways whose access tags do not admit a car: 1, such as way 3 (access=private)");
  }

  /** The reader takes ways by their places, so here it meets way 5 between way 1 and way 4. */
  @Test
  void aSharedSegmentBelongsToTheFastestOpenWayWithTheGreatestId() {
    map.way(5, "highway=primary", 1, 2)
        .way(4, "highway=primary", 1, 2, 3)
        .way(6, "highway=trunk,access=destination", 1, 2)
        .way(7, "highway=service", 1, 2, 3);
    Graph graph = map.read(folder);
    StreetMap streets = graph.streets();
    assertThat(streets.ways().get(streets.owners()[graph.edge(0, 1)]).street().way()).isEqualTo(5);
    assertThat(streets.ways().get(~streets.owners()[graph.edge(2, 1)]).street().way()).isEqualTo(4);
    assertThat(graph.split().hasZones()).isFalse();
  }

  @Test
  void readsBzip2AndAnyNumberOfEscapedCharacters() throws IOException {
    map.node(4, 0, 0, "name=" + "&amp;".repeat(200_000));
    Path packed = folder.resolve("map.osm.bz2");
    try (var out = new BZip2CompressorOutputStream(Files.newOutputStream(packed))) {
      Files.copy(map.write(folder), out);
    }
    assertThat(OpenStreetMap.isMap(packed)).isTrue();
    assertThat(OpenStreetMap.read(packed).edgeCount()).isEqualTo(2);
  }

  @Test
  void refusesWhatIsNotAWholeMap() throws IOException {
    Path file = map.write(folder);
    String whole = Files.readString(file);
    Files.writeString(file, whole.replace("</osm>", ""));
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("cut short");
    Files.writeString(file, "<osmChange/>");
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("apply-changes");
    Files.writeString(
        file, whole.replace("</osm>", "<remark>runtime error: timeout</remark></osm>"));
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("incomplete");
    Files.writeString(file, whole.replace("</osm>", "<error>Bad gateway</error></osm>"));
    assertThatThrownBy(() -> OpenStreetMap.read(file))
        .hasMessageContaining("incomplete: Bad gateway");
    Files.writeString(file, whole.replace("<node", "<other").replace("</node", "</other"));
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("not their nodes");
    Files.writeString(file, whole.replace("ref='2'", "ref='two'"));
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("line 4: the ref must");
  }
}
