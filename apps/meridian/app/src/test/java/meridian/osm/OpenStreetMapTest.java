package meridian.osm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import crosby.binary.Fileformat;
import crosby.binary.Osmformat;
import crosby.binary.file.BlockOutputStream;
import crosby.binary.file.FileBlock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.DeflaterOutputStream;
import meridian.graph.BadInputException;
import meridian.graph.Graph;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenStreetMapTest {
  private static final long FIRST = 9_000_000_000L;

  private final Osmformat.StringTable.Builder strings =
      Osmformat.StringTable.newBuilder().addS(ByteString.EMPTY);
  private Path file;

  /** The library leaves one check to an assertion, and users run without those. */
  @BeforeAll
  static void runTheLibraryAsUsersDo() {
    OpenStreetMapTest.class.getClassLoader().setPackageAssertionStatus("crosby", false);
  }

  /** Six nodes in a row on the equator, 111 metres apart. */
  @BeforeEach
  void writeMap(@TempDir Path folder) throws IOException {
    var nodes = Osmformat.DenseNodes.newBuilder();
    for (int i = 0; i < 6; i++) {
      nodes.addId(i == 0 ? FIRST : 1).addLat(0).addLon(10_000);
    }
    var ways =
        Osmformat.PrimitiveGroup.newBuilder()
            .addWays(way(0, "highway", "residential"))
            .addWays(way(1, "highway", "primary", "oneway", "-1", "maxspeed", "20 mph"))
            .addWays(way(2, "highway", "motorway"))
            .addWays(way(3, "highway", "footway"))
            .addWays(way(4, "highway", "service", "access", "no"))
            .addWays(way(-1, "highway", "primary"));
    var block =
        Osmformat.PrimitiveBlock.newBuilder()
            .setStringtable(strings)
            .addPrimitivegroup(Osmformat.PrimitiveGroup.newBuilder().setDense(nodes))
            .addPrimitivegroup(ways);
    file = folder.resolve("map.osm.pbf");
    try (var out = new BlockOutputStream(Files.newOutputStream(file))) {
      out.write(FileBlock.newInstance("OSMData", block.build().toByteString(), null));
    }
  }

  private Osmformat.Way.Builder way(int from, String... tags) {
    var way = Osmformat.Way.newBuilder().setId(from).addRefs(FIRST + from).addRefs(1);
    for (int i = 0; i < tags.length; i += 2) {
      way.addKeys(strings.getSCount()).addVals(strings.getSCount() + 1);
      strings.addS(ByteString.copyFromUtf8(tags[i])).addS(ByteString.copyFromUtf8(tags[i + 1]));
    }
    return way;
  }

  @Test
  void keepsCarRoadsWithTheirDirectionsSpeedsAndIds() {
    Graph graph = OpenStreetMap.read(file);
    assertThat(graph.ids()).containsExactly(FIRST, FIRST + 1, FIRST + 2, FIRST + 3);
    assertThat(graph.heads()).containsExactly(1, 0, 1, 3);
    assertThat(graph.weights()[graph.edge(0, 1)]).isCloseTo(16_012, withinPercentage(1));
    assertThat(graph.weights()[graph.edge(2, 1)]).isCloseTo(14_635, withinPercentage(1));
    assertThat(graph.weights()[graph.edge(2, 3)]).isCloseTo(4003, withinPercentage(1));
    assertThat(graph.coordinates().longitudes()).containsExactly(1000, 2000, 3000, 4000);
  }

  @Test
  void aBlockWhoseKindIsDamagedIsNotPassedOver() throws IOException {
    String whole = Files.readString(file, ISO_8859_1);
    Files.writeString(file, whole.replace("OSMData", "OSMDat_") + whole, ISO_8859_1);
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("unknown kind");
  }

  @Test
  void aSoundBlockOfAnotherKindIsSkipped() throws IOException {
    String whole = Files.readString(file, ISO_8859_1);
    try (var out = new BlockOutputStream(Files.newOutputStream(file))) {
      out.write(FileBlock.newInstance("SpatialIndex", ByteString.copyFromUtf8("tiles"), null));
      out.write(FileBlock.newInstance("Padding", ByteString.EMPTY, null));
    }
    String others = Files.readString(file, ISO_8859_1);
    Files.writeString(file, others + whole + others, ISO_8859_1);
    assertThat(OpenStreetMap.read(file).heads()).containsExactly(1, 0, 1, 3);
  }

  @Test
  void anotherCompressionIsNamed() throws IOException {
    writeBlock(Fileformat.Blob.newBuilder().setRawSize(1).setLz4Data(ByteString.copyFromUtf8("x")));
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("only zlib");
  }

  @Test
  void aBlockThatClaimsGigabytesIsRefusedUnread() throws IOException {
    writeBlock(
        Fileformat.Blob.newBuilder()
            .setRawSize(Integer.MAX_VALUE)
            .setZlibData(ByteString.copyFromUtf8("x")));
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("more than 32 MiB");
  }

  @Test
  void aBlockThatUnpacksLongerThanItSaysIsRefused() throws IOException {
    byte[] block =
        Osmformat.PrimitiveBlock.newBuilder().setStringtable(strings).build().toByteArray();
    ByteString.Output packed = ByteString.newOutput();
    try (var zlib = new DeflaterOutputStream(packed)) {
      zlib.write(Arrays.copyOf(block, block.length + 1));
    }
    writeBlock(
        Fileformat.Blob.newBuilder().setRawSize(block.length).setZlibData(packed.toByteString()));
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("damaged");
  }

  private void writeBlock(Fileformat.Blob.Builder block) throws IOException {
    byte[] blob = block.build().toByteArray();
    byte[] head =
        Fileformat.BlobHeader.newBuilder()
            .setType("OSMData")
            .setDatasize(blob.length)
            .build()
            .toByteArray();
    Files.write(
        file,
        ByteBuffer.allocate(4 + head.length + blob.length)
            .putInt(head.length)
            .put(head)
            .put(blob)
            .array());
  }

  @Test
  void aDamagedFileIsReadOrRefused() throws IOException {
    byte[] whole = Files.readAllBytes(file);
    var random = new SplittableRandom(1);
    int refused = 0;
    for (int round = 0; round < 3000; round++) {
      byte[] damaged = whole.clone();
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      Files.write(file, damaged);
      try {
        assertThat(OpenStreetMap.read(file).heads()).containsExactly(1, 0, 1, 3);
      } catch (BadInputException _) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(2000);
  }

  @Test
  void refusesAFileThatIsCutShortOrNoMap() throws IOException {
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 5));
    assertThatThrownBy(() -> OpenStreetMap.read(file)).hasMessageContaining("cut short");
    Files.writeString(file, "<?xml version='1.0'?><osm/>");
    assertThatThrownBy(() -> OpenStreetMap.read(file)).isInstanceOf(BadInputException.class);
  }
}
