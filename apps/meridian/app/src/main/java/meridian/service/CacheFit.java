package meridian.service;

import java.util.Optional;
import meridian.index.region.Directory;
import meridian.rules.Catalog;

/** Says when a service's cache cannot hold its share of the index, and what would. */
record CacheFit(long cacheBytes, int regions) {
  /** Measured on generated roads. Real maps take more, so this warns early only if it is sure. */
  private static final long BYTES_PER_EDGE = 48;

  /** What a service holds with an empty cache, and what the collector needs to work in. */
  private static final long FLOOR_BYTES = 64 << 20;

  /** Old runs hold up to half as much again as the cache, and records an eighth. */
  static long mostCacheBytes(long heapBytes) {
    return Math.max(heapBytes / 16, (heapBytes - FLOOR_BYTES) / 5 * 3);
  }

  /** Before anything is fetched. */
  Optional<String> expect(Catalog map) {
    return share(map) > usableBytes() / 4 * 5 ? Optional.of(remedy(map)) : Optional.empty();
  }

  /** Once the cache has been filled as far as it goes. */
  Optional<String> judge(Catalog map, long cachedBytes) {
    return cachedBytes >= usableBytes() ? Optional.of(remedy(map)) : Optional.empty();
  }

  /** The rest is for what requests fetch besides. */
  private long usableBytes() {
    return cacheBytes / 4 * 3;
  }

  private long share(Catalog map) {
    long idBytes = map.vertexCount() * (regions == 1 ? Long.BYTES : Directory.BYTES_PER_VERTEX);
    return map.edgeCount() * BYTES_PER_EDGE / regions + idBytes;
  }

  private String remedy(Catalog map) {
    long wanted = Math.max(share(map) / 2 * 3, cacheBytes / 2 * 3);
    long wantedMib = Math.ceilDiv(wanted, 1L << 20);
    return ("the cache of %d MiB cannot hold %s, so many lookups will wait for the cluster;"
            + " serve with BLACKBOARD_JAVA_OPTS=-Xmx%dm and --cache-mib %d, or run %d services"
            + " with --region I/%5$d")
        .formatted(
            cacheBytes >> 20,
            regions == 1 ? "the index" : "this region of the index",
            Math.max(256, Math.max(2 * wantedMib, (FLOOR_BYTES >> 20) + wantedMib * 5 / 3 + 1)),
            wantedMib,
            Math.ceilDiv(wanted * regions, cacheBytes));
  }
}
