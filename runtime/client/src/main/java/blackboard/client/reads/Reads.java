package blackboard.client.reads;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.typing.ResolvedMatch;
import blackboard.wire.space.Found;
import blackboard.wire.space.KeptGoal;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Counts and scans of snapshots, and the reads that one leader can answer. On the loop thread. */
public final class Reads {
  /** How long a paged scan's snapshot is kept after its last page was read. */
  private static final long PIN_MILLIS = Timings.READER_PAUSE_MILLIS + Timings.REPIN_MILLIS;

  /** However many partitions are asked at once, each may send this much. */
  static final int LEAST_PART_BYTES = 8 << 10;

  private static final int MAX_WINDOW = 64;

  /** A scan by field is likely to need many partitions for its first page. */
  private static final int FILTERED_WINDOW = 16;

  private static final int SNAPSHOT_TRIES = 4;

  /**
   * Few pages are read ahead, and only after a small one, since a node's HTTP server does it too.
   */
  private static final int MAX_PAGES_AHEAD = 4;

  private static final int AHEAD_BYTES = 2 << 20;
  private static final long AHEAD_MILLIS = 1000;

  /** What a scan is for. */
  enum Wanted {
    MATCHES,
    TAKEABLE,
    /** Where the first takeable match is. */
    FIRST_PLACE;

    boolean isTakeable() {
      return this != MATCHES;
    }

    /** What to ask a partition for, in place of so many tuples. */
    int count(int tuples) {
      return this == FIRST_PLACE ? Request.Scan.FIRST_PLACE : tuples;
    }
  }

  /** Matches in scan order, with where to go on from. */
  public record Slice(long version, List<Found> found, Optional<Tokens.ScanCursor> next) {}

  /**
   * Some matches of one partition. If it goes on, it does so after a position or from its start.
   */
  private record Part(List<Found> found, boolean goesOn, Optional<Position> after) {}

  private record PageOrder(String template, Tokens.ScanCursor from, int most) {}

  /** When a scan last pinned its snapshot, and how many partitions its last page took. */
  private record Paging(long pinnedMillis, int span) {}

  private final Partitions partitions;
  private final Waits waits;

  /** For a read that has had to give up the version which its goal got it. */
  private final Reads withoutGoal;

  private final SharedSearches locating;
  private final Map<PageOrder, CompletableFuture<Slice>> readAhead;

  /** The scans that have lately pinned their snapshots, by holder, oldest pin first. */
  private final Map<Long, Paging> pagings;

  public Reads(Partitions partitions) {
    this.partitions = partitions;
    waits = new Waits(partitions, Optional.empty());
    withoutGoal = this;
    locating = new SharedSearches(partitions);
    readAhead = new HashMap<>();
    pagings = new LinkedHashMap<>();
  }

  private Reads(Reads shared, KeptGoal goal) {
    partitions = shared.partitions;
    waits = new Waits(partitions, Optional.of(goal));
    withoutGoal = shared.withoutGoal;
    // A search that it shared would give others too old a snapshot.
    locating = new SharedSearches(partitions);
    readAhead = shared.readAhead;
    pagings = shared.pagings;
  }

  /** These reads, where they need cover only the writes before the call that was told a goal. */
  public Reads keeping(KeptGoal goal) {
    return new Reads(this, goal);
  }

  public CompletableFuture<Reply.Version> fresh(long timeoutMillis) {
    return waits.fresh(timeoutMillis, false);
  }

  /** The same, but with {@code mayBeTheLast} no run is made that would be empty. */
  public CompletableFuture<Reply.Version> fresh(long timeoutMillis, boolean mayBeTheLast) {
    return waits.fresh(timeoutMillis, mayBeTheLast);
  }

  public CompletableFuture<Waits.End> await(long waitMillis, long timeoutMillis) {
    return waits.end(waitMillis, timeoutMillis);
  }

  /** Keeps a version at every replica of some partitions; for no time at all, lets it go. */
  public CompletableFuture<List<Reply>> pin(
      long version, long holder, int first, int end, long millis, long timeoutMillis) {
    var pin = new Request.Pin(version, holder, millis);
    return partitions.fanOutFirst(timeoutMillis, () -> send(pin, first, end, timeoutMillis));
  }

  private CompletableFuture<List<Reply>> send(
      Request.Pin pin, int first, int end, long timeoutMillis) {
    return Futures.all(
        IntStream.range(first, end)
            .mapToObj(partition -> partitions.tellReplicas(partition, pin, timeoutMillis))
            .toList());
  }

