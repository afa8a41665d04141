package meridian.generate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import meridian.graph.Columns;
import meridian.graph.Copy;
import meridian.graph.Graph;
import meridian.graph.HeapMaps;
import meridian.graph.StoredMap;
import meridian.graph.StoredParts;
import meridian.osm.OpenStreetMap;
import meridian.osm.ProfileFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The reader keeps a map outside the heap, with its nodes in the order of their positions. */
class LargeMapTest {
  @TempDir Path folder;

  /** The edges of this map alone, as lists in the heap, would not fit. */
  @Test
  void aMapIsReadInAHeapThatCouldNotHoldIt() throws IOException, InterruptedException {
    Process reader =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx24m",
                "-XX:MaxDirectMemorySize=256m",
                "-cp",
                System.getProperty("java.class.path"),
                Reading.class.getName(),
                write(600_000).toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(reader.getInputStream().readAllBytes(), UTF_8);
    assertThat(reader.waitFor()).as(output).isZero();
    assertThat(output).containsPattern("[56]\\d{5} edges, zones: true");
  }

  static final class Reading {
    private Reading() {}

    public static void main(String[] args) {
      StoredMap map = store(Path.of(args[0]), StoredParts.BLOCK_SIZE);
      System.out.println(map.nodes().edgeCount() + " edges, zones: " + map.split().hasZones());
    }
  }

  /** In a single block the nodes keep the order of their ids. */
  @Test
  void theOrderOfTheNodesChangesNothingThatACarMayDo() throws IOException {
    Path file = write(60_000);
    Graph byIds = HeapMaps.of(store(file, Integer.MAX_VALUE));
    Graph byPositions = HeapMaps.of(store(file, 5));
    assertThat(byPositions.ids()).isEqualTo(byIds.ids());
    assertThat(byPositions.firstEdge()).isEqualTo(byIds.firstEdge());
    assertThat(byPositions.heads()).isEqualTo(byIds.heads());
    assertThat(byPositions.weights()).isEqualTo(byIds.weights());
    assertThat(byPositions.streets().owners()).isEqualTo(byIds.streets().owners());
    assertThat(surroundings(byPositions.split().graph()))
        .isEqualTo(surroundings(byIds.split().graph()));
  }

  private Path write(int edges) throws IOException {
    Path file = folder.resolve("map.osm.pbf");
    CountryMap.write(file, edges, 4);
    return file;
  }

  private static StoredMap store(Path file, int blockSize) {
    return OpenStreetMap.store(
        file,
        ProfileFile.car().profile(),
        blockSize,
        new Columns(file.getParent()),
        _ -> {},
        _ -> {});
  }

  /** Sorted hashes of what lies ahead of each vertex, whatever numbers copies and networks have. */
  private static long[] surroundings(Graph split) {
    long[] labels = split.ids();
    Map<Integer, Long> networks =
        new HashMap<>(Map.of(Copy.NO_NETWORK, -1L, Copy.MAIN_NETWORK, -2L));
    long[] hashes = new long[labels.length];
    for (int vertex = 0; vertex < labels.length; vertex++) {
      long id = Copy.id(labels, vertex);
      hashes[vertex] =
          mix(mix(id) + networks.computeIfAbsent(Copy.network(labels[vertex]), _ -> id));
      for (int flag = Copy.START; flag <= Copy.BARRIER; flag *= 2) {
        hashes[vertex] += Copy.has(labels[vertex], flag) ? flag : 0;
      }
    }
    for (int round = 0; round < 6; round++) {
      long[] ahead = Arrays.stream(hashes).map(LargeMapTest::mix).toArray();
      for (int edge = 0; edge < split.edgeCount(); edge++) {
        hashes[split.tail(edge)] += mix(ahead[split.heads()[edge]] + split.weights()[edge]);
      }
    }
    Arrays.sort(hashes);
    return hashes;
  }

  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
