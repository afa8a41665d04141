package blackboard.client.reads;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.transport.Deadlines;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.typing.ResolvedMatch;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Watches. Each partition logs and numbers its own events, and a cursor holds the next number for
 * each, so whoever has the cursor can go on with no gap or repeat. On the loop thread.
 */
public final class Watches {

  /** How long a poll that has events waits for other partitions' events to add to them. */
  private static final long GATHER_MILLIS = 2;

  /**
   * It also waits for those that it has asked to answer at once, unless none has for this long. An
   * answer that comes after its poll has ended is lost, and the same one would be late each time.
   */
  private static final long PATIENCE_MILLIS = 1000;

  private static final long ASK_AGAIN_MILLIS = 1000;

  public record Events(List<byte[]> tuples, Tokens.WatchCursor next) {}

  private record Bookmark(long watch, int partition, long from) {}

  private final Partitions partitions;
  private final Deadlines deadlines;

  /**
   * The long polls that are out. Only those that were answered are sent again for the next call.
   */
  private final Map<Bookmark, Set<Poll>> polling = new HashMap<>();

  /** The partitions that have outlasted a poll's patience, and not answered since. */
  private final BitSet silent = new BitSet();

  public Watches(Partitions partitions) {
    this.partitions = partitions;
    deadlines = new Deadlines(partitions.network);
  }

  public CompletableFuture<Tokens.WatchCursor> start(ResolvedMatch search, long timeoutMillis) {
    long watch = partitions.random.nextLong();
    List<Long> zeros = Collections.nCopies(search.end() - search.first(), 0L);
    var cursor =
        new Tokens.WatchCursor(
            partitions.space, watch, search.filter().type(), search.first(), zeros);
    Function<RequestId, Request.Change> start =
        id -> new Request.StartWatch(id, watch, search.filter());
    return partitions.fanOutChanges(
        zeros.size(),
        search.sizeBytes(),
        timeoutMillis,
        () ->
            Futures.all(
                    search.onEach(
                        p -> partitions.change(p, start, Reply.Saved.class, timeoutMillis)))
                .thenApply(_ -> cursor)
                .whenComplete((_, failure) -> {
                  if (failure != null) {
                    var _ = stop(cursor, timeoutMillis);
                  }
                }));
  }

  public CompletableFuture<List<Reply.Saved>> stop(Tokens.WatchCursor cursor, long timeoutMillis) {
    Function<RequestId, Request.Change> stop = id -> new Request.StopWatch(id, cursor.watch());
    return partitions.fanOutChanges(
        cursor.from().size(),
        0,
        Timings.RETRY_CHANGE_MILLIS,
        () ->
            Futures.all(
                bookmarks(cursor).stream()
                    .map(bookmark ->
                        partitions.change(
                            bookmark.partition(), stop, Reply.Saved.class, timeoutMillis))
                    .toList()));
  }

  public CompletableFuture<Events> poll(
      Tokens.WatchCursor cursor, long waitMillis, long timeoutMillis, ReplyRoom room) {
    var result = new CompletableFuture<Events>();
    pollUntil(cursor, partitions.millis() + waitMillis, timeoutMillis, room, result);
    return result;
  }

  /** Without memory for long polls, it asks from time to time. */
  private void pollUntil(
      Tokens.WatchCursor cursor,
      long endMillis,
      long timeoutMillis,
      ReplyRoom room,
      CompletableFuture<Events> result) {
    if (result.isDone()) return;
    Futures.pipe(
        partitions.fanOut(
            cursor.from().size(),
            timeoutMillis,
            () -> {
              long leftMillis = Math.max(0, endMillis - partitions.millis());
              if (leftMillis == 0 || partitions.mayWaitAt(cursor.from().size())) {
                return Futures.until(result, pollNow(cursor, leftMillis, timeoutMillis, room));
              }
              return pollNow(cursor, 0, timeoutMillis, room)
                  .thenCompose(events -> {
                    if (!events.tuples().isEmpty())
                      return CompletableFuture.completedFuture(events);
                    partitions.network.schedule(
                        Math.min(leftMillis, ASK_AGAIN_MILLIS),
                        () -> pollUntil(cursor, endMillis, timeoutMillis, room, result));
                    return result;
                  });
            }),
        result);
  }