  /** Keeps a version at every partition until some work ends, on whichever thread that is. */
  public <T> CompletableFuture<T> keep(
      long version, long timeoutMillis, CompletableFuture<T> work) {
    return new Hold(version, 0, partitions.count, timeoutMillis)
        .during(
            Timings.UNPINNED_MILLIS,
            () -> work.whenCompleteAsync((_, _) -> {}, partitions.network));
  }

  /** Reads a fresh snapshot. Most reads are over so soon that they need not pin it. */
  public <T> CompletableFuture<T> onSnapshot(
      int first, int end, long timeoutMillis, LongFunction<CompletableFuture<T>> read) {
    return onSnapshot(first, end, timeoutMillis, it -> it.fresh(timeoutMillis), read);
  }

  /** The same for a read that asks so many of a search's partitions at once. */
  private <T> CompletableFuture<T> onSnapshot(
      ResolvedMatch search,
      int calls,
      long timeoutMillis,
      LongFunction<CompletableFuture<T>> read) {
    return onSnapshot(
        search.first(),
        search.end(),
        timeoutMillis,
        it -> it.freshInTurn(search, calls, timeoutMillis, () -> {}),
        read);
  }

  private CompletableFuture<Reply.Version> freshInTurn(
      ResolvedMatch search, int calls, long timeoutMillis, Runnable beginning) {
    return partitions.beforeFanOut(
        calls,
        search.sizeBytes(),
        timeoutMillis,
        () -> {
          beginning.run();
          return fresh(timeoutMillis);
        });
  }

  private <T> CompletableFuture<T> onSnapshot(
      int first,
      int end,
      long timeoutMillis,
      Function<Reads, CompletableFuture<Reply.Version>> version,
      LongFunction<CompletableFuture<T>> read) {
    BiFunction<Reads, Long, CompletableFuture<T>> afresh =
        (reads, unpinnedMillis) ->
            version
                .apply(reads)
                .thenCompose(fresh ->
                    new Hold(fresh.version(), first, end, timeoutMillis)
                        .during(unpinnedMillis, () -> read.apply(fresh.version())));
    CompletableFuture<T> result = afresh.apply(this, Timings.UNPINNED_MILLIS);
    for (int i = 1; i < SNAPSHOT_TRIES; i++) {
      result =
          result.exceptionallyCompose(failure ->
              Futures.isRefusal(failure, Reason.EXPIRED)
                  ? afresh.apply(withoutGoal, 0L)
                  : failedFuture(failure));
    }
    return result;
  }

  public CompletableFuture<Long> count(ResolvedMatch search, long timeoutMillis) {
    return onSnapshot(
            search,
            search.end() - search.first(),
            timeoutMillis,
            version -> {
              var count = new Request.Count(version, search.filter());
              return Futures.all(
                  search.onEach(
                      p -> partitions.read(p, count, Reply.Counted.class, timeoutMillis)));
            })
        .thenApply(counts -> counts.stream().mapToLong(Reply.Counted::count).sum());
  }

  public CompletableFuture<List<Found>> peek(
      int partition,
      ResolvedMatch search,
      int most,
      boolean takeable,
      long waitMillis,
      long timeoutMillis) {
    var peek = new Request.Peek(search.filter(), most, takeable, waitMillis, search.fit(), false);
    return peek(partition, peek, timeoutMillis);
  }

  /** How many matches a peek finds. No tuple travels, so every partition may be asked at once. */
  public CompletableFuture<Integer> glance(
      int partition,
      ResolvedMatch search,
      int most,
      boolean takeable,
      long waitMillis,
      long timeoutMillis) {
    var peek = new Request.Peek(search.filter(), most, takeable, waitMillis, search.fit(), true);
    return peek(partition, peek, timeoutMillis).thenApply(List::size);
  }

  private CompletableFuture<List<Found>> peek(
      int partition, Request.Peek peek, long timeoutMillis) {
    return partitions
        .ask(partition, peek, Reply.Page.class, peek.waitMillis(), timeoutMillis)
        .thenApply(Reply.Page::found);
  }

  /** One match, or none if it is certain that there is none. */
  CompletableFuture<List<Found>> one(
      ResolvedMatch search, boolean needsSnapshot, long timeoutMillis, ReplyRoom room) {
    Supplier<CompletableFuture<List<Found>>> fromSnapshot =
        () ->
            onSnapshot(
                    search,
                    widthOfScan(search),
                    timeoutMillis,
                    version ->
                        scan(
                            search, Wanted.MATCHES, start(search, version), 1, timeoutMillis, room))
                .thenApply(Slice::found);
    if (needsSnapshot || !search.inOnePartition()) return fromSnapshot.get();
    return peek(search.first(), search, 1, false, 0, timeoutMillis)
        .thenCompose(found ->
            found.isEmpty() && !search.atLeader() ? fromSnapshot.get() : completedFuture(found));
  }

