package meridian.index;

import blackboard.wire.codec.Codec;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import meridian.index.region.Errand;
import meridian.index.region.Far;
import meridian.index.region.Territory;
import meridian.index.search.KeptClimbs;
import meridian.rules.Catalog;
import meridian.rules.Names;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/** The rows of a space as one of several regions sees them. Its neighbours may come and go. */
public final class OneRegion implements Tables, Territory.Neighbours {
  private final Interpreter space;
  private final RandomGenerator random;
  private final Consumer<Errand> asked;
  private final int regions;
  private final Map<Integer, OneRegion> others;
  final Territory territory;
  final double failing;

  /** Whether reading another region's row fails the test. */
  boolean watching;

  public OneRegion(Interpreter space, RandomGenerator random, Consumer<Errand> asked) {
    this.space = space;
    this.random = random;
    this.asked = asked;
    regions = random.nextInt(2, 17);
    territory = new Territory(random.nextInt(regions), regions, this);
    failing = random.nextBoolean() ? 0 : 0.2;
    others = new HashMap<>();
  }

  private OneRegion(OneRegion neighbour, int region) {
    space = neighbour.space;
    random = neighbour.random;
    asked = neighbour.asked;
    regions = neighbour.regions;
    territory = new Territory(region, regions, this);
    failing = neighbour.failing;
    others = neighbour.others;
  }

  @Override
  public boolean isServed(int region) {
    return random.nextDouble() >= failing;
  }

  @Override
  public CompletableFuture<Optional<Errand.Finding>> ask(int region, long run, Errand errand) {
    if (!isServed(region)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    asked.accept(errand);
    OneRegion other = others.computeIfAbsent(region, _ -> new OneRegion(this, region));
    other.watching = watching;
    var found = new RoadIndex(other).run(sent(Errand.class, errand));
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
    if (watching && territory.isForeign(table, key) && !isOpenTop(Names.cellAt(key))) {
      throw new AssertionError("read another region's " + table.getSimpleName());
    }
    return space.get(table, key);
  }

  /** A search with a queue goes through every open cell, wherever that is. */
  private boolean isOpenTop(long cell) {
    return space.shape(cell).open() && far(space.require(Catalog.class, Catalog.KEY)).isOfTop(cell);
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
