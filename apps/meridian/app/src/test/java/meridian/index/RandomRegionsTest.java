package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import meridian.index.region.Errand;
import meridian.index.region.Errands;
import meridian.index.region.Far;
import meridian.index.region.Territory;
import meridian.index.search.KeptClimbs;
import meridian.rules.Catalog;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The trials of {@link RandomGraphsTest}, put to one region, whose neighbours come and go. */
class RandomRegionsTest {
  private static final long GRAPHS = Long.getLong("meridian.graphs", 1000);

  private final Map<Class<?>, Integer> errands = new ConcurrentHashMap<>();

  private final class Regional implements Tables, Territory.Neighbours {
    private final Interpreter space;
    private final Trial trial;
    private final Territory territory;
    private final double failing;
    private boolean watching;

    Regional(Interpreter space, Trial trial) {
      this.space = space;
      this.trial = trial;
      int regions = trial.random.nextInt(2, 7);
      territory = new Territory(trial.random.nextInt(regions), regions, this);
      failing = trial.random.nextBoolean() ? 0 : 0.2;
    }

    /** While all regions are served, a route that ends here must not need the cluster. */
    void checkRoutesReadOnlyHeldRows(RoadIndex index) {
      Far far = far(index.catalog());
      if (failing > 0
          || index.isMap()
          || far.plan().subtrees().stream().anyMatch(it -> space.shape(it.root()).open())) {
        return;
      }
      long[] ids = trial.graph.ids();
      for (int i = 0; i < 40; i++) {
        long from = ids[trial.random.nextInt(ids.length)];
        long to = ids[trial.random.nextInt(ids.length)];
        watching = far.ownerOf(to) == territory.region;
        var _ = index.route(from, to, true);
      }
      watching = false;
    }

    @Override
    public boolean isServed(int region) {
      return trial.random.nextDouble() >= failing;
    }

    @Override
    public CompletableFuture<Optional<Errand.Finding>> ask(int region, long run, Errand errand) {
      if (!isServed(region)) {
        return CompletableFuture.completedFuture(Optional.empty());
      }
      errands.merge(errand.getClass(), 1, Integer::sum);
      var found = Errands.run(sent(Errand.class, errand), space);
      return CompletableFuture.completedFuture(Optional.of(sent(Errand.Finding.class, found)));
    }

    private static <T> T sent(Class<T> type, T value) {
      return Codec.of(type).decode(Codec.of(type).encode(value));
    }

    @Override
    public Far far(Catalog map) {
      return new Far(territory, this, map, 0, true, () -> {});
    }

    @Override
    public <R extends Record> @Nullable R get(Class<R> table, long key) {
      if (watching && territory.isForeign(table, key)) {
        throw new AssertionError("read another region's " + table.getSimpleName());
      }
      return space.get(table, key);
    }

    @Override
    public Times clique(long cell, long child) {
      return space.clique(cell, child);
    }

    @Override
    public long parkedCount() {
      return 0;
    }

    @Override
    public KeptClimbs climbs() {
      return space.climbs();
    }

    @Override
    public void prefetch(Class<? extends Record> table, long[] keys) {}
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

  private void run(Trial trial) {
    var space = new Interpreter();
    space.load(trial.graph, List.copyOf(trial.origins.values()), trial.sizes);
    var region = new Regional(space, trial);
    var index = new RoadIndex(region);
    for (int run = 0; run < 5; run++) {
      trial.check(index);
      trial.change(index).forEach(space::write);
      space.runInStages();
      region.checkRoutesReadOnlyHeldRows(index);
    }
    trial.check(index);
    trial.checkChanges(index);
  }
}