  /** The partition of the first takeable match in a fresh snapshot. No tuple travels. */
  public CompletableFuture<OptionalInt> locate(ResolvedMatch search, long timeoutMillis) {
    return locating.run(
        search,
        timeoutMillis,
        (millis, beginning) -> locate(search, millis, beginning),
        CompletableFuture::completedFuture);
  }

  private CompletableFuture<OptionalInt> locate(
      ResolvedMatch search, long timeoutMillis, Runnable beginning) {
    return onSnapshot(
            search.first(),
            search.end(),
            timeoutMillis,
            it -> it.freshInTurn(search, widthOfScan(search), timeoutMillis, beginning),
            version ->
                scan(
                    search,
                    Wanted.FIRST_PLACE,
                    start(search, version),
                    1,
                    timeoutMillis,
                    ReplyRoom.uncharged(LEAST_PART_BYTES)))
        .thenApply(first -> first.next().stream().mapToInt(Tokens.ScanCursor::partition).findAny());
  }

  private static int widthOfScan(ResolvedMatch search) {
    int count = search.end() - search.first();
    return search.order().isPresent() ? count : Math.min(count, MAX_WINDOW);
  }

  /** A page of the takeable matches at one partition, in a version that the caller holds. */
  public CompletableFuture<Slice> takeable(
      ResolvedMatch search,
      long version,
      Optional<Tokens.ScanCursor> from,
      int most,
      long timeoutMillis) {
    Tokens.ScanCursor cursor = from.orElseGet(() -> start(search, version));
    return scan(search, Wanted.TAKEABLE, cursor, most, timeoutMillis, ReplyRoom.UNBOUNDED);
  }

  /** A page of a version that the caller holds. The caller has room for it already. */
  public CompletableFuture<Slice> heldPage(
      ResolvedMatch search,
      long version,
      Optional<Tokens.ScanCursor> from,
      int most,
      int mostBytes,
      long timeoutMillis) {
    Tokens.ScanCursor cursor = from.orElseGet(() -> start(search, version));
    return scan(
        search, Wanted.MATCHES, cursor, most, timeoutMillis, ReplyRoom.uncharged(mostBytes));
  }

  private CompletableFuture<Slice> scan(
      ResolvedMatch search,
      Wanted kind,
      Tokens.ScanCursor from,
      int most,
      long timeoutMillis,
      ReplyRoom room) {
    return search.order().isPresent()
        ? new MergingScan(partitions, search, kind, from, most, timeoutMillis, room).run()
        : new Scan(search, kind, from, most, timeoutMillis, room).run();
  }

  public CompletableFuture<Slice> firstPage(
      ResolvedMatch search, int most, long timeoutMillis, ReplyRoom room) {
    Supplier<CompletableFuture<Slice>> fromSnapshot =
        () ->
            onSnapshot(
                search,
                widthOfScan(search),
                timeoutMillis,
                version -> page(search, start(search, version), most, timeoutMillis, room));
    if (!search.atLeader() || room.isShortened()) return fromSnapshot.get();
    var peek = new Request.Peek(search.filter(), most + 1, false, 0, search.fit(), false);
    return partitions
        .ask(search.first(), peek, Reply.Page.class, 0, timeoutMillis)
        .thenCompose(page ->
            page.found().size() <= most && isWholeAndFits(page, room)
                ? completedFuture(charged(new Slice(-1, page.found(), Optional.empty()), room))
                : fromSnapshot.get());
  }

  private static boolean isWholeAndFits(Reply.Page peeked, ReplyRoom room) {
    long bytes = bytes(peeked.found());
    return bytes < Request.Peek.WHOLE_BYTES
        || (peeked.next().isPresent() && (peeked.found().size() == 1 || bytes <= room.pageBytes()));
  }

  static Slice charged(Slice slice, ReplyRoom room) {
    room.takeForTuples(slice.found().size(), bytes(slice.found()));
    return slice;
  }

  private Tokens.ScanCursor start(ResolvedMatch search, long version) {
    return new Tokens.ScanCursor(
        partitions.space, version, partitions.random.nextLong(), search.first(), Optional.empty());
  }

