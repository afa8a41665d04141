package meridian.transit.street;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import meridian.heap.Spare;
import meridian.heap.Spares;

/** The tiles that have been read and still have room, of whichever map. Any thread may use it. */
public final class Tiles {
  record Key(Object map, int column, int row) {}

  private final class Kept extends Spare {
    private final Key key;
    private final Tile tile;

    Kept(Key key, Tile tile) {
      this.key = key;
      this.tile = tile;
    }

    @Override
    protected void evict() {
      kept.remove(key, this);
    }
  }

  private final Map<Key, Kept> kept = new ConcurrentHashMap<>();
  private final Spares.Group spares;

  public Tiles(Spares spares) {
    this.spares = spares.group();
  }

  /** Reading may wait for the cluster, so it holds no lock. */
  Tile get(Key key, Supplier<Tile> read) {
    Kept known = kept.get(key);
    if (known == null) {
      known = new Kept(key, read.get());
      spares.keep(known, known.tile.bytes(), kept.put(key, known));
    }
    known.use();
    return known.tile;
  }
}
