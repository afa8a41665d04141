package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's cache of one table. Reads take no lock; every change holds this object's.
 *
 * <p>The cache holds the newest rows of each key, marked with the versions that they are right for.
 * Rows that it has replaced hang off the {@link Epoch} in which they were last right, and epochs
 * point only to later ones, so old rows live exactly as long as somebody holds an old view.
 */
final class MirrorTable {
  /** In a crowded mirror, a key that changes is fetched again only if it was read this lately. */
  private static final int WARM_SECONDS = 120;

  /**
   * A flood is a step that changes more than this, or than half the cache, of keys that were not
   * read just now. If floods go on, those keys are dropped: otherwise a step would take the longer
   * the larger the space, however little is read.
   */
  private static final long FLOOD_BYTES = 256 << 20;

  private static final int FLOOD_WARM_SECONDS = 2;

  /** After a failover or a burst the steps shrink again before so many, and nothing is dropped. */
  private static final int FLOODS_TO_BEAR = 5;

  private static final int FLOOD_GAP_SECONDS = 20;

  private static final int KEYS_PER_FETCH = 1024;

  /** The keys that differ between two versions. For some partitions it is not known which. */
  record Changes(Set<Key> keys, BitSet unknown) {}

  /** This table at one version that has, or is about to have, a view. */
  static final class Epoch {
    final long version;
    private final Map<Key, KeyRows<Object>> replaced = new ConcurrentHashMap<>();
    private final Map<Key, CompletableFuture<KeyRows<Object>>> loading = new HashMap<>();
    private @Nullable Changes changes;
    private volatile @Nullable Epoch next;

    Epoch(long version) {
      this.version = version;
    }
  }

  /** A key to fetch, and the rows that it had, which a patch may be sent against. */
  private record Wanted(
      Key key, @Nullable KeyRows<Object> before, CompletableFuture<KeyRows<Object>> rows) {}

  final Types.Binding binding;
  private final Mirror mirror;
  private final OpenSpace open;
  private final RowsByKey cache = new RowsByKey();
  private final AtomicLong weightBytes = new AtomicLong();
  private int floods;
  private int lastFloodSecond;

  MirrorTable(Mirror mirror, OpenSpace open, Types.Binding binding) {
    this.mirror = mirror;
    this.open = open;
    this.binding = binding;
  }

  long weightBytes() {
    return weightBytes.get();
  }

  @Nullable KeyRows<Object> cached(Key key, Epoch epoch) {
    KeyRows<Object> rows = cache.get(key);
    if (rows == null) return replaced(key, epoch);
    int now = mirror.second;
    if (rows.usedSecond != now) rows.usedSecond = now;
    return rows.covers(epoch.version) ? rows : replaced(key, epoch);
  }

  private static @Nullable KeyRows<Object> replaced(Key key, Epoch epoch) {
    for (Epoch at = epoch; at != null; at = at.next) {
      KeyRows<Object> rows = at.replaced.get(key);
      if (rows != null && rows.covers(epoch.version)) return rows;
    }
    return null;
  }

  /** Fetches keys that were missed. A key that is already on its way is not asked for again. */
  List<CompletableFuture<KeyRows<Object>>> load(List<Key> keys, Epoch epoch, long timeoutMillis) {
    List<CompletableFuture<KeyRows<Object>>> results = new ArrayList<>();
    List<Wanted> wanted = new ArrayList<>();
    synchronized (this) {
      for (Key key : keys) {
        KeyRows<Object> arrived = cached(key, epoch);
        results.add(arrived != null ? completedFuture(arrived) : want(key, null, epoch, wanted));
      }
    }
    fetch(wanted, epoch, -1, timeoutMillis);
    return results;
  }

  private CompletableFuture<KeyRows<Object>> want(
      Key key, @Nullable KeyRows<Object> before, Epoch epoch, List<Wanted> wanted) {
    return epoch.loading.computeIfAbsent(
        key,
        _ -> {
          wanted.add(new Wanted(key, before, new CompletableFuture<>()));
          return wanted.getLast().rows();
        });
  }

  /** Ends an epoch: retires the rows that have changed, and starts to fetch the warm ones again. */
  CompletableFuture<Boolean> advance(Epoch old, Epoch next, Changes changes, long timeoutMillis) {
    List<Wanted> patched = new ArrayList<>();
    List<Wanted> whole = new ArrayList<>();
    List<CompletableFuture<KeyRows<Object>>> warming = new ArrayList<>();
    synchronized (this) {
      old.changes = changes;
      old.next = next;
      Collection<Key> changed =
          changes.unknown().isEmpty()
              ? changes.keys()
              : cache.values().stream()
                  .map(KeyRows::key)
                  .filter(key -> differs(changes, key))
                  .toList();
      int warmSeconds = warmSeconds(changed);
      for (Key key : changed) {
        KeyRows<Object> rows = cache.get(key);
        if (rows == null) continue;
        boolean current = rows.covers(old.version);
        if (current) {
          rows.throughVersion = old.version;
          old.replaced.put(key, rows);
        }
        if (mirror.second - rows.usedSecond > warmSeconds) {
          evict(key);
        } else if (current && rows.takesPatches() && !changes.unknown().get(partitionOf(key))) {
          warming.add(want(key, rows, next, patched));
        } else {
          warming.add(want(key, rows, next, whole));
        }
      }
    }
    fetch(patched, next, old.version, timeoutMillis);
    fetch(whole, next, -1, timeoutMillis);
    return Futures.ended(warming);
  }

