package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.context.OpenSpace;
import blackboard.client.mirror.FetchLine;
import blackboard.client.mirror.Guests;
import blackboard.client.mirror.KeyRows;
import blackboard.client.mirror.Lane;
import blackboard.client.mirror.LateChanges;
import blackboard.client.mirror.Patching;
import blackboard.client.mirror.RowsByKey;
import blackboard.client.mirror.Stride;
import blackboard.client.transport.Futures;
import blackboard.client.typing.Decoding;
import blackboard.client.typing.Types;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's cache of one table. Reads take no lock; every change holds this object's.
 *
 * <p>The cache holds the newest rows of each key, marked with the versions that they are right for.
 * Rows that it has replaced hang off the {@link Epoch} in which they were last right, and epochs
 * point only to later ones, so old rows live as long as somebody holds an old view, or until {@link
 * OldViews} releases it.
 */
final class MirrorTable {
  /** In a crowded mirror, a key that changes is fetched again only if it was read this lately. */
  private static final int WARM_SECONDS = 120;

  private static final int KEYS_PER_FETCH = 1024;

  /** The name of a key takes 16 bytes, so a table's late changes take 0.4% of the bound. */
  private static final int BYTES_PER_LATE_KEY = 4096;

  private static final int LEAST_LATE_KEYS = 8192;

  /** This table at one version that has, or is about to have, a view. */
  static final class Epoch {
    final long version;

    /** The rows that its end has replaced, once it has ended and until it is released. */
    private volatile @Nullable RowsByKey replaced;

    /** The rows that were fetched too late to be right for the next. */
    private final Map<Key, KeyRows<Object>> late = new ConcurrentHashMap<>();

    private final Map<Order, CompletableFuture<KeyRows<Object>>> loading = new HashMap<>();

    /** For each partition, the keys that changed on the way to the next epoch. */
    private @Nullable List<List<Stride.Names>> changes;

    private volatile @Nullable Epoch next;

    /** Whether it has ended and no longer knows what changed after it. */
    private boolean released;

    /** Of the rows that its end replaced. It is read once the next view is published. */
    long replacedBytes;

    Epoch(long version) {
      this.version = version;
    }
  }

  /** A key to fetch: at once, or else in a lane. No reader waits in a slower lane than its own. */
  private record Order(Key key, @Nullable Lane lane) {}

  /**
   * An order, and how its rows are made.
   *
   * @param before the rows that the key had, unless they are of no use
   * @param since a version at which it had those, if patches may be sent against them; else -1
   */
  private record Wanted(
      Order order, @Nullable Patching before, long since, CompletableFuture<KeyRows<Object>> rows) {
    Key key() {
      return order.key;
    }
  }

  /** The keys that can share a request. */
  private record Batch(int partition, @Nullable Lane lane, long since) {}

  /**
   * How an epoch ends.
   *
   * @param paths one for each partition
   * @param hasGap whether pushes came too late, so that the guests which change are dropped
   * @param roomBytes for the rows that are replaced without being known to have changed
   */
  record Advance(
      List<List<Stride>> paths, boolean hasGap, AtomicLong roomBytes, long timeoutMillis) {}

  final Types.Binding binding;
  final Class<?> recordClass;

  /** Negative until this client hears of a deploy that adds the table. Until then it is empty. */
  volatile int typeId;

  /** While the program leaves the table out, it reads as empty too. Its rows are still followed. */
  volatile boolean isHidden;

  private final boolean hasIntegerKeys;
  private final int index;
  private final Mirror mirror;
  private final OpenSpace open;
  private final RowsByKey cache = new RowsByKey(0);
  private final List<LateChanges> lateChanges;

  /** For each partition, how many of its keys are cached. */
  private final AtomicIntegerArray keyCounts;

  final Guests guests = new Guests();
  private final AtomicLong weightBytes = new AtomicLong();

  /** Those whose digests are made from this table's rows. */
  final List<DigestCache> shelves = new CopyOnWriteArrayList<>();