  /** Whoever asks for a second page will want a third, so it is fetched while they use theirs. */
  public CompletableFuture<Slice> nextPage(
      ResolvedMatch search, Tokens.ScanCursor from, int most, long timeoutMillis, ReplyRoom room) {
    CompletableFuture<Slice> early = readAhead.remove(new PageOrder(search.identity(), from, most));
    CompletableFuture<Slice> page =
        new Hold(from.version(), from.partition(), search.end(), timeoutMillis)
            .during(
                Timings.REPIN_MILLIS,
                () ->
                    early == null || early.isCompletedExceptionally()
                        ? partitions.fanOutFirst(
                            timeoutMillis, () -> page(search, from, most, timeoutMillis, room))
                        : early.thenApply(slice -> charged(slice, room)));
    return page.thenApply(slice -> {
      if (slice.next().isPresent()
          && readAhead.size() < MAX_PAGES_AHEAD
          && bytes(slice.found()) + (long) ReplyRoom.TUPLE_BYTES * slice.found().size()
              < AHEAD_BYTES) {
        var order = new PageOrder(search.identity(), slice.next().get(), most);
        readAhead.put(order, page(search, order.from(), most, timeoutMillis, room.forLater()));
        partitions.network.schedule(AHEAD_MILLIS, () -> readAhead.remove(order));
      }
      return slice;
    });
  }

  private CompletableFuture<Slice> page(
      ResolvedMatch search, Tokens.ScanCursor from, int most, long timeoutMillis, ReplyRoom room) {
    // One more than asked for shows whether there is a next page at all.
    CompletableFuture<Slice> page =
        search.order().isPresent()
            ? new MergingScan(partitions, search, Wanted.MATCHES, from, most, timeoutMillis, room)
                .run()
            : new Scan(search, Wanted.MATCHES, from, most + 1, timeoutMillis, room)
                .keeping(most)
                .run();
    return page.thenCompose(slice ->
        slice.next().isEmpty()
            ? completedFuture(slice)
            : keep(
                    from,
                    slice.next().get().partition() - from.partition() + 1,
                    search.end(),
                    timeoutMillis)
                .thenApply(_ -> slice));
  }

  private CompletableFuture<?> keep(
      Tokens.ScanCursor cursor, int span, int end, long timeoutMillis) {
    long now = partitions.millis();
    for (var all = pagings.values().iterator(); all.hasNext(); all.remove()) {
      if (now - all.next().pinnedMillis() < Timings.REPIN_MILLIS) break;
    }
    Paging last = pagings.get(cursor.holder());
    pagings.put(cursor.holder(), new Paging(last == null ? now : last.pinnedMillis(), span));
    if (last != null) return completedFuture(true);
    return pin(
        cursor.version(), cursor.holder(), cursor.partition(), end, PIN_MILLIS, timeoutMillis);
  }

  static long bytes(List<Found> found) {
    return found.stream().mapToLong(each -> each.bytes().length).sum();
  }

  /** Keeps a version at some partitions for as long as a read of it goes on. */
  private final class Hold {
    private final long holder = partitions.random.nextLong();
    private final long version;
    private final int first;
    private final int end;
    private final long timeoutMillis;
    private boolean pinned;
    private boolean over;

    Hold(long version, int first, int end, long timeoutMillis) {
      this.version = version;
      this.first = first;
      this.end = end;
      this.timeoutMillis = timeoutMillis;
    }

    <T> CompletableFuture<T> during(long unpinnedMillis, Supplier<CompletableFuture<T>> read) {
      if (unpinnedMillis == 0) {
        renew();
      } else {
        partitions.network.schedule(unpinnedMillis, this::renew);
      }
      return read.get()
          .whenComplete((_, _) -> {
            over = true;
            if (pinned) {
              var _ = pin(version, holder, first, end, 0, timeoutMillis);
            }
          });
    }

    private void renew() {
      if (over) return;
      var _ = partitions.fanOutFirst(timeoutMillis, this::pinUnlessOver);
      partitions.network.schedule(Timings.REPIN_MILLIS, this::renew);
    }

    /** The read itself finds out if a partition that it needs has lost the version. */
    private CompletableFuture<List<Reply>> pinUnlessOver() {
      if (over) return completedFuture(List.of());
      pinned = true;
      return send(new Request.Pin(version, holder, PIN_MILLIS), first, end, timeoutMillis);
    }
  }

  /**
   * Fills one page from the partitions in order. It reads ahead in a window that widens while
   * partitions run out, so a rare match costs a few round trips and a common one wastes little.
   */
  private final class Scan {
    private final ResolvedMatch search;
    private final Wanted kind;
    private final Tokens.ScanCursor from;
    private final int most;
    private final long timeoutMillis;
    private final ReplyRoom room;
    private final CompletableFuture<Slice> result = new CompletableFuture<>();
    private final List<Found> found = new ArrayList<>();
    private final ArrayDeque<CompletableFuture<Part>> ahead = new ArrayDeque<>();
    private final List<CompletableFuture<?>> asked = new ArrayList<>();
    private int kept;
    private int partition;
    private int window;
    private long foundBytes;
    private int lastPartition;

