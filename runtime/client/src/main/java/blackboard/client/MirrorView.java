package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.api.View;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.context.OpenSpace;
import blackboard.client.mirror.KeyRows;
import blackboard.client.mirror.Lane;
import blackboard.client.transport.Futures;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The mirrored tables at one version. Any thread may read it. The records that it returns are
 * shared between readers, so their arrays must never be changed.
 *
 * <p>A read of a key that is not cached waits for a replica, and is refused as {@code EXPIRED} if
 * the cluster has dropped the version, which it does some seconds after the mirror has moved on.
 */
public final class MirrorView {
  private static final int MAX_RESTARTS = 3;

  /**
   * Ends an attempt that may not wait. It is no exception, so that the reader's code cannot catch
   * it by chance.
   */
  private static final class Miss extends Error {
    Miss() {
      super("a read that may not wait needs a key that is not cached", null, false, false);
    }
  }

  /** A {@link #shared} object that cannot be made again, and so stays when its view is released. */
  @Internal
  public interface Lasting {}

  final MirrorTable.Epoch[] epochs;
  private final Mirror mirror;
  private final Reply.Version version;
  private final boolean mayWait;
  private final boolean insists;
  private final Duration patience;
  private final MirrorView hasty;
  private final ViewPin pin;
  private final Map<Class<?>, Object> shared;
  private final AtomicInteger holders;

  MirrorView(Mirror mirror, Reply.Version version, MirrorTable.Epoch[] epochs) {
    this.mirror = mirror;
    this.version = version;
    this.epochs = epochs;
    shared = new ConcurrentHashMap<>();
    holders = new AtomicInteger();
    pin = new ViewPin(mirror.space, version.version());
    patience = Duration.ofMillis(mirror.space.timeoutMillis);
    mayWait = true;
    insists = false;
    hasty = new MirrorView(this, false, patience);
  }

  private MirrorView(MirrorView same, boolean mayWait, Duration patience) {
    this(same, mayWait, patience, same.insists);
  }

  private MirrorView(MirrorView same, boolean mayWait, Duration patience, boolean insists) {
    this.insists = insists;
    mirror = same.mirror;
    version = same.version;
    epochs = same.epochs;
    shared = same.shared;
    holders = same.holders;
    pin = same.pin;
    this.patience = patience;
    this.mayWait = mayWait;
    hasty = mayWait ? new MirrorView(this, false, patience) : this;
  }

  /** The same view, on which a read that has waited so long is refused as {@code UNAVAILABLE}. */
  @Internal
  public MirrorView within(Duration wait) {
    return new MirrorView(this, mayWait, wait);
  }

  /** The same view, whose misses are not refused however long their {@link Lane} is. */
  @Internal
  public MirrorView insisting() {
    return new MirrorView(this, mayWait, patience, true);
  }

  /** Whether the keys that are {@link Mirror#fetchInLanes fetched in lanes} have to wait now. */
  @Internal
  public boolean areLanesCrowded() {
    return mirror.areLanesCrowded();
  }

  /** The same view, for a body of another's {@link #compute} that reads both. */
  @Internal
  public MirrorView waitingLike(MirrorView other) {
    return new MirrorView(this, other.mayWait, other.patience, other.insists);
  }

  /** How long a read waits for a key that is not cached. The space's timeout also bounds that. */
  @Internal
  public Duration patience() {
    return patience;
  }

  /** In a space that works in runs, the run that it ends. */
  public long version() {
    return version.version();
  }

  /** The space that is mirrored. */
  public SpaceInfo space() {
    return mirror.space.spec();
  }

  /** The count of parked tasks at this version. */
  public long parked() {
    return version.parked();
  }

  /**
   * This view's one object of a class, in which its readers can keep what they have worked out from
   * this version. It goes when the view does. {@code make} must not read the view.
   */
  public <T> T shared(Class<T> type, Supplier<T> make) {
    Object known = shared.get(type);
    return type.cast(known != null ? known : shared.computeIfAbsent(type, _ -> make.get()));
  }