  private int warmSeconds(Collection<Key> changed) {
    long bytes = 0;
    for (Key key : changed) {
      KeyRows<Object> rows = cache.get(key);
      if (rows != null && mirror.second - rows.usedSecond > FLOOD_WARM_SECONDS) {
        bytes += rows.weightBytes;
      }
    }
    if (bytes > Math.min(FLOOD_BYTES, mirror.maxBytes / 2)) {
      floods = mirror.second - lastFloodSecond > FLOOD_GAP_SECONDS ? 1 : floods + 1;
      lastFloodSecond = mirror.second;
      if (floods > FLOODS_TO_BEAR) return FLOOD_WARM_SECONDS;
    }
    return mirror.isCrowded() ? WARM_SECONDS : Integer.MAX_VALUE;
  }

  private boolean differs(Changes changes, Key key) {
    return changes.keys().contains(key) || changes.unknown().get(partitionOf(key));
  }

  int partitionOf(Key key) {
    return binding.type().partitionOf(key, open.partitions.count);
  }

  private void fetch(List<Wanted> wanted, Epoch epoch, long since, long timeoutMillis) {
    Map<Integer, List<Wanted>> byPartition =
        wanted.stream().collect(Collectors.groupingBy(each -> partitionOf(each.key())));
    byPartition.forEach((partition, keys) -> fetch(partition, keys, epoch, since, timeoutMillis));
  }

  private void fetch(
      int partition, List<Wanted> wanted, Epoch epoch, long since, long timeoutMillis) {
    List<Key> keys = wanted.stream().limit(KEYS_PER_FETCH).map(Wanted::key).toList();
    var request = new Request.Fetch(epoch.version, since, binding.type().id(), keys);
    var _ =
        open.client
            .onLoop(
                () -> open.partitions.read(partition, request, Reply.Fetched.class, timeoutMillis))
            .thenAcceptAsync(
                reply -> {
                  int count = reply.keys().size();
                  if (count < wanted.size()) {
                    fetch(
                        partition,
                        wanted.subList(count, wanted.size()),
                        epoch,
                        since,
                        timeoutMillis);
                  }
                  absorb(wanted, reply.keys(), epoch);
                },
                open.client.background)
            .exceptionally(failure -> {
              synchronized (this) {
                wanted.forEach(each -> epoch.loading.remove(each.key(), each.rows()));
              }
              wanted.forEach(each -> each.rows().completeExceptionally(Futures.cause(failure)));
              return null;
            });
  }

  private void absorb(List<Wanted> wanted, List<List<Reply.Row>> fetched, Epoch epoch) {
    List<KeyRows<Object>> made = new ArrayList<>();
    for (int i = 0; i < fetched.size(); i++) {
      Wanted one = wanted.get(i);
      made.add(
          new KeyRows<>(one.key(), binding.codec(), epoch.version, fetched.get(i), one.before()));
    }
    synchronized (this) {
      for (int i = 0; i < made.size(); i++) install(wanted.get(i), made.get(i), epoch);
    }
    for (int i = 0; i < made.size(); i++) wanted.get(i).rows().complete(made.get(i));
    mirror.keepWithinBound();
  }

  /**
   * The mirror may have moved on while the rows were on their way; the epochs since say how far
   * they hold.
   */
  private void install(Wanted wanted, KeyRows<Object> rows, Epoch epoch) {
    Key key = wanted.key();
    epoch.loading.remove(key);
    Epoch last = epoch;
    while (last.changes != null && !differs(last.changes, key))
      last = Objects.requireNonNull(last.next);
    KeyRows<Object> held = cache.get(key);
    rows.usedSecond = held == null ? mirror.second : held.usedSecond;
    if (last.changes != null) {
      rows.throughVersion = last.version;
      last.replaced.put(key, rows);
      // Outdated rows still mark the key as one to keep warm, but must not displace newer ones.
      if (held != null) return;
    }
    cache.put(rows);
    weightBytes.addAndGet(rows.weightBytes - (held == null ? 0 : held.weightBytes));
  }

  private void evict(Key key) {
    KeyRows<Object> rows = cache.remove(key);
    if (rows != null) weightBytes.addAndGet(-rows.weightBytes);
  }

  /** Adds the cache's bytes to a tally by when they were last read. */
  void tally(Map<Integer, Long> bytesBySecond) {
    cache
        .values()
        .forEach(rows -> bytesBySecond.merge(rows.usedSecond, rows.weightBytes, Long::sum));
  }

  /**
   * Evicts rows last read in or before a second, until enough bytes are freed. Returns how many
   * were.
   */
  synchronized long evictThrough(int second, long enoughBytes) {
    long before = weightBytes();
    for (KeyRows<Object> rows : cache.values()) {
      if (before - weightBytes() >= enoughBytes) break;
      if (rows.usedSecond <= second) evict(rows.key());
    }
    return before - weightBytes();
  }
}
