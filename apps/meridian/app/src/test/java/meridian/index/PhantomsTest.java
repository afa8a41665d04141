package meridian.index;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import meridian.rules.Blueprint;
import org.junit.jupiter.api.Test;

class PhantomsTest {
  @Test
  void edgesThroughVerticesThatDoNotExistChangeNoAnswer() {
    LongStream.range(0, 300)
        .parallel()
        .forEach(seed -> {
          try {
            run(new Trial(seed), new SplittableRandom(seed));
          } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("seed " + seed, e);
          }
        });
  }

  private static void run(Trial trial, SplittableRandom random) {
    var space = new Interpreter();
    space.load(trial.graph, List.copyOf(trial.origins.values()), trial.sizes);
    var index = new RoadIndex(space);
    var handmade = new Handmade(index, trial.graph.ids(), Blueprint.PAIRED, random);
    for (int run = 0; run < 6; run++) {
      handmade.draw().forEach(space::write);
      trial.change(index).forEach(space::write);
      space.runInAnyOrder(random);
      trial.check(index);
    }
    trial.checkChanges(index);
  }
}