  /** The row at an integer key of a table with one row at each. */
  public <R extends Record> @Nullable R get(Class<R> table, long key) {
    return get(table, key, 0);
  }

  /** One of the rows at an integer key. */
  public <R extends Record> @Nullable R get(Class<R> table, long key, long row) {
    return table.cast(rows(mirror.indexOf(table), key).row(row));
  }

  /** The rows at an integer key. */
  @SuppressWarnings("unchecked") // The table's codec was made for this class.
  public <R extends Record> View<R> at(Class<R> table, long key) {
    return (View<R>) (View<?>) rows(mirror.indexOf(table), key);
  }

  /** The rows at a key of any type. */
  @SuppressWarnings("unchecked") // The table's codec was made for this class.
  public <R extends Record> View<R> at(Class<R> table, Object key) {
    int index = mirror.indexOf(table);
    return (View<R>)
        (View<?>) rows(index, mirror.space.types().key(mirror.tables[index].binding.type(), key));
  }

  /**
   * The digest of the rows at an integer key, made now if need be. It never waits: it is null if
   * one of the rows is not cached, or does not exist.
   */
  @SuppressWarnings("unchecked") // The shelf holds only what this recipe has made.
  public <D extends Digest> @Nullable D digest(Digest.Recipe<D> recipe, long key) {
    if (mirror.hidesAny(recipe)) return null;
    DigestCache shelf = mirror.shelf(recipe);
    Digest kept = shelf.find(key, version(), mirror.digestSecond);
    return (D) (kept != null ? kept : makeDigest(shelf, key));
  }

  private @Nullable Digest makeDigest(DigestCache shelf, long key) {
    List<KeyRows<Object>> sources = new ArrayList<>(2);
    for (Class<?> table : shelf.recipe.tables()) {
      int index = mirror.indexOf(table);
      MirrorTable cache = mirror.tables[index];
      KeyRows<Object> rows = cache.cached(cache.key(key), epochs[index]);
      if (rows == null) return null;
      sources.add(rows);
    }
    return shelf.make(key, sources);
  }

  /** As {@link #at(Class, long)}, without blocking. A miss completes on the client's threads. */
  @SuppressWarnings("unchecked") // The table's codec was made for this class.
  public <R extends Record> CompletableFuture<View<R>> load(Class<R> table, long key) {
    int index = mirror.indexOf(table);
    return fetch(index, mirror.tables[index].key(key)).thenApply(rows -> (View<R>) (View<?>) rows);
  }

  /**
   * Starts to fetch those of the keys that are missing, all in one round trip. It does not wait.
   */
  public void prefetch(Class<? extends Record> table, long... keys) {
    int index = mirror.indexOf(table);
    MirrorTable cache = mirror.tables[index];
    List<Key> missing = null;
    for (long each : keys) {
      Key key = cache.key(each);
      if (!cache.holds(key, epochs[index]) && canExist(cache, key)) {
        if (missing == null) missing = new ArrayList<>();
        missing.add(key);
      }
    }
    if (missing != null) cache.load(missing, epochs[index], insists, mirror.space.timeoutMillis);
  }

  /**
   * Runs code that only reads, without blocking the calling thread. It runs right here; at its
   * first miss it is abandoned and run again on a virtual thread. If the cluster has dropped this
   * version by then, it is run once more, on the newest view, which the cluster then keeps for as
   * long as the space's timeout.
   */
  public <T> CompletableFuture<T> compute(Function<MirrorView, T> body) {
    try {
      return completedFuture(body.apply(hasty));
    } catch (Miss _) {
      var patient = mayWait ? this : new MirrorView(this, true, patience);
      return hold(
          CompletableFuture.supplyAsync(
              () -> patient.computeWaiting(body), Thread::startVirtualThread));
    } catch (RuntimeException e) {
      return failedFuture(e);
    }
  }

  /**
   * For a body of {@link #compute} that is about to wait for something else. Like a miss, it ends
   * the attempt on the caller's thread.
   */
  public void beforeWaiting() {
    if (!mayWait) throw new Miss();
  }

