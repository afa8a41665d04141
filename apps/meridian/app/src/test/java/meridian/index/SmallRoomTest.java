package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import meridian.index.search.KeptClimbs;
import meridian.index.search.ManyToMany;
import org.junit.jupiter.api.Test;

/** Lookups are the same when they may keep little or nothing. */
class SmallRoomTest {
  @Test
  void climbsThatAreKeptInPartAndTablesInBlocksAreExact() {
    LongStream.range(0, 200).parallel().forEach(SmallRoomTest::check);
  }

  private static void check(long seed) {
    var trial = new Trial(seed);
    var space = new Interpreter();
    space.load(trial.graph, List.copyOf(trial.origins.values()), trial.sizes);
    space.climbs = new KeptClimbs(20 * seed);
    trial.check(new RoadIndex(space));

    var nodes = new Nodes(space, new RoadIndex(space).catalog());
    long[] some = LongStream.of(trial.graph.ids()).limit(12).map(nodes::end).toArray();
    assertThat(ManyToMany.times(space, some, some, 1 + 5 * seed))
        .isDeepEqualTo(ManyToMany.times(space, some, some, Long.MAX_VALUE));
  }
}
