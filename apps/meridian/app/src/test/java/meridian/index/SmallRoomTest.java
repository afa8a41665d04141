package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import meridian.index.search.KeptClimbs;
import meridian.index.search.ManyToMany;
import meridian.index.search.Terminal;
import meridian.rules.Times;
import org.junit.jupiter.api.Test;

/** Lookups are the same when they may keep little or nothing. */
class SmallRoomTest {
  @Test
  void climbsThatAreKeptInPartAndTablesWithFewMatricesAreExact() {
    LongStream.range(0, 200).parallel().forEach(SmallRoomTest::check);
  }

  private static void check(long seed) {
    var trial = new Trial(seed);
    var space = new Interpreter();
    space.load(trial.graph, List.copyOf(trial.origins.values()), trial.sizes);
    space.climbs = new KeptClimbs(20 * seed);
    trial.check(new RoadIndex(space));

    var nodes = new Nodes(space, new RoadIndex(space).catalog());
    long[] ids = trial.graph.ids();
    List<Terminal> from = LongStream.of(ids).map(nodes::end).mapToObj(Terminal::of).toList();
    List<Terminal> to = from.subList(0, 1 + trial.random.nextInt(ids.length));
    var table = new ManyToMany(nodes, from, to, seed % 4 == 0 ? Long.MAX_VALUE : seed * seed);
    var reference = new Reference(trial.graph);
    for (int row = 0; row < ids.length; row++) {
      Map<Long, Long> times = reference.times(Long.MAX_VALUE, ids[row]);
      assertThat(table.row(row, false).costs())
          .as("seed %d", seed)
          .isEqualTo(
              LongStream.of(ids)
                  .limit(to.size())
                  .map(id -> times.getOrDefault(id, Times.NEVER))
                  .toArray());
    }
  }
}