  MirrorTable(Mirror mirror, int index, OpenSpace open, Types.Binding binding) {
    this.index = index;
    this.mirror = mirror;
    this.open = open;
    this.binding = binding;
    this.recordClass = binding.recordClass();
    this.typeId = mirror.space.deployedId(recordClass);
    Class<?> keys = binding.type().keyClass();
    this.hasIntegerKeys = keys == Long.class || keys == Integer.class;
    int partitions = open.partitions.count;
    long lateKeys = Math.max(LEAST_LATE_KEYS, mirror.maxBytes / BYTES_PER_LATE_KEY) / partitions;
    lateChanges = Stream.generate(() -> new LateChanges(lateKeys)).limit(partitions).toList();
    keyCounts = new AtomicIntegerArray(partitions);
  }

  /**
   * Java also passes a short, a byte or a char as a long, but those are stored by their digests.
   */
  Key key(long number) {
    return hasIntegerKeys ? new Key(number, 0) : narrowKey(number);
  }

  private Key narrowKey(long number) {
    Class<?> keys = binding.type().keyClass();
    if (keys == Short.class) return narrowKey(number, (short) number, (short) number);
    if (keys == Byte.class) return narrowKey(number, (byte) number, (byte) number);
    if (keys == Character.class) return narrowKey(number, (char) number, (char) number);
    return mirror.space.types().key(binding.type(), number);
  }

  /** A number that does not fit has no rows, as it has none among ints. */
  private Key narrowKey(long number, long narrowed, Object boxed) {
    return narrowed == number ? binding.type().key(boxed) : new Key(number, 0);
  }

  long weightBytes() {
    return weightBytes.get();
  }

  boolean holdsKeysOf(int partition) {
    return keyCounts.get(partition) > 0;
  }

  /** Rows that cannot be made are a miss, whose fetch says why. */
  @Nullable KeyRows<Object> cached(Key key, Epoch epoch) {
    KeyRows<Object> rows = held(key, epoch);
    if (rows == null || !rows.make(binding.codec())) return null;
    if (!rows.wasRead) rows.wasRead = true;
    return rows;
  }

  boolean holds(Key key, Epoch epoch) {
    return held(key, epoch) != null;
  }

  private @Nullable KeyRows<Object> held(Key key, Epoch epoch) {
    KeyRows<Object> rows = cache.get(key);
    if (rows == null) return replaced(key, epoch);
    int now = mirror.second;
    if (rows.usedSecond != now) rows.usedSecond = now;
    return rows.covers(epoch.version) ? rows : replaced(key, epoch);
  }

  private static @Nullable KeyRows<Object> replaced(Key key, Epoch epoch) {
    for (Epoch at = epoch; at != null; at = at.next) {
      RowsByKey replaced = at.replaced;
      KeyRows<Object> rows = replaced == null ? null : replaced.get(key);
      if (rows == null || !rows.covers(epoch.version)) rows = at.late.get(key);
      if (rows != null && rows.covers(epoch.version)) return rows;
    }
    return null;
  }

  /** Fetches keys that were missed. A key that is already on its way is not asked for again. */
  List<CompletableFuture<KeyRows<Object>>> load(
      List<Key> keys, Epoch epoch, boolean insists, long timeoutMillis) {
    List<CompletableFuture<KeyRows<Object>>> results = new ArrayList<>();
    List<Wanted> wanted = new ArrayList<>();
    synchronized (this) {
      for (Key key : keys) {
        KeyRows<Object> arrived = cached(key, epoch);
        if (arrived != null) {
          results.add(completedFuture(arrived));
        } else {
          var order = new Order(key, mirror.laneOf(recordClass, key, insists));
          results.add(wantMissed(order, epoch, wanted));
        }
      }
    }
    fetch(wanted, epoch, timeoutMillis);
    return results;
  }

  /** Rows that change in every version may always arrive outdated, but can then be patched. */
  private CompletableFuture<KeyRows<Object>> wantMissed(
      Order order, Epoch epoch, List<Wanted> wanted) {
    KeyRows<Object> outdated = cache.get(order.key);
    if (outdated == null || outdated.throughVersion >= epoch.version) {
      return want(order, null, -1, epoch, wanted);
    }
    long since = outdated.takesPatches() ? outdated.throughVersion : -1;
    return want(order, Patching.of(List.of(), order.key, outdated), since, epoch, wanted);
  }

