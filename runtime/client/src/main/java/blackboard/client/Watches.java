package blackboard.client;

import blackboard.client.BlackboardException.Reason;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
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
final class Watches {

  /** How long a poll that has events waits for other partitions' events to add to them. */
  private static final long GATHER_MILLIS = 2;

  record Events(List<byte[]> tuples, Tokens.WatchCursor next) {}

  private record Bookmark(long watch, int partition, long from) {}

  private final Partitions partitions;

  /**
   * The long polls that are out. Only those that were answered are sent again for the next call.
   */
  private final Map<Bookmark, Set<Poll>> polling = new HashMap<>();

  Watches(Partitions partitions) {
    this.partitions = partitions;
  }

  CompletableFuture<Tokens.WatchCursor> start(Search search, long timeoutMillis) {
    long watch = partitions.random.nextLong();
    List<Long> zeros = Collections.nCopies(search.end() - search.first(), 0L);
    var cursor =
        new Tokens.WatchCursor(
            partitions.space, watch, search.filter().type(), search.first(), zeros);
    Function<RequestId, Request.Change> start =
        id -> new Request.StartWatch(id, watch, search.filter());
    return Futures.all(
            search.onEach(p -> partitions.change(p, start, Reply.Saved.class, timeoutMillis)))
        .thenApply(_ -> cursor)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            var _ = stop(cursor, timeoutMillis);
          }
        });
  }

  CompletableFuture<List<Reply.Saved>> stop(Tokens.WatchCursor cursor, long timeoutMillis) {
    Function<RequestId, Request.Change> stop = id -> new Request.StopWatch(id, cursor.watch());
    return Futures.all(
        bookmarks(cursor).stream()
            .map(bookmark ->
                partitions.change(bookmark.partition(), stop, Reply.Saved.class, timeoutMillis))
            .toList());
  }

  CompletableFuture<Events> poll(
      Tokens.WatchCursor cursor, long waitMillis, long timeoutMillis, ReplyRoom room) {
    var poll = new Poll(cursor, room);
    if (waitMillis > 0) {
      for (Bookmark bookmark : bookmarks(cursor)) {
        if (!polling.containsKey(bookmark)) longPoll(bookmark, poll.shareBytes(), timeoutMillis);
        Set<Poll> others = polling.computeIfAbsent(bookmark, _ -> new LinkedHashSet<>());
        others.removeIf(other -> other.result.isDone());
        others.add(poll);
      }
    }
    partitions.network.schedule(waitMillis, () -> poll.sweep(timeoutMillis));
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
    return partitions.ask(
        bookmark.partition(), request, Reply.Events.class, waitMillis, timeoutMillis);
  }

  private void longPoll(Bookmark bookmark, int mostBytes, long timeoutMillis) {
    var _ =
        ask(bookmark, mostBytes, Timings.WATCH_POLL_MILLIS, timeoutMillis)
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
                    longPoll(bookmark, mostBytes, timeoutMillis);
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

    Poll(Tokens.WatchCursor cursor, ReplyRoom room) {
      this.room = room;
      this.cursor = cursor;
    }

    /** All partitions may answer at once, and a server has room for one page. */
    int shareBytes() {
      return room.pageBytes() / (room.isBounded() ? cursor.from().size() : 1);
    }

    /** The wait is over: "nothing" takes an answer from every partition. */
    void sweep(long timeoutMillis) {
      if (result.isDone()) return;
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
      if (result.isDone() || gathered.containsKey(index)) return;
      // The cursor does not pass the events that are left out, so the next poll gets them.
      List<byte[]> fitting = new ArrayList<>();
      long before = gatheredBytes;
      for (byte[] event : events.tuples()) {
        if (room.isBounded() && gatheredBytes >= room.pageBytes()) break;
        fitting.add(event);
        gatheredBytes += event.length + ReplyRoom.TUPLE_BYTES;
      }
      if (fitting.isEmpty()) return;
      try {
        room.takeForTuples(0, gatheredBytes - before);
      } catch (BlackboardException.Refused refused) {
        result.completeExceptionally(refused);
        return;
      }
      if (gathered.isEmpty()) {
        partitions.network.schedule(cursor.from().size() == 1 ? 0 : GATHER_MILLIS, this::finish);
      }
      gathered.put(index, new Reply.Events(events.first(), fitting));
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
      result.complete(new Events(tuples, next));
    }
  }
}