  /** False in the attempt of {@link #compute} that runs on the caller's thread. */
  public boolean mayWait() {
    return mayWait;
  }

  /** Drops keys from the cache, for a reader that keeps what it needs of them in its own form. */
  public void evict(Class<? extends Record> table, long... keys) {
    mirror.tables[mirror.indexOf(table)].evict(keys);
  }

  /** Keeps this view from being {@link Mirror#releaseViewsAfter released} until some work ends. */
  public <T> CompletableFuture<T> hold(CompletableFuture<T> work) {
    holders.incrementAndGet();
    var _ = work.whenComplete((_, _) -> holders.decrementAndGet());
    return work;
  }

  /** As {@link #hold}, for work that is so long that the cluster must keep this version too. */
  public <T> CompletableFuture<T> keep(CompletableFuture<T> work) {
    OpenSpace open = mirror.space.open;
    var _ = open.client.onLoop(() -> open.reads.keep(version(), mirror.space.timeoutMillis, work));
    return hold(work);
  }

  private <T> T holding(Function<MirrorView, T> body) {
    holders.incrementAndGet();
    try {
      return body.apply(this);
    } finally {
      holders.decrementAndGet();
    }
  }

  boolean isHeld() {
    return holders.get() > 0;
  }

  void release() {
    for (int i = 0; i < epochs.length; i++) mirror.tables[i].release(epochs[i]);
    if (!isHeld()) shared.values().removeIf(kept -> !(kept instanceof Lasting));
  }

  /** Roughly the heap that its rows which the next view has replaced take. */
  long replacedBytes() {
    long bytes = 0;
    for (MirrorTable.Epoch epoch : epochs) bytes += epoch.replacedBytes;
    return bytes;
  }

  private <T> T computeWaiting(Function<MirrorView, T> body) {
    MirrorView view = this;
    for (int restarts = 0; ; restarts++) {
      try {
        MirrorView read = view;
        return restarts == 0 ? body.apply(read) : read.pin.during(() -> read.holding(body));
      } catch (Refused e) {
        if (e.reason() != Reason.EXPIRED || restarts == MAX_RESTARTS) throw e;
        Duration timeout = Duration.ofMillis(mirror.space.timeoutMillis);
        view = Futures.await(mirror.atLeast(view.version() + 1, timeout)).waitingLike(this);
      }
    }
  }

  private KeyRows<Object> rows(int index, long key) {
    return rows(index, mirror.tables[index].key(key));
  }

  private KeyRows<Object> rows(int index, Key key) {
    KeyRows<Object> rows = mirror.tables[index].cached(key, epochs[index]);
    return rows != null && !mirror.tables[index].isHidden ? rows : miss(index, key);
  }

  private KeyRows<Object> miss(int index, Key key) {
    CompletableFuture<KeyRows<Object>> rows = fetch(index, key);
    if (!mayWait && rows.state() != Future.State.SUCCESS) throw new Miss();
    // Others wait for the same rows, and an interrupt of this reader must not cancel theirs.
    return Futures.await(limited(rows.copy()));
  }

  private <T> CompletableFuture<T> limited(CompletableFuture<T> fetch) {
    long millis = patience.toMillis();
    if (millis >= mirror.space.timeoutMillis) return fetch;
    return fetch
        .orTimeout(millis, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(failure ->
            failedFuture(
                failure instanceof TimeoutException
                    ? new Refused(
                        Reason.UNAVAILABLE,
                        "a tuple of version %d is not cached, and no replica has sent it within %d ms; retry once the nodes are back"
                            .formatted(version(), millis))
                    : failure));
  }

  private CompletableFuture<KeyRows<Object>> fetch(int index, Key key) {
    MirrorTable table = mirror.tables[index];
    return canExist(table, key)
        ? table.load(List.of(key), epochs[index], insists, mirror.space.timeoutMillis).getFirst()
        : completedFuture(new KeyRows<>(key, table.binding.codec(), version(), List.of(), null));
  }

  private static boolean canExist(MirrorTable table, Key key) {
    try {
      table.partitionOf(key);
      return table.typeId >= 0 && !table.isHidden;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