  private CompletableFuture<KeyRows<Object>> want(
      Order order, @Nullable Patching before, long since, Epoch epoch, List<Wanted> wanted) {
    return epoch.loading.computeIfAbsent(
        order,
        _ -> {
          wanted.add(new Wanted(order, before, since, new CompletableFuture<>()));
          return wanted.getLast().rows();
        });
  }

  /**
   * Makes, ahead of need, the rows that a path from a version leads to for the cached keys. Those
   * that may never be read are left to their first reader.
   */
  void prepare(long since, List<Stride> path) {
    if (changesNothing(path)) return;
    List<Stride.Part> parts = parts(path);
    boolean hasRoom = mirror.hasRoomForPatches();
    boolean isPassing = mirror.knowsOfLaterThan(path.getLast().version);
    for (int i = 0; i < parts.size(); i++) {
      if (path.get(i).prepared) continue;
      Stride.Names names = parts.get(i).names;
      for (int k = 0; k < names.count(); k++) {
        Key key = names.key(k);
        KeyRows<Object> rows = cache.get(key);
        if (rows != null && isWarm(rows)) {
          KeyRows<Object> first = rows.covers(since) ? rows : null;
          boolean mayWait = hasRoom && (isPassing || !rows.wasRead);
          var _ = Patching.along(parts, key, first, binding.codec(), mayWait);
        }
      }
    }
  }

  /** True of most tables in most partitions, of which a step may have thousands of pairs. */
  private boolean changesNothing(List<Stride> path) {
    for (int i = 0; i < path.size(); i++) {
      if (!path.get(i).table(index).names.isEmpty()) return false;
    }
    return true;
  }

  private List<Stride.Part> parts(List<Stride> path) {
    if (path.size() == 1) return List.of(path.getFirst().table(index));
    List<Stride.Part> parts = new ArrayList<>(path.size());
    for (Stride stride : path) parts.add(stride.table(index));
    return parts;
  }

  private boolean isWarm(KeyRows<Object> rows) {
    return mirror.second - rows.usedSecond <= WARM_SECONDS || !mirror.isCrowded();
  }

  /**
   * Ends an epoch, by one path for each partition. It replaces the rows that have changed, and
   * starts to fetch the warm ones that the paths do not give.
   */
  CompletableFuture<Boolean> advance(Epoch old, Epoch next, Advance how) {
    List<List<Stride.Part>> parts = new ArrayList<>(how.paths.size());
    List<List<Stride.Names>> names = new ArrayList<>(how.paths.size());
    for (List<Stride> path : how.paths) {
      List<Stride.Part> own = changesNothing(path) ? List.of() : parts(path);
      parts.add(own);
      names.add(own.isEmpty() ? List.of() : own.stream().map(part -> part.names).toList());
    }
    List<Wanted> wanted = new ArrayList<>();
    synchronized (this) {
      List<List<KeyRows<Object>>> changed = changedRows(parts);
      old.replaced = new RowsByKey(changed.stream().mapToInt(List::size).sum());
      old.changes = names;
      old.next = next;
      for (int partition = 0; partition < parts.size(); partition++) {
        lateChanges.get(partition).follow(old.version, how.paths.get(partition), index);
        for (KeyRows<Object> rows : changed.get(partition)) {
          replace(rows, parts.get(partition), old, next, how, wanted);
        }
      }
    }
    fetch(wanted, next, how.timeoutMillis);
    return Futures.ended(wanted.stream().map(Wanted::rows).toList());
  }

  private void replace(
      KeyRows<Object> rows,
      List<Stride.Part> path,
      Epoch old,
      Epoch next,
      Advance how,
      List<Wanted> wanted) {
    Key key = rows.key();
    KeyRows<Object> current = rows.covers(old.version) ? rows : null;
    unfollow(rows);
    if (current != null) leave(current, old, path.getLast(), how);
    if (!isWarm(rows) || (how.hasGap && guests.contains(key))) {
      evict(key);
      return;
    }
    KeyRows<Object> made = Patching.along(path, key, current, binding.codec(), false);
    if (made != null) {
      put(made, rows);
    } else if (!mirror.refetches(recordClass, key)) {
      evict(key);
    } else if (!guests.contains(key)) {
      var order = new Order(key, how.hasGap ? Lane.CATCHING_UP : null);
      wantAgain(order, current, path, old.version, next, wanted);
    }
  }

