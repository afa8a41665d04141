package meridian.osm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import crosby.binary.Osmformat;
import crosby.binary.file.CompressFlags;
import crosby.binary.file.FileBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import meridian.graph.Graph;
import meridian.graph.StreetMap;
import meridian.index.Interpreter;
import meridian.index.RoadIndex;
import meridian.index.build.CellTree;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    map.way(3, "highway=primary,access=no", 2, 3);
    assertThat(map.read(folder).ids()).containsExactly(1, 2, 8);
    assertThat(map.notes)
        .containsExactly(
            "Left out segments with a node that the file lacks: 2, such as node 9 of way 2",
            "Left out ways whose access tags do not admit a car: 1, such as way 3 (access=no)");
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
  void whatCannotBeObeyedOrReadBansNothingAndIsCounted() {
    map.node(4, 1, 1, "")
        .way(2, "highway=primary,maxheight=3 cubits", 2, 3)
        .way(3, "highway=construction", 2, 4)
        .restriction("restriction=only_left_turn", "from:w1 via:n2 to:w3")
        .restriction("restriction=no_straight_on,hour_on=07:00", "from:w1 via:n2 to:w2");
    var space = new Interpreter();
    space.load(map.read(folder), List.of(), CellTree.Sizes.USUAL);

    assertThat(new RoadIndex(space).route(1, 3, true).path()).containsExactly(1, 2, 3);
    assertThat(map.notes)
        .contains(
            "Left out conditional tags: 1, such as relation 2 (hour_on)",
            "Left out limits that cannot be read: 1, such as way 2 (maxheight)",
            "Left out turn restrictions that lead only to ways closed to cars: 1, such as relation 1");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, true", "0, true"})
  void aPbfFileThatSeemsCutGetsAWarningUnlessAChecksumSettlesIt(int relations, boolean warns)
      throws IOException, NoSuchAlgorithmException {
    var nodes = Osmformat.PrimitiveGroup.newBuilder();
    var last = Osmformat.PrimitiveGroup.newBuilder();
    for (int id = 1; id <= 3; id++) {
      nodes.addNodes(Osmformat.Node.newBuilder().setId(id).setLat(0).setLon(id * 10_000L));
      if (id <= relations) last.addRelations(Osmformat.Relation.newBuilder().setId(id));
    }
    var way = Osmformat.Way.newBuilder().setId(1).addKeys(1).addVals(2).addRefs(1).addRefs(1);
    var words = Osmformat.StringTable.newBuilder();
    List.of("", "highway", "primary").forEach(it -> words.addS(ByteString.copyFromUtf8(it)));
    Path file = folder.resolve("map.pbf");
    int lastBlock = 0;
    try (var out = Files.newOutputStream(file)) {
      for (var group : List.of(nodes, Osmformat.PrimitiveGroup.newBuilder().addWays(way), last)) {
        lastBlock = (int) Files.size(file);
        var block =
            Osmformat.PrimitiveBlock.newBuilder().setStringtable(words).addPrimitivegroup(group);
        FileBlock.newInstance("OSMData", block.build().toByteString(), null)
            .writeTo(out, CompressFlags.NONE);
      }
    }

    assertThat(OpenStreetMap.read(file, map.notes::add).edgeCount()).isEqualTo(2);
    assertThat(map.notes).filteredOn(it -> it.contains("cut short")).hasSize(warns ? 1 : 0);

    byte[] whole = Files.readAllBytes(file);
    String sum = HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(whole));
    Path checksum = folder.resolve("map.pbf.md5");
    for (String text : List.of(sum + "  latest.osm.pbf\n", "MD5 (latest.osm.pbf) = " + sum)) {
      Files.writeString(checksum, text);
      map.notes.clear();
      OpenStreetMap.read(file, map.notes::add);
      assertThat(map.notes).noneMatch(it -> it.contains("cut short"));
    }
    Files.write(file, Arrays.copyOf(whole, lastBlock));
    assertThatThrownBy(() -> OpenStreetMap.read(file))
        .hasMessageContainingAll("checksum", "cut short");
    Files.writeString(checksum, "<html>Not Found</html>");
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("no MD5 checksum");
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
