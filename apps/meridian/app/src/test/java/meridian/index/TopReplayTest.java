package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.generate.Country;
import meridian.generate.Generated;
import meridian.generate.TrafficStream;
import meridian.generate.Workload;
import meridian.graph.Columns;
import meridian.graph.Graph;
import meridian.graph.StoredParts;
import meridian.index.build.CellTree;
import meridian.index.build.Share;
import meridian.rules.Names;
import meridian.rules.Weights;
import meridian.top.Capture;
import meridian.top.LocalSpace;
import meridian.top.Recording;
import meridian.top.Top;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopReplayTest {
  private static final String GRAPH = "generated:30000:5";
  private static final CellTree.Sizes SIZES = new CellTree.Sizes(64, 2, 800);

  @Test
  void aTopThatIsCapturedInPartsEndsWithTheTimesOfTheWholeIndex(@TempDir Path folder)
      throws IOException {
    Graph country = Country.generate(Generated.plan(GRAPH).orElseThrow());
    var parts = StoredParts.of(country, SIZES.blockSize(), Columns.TEMPORARY);
    Workload workload = Workload.of(country, 5);
    List<Path> files = new ArrayList<>();
    for (int part = 1; part <= 3; part++) {
      files.add(folder.resolve("part-" + part));
      new Capture(parts, workload, List.of(2000, 100, 100))
          .run(GRAPH, SIZES, new Share(part, 3), _ -> {})
          .write(files.getLast());
    }
    Recording recording = Recording.read(files);
    var top = new Top();
    top.load(recording);
    Map<Integer, Long> before = sumsOfArcs(top);
    recording.series().forEach(top::play);

    var whole = new Interpreter();
    whole.load(country, workload.origins(), SIZES);
    TrafficStream traffic = workload.traffic(0);
    new RoadIndex(whole)
        .traffic(Stream.generate(() -> traffic.next().row()).limit(2200).toList())
        .tuples()
        .forEach(whole::write);
    whole.runInStages();

    assertThat(sumsOfArcs(top)).hasSameSizeAs(recording.cells()).isNotEqualTo(before);
    assertThat(sumsOfArcs(whole)).containsAllEntriesOf(sumsOfArcs(top));
  }

  /** By the cell's number, since the rest of its name depends on the partitions. */
  private static Map<Integer, Long> sumsOfArcs(LocalSpace space) {
    return space.rows().stream()
        .flatMap(row -> row instanceof Weights weights ? Stream.of(weights) : Stream.empty())
        .collect(
            Collectors.toMap(
                weights -> Names.number(weights.cell()),
                weights ->
                    Stream.of(weights.up(), weights.down())
                        .flatMapToInt(times -> Arrays.stream(times.narrow()))
                        .asLongStream()
                        .sum()));
  }
}
