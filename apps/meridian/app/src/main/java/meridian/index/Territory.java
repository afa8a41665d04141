package meridian.index;

import blackboard.client.MirrorView;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import meridian.rules.Catalog;
import meridian.rules.Clique;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;
import meridian.rules.Weights;

/** The region that one service holds of a space's maps, and its way to those who hold the rest. */
public final class Territory {
  /** The services of the other regions. */
  public interface Neighbours {
    boolean isServed(int region);

    /** Never fails. It is empty if no service of that region answered in time at that run. */
    CompletableFuture<Optional<Errand.Finding>> ask(int region, long run, Errand errand);
  }

  /** For an errand that any run of its map can do. */
  public static final long ANY_RUN = -1;

  private static final int PLANS_KEPT = 3;
  private static final Set<Class<?>> CELL_TABLES =
      Set.of(Shape.class, Weights.class, Clique.class, Places.class);

  /** Stands in the views of a mirror that holds everything. */
  private record Attached(Optional<Territory> territory) {}

  private static final Attached NONE = new Attached(Optional.empty());

  final int region;
  final int regions;
  final Neighbours neighbours;
  private final Map<Long, RegionPlan> plansByMap = new ConcurrentHashMap<>();

  /** {@code region} counts from 0. */
  public Territory(int region, int regions, Neighbours neighbours) {
    this.region = region;
    this.regions = regions;
    this.neighbours = neighbours;
  }

  /** Makes all that reads a view keep to this region where it can. Call it before any does. */
  public void attach(MirrorView view) {
    var _ = view.shared(Attached.class, () -> new Attached(Optional.of(this)));
  }

  /** Whether a mirror's key is that of a cell of another region. */
  public boolean isForeign(Class<?> table, long key) {
    if (!CELL_TABLES.contains(table)) {
      return false;
    }
    return plansByMap.values().stream()
        .map(plan -> plan.ownerOf(Names.cellAt(key)))
        .anyMatch(owner -> owner != RegionPlan.EVERYONE && owner != region);
  }

  static Optional<Territory> of(MirrorView view) {
    return view.shared(Attached.class, () -> NONE).territory;
  }

  RegionPlan plan(Tables tables, Catalog catalog) {
    RegionPlan plan = plansByMap.get(catalog.map());
    if (plan == null) {
      plan = new RegionPlan(tables, catalog, regions);
      plansByMap.keySet().removeIf(map -> map <= catalog.map() - PLANS_KEPT);
      plansByMap.put(catalog.map(), plan);
    }
    return plan;
  }
}
