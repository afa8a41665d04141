package blackboard.client.reads;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.typing.ResolvedMatch;
import blackboard.program.Ordering;
import blackboard.wire.space.Found;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/**
 * Fills one page of a search with an order, by merging the partitions' own pages. Each is first
 * asked for somewhat more than its share, and again only if that runs out. Of a tuple that is
 * larger than the share only the mark comes, until its turn on the page. On the loop thread.
 */
final class MergingScan {
  private static final int SPARE_TUPLES = 8;

  /** One partition's matches that have come and are not on the page yet. */
  private static final class Source {
    final int partition;
    final ArrayDeque<Found> waiting = new ArrayDeque<>();
    Optional<Position> after;
    int askedTuples;

    Source(int partition, Optional<Position> after) {
      this.partition = partition;
      this.after = after;
    }
  }

  /** If it is bare, its source goes on from before it. */
  private record Head(Position mark, Found tuple, boolean isBare, Source source) {}

  private final Partitions partitions;
  private final ResolvedMatch search;
  private final Ordering order;
  private final Reads.Wanted kind;
  private final Tokens.ScanCursor from;
  private final int most;
  private final long timeoutMillis;
  private final ReplyRoom room;
  private final CompletableFuture<Reads.Slice> result = new CompletableFuture<>();
  private final PriorityQueue<Head> heads;
  private final List<Head> page = new ArrayList<>();
  private long pageBytes;

  MergingScan(
      Partitions partitions,
      ResolvedMatch search,
      Reads.Wanted kind,
      Tokens.ScanCursor from,
      int most,
      long timeoutMillis,
      ReplyRoom room) {
    this.partitions = partitions;
    this.search = from.after().map(search::goingOnFrom).orElse(search);
    this.kind = kind;
    this.from = from;
    this.most = most;
    this.timeoutMillis = timeoutMillis;
    this.room = room;
    order = this.search.order().orElseThrow();
    heads = new PriorityQueue<>(Comparator.comparing(Head::mark, order));
  }

  /** A full page of takeable tuples always has a cursor, which names the last one's partition. */
  CompletableFuture<Reads.Slice> run() {
    Futures.then(
        Futures.all(
            search.onEach(partition -> {
              var source = new Source(partition, from.after());
              return kind == Reads.Wanted.FIRST_PLACE ? findMark(source) : refill(source, false);
            })),
        result,
        _ -> merge());
    return result;
  }

  /** Unless the partition has the page's next tuple, it sends none that is over its share. */
  private CompletableFuture<Boolean> refill(Source source, boolean isNext) {
    int count = search.end() - search.first();
    int share = Math.max(2 * most / count + SPARE_TUPLES, 4 * source.askedTuples);
    // One more than the page lacks shows whether there is a next page.
    source.askedTuples = Math.min(share, most - page.size() + 1);
    return ask(source, source.askedTuples, !isNext && count > 1)
        .thenCompose(answer -> {
          if (result.isDone()) return completedFuture(false);
          if (!(answer instanceof Reply.Page reply)) return findMark(source);
          room.take(Reads.bytes(reply.found()));
          source.waiting.addAll(reply.found());
          source.after = reply.next();
          return offerNext(source) ? completedFuture(true) : refill(source, false);
        });
  }

  private CompletableFuture<Boolean> findMark(Source source) {
    return ask(source, Request.Scan.FIRST_PLACE, false)
        .thenApply(Reply.Page.class::cast)
        .thenCompose(reply -> {
          if (result.isDone()) return completedFuture(false);
          if (reply.found().isEmpty()) {
            source.after = reply.next();
            return reply.next().isEmpty() ? completedFuture(true) : findMark(source);
          }
          Found first = reply.found().getFirst();
          Position mark =
              reply.next().orElseGet(() -> order.markOf(first.position(), first.bytes()));
          return completedFuture(
              heads.add(new Head(mark, new Found(first.position(), new byte[0]), true, source)));
        });
  }

  private CompletableFuture<Reply> ask(Source source, int tuples, boolean ahead) {
    int mostBytes =
        Math.max(Reads.LEAST_PART_BYTES, room.pageBytes() / (search.end() - search.first()));
    var scan =
        new Request.Scan(
            from.version(),
            search.filter(),
            kind.isTakeable(),
            source.after,
            tuples,
            mostBytes,
            ahead,
            search.fit());
    return partitions.read(source.partition, scan, Reply.class, timeoutMillis);
  }

  /** Returns false if the partition must be asked what its next match is. */
  private boolean offerNext(Source source) {
    Found next = source.waiting.poll();
    if (next == null) return source.after.isEmpty();
    return heads.add(new Head(order.markOf(next.position(), next.bytes()), next, false, source));
  }

  private void merge() {
    while (!heads.isEmpty() && page.size() < most && pageBytes < room.pageBytes()) {
      Head first = heads.remove();
      if (first.isBare && kind != Reads.Wanted.FIRST_PLACE) {
        Futures.then(refill(first.source, true), result, _ -> merge());
        return;
      }
      page.add(first);
      pageBytes += first.tuple.bytes().length + (room.isBounded() ? ReplyRoom.TUPLE_BYTES : 0);
      if (!first.isBare && !offerNext(first.source)) {
        Futures.then(refill(first.source, false), result, _ -> merge());
        return;
      }
    }
    boolean goesOn = !heads.isEmpty() || (kind.isTakeable() && page.size() == most);
    var slice =
        new Reads.Slice(
            from.version(),
            page.stream().map(Head::tuple).toList(),
            goesOn ? Optional.of(cursorAfter(page.getLast())) : Optional.empty());
    result.complete(Reads.charged(slice, room));
  }

  private Tokens.ScanCursor cursorAfter(Head last) {
    int partition = kind.isTakeable() ? last.source.partition : search.first();
    return new Tokens.ScanCursor(
        from.space(), from.version(), from.holder(), partition, Optional.of(last.mark));
  }
}
