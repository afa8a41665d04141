package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Stream;
import meridian.generate.Country;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.traffic.TrafficBatch;
import meridian.rules.Change;
import meridian.rules.Define;
import meridian.rules.Edit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the growth that is foreseen for a request with what its run stores. */
class GrowthTest {
  private final Random random = new Random(2);
  private long storedBytes;
  private long peakBytes;
  private long reshapedBytes;

  /** What the running task has been seen to hold, and the most that any has. */
  private long taskBytes;

  private long mostTaskBytes;
  private long mostScratchBytes;

  private final Interpreter space =
      new Interpreter() {
        @Override
        protected synchronized void stored(long key, byte[] before, byte[] after) {
          storedBytes += after.length - (before == null ? 0 : before.length);
          peakBytes = Math.max(peakBytes, storedBytes);
          // A rebuild has the new row both decoded and encoded.
          taskBytes += 2L * after.length;
        }

        @Override
        protected void fired(Object trigger, long nanos) {
          long scratchBytes = (long) Integer.BYTES * longestScratch;
          mostScratchBytes = Math.max(mostScratchBytes, scratchBytes);
          mostTaskBytes = Math.max(mostTaskBytes, taskBytes + scratchBytes);
          taskBytes = 0;
          longestScratch = 0;
        }

        @Override
        protected void sent(Object tuple, int bytes) {
          if (tuple instanceof Change change && change.edit() instanceof Edit.Reshaped) {
            reshapedBytes += bytes;
            taskBytes += bytes;
          }
        }
      };

  private RoadIndex load(Graph graph) {
    space.load(graph, List.of(), CellTree.Sizes.USUAL);
    return new RoadIndex(space);
  }

  private long anyId(Graph graph) {
    return graph.ids()[random.nextInt(graph.vertexCount())];
  }

  private TrafficBatch edges(RoadIndex index, Graph graph, int count) {
    return index.traffic(
        Stream.generate(() -> new TrafficRow(anyId(graph), anyId(graph), 9000))
            .limit(count)
            .toList());
  }

  private TrafficBatch sets(RoadIndex index, Graph graph, String prefix, int count, int members) {
    return TrafficBatch.ofTuples(
        count,
        _ -> true,
        i -> {
          long[] ids = random.longs(members).map(_ -> anyId(graph)).toArray();
          return index.define(new Origin(prefix + i, ids, OptionalLong.empty()));
        });
  }

  private void run(TrafficBatch batch) {
    storedBytes = 0;
    peakBytes = 0;
    taskBytes = 0;
    mostTaskBytes = 0;
    batch.tuples().forEach(space::write);
    space.runInStages();
  }

  @ParameterizedTest
  @CsvSource({
    "roads, 100, 0",
    "roads, 1500, 0",
    "grid, 700, 0",
    "random, 3000, 0",
    "roads, 1, 2000",
    "roads, 1500, 2",
    "grid, 1, 2000",
    "grid, 100, 200",
    "random, 1000, 5"
  })
  void aRunStoresNoMoreThanWasForeseenNorFarLess(String kind, int count, int members) {
    Graph graph =
        switch (kind) {
          case "roads" -> Country.generate(100_000, 1);
          case "grid" -> Graphs.grid(100);
          default -> Graphs.withoutSmallCuts(12_000);
        };
    RoadIndex index = load(graph);
    for (int round = 0; round < 2; round++) {
      TrafficBatch batch =
          members == 0
              ? edges(index, graph, count)
              : sets(index, graph, round + "-", count, members);
      long foreseen = index.growth(batch).bytes(1, _ -> 0)[0];
      run(batch);
      assertThat(foreseen).isBetween(peakBytes, round == 0 ? 10 * peakBytes : Long.MAX_VALUE);
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 100", "100, 700", "150, 1000"})
  void aRebuildHoldsNoMoreThanWasForeseen(int side, int count) {
    Graph graph = Graphs.grid(side);
    RoadIndex index = load(graph);
    TrafficBatch batch = edges(index, graph, count);
    long foreseen = index.growth(batch).taskBytes(1, _ -> 0)[0];
    run(batch);
    assertThat(foreseen).isBetween(mostTaskBytes, 5 * mostTaskBytes);
  }

  @Test
  void aCellWithThousandsOfSetsIsRebuiltInLittleMoreThanItsOwnSize() {
    Graph graph = Graphs.grid(100);
    RoadIndex index = load(graph);
    TrafficBatch batch = sets(index, graph, "s", 2000, 2);
    long foreseen = index.growth(batch).taskBytes(1, _ -> 0)[0];
    run(batch);
    assertThat(space.shape(index.catalog().root()).open()).isFalse();
    assertThat(mostScratchBytes).isLessThan(Math.min(foreseen, 4 << 20));

    var reference = new Reference(graph);
    long[] members = Standings.origin(((Define) batch.tuples().get(7)).origin()).vertices();
    var times = reference.times(Long.MAX_VALUE, members);
    for (long to = 1; to <= graph.vertexCount(); to += 97) {
      reference.check(index.route("s7", to, true), members, to, times);
    }
  }

  @Test
  void rowsThatAddNoEdgeNeedNoRoom() {
    RoadIndex index = load(Graphs.grid(30));
    run(index.traffic(List.of(new TrafficRow(1, 900, 5))));
    var rows =
        List.of(
            new TrafficRow(1, 2, 5),
            new TrafficRow(900, 1, 5),
            new TrafficRow(2, 899, TrafficRow.CLOSED),
            new TrafficRow(1, 900, TrafficRow.RESET));
    assertThat(index.growth(index.traffic(rows)).isNone()).isTrue();
    var removal = TrafficBatch.ofTuples(1, _ -> true, _ -> index.remove("depots"));
    assertThat(index.growth(removal).isNone()).isTrue();
  }

  @Test
  void aRunOfNewEdgesSendsEachCliqueOnlyAFewTimes() {
    Graph graph = Graphs.grid(100);
    run(edges(load(graph), graph, 2000));
    assertThat(reshapedBytes).isBetween(peakBytes / 4, peakBytes);
  }
}
