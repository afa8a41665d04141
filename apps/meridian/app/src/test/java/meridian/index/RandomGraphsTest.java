package meridian.index;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RandomGraphsTest {
  private static final long FIRST_SEED = Long.getLong("meridian.seed", 0);
  private static final long GRAPHS = Long.getLong("meridian.graphs", 3000);

  @Test
  void everyAnswerMatchesDijkstraAfterEveryRunInAnyOrderOfTasks() {
    LongStream.range(FIRST_SEED, FIRST_SEED + GRAPHS)
        .parallel()
        .forEach(seed -> {
          try {
            run(new Trial(seed));
          } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("replay with -Dmeridian.graphs=1 -Dmeridian.seed=" + seed, e);
          }
        });
  }

  private static void run(Trial trial) {
    Interpreter space = new Interpreter();
    space.load(trial.graph, List.copyOf(trial.origins.values()), trial.sizes);
    RoadIndex index = new RoadIndex(space);
    trial.check(index);
    for (int run = 0; run < 8; run++) {
      trial.change(index).forEach(space::write);
      if (run % 4 == 3) {
        space.runInStages();
      } else {
        space.runInAnyOrder(trial.random);
      }
      trial.check(index);
    }
    trial.checkChanges(index);
  }
}