  /** When all rows are fetched again, the heap may have no room for the old ones beside them. */
  private static void leave(KeyRows<Object> rows, Epoch old, Stride.Part last, Advance how) {
    rows.throughVersion = old.version;
    if (!last.differing.isUnknown() || how.roomBytes.addAndGet(-rows.weightBytes) >= 0) {
      Objects.requireNonNull(old.replaced).put(rows);
      old.replacedBytes += rows.weightBytes;
    }
  }

  /** Asks for patches since the latest version at which both the mirror and a replica have rows. */
  private void wantAgain(
      Order order,
      @Nullable KeyRows<Object> current,
      List<Stride.Part> path,
      long shown,
      Epoch next,
      List<Wanted> wanted) {
    Stride.Part last = path.getLast();
    Patching before = null;
    long since = last.since;
    if (since >= 0 && !last.names.isUnknown()) {
      before = Patching.of(path.subList(0, path.size() - 1), order.key, current);
    }
    // Rows that may not have changed at all are fetched as if for the first time.
    if (before == null && !last.differing.isUnknown()) {
      before = Patching.of(List.of(), order.key, current);
      if (current == null || !current.covers(since)) since = shown;
    }
    var _ = want(order, before, before != null && before.takesPatches() ? since : -1, next, wanted);
  }

  /** For each partition, the cached rows that its path may have changed, once each. */
  private List<List<KeyRows<Object>>> changedRows(List<List<Stride.Part>> paths) {
    List<List<KeyRows<Object>>> changed = new ArrayList<>();
    var unknown = new BitSet();
    for (List<Stride.Part> path : paths) {
      if (path.isEmpty()) {
        changed.add(List.of());
        continue;
      }
      Collection<KeyRows<Object>> rows =
          path.size() == 1 ? new ArrayList<>() : new LinkedHashSet<>();
      if (path.stream().anyMatch(part -> part.names.isUnknown())) {
        unknown.set(changed.size(), holdsKeysOf(changed.size()));
      } else {
        for (Stride.Part part : path) {
          for (int k = 0; k < part.names.count(); k++) {
            KeyRows<Object> cached = cache.get(part.names.key(k));
            if (cached != null) rows.add(cached);
          }
        }
      }
      changed.add(new ArrayList<>(rows));
    }
    for (KeyRows<Object> rows : unknown.isEmpty() ? List.<KeyRows<Object>>of() : cache.values()) {
      int partition = partitionOf(rows.key());
      if (unknown.get(partition) && !isAsAtAnchor(rows, paths.get(partition).getLast())) {
        changed.get(partition).add(rows);
      }
    }
    return changed;
  }

  private static boolean isAsAtAnchor(KeyRows<Object> rows, Stride.Part gap) {
    return gap.names.isUnknown()
        && rows.followed
        && rows.covers(gap.since)
        && !gap.differing.mayInclude(rows.key());
  }

  private boolean differs(List<List<Stride.Names>> changes, Key key) {
    return changes.get(partitionOf(key)).stream().anyMatch(names -> names.mayInclude(key));
  }

  int partitionOf(Key key) {
    return binding.type().partitionOf(key, open.partitions.count);
  }

  private void fetch(List<Wanted> wanted, Epoch epoch, long timeoutMillis) {
    Map<Batch, List<Wanted>> batches = new LinkedHashMap<>();
    for (Wanted one : wanted) {
      var batch = new Batch(partitionOf(one.key()), one.order.lane, one.since);
      batches.computeIfAbsent(batch, _ -> new ArrayList<>()).add(one);
    }
    batches.forEach((batch, all) -> {
      if (batch.lane == null) {
        var _ = send(batch, all, epoch, timeoutMillis);
      } else {
        queue(mirror.line(batch.lane), batch, all, epoch, timeoutMillis);
      }
    });
  }

