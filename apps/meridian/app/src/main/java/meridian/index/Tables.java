package meridian.index;

import blackboard.client.MirrorView;
import java.util.Arrays;
import meridian.graph.Copy;
import meridian.index.position.CellGeometry;
import meridian.index.region.Borrowing;
import meridian.index.region.Directory;
import meridian.index.region.Far;
import meridian.index.region.Territory;
import meridian.index.search.Ascent;
import meridian.index.search.KeptClimbs;
import meridian.index.search.KeptLengths;
import meridian.index.search.KeptPaths;
import meridian.index.traffic.Segment;
import meridian.rules.Catalog;
import meridian.rules.Clique;
import meridian.rules.IdPage;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;
import meridian.rules.Times;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/** The rows of one finished run. They are shared, so nobody may change them. */
public interface Tables {
  <R extends Record> @Nullable R get(Class<R> table, long key);

  /** A cell's copy of the clique of one of its children. */
  Times clique(long cell, long child);

  /** How many tasks have failed and wait for an operator. */
  long parkedCount();

  /** Whether a {@link DataLoss} may have left these rows at odds with each other. */
  default boolean mayHaveLostData() {
    return false;
  }

  /** May be shared for as long as the rows stay the same. */
  KeptClimbs climbs();

  /** Likewise, or null if none are kept. */
  default @Nullable KeptPaths paths() {
    return null;
  }

  /** Tables that share their {@link #lengths} between runs must tell those apart by this. */
  default long run() {
    return 0;
  }

  /** Whether a cell's shape and weights are known to be those of an earlier run. */
  default boolean isUnchangedSince(long run, long cell) {
    return false;
  }

  default KeptLengths lengths() {
    return new KeptLengths();
  }

  /** The other regions of a map; null unless these tables are a regional service's. */
  default @Nullable Far far(Catalog map) {
    return null;
  }

  /** Whether a read may wait for the cluster, or ask another service. */
  default boolean mayWait() {
    return false;
  }

  /** Whether their reader begins again at a later run if another region lacks this one. */
  default boolean mayBeginAgain() {
    return false;
  }

  /** Null unless these tables are a regional service's. */
  default @Nullable Directory directory(Catalog map) {
    return null;
  }

  /** Hints that these keys will be read soon. */
  void prefetch(Class<? extends Record> table, long[] keys);

  /** Hints that these keys will not be read again. */
  default void evict(Class<? extends Record> table, long[] keys) {}

  /** Hints at all that lookups read of some closed cells. */
  default void prefetchCells(long... cells) {
    long[] keys = Arrays.stream(cells).map(Names::key).toArray();
    prefetch(Shape.class, keys);
    prefetch(Weights.class, keys);
    prefetch(Places.class, keys);
  }

  default <R extends Record> R require(Class<R> table, long key) {
    R row = get(table, key);
    if (row == null) {
      throw new MissingRowException(table, key);
    }
    return row;
  }

  default Shape shape(long cell) {
    return require(Shape.class, Names.key(cell));
  }

  default Weights weights(long cell) {
    return require(Weights.class, Names.key(cell));
  }

  default CellRows cell(long cell) {
    return new CellRows(shape(cell), weights(cell));
  }

  /** Null unless its rows can be had without waiting. */
  default @Nullable CellRows cellAtHand(long cell) {
    return null;
  }

  default Ascent.Kept ascent(long cell) {
    return new Ascent.Kept();
  }

  default Ids ids(long pageKey) {
    return new Ids(require(IdPage.class, pageKey));
  }

  default Places places(long cell) {
    return require(Places.class, Names.key(cell));
  }

  default CellGeometry geometry(long cell) {
    return new CellGeometry(shape(cell), places(cell));
  }

  /** Of the served map. */
  default Phantoms phantoms() {
    return new Phantoms(this);
  }

  /** A vertex's id in the input file. */
  default long id(long vertex) {
    return Copy.id(places(Names.home(vertex)).ids(), Names.index(vertex));
  }