  private CompletableFuture<Events> pollNow(
      Tokens.WatchCursor cursor, long waitMillis, long timeoutMillis, ReplyRoom room) {
    var poll = new Poll(cursor, room);
    if (waitMillis > 0) {
      for (Bookmark bookmark : bookmarks(cursor)) {
        if (!polling.containsKey(bookmark)) {
          poll.expect(bookmark);
          longPoll(bookmark, poll.shareBytes(), 0, timeoutMillis);
        }
        Set<Poll> others = polling.computeIfAbsent(bookmark, _ -> new LinkedHashSet<>());
        others.removeIf(other -> other.result.isDone());
        others.add(poll);
      }
    }
    deadlines.limit(poll.result, waitMillis, () -> poll.sweep(timeoutMillis));
    return poll.result;
  }

  private static List<Bookmark> bookmarks(Tokens.WatchCursor cursor) {
    return IntStream.range(0, cursor.from().size())
        .mapToObj(i -> new Bookmark(cursor.watch(), cursor.first() + i, cursor.from().get(i)))
        .toList();
  }

  private CompletableFuture<Reply.Events> ask(
      Bookmark bookmark, int mostBytes, long waitMillis, long timeoutMillis) {
    var request = new Request.PollWatch(bookmark.watch(), bookmark.from(), waitMillis, mostBytes);
    return partitions
        .ask(bookmark.partition(), request, Reply.Events.class, waitMillis, timeoutMillis)
        .thenApply(events -> {
          silent.clear(bookmark.partition());
          return events;
        });
  }

  private void longPoll(Bookmark bookmark, int mostBytes, long waitMillis, long timeoutMillis) {
    var _ =
        ask(bookmark, mostBytes, waitMillis, timeoutMillis)
            .whenCompleteAsync(
                (events, failure) -> {
                  Set<Poll> polls = Objects.requireNonNull(polling.remove(bookmark));
                  polls.removeIf(poll -> poll.result.isDone());
                  // Each poll meets an outage itself, once its own wait is over.
                  if (failure != null && !Futures.isRefusal(failure, Reason.UNAVAILABLE)) {
                    polls.forEach(
                        poll -> poll.result.completeExceptionally(Futures.cause(failure)));
                  } else if (failure == null && !events.tuples().isEmpty()) {
                    polls.forEach(poll -> poll.add(bookmark, events));
                  } else if (!polls.isEmpty()) {
                    polling.put(bookmark, polls);
                    longPoll(bookmark, mostBytes, Timings.WATCH_POLL_MILLIS, timeoutMillis);
                    List.copyOf(polls).forEach(poll -> poll.heard(bookmark));
                  }
                },
                partitions.network);
  }

  private final class Poll {
    private final Tokens.WatchCursor cursor;
    private final CompletableFuture<Events> result = new CompletableFuture<>();
    private final Map<Integer, Reply.Events> gathered = new TreeMap<>();

    private final ReplyRoom room;
    private long gatheredBytes;
    private long chargedBytes;

    /** The partitions that were asked to answer at once, and have not. */
    private final BitSet expected = new BitSet();

    private long heardNanos;
    private boolean gathering = true;
    private int offers;

    Poll(Tokens.WatchCursor cursor, ReplyRoom room) {
      this.room = room;
      this.cursor = cursor;
    }

    /** All partitions may answer at once, and a server has room for one page. */
    int shareBytes() {
      return Math.max(1, room.pageBytes() / (room.isBounded() ? cursor.from().size() : 1));
    }

    void expect(Bookmark bookmark) {
      if (!silent.get(bookmark.partition())) expected.set(bookmark.partition());
    }

