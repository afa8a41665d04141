package meridian.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.graph.Copy;
import meridian.graph.Graph;
import meridian.osm.OpenStreetMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CountryMapTest {
  @TempDir Path folder;

  private Path write(String name, long edges, long seed) throws IOException {
    Path file = folder.resolve(name + ".osm.pbf");
    CountryMap.write(file, edges, seed);
    return file;
  }

  @Test
  void aMapHasItsSizeAndZonesAndScrapsAndLosesOnlyItsClosedDrives() throws IOException {
    List<String> leftOut = new ArrayList<>();
    Graph map = OpenStreetMap.read(write("map", 100_000, 3), leftOut::add);
    assertThat(map.edgeCount()).isCloseTo(100_000, withinPercentage(5));
    assertThat(leftOut).singleElement().asString().contains("access");
    assertThat(map.split().hasZones()).isTrue();
    long cutOff =
        Arrays.stream(map.split().graph().ids())
            .filter(label -> Copy.has(label, Copy.START) && Copy.has(label, Copy.NO_WAY_OUT))
            .count();
    assertThat(cutOff).isBetween(map.vertexCount() / 50L, map.vertexCount() / 10L);
  }

  @Test
  void aTileHasRestrictionsAndNamesItsStreets() {
    CountryParts country = Country.roads(50_000, 3);
    var tile = new TileMap(country.tiles.getFirst(), country.block(0), 3);
    assertThat(tile.restrictions).isNotEmpty();
    assertThat(tile.ways)
        .filteredOn(way -> !way.tags().contains("highway=service"))
        .isNotEmpty()
        .allMatch(way -> way.tags().stream().anyMatch(tag -> tag.startsWith("name=")));
  }

  @Test
  void theSeedDecidesTheFile() throws IOException {
    Path first = write("first", Country.MIN_EDGES, 1);
    assertThat(write("again", Country.MIN_EDGES, 1)).hasSameBinaryContentAs(first);
    assertThat(OpenStreetMap.read(write("other", Country.MIN_EDGES, 2)).weights())
        .isNotEqualTo(OpenStreetMap.read(first).weights());
  }
}
