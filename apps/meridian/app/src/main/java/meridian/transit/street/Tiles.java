package meridian.transit.street;

import java.util.LinkedHashMap;
import java.util.function.Supplier;

/** The tiles that were read last, of whichever map. Any thread may use it. */
public final class Tiles {
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 32;

  record Key(Object map, int column, int row) {}

  private final LinkedHashMap<Key, Tile> kept = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  /** Reading may wait for the cluster, so it holds no lock. */
  Tile get(Key key, Supplier<Tile> read) {
    synchronized (this) {
      Tile known = kept.get(key);
      if (known != null) return known;
    }
    Tile tile = read.get();
    synchronized (this) {
      if (kept.putIfAbsent(key, tile) == null) bytes += tile.bytes();
      while (bytes > MOST_BYTES) bytes -= kept.pollFirstEntry().getValue().bytes();
    }
    return tile;
  }
}