  private void queue(FetchLine line, Batch batch, List<Wanted> all, Epoch epoch, long millis) {
    CompletableFuture<Boolean> unlessClosed =
        open.client.onLoop(() -> {
          line.add(
              epoch.version,
              all,
              millis,
              some -> send(batch, some, epoch, millis),
              (rest, why) -> fail(rest, epoch, why));
          return Futures.ended(all.stream().map(Wanted::rows).toList());
        });
    Futures.when(unlessClosed, _ -> {}, why -> fail(all, epoch, why));
  }

  /** Gives the bytes that came. */
  private CompletableFuture<Long> send(Batch batch, List<Wanted> some, Epoch epoch, long millis) {
    mirror.following().subscription(batch.partition).need();
    return new Fetching(batch, epoch, millis).page(some, new ArrayList<>(), Long.MIN_VALUE);
  }

  private final class Fetching {
    private final Batch batch;
    private final Epoch epoch;
    private final long timeoutMillis;

    Fetching(Batch batch, Epoch epoch, long timeoutMillis) {
      this.batch = batch;
      this.epoch = epoch;
      this.timeoutMillis = timeoutMillis;
    }

    /** {@code begun} has the first key's rows before {@code fromRow}, and gets the others. */
    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is unwrapped at once.
    CompletableFuture<Long> page(List<Wanted> wanted, List<Reply.Row> begun, long fromRow) {
      List<Key> keys = wanted.stream().limit(KEYS_PER_FETCH).map(Wanted::key).toList();
      long sameFrom = lateChanges.get(batch.partition).sameFrom(epoch.version, keys);
      int mostBytes = batch.lane == null ? Integer.MAX_VALUE : Request.Fetch.CAN_WAIT;
      var request =
          new Request.Fetch(epoch.version, sameFrom, batch.since, typeId, keys, fromRow, mostBytes);
      return open.client
          .onLoop(() -> read(request))
          .thenApplyAsync(reply -> takeIn(reply, wanted, begun), open.client.background)
          .whenComplete((_, failure) -> {
            if (failure != null) fail(wanted, epoch, blamingTheLine(Futures.cause(failure)));
          })
          .thenCompose(Function.identity());
    }

    private CompletableFuture<Reply.Fetched> read(Request.Fetch request) {
      boolean isOfGap = batch.since >= 0 && batch.lane == Lane.CATCHING_UP;
      return open.partitions.readAt(
          isOfGap ? mirror.following().bridger(batch.partition) : null,
          batch.partition,
          request,
          Reply.Fetched.class,
          timeoutMillis);
    }

    private CompletableFuture<Long> takeIn(
        Reply.Fetched reply, List<Wanted> wanted, List<Reply.Row> begun) {
      long bytes =
          reply.keys().stream().flatMap(List::stream).mapToLong(row -> row.bytes().length).sum();
      var whole = new ArrayList<>(reply.keys());
      begun.addAll(whole.getFirst());
      whole.set(0, begun);
      List<Reply.Row> part = reply.rest().isEmpty() ? List.of() : whole.removeLast();
      CompletableFuture<Long> rest =
          whole.size() == wanted.size()
              ? completedFuture(0L)
              : page(
                  wanted.subList(whole.size(), wanted.size()),
                  whole.isEmpty() ? begun : new ArrayList<>(part),
                  reply.rest().map(Reply.NextRow::row).orElse(Long.MIN_VALUE));
      absorb(wanted, whole, epoch);
      return rest.thenApply(more -> bytes + more);
    }

    /** A reader whose version has expired begins again, which would only make the line longer. */
    private Throwable blamingTheLine(Throwable failure) {
      return batch.lane == Lane.SPARE
              && mirror.line(Lane.SPARE).isCrowded()
              && Futures.isRefusal(failure, Reason.EXPIRED)
          ? FetchLine.tooMany()
          : failure;
    }
  }

