package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.TrafficRow;
import meridian.rules.AddedEdges;
import meridian.rules.Clique;
import meridian.rules.Times;
import meridian.rules.Weights;
import org.junit.jupiter.api.Test;

/** Once the edges that traffic added have been reset, no trace of them is left in the index. */
class HealingTest {
  @Test
  void theIndexIsAsItWasLoadedInAnyOrderOfTasks() {
    LongStream.range(0, 200).parallel().forEach(HealingTest::addAndReset);
  }

  private static void addAndReset(long seed) {
    var trial = new Trial(seed);
    var random = new Random(seed);
    var space = new Interpreter();
    space.load(trial.graph, List.copyOf(trial.origins.values()), trial.sizes);
    List<String> loaded = contents(space);
    var index = new RoadIndex(space);
    long[] ids = trial.graph.ids();
    List<TrafficRow> resets = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      long from = ids[random.nextInt(ids.length)];
      long to = ids[random.nextInt(ids.length)];
      var row = new TrafficRow(from, to, random.nextInt(5) == 0 ? TrafficRow.CLOSED : i);
      index.traffic(List.of(new TrafficRow(from, to, 1), row)).tuples().forEach(space::write);
      resets.add(new TrafficRow(from, to, TrafficRow.RESET));
    }
    space.runInAnyOrder(random);
    Collections.shuffle(resets, random);
    for (List<TrafficRow> half : List.of(resets.subList(0, 30), resets.subList(30, 60))) {
      index.traffic(half).tuples().forEach(space::write);
      space.runInAnyOrder(random);
    }

    assertThat(contents(space)).as("seed %d", seed).isEqualTo(loaded);
    assertThat(space.get(AddedEdges.class, AddedEdges.KEY)).isIn(null, AddedEdges.NONE);
  }

  private static List<String> contents(Interpreter space) {
    return space.rows().stream()
        .filter(row -> !(row instanceof AddedEdges))
        .map(HealingTest::describe)
        .toList();
  }

  /** Times that were once too long for ints stay longs, so they are compared by value. */
  private static String describe(Record row) {
    return switch (row) {
      case Weights weights ->
          Arrays.toString(weights.edges())
              + weights.allClosures()
              + of(weights.up())
              + of(weights.down());
      case Clique clique -> of(clique.times());
      default -> HexFormat.of().formatHex(Codec.ofType(row.getClass()).encode(row));
    };
  }

  private static String of(Times times) {
    return IntStream.range(0, times.size()).mapToObj(times::get).toList().toString();
  }
}