  /** The same, except for a {@link Copy}. */
  default long label(long vertex) {
    return places(Names.home(vertex)).ids()[Names.index(vertex)];
  }

  /** True of exactly one edge of each {@link Segment}. */
  default boolean standsForSegment(long tail, long head) {
    return Copy.isStart(label(tail)) && id(tail) != id(head);
  }

  /** The tables of a cluster, as a mirror has them. */
  record Mirrored(MirrorView view, boolean mayBeginAgain) implements Tables {
    public Mirrored(MirrorView view) {
      this(view, false);
    }

    @Override
    public <R extends Record> @Nullable R get(Class<R> table, long key) {
      R lent = view.mayWait() ? Borrowing.row(view, table, key, 0) : null;
      return lent != null ? lent : view.get(table, key);
    }

    @Override
    public boolean mayWait() {
      return view.mayWait();
    }

    @Override
    public CellRows cell(long cell) {
      CellRows cached = cellAtHand(cell);
      return cached != null ? cached : Tables.super.cell(cell);
    }

    @Override
    public @Nullable CellRows cellAtHand(long cell) {
      return view.digest(CellRows.RECIPE, Names.key(cell));
    }

    @Override
    public CellGeometry geometry(long cell) {
      CellGeometry cached = view.digest(CellGeometry.RECIPE, Names.key(cell));
      return cached != null ? cached : Tables.super.geometry(cell);
    }

    @Override
    public Ascent.Kept ascent(long cell) {
      Ascent.Kept kept = view.digest(Ascent.Kept.RECIPE, Names.key(cell));
      return kept != null ? kept : Tables.super.ascent(cell);
    }

    @Override
    public Places places(long cell) {
      CellPlaces cached = view.digest(CellPlaces.RECIPE, Names.key(cell));
      return cached != null ? cached.places : Tables.super.places(cell);
    }

    @Override
    public Ids ids(long pageKey) {
      Ids cached = view.digest(Ids.RECIPE, pageKey);
      return cached != null ? cached : Tables.super.ids(pageKey);
    }

    @Override
    public Times clique(long cell, long child) {
      long key = Names.key(cell);
      Clique lent = view.mayWait() ? Borrowing.row(view, Clique.class, key, child) : null;
      return (lent != null ? lent : view.at(Clique.class, key).find(child).orElseThrow()).times();
    }

    @Override
    public void prefetch(Class<? extends Record> table, long[] keys) {
      view.prefetch(table, keys);
    }

    @Override
    public void evict(Class<? extends Record> table, long[] keys) {
      view.evict(table, keys);
    }

    @Override
    public KeptClimbs climbs() {
      return view.shared(KeptClimbs.class, KeptClimbs::new);
    }

    @Override
    public KeptPaths paths() {
      return view.shared(KeptPaths.class, KeptPaths::new);
    }

    @Override
    public Phantoms phantoms() {
      return climbs().phantoms(Tables.super::phantoms);
    }

    @Override
    public KeptLengths lengths() {
      KeptLengths kept = view.digest(KeptLengths.RECIPE, Catalog.KEY);
      return kept != null ? kept : Tables.super.lengths();
    }

    @Override
    public long run() {
      return view.version();
    }

    @Override
    public boolean isUnchangedSince(long run, long cell) {
      CellRows rows = cellAtHand(cell);
      return rows != null && rows.fromVersion() <= run && run <= view.version();
    }

    @Override
    public @Nullable Far far(Catalog map) {
      Territory territory = Territory.of(view).orElse(null);
      return territory == null
          ? null
          : new Far(territory, this, map, view.version(), view.mayWait(), view::beforeWaiting);
    }

    @Override
    public @Nullable Directory directory(Catalog map) {
      Territory territory = Territory.of(view).orElse(null);
      return territory == null ? null : territory.directory(this, map);
    }

    @Override
    public long parkedCount() {
      return view.parked();
    }

    @Override
    public boolean mayHaveLostData() {
      return DataLoss.affects(view);
    }
  }
}
