package meridian.service;

import java.util.Optional;
import meridian.index.Nodes;
import meridian.index.region.Directory;
import meridian.rules.Catalog;

/** Says when a service's cache cannot hold its share of the index, and what would. */
record CacheFit(long cacheBytes, int regions) {
  /** Measured on generated roads. Real maps take more, so this warns early only if it is sure. */
  private static final long BYTES_PER_EDGE = 48;

  /** Measured on cities from OpenStreetMap, with their streets. */
  private static final long MAP_BYTES_PER_EDGE = 140;

  /** Regions have equal spans of cell numbers, so one may be this many times the mean. */
  private static final int UNEVENNESS = 2;

  /** What a service holds with an empty cache, and what the collector needs to work in. */
  private static final long FLOOR_BYTES = 64 << 20;

  /** Old runs hold up to half as much again as the cache, and records an eighth. */
  static long mostCacheBytes(long heapBytes) {
    return Math.max(heapBytes / 16, (heapBytes - FLOOR_BYTES) / 5 * 3);
  }

  /** A map as large as all that share the cache, given one of them and its share. */
  static Catalog whole(Catalog map, double share) {
    return new Catalog(
        map.key(),
        (long) (map.vertexCount() / share),
        (long) (map.edgeCount() / share),
        map.root(),
        map.firstIds(),
        map.map(),
        map.firstCell());
  }

  /** Before anything is fetched. */
  Optional<String> expect(Catalog map) {
    long leastBytes = map.edgeCount() * BYTES_PER_EDGE / regions + idBytes(map, regions);
    return leastBytes > usableBytes() / 4 * 5 ? Optional.of(remedy(map)) : Optional.empty();
  }

  /** Once the cache has been filled as far as it goes. */
  Optional<String> judge(Catalog map, long cachedBytes) {
    return cachedBytes >= usableBytes() ? Optional.of(remedy(map)) : Optional.empty();
  }

  /** The rest is for what requests fetch besides. */
  private long usableBytes() {
    return cacheBytes / 4 * 3;
  }

  private static long idBytes(Catalog map, long regions) {
    return map.vertexCount() * (regions == 1 ? Long.BYTES : Directory.BYTES_PER_VERTEX);
  }

  private static long cellBytes(Catalog map) {
    return map.edgeCount() * (Nodes.isMap(map) ? MAP_BYTES_PER_EDGE : BYTES_PER_EDGE);
  }

  /** The cache for the largest of so many regions. */
  private static long enoughBytes(Catalog map, long regions) {
    long cellBytes = Math.min(cellBytes(map), UNEVENNESS * cellBytes(map) / regions);
    return (cellBytes + idBytes(map, regions)) / 2 * 3;
  }

  private String remedy(Catalog map) {
    long wantedMib = mib(Math.max(enoughBytes(map, regions), cacheBytes / 2 * 3));
    return ("the cache of %d MiB cannot hold %s, so many lookups will wait for the cluster;"
            + " serve with BLACKBOARD_JAVA_OPTS=-Xmx%dm and --cache-mib %d, or %s")
        .formatted(
            cacheBytes >> 20,
            regions == 1 ? "the index" : "this region of the index",
            Math.max(256, Math.max(2 * wantedMib, (FLOOR_BYTES >> 20) + wantedMib * 5 / 3 + 1)),
            wantedMib,
            moreRegions(map));
  }

  /** Every region holds all the ids, so no number of them may do with this cache. */
  private String moreRegions(Catalog map) {
    long forCells = Math.max(cacheBytes / 3 * 2 - idBytes(map, 2), cacheBytes / 6);
    long count = Math.max(2L * regions, Math.ceilDiv(UNEVENNESS * cellBytes(map), forCells));
    long eachBytes = enoughBytes(map, count);
    return "run %d services with --region I/%1$d".formatted(count)
        + (eachBytes > cacheBytes ? " and --cache-mib " + mib(eachBytes) : "");
  }

  private static long mib(long bytes) {
    return Math.ceilDiv(bytes, 1L << 20);
  }
}