    Scan(
        ResolvedMatch search,
        Wanted kind,
        Tokens.ScanCursor from,
        int most,
        long timeoutMillis,
        ReplyRoom room) {
      this.room = room;
      this.search = search;
      this.kind = kind;
      this.from = from;
      this.most = most;
      this.kept = most;
      this.timeoutMillis = timeoutMillis;
      this.partition = from.partition();
      int first = search.filter().fields().isEmpty() ? 1 : FILTERED_WINDOW;
      Paging last = pagings.get(from.holder());
      // A page that ran from one partition into the next says nothing for the one after it.
      int later = last == null || last.span() <= 2 ? 1 : Math.min(last.span(), MAX_WINDOW);
      this.window = from.after().isPresent() ? later : Math.clamp(4096 / most, first, MAX_WINDOW);
    }

    Scan keeping(int count) {
      kept = count;
      return this;
    }

    CompletableFuture<Slice> run() {
      // A part that is still on its way would keep the whole page, for which nothing is charged
      // now.
      var _ = result.whenComplete((_, _) -> List.copyOf(asked).forEach(it -> it.cancel(false)));
      ahead.add(request(partition, from.after()));
      advance();
      return result;
    }

    private CompletableFuture<Part> request(int at, Optional<Position> after) {
      var part = new CompletableFuture<Part>();
      request(at, after, new ArrayList<>(), part);
      return part;
    }

    /** Where matches are rare, every partition in the window goes on without waiting its turn. */
    private void request(
        int at, Optional<Position> after, List<Found> few, CompletableFuture<Part> whole) {
      int wanted = most - found.size();
      var scan =
          new Request.Scan(
              from.version(),
              search.filter(),
              kind.isTakeable(),
              after,
              kind.count(wanted),
              partBytes(at),
              at != partition,
              search.fit());
      CompletableFuture<Reply> call = partitions.read(at, scan, Reply.class, timeoutMillis);
      asked.removeIf(CompletableFuture::isDone);
      asked.add(call);
      Futures.then(
          call,
          whole,
          reply -> {
            if (result.isDone()) return;
            if (reply instanceof Reply.TooLarge) {
              whole.complete(new Part(few, true, after));
              return;
            }
            var page = (Reply.Page) reply;
            room.take(bytes(page.found()));
            few.addAll(page.found());
            boolean rare =
                few.size() * MAX_WINDOW < wanted && bytes(few) < room.pageBytes() / MAX_WINDOW;
            if (rare && page.next().isPresent()) {
              request(at, page.next(), few, whole);
            } else {
              whole.complete(new Part(few, page.next().isPresent(), page.next()));
            }
          });
    }

    /**
     * The partition whose turn it is may fill the page. Those ahead of it share another's worth.
     */
    private int partBytes(int at) {
      if (room.equals(ReplyRoom.UNBOUNDED)) return Integer.MAX_VALUE;
      long bytes = at == partition ? room.pageBytes() - foundBytes : room.pageBytes() / window;
      return (int) Math.max(LEAST_PART_BYTES, bytes);
    }

    private void advance() {
      while (ahead.size() < window && partition + ahead.size() < search.end()) {
        ahead.add(request(partition + ahead.size(), Optional.empty()));
      }
      if (ahead.isEmpty()) {
        finish(Optional.empty());
      } else {
        Futures.then(ahead.removeFirst(), result, this::absorb);
      }
    }

    private void absorb(Part part) {
      for (Found each : part.found()) {
        if (found.size() == kept || foundBytes >= room.pageBytes()) {
          stop();
          return;
        }
        found.add(each);
        foundBytes += each.bytes().length + (room.isBounded() ? ReplyRoom.TUPLE_BYTES : 0);
        lastPartition = partition;
      }
      if (found.size() == most) {
        stop();
        return;
      }
      if (part.goesOn()) {
        ahead.addFirst(request(partition, part.after()));
      } else {
        partition++;
        window = Math.min(MAX_WINDOW, window * 2);
      }
      advance();
    }

    private void stop() {
      Optional<Position> after = Optional.of(found.getLast().position());
      var next =
          new Tokens.ScanCursor(from.space(), from.version(), from.holder(), lastPartition, after);
      finish(Optional.of(next));
    }

    private void finish(Optional<Tokens.ScanCursor> next) {
      result.complete(charged(new Slice(from.version(), found, next), room));
    }
  }
}
