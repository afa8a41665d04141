package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.SplitValue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import meridian.index.region.Errand;
import meridian.index.region.Far;
import meridian.rules.Weights;
import org.junit.jupiter.api.Test;

/** The trials of {@link RandomGraphsTest}, put to one region, whose neighbours come and go. */
class RandomRegionsTest {
  private static final long GRAPHS = Long.getLong("meridian.graphs", 1000);

  private final Map<Class<?>, Integer> errands = new ConcurrentHashMap<>();

  /** While all regions are served, a route that ends here must not need the cluster. */
  private static void checkRoutesReadOnlyHeldRows(
      OneRegion region, Interpreter space, Trial trial) {
    var index = new RoadIndex(region);
    Far far = region.far(index.catalog());
    if (region.failing > 0
        || index.isMap()
        || far.plan().subtrees().stream().anyMatch(it -> space.shape(it.root()).open())) {
      return;
    }
    long[] ids = trial.graph.ids();
    for (int i = 0; i < 40; i++) {
      long from = ids[trial.random.nextInt(ids.length)];
      long to = ids[trial.random.nextInt(ids.length)];
      region.watching = far.ownerOf(to) == region.territory.region;
      var _ = index.route(from, to, true);
    }
    region.watching = false;
  }

  @Test
  void everyAnswerMatchesDijkstraWhoeverDoesTheErrands() {
    LongStream.range(0, GRAPHS)
        .parallel()
        .forEach(seed -> {
          try {
            run(new Trial(seed));
          } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("seed " + seed, e);
          }
        });
    // Only a mirror borrows rows.
    assertThat(Errand.class.getPermittedSubclasses())
        .allMatch(kind -> kind == Errand.Loan.class || errands.containsKey(kind));
    assertThat(errands.values()).allMatch(count -> count > GRAPHS);
  }

  /** A check in the constructor of one of their records would have them encoded in every run. */
  @Test
  void theTimesOfWideCellsArePatchedWithoutEncodingThem() {
    assertThat(SplitValue.suits(Weights.class)).isTrue();
  }

  private void run(Trial trial) {
    var space = new Interpreter();
    space.load(trial.graph, List.copyOf(trial.origins.values()), trial.sizes);
    var region =
        new OneRegion(
            space, trial.random, errand -> errands.merge(errand.getClass(), 1, Integer::sum));
    var index = new RoadIndex(region);
    for (int run = 0; run < 5; run++) {
      trial.check(index);
      trial.change(index).forEach(space::write);
      space.runInStages();
      checkRoutesReadOnlyHeldRows(region, space, trial);
    }
    trial.check(index);
    trial.checkChanges(index);
  }
}