  private void fail(List<Wanted> wanted, Epoch epoch, Throwable why) {
    synchronized (this) {
      wanted.forEach(each -> epoch.loading.remove(each.order(), each.rows()));
    }
    wanted.forEach(each -> each.rows().completeExceptionally(why));
  }

  private void absorb(List<Wanted> wanted, List<List<Reply.Row>> fetched, Epoch epoch) {
    List<Wanted> sound = new ArrayList<>();
    List<KeyRows<Object>> made = new ArrayList<>();
    for (int i = 0; i < fetched.size(); i++) {
      Wanted one = wanted.get(i);
      try {
        Patching before = one.before();
        made.add(
            before == null
                ? new KeyRows<>(one.key(), binding.codec(), epoch.version, fetched.get(i), null)
                : before.followedBy(epoch.version, fetched.get(i), binding.codec()));
        sound.add(one);
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        fail(List.of(one), epoch, new Refused(Reason.INVALID, Decoding.refusal(binding, e)));
      }
    }
    synchronized (this) {
      for (int i = 0; i < made.size(); i++) install(sound.get(i), made.get(i), epoch);
    }
    for (int i = 0; i < made.size(); i++) sound.get(i).rows().complete(made.get(i));
    mirror.keepWithinBound();
  }

  /**
   * The mirror may have moved on while the rows were on their way; the epochs since say how far
   * they hold.
   */
  private void install(Wanted wanted, KeyRows<Object> rows, Epoch epoch) {
    Key key = wanted.key();
    epoch.loading.remove(wanted.order());
    Epoch last = epoch;
    while (last.changes != null && !differs(last.changes, key))
      last = Objects.requireNonNull(last.next);
    KeyRows<Object> held = cache.get(key);
    if (last.changes != null || last.released) {
      rows.throughVersion = last.version;
      last.late.put(key, rows);
      mirror.lateRows.added(last.late, key, rows.weightBytes);
      // Outdated rows still mark the key as one to keep warm, but must not displace newer ones.
      if (held != null && held.throughVersion >= rows.throughVersion) return;
    }
    put(rows, held);
  }

  /** Drops what an ended epoch holds. What its view reads later stays only as long as the view. */
  synchronized void release(Epoch epoch) {
    epoch.released = true;
    epoch.changes = null;
    epoch.next = null;
    epoch.replaced = null;
    epoch.late.clear();
  }

  private void put(KeyRows<Object> rows, @Nullable KeyRows<Object> held) {
    rows.usedSecond = held == null ? mirror.second : held.usedSecond;
    if (held == null) noteHolding(rows.key(), true);
    if (held == null
        ? mirror.isGuest(binding.recordClass(), rows.key())
        : guests.contains(rows.key())) {
      guests.put(rows.key(), rows.weightBytes);
    }
    if (held != null) unfollow(held);
    rows.followed = rows.throughVersion == Long.MAX_VALUE;
    cache.put(rows);
    weightBytes.addAndGet(rows.weightBytes - (held == null ? 0 : held.weightBytes));
  }

  synchronized void evict(long[] keys) {
    for (long key : keys) evict(key(key));
  }

  private void evict(Key key) {
    KeyRows<Object> rows = cache.remove(key);
    if (rows == null) return;
    unfollow(rows);
    weightBytes.addAndGet(-rows.weightBytes);
    guests.remove(key);
    noteHolding(key, false);
  }

  private void unfollow(KeyRows<Object> rows) {
    if (!rows.followed) return;
    rows.followed = false;
    for (DigestCache shelf : shelves) shelf.forget(rows.key().high());
  }

  /** Evicts guests last read in or before a second, oldest first, until so few bytes are left. */
  synchronized void dismissGuests(int second, long leftBytes) {
    for (Key key : guests.keys()) {
      if (guests.bytes() <= leftBytes) break;
      KeyRows<Object> rows = cache.get(key);
      if (rows != null && rows.usedSecond <= second) evict(key);
    }
  }

  private void noteHolding(Key key, boolean holds) {
    int partition = partitionOf(key);
    keyCounts.addAndGet(partition, holds ? 1 : -1);
    mirror.following().subscription(partition).note(index, key.high(), holds);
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