    void heard(Bookmark bookmark) {
      expected.clear(bookmark.partition());
      heardNanos = partitions.network.nanos();
      if (!gathering && expected.isEmpty()) finish();
    }

    /** The wait is over: "nothing" takes an answer from every partition. */
    void sweep(long timeoutMillis) {
      if (result.isDone() || !gathered.isEmpty()) return;
      bookmarks(cursor).forEach(this::expect);
      List<CompletableFuture<Void>> answers =
          bookmarks(cursor).stream()
              .map(bookmark ->
                  ask(bookmark, shareBytes(), 0, timeoutMillis)
                      .thenAccept(events -> add(bookmark, events)))
              .toList();
      Futures.then(Futures.all(answers), result, _ -> finish());
    }

    void add(Bookmark bookmark, Reply.Events events) {
      int index = bookmark.partition() - cursor.first();
      if (result.isDone()) return;
      if (!events.tuples().isEmpty() && !gathered.containsKey(index) && makeRoom()) {
        keep(index, new Reply.Events(events.first(), share(events.tuples()), events.revision()));
      }
      heard(bookmark);
    }

    /** The cursor does not pass the events that are left out, so the next poll gets them. */
    private List<byte[]> share(List<byte[]> events) {
      if (!room.isBounded()) return events;
      int count = 0;
      long bytes = 0;
      do {
        bytes += bytes(events.get(count++));
      } while (count < events.size() && bytes + bytes(events.get(count)) <= shareBytes());
      return List.copyOf(events.subList(0, count));
    }

    private static long bytes(byte[] event) {
      return (long) event.length + ReplyRoom.TUPLE_BYTES;
    }

    private static long bytes(Reply.Events events) {
      return events.tuples().stream().mapToLong(Poll::bytes).sum();
    }

    /** If large events have filled the page, a late answer has as good a chance as the others. */
    private boolean makeRoom() {
      offers++;
      if (!room.isBounded() || gatheredBytes < room.pageBytes()) return true;
      if (partitions.random.nextInt(offers) >= gathered.size()) return false;
      while (gatheredBytes >= room.pageBytes()) {
        int loser = List.copyOf(gathered.keySet()).get(partitions.random.nextInt(gathered.size()));
        gatheredBytes -= bytes(Objects.requireNonNull(gathered.remove(loser)));
      }
      return true;
    }

    private void keep(int index, Reply.Events events) {
      gatheredBytes += bytes(events);
      try {
        room.takeForTuples(0, Math.max(0, gatheredBytes - chargedBytes));
      } catch (BlackboardException.Refused refused) {
        result.completeExceptionally(refused);
        return;
      }
      if (chargedBytes == 0) {
        partitions.network.schedule(cursor.from().size() == 1 ? 0 : GATHER_MILLIS, this::endSoon);
      }
      chargedBytes = Math.max(chargedBytes, gatheredBytes);
      gathered.put(index, events);
    }

    private void endSoon() {
      gathering = false;
      if (result.isDone()) return;
      long leftMillis =
          PATIENCE_MILLIS - NANOSECONDS.toMillis(partitions.network.nanos() - heardNanos);
      if (expected.isEmpty() || leftMillis <= 0) {
        silent.or(expected);
        finish();
      } else {
        partitions.network.schedule(leftMillis, this::endSoon);
      }
    }

    private void finish() {
      if (result.isDone()) return;
      List<Long> from = new ArrayList<>(cursor.from());
      List<byte[]> tuples = new ArrayList<>();
      gathered.forEach((index, events) -> {
        from.set(index, events.first() + events.tuples().size());
        tuples.addAll(events.tuples());
      });
      var next =
          new Tokens.WatchCursor(
              cursor.space(), cursor.watch(), cursor.type(), cursor.first(), from);
      // Timers hold this poll for a while yet.
      gathered.clear();
      result.complete(new Events(tuples, next));
    }
  }
}
