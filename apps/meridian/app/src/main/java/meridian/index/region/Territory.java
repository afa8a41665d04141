package meridian.index.region;

import blackboard.client.MirrorView;
import blackboard.client.mirror.Lane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import meridian.index.Tables;
import meridian.rules.Catalog;
import meridian.rules.Clique;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Releases;
import meridian.rules.Shape;
import meridian.rules.Streets;
import meridian.rules.Weights;

/**
 * The region that one service holds of a space's maps, and its way to those who hold the rest. Of
 * the top it holds only the cells above its own, since it is pushed every run of each partition of
 * which it holds a row.
 */
public final class Territory {
  /** The services of the other regions. */
  public interface Neighbours {
    boolean isServed(int region);

    /**
     * Empty if no service of that region answered in time at that run. It fails only if that
     * service is overloaded.
     */
    CompletableFuture<Optional<Errand.Finding>> ask(int region, long run, Errand errand);
  }

  /** For an errand that any run of its map can do. */
  public static final long ANY_RUN = -1;

  static final List<Class<? extends Record>> CELL_TABLES =
      List.of(Shape.class, Weights.class, Clique.class, Places.class, Streets.class);

  /** Stands in the views of a mirror that holds everything. */
  private record Attached(Optional<Territory> territory) implements MirrorView.Lasting {}

  private record Charts(RegionPlan plan, Directory directory) {}

  private static final Attached NONE = new Attached(Optional.empty());

  public final int region;
  final int regions;
  final Neighbours neighbours;
  private final Map<Long, Charts> chartsByMap = new ConcurrentHashMap<>();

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
    return foreignOwner(table, key) != RegionPlan.EVERYONE;
  }

  /** Where a key waits to be fetched, unless it is this region's. */
  public Optional<Lane> laneOf(Class<?> table, long key) {
    int owner = foreignOwner(table, key);
    return owner == RegionPlan.EVERYONE
        ? Optional.empty()
        : Optional.of(neighbours.isServed(owner) ? Lane.USUAL : Lane.SPARE);
  }

  /** That region, or else {@link RegionPlan#EVERYONE}. */
  int foreignOwner(Class<?> table, long key) {
    if (CELL_TABLES.contains(table)) {
      for (Charts each : chartsByMap.values()) {
        int owner = holderOf(each.plan, Names.cellAt(key));
        if (owner != region) {
          return owner;
        }
      }
    }
    return RegionPlan.EVERYONE;
  }

  /**
   * A region that holds a cell, which is this one if it does. Askers spread over the regions under
   * a cell of the top.
   */
  int holderOf(RegionPlan plan, long cell) {
    int owner = plan.ownerOf(cell);
    int[] under = owner == RegionPlan.EVERYONE ? plan.regionsUnder(cell) : null;
    if (under == null || Arrays.binarySearch(under, region) >= 0) {
      return owner == RegionPlan.EVERYONE ? region : owner;
    }
    for (int i = 0; i < under.length; i++) {
      int holder = under[(region + i) % under.length];
      if (neighbours.isServed(holder)) {
        return holder;
      }
    }
    return under[0];
  }

  /** Roughly the heap that it takes beside the mirror. */
  public long sizeBytes() {
    return chartsByMap.values().stream().mapToLong(each -> each.directory.sizeBytes()).sum();
  }

  public static Optional<Territory> of(MirrorView view) {
    return view.shared(Attached.class, () -> NONE).territory;
  }

  RegionPlan plan(Tables tables, Catalog catalog) {
    return charts(tables, catalog).plan;
  }

  public Directory directory(Tables tables, Catalog catalog) {
    return charts(tables, catalog).directory;
  }

  private Charts charts(Tables tables, Catalog catalog) {
    Charts known = chartsByMap.get(catalog.map());
    if (known != null) {
      return known;
    }
    var plan = new RegionPlan(tables, catalog, regions);
    chartsByMap.keySet().retainAll(mapsInUse(tables));
    Charts charts =
        chartsByMap.computeIfAbsent(
            catalog.map(), _ -> new Charts(plan, new Directory(catalog, plan)));
    long[] foreign =
        Arrays.stream(plan.topCells())
            .filter(cell -> holderOf(plan, cell) != region)
            .map(Names::key)
            .toArray();
    // The plan has read these before anything could tell that they are another region's.
    tables.evict(Shape.class, foreign);
    tables.evict(Places.class, foreign);
    return charts;
  }

  /** The served map, the one before it and the one being built. Their numbers may be far apart. */
  private static List<Long> mapsInUse(Tables tables) {
    Releases releases =
        Objects.requireNonNullElse(tables.get(Releases.class, Catalog.KEY), Releases.NONE);
    List<Long> maps = new ArrayList<>(List.of(tables.require(Catalog.class, Catalog.KEY).map()));
    releases.next().ifPresent(next -> maps.add(next.map()));
    if (!releases.retired().isEmpty()) {
      maps.add(releases.retired().getLast().map());
    }
    return maps;
  }
}
