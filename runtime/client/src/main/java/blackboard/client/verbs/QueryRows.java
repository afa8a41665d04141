package blackboard.client.verbs;

import blackboard.api.Bag;
import blackboard.api.Index;
import blackboard.api.Matches;
import blackboard.api.Snapshot;
import blackboard.api.Table;
import blackboard.api.View;
import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.client.mirror.KeyRows;
import blackboard.client.reads.Reads;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.ReplyRoom;
import blackboard.program.IndexDef;
import blackboard.program.TupleType;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one run of a query reads. They come in pages, which it keeps while there is room
 * and otherwise fetches again, so a query can read more than its process could hold.
 *
 * <p>The query's working memory covers the newest page, and as much again of the others. The rest
 * are charged, and so is a row that is larger than a page, before it is asked for.
 */
final class QueryRows implements Snapshot, AutoCloseable {
  /** Gives a page of a key's rows, from one on. */
  interface Source {
    Reply.Fetched fetch(TupleType type, Key key, long fromRow, int mostBytes);
  }

  /** Gives a page of a template's matches, of about so many bytes at most. */
  interface Searcher {
    Reads.Slice fetch(
        Match<Record> match, Optional<Tokens.ScanCursor> from, int most, int mostBytes);
  }

  /** A page is held as a frame, as rows and as records, with room to work on it. */
  private static final int COPIES = 4;

  /** Pages kept are a part of the sixth of the heap that a query may hold. */
  private static final int KEPT_TIMES_WORKING = 6;

  /** For one row of a key that is too large to keep. */
  private static final int GLANCE_BYTES = 16 << 10;

  private record Place(int type, Key key) {}

  /** All of a key's rows in a span, which ends before {@code rest}. */
  private record Page(Place place, long from, KeyRows<?> rows, Optional<Reply.NextRow> rest) {
    boolean reaches(long row) {
      return rest.isEmpty() || row < rest.get().row();
    }
  }

  private final long version;
  private final Source source;
  private final Searcher searcher;
  private final ReplyRoom room;
  private final Consumer<BlackboardException> failed;
  private final int pageBytes;
  private final long mostKeptBytes;
  private final Map<Place, TreeMap<Long, Page>> pages = new HashMap<>();

  /** All pages but the newest, oldest first. */
  private final ArrayDeque<Page> kept = new ArrayDeque<>();

  /** For the types whose pages have ended early, how many bytes are worth asking for. */
  private final Map<Integer, Integer> denseTypes = new HashMap<>();

  private long keptBytes;
  private @Nullable Page newest;

  private long chargedBytes;
  private boolean hasDropped;
  private boolean closed;

  QueryRows(
      long version,
      Source source,
      Searcher searcher,
      ReplyRoom room,
      long workingBytes,
      Consumer<BlackboardException> failed) {
    this.version = version;
    this.source = source;
    this.searcher = searcher;
    this.room = room;
    this.failed = failed;
    pageBytes = (int) Math.min(workingBytes / COPIES, ReplyRoom.PAGE_BYTES);
    mostKeptBytes = KEPT_TIMES_WORKING * workingBytes;
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public <K, R> View<R> at(Table<K, R> table, K key) {
    return view((TupleType) table, key);
  }

  @Override
  public <K, B> View<B> at(Bag<K, B> bag, K key) {
    return view((TupleType) bag, key);
  }

  @Override
  public <R> Matches<R> find(Index<R> index, Object... values) {
    return QueryMatches.of((IndexDef) index, values, this::search);
  }

  private Reads.Slice search(Match<Record> match, Optional<Tokens.ScanCursor> from, int most) {
    if (closed) {
      throw new BlackboardException.Refused(
          BlackboardException.Reason.INVALID,
          "an index can be read only within its query, so return tuples instead");
    }
    try {
      return searcher.fetch(match, from, most, pageBytes);
    } catch (BlackboardException e) {
      failed.accept(e);
      throw e;
    }
  }

  /** A query that runs again starts with all of its room. */
  @Override
  public void close() {
    closed = true;
    boolean _ = chargeFor(0);
    kept.clear();
    pages.clear();
    newest = null;
  }

  private <R> View<R> view(TupleType type, Object key) {
    var paged = new Paged<R>(type, new Place(type.id(), type.key(key)));
    Page first = paged.pageAt(Long.MIN_VALUE, pageBytes);
    return first.rest.isEmpty() ? paged.rowsOf(first) : paged;
  }

  private Page fetch(TupleType type, Place place, long from, int mostBytes) {
    if (closed) throw new IllegalStateException("a large key can be read only within its query");
    retireNewest();
    try {
      Reply.Fetched reply =
          source.fetch(
              type,
              place.key,
              from,
              Math.min(mostBytes, denseTypes.getOrDefault(type.id(), mostBytes)));
      if (reply.keys().getFirst().isEmpty() && reply.rest().isPresent()) {
        int rowBytes = reply.rest().get().bytes();
        if (rowBytes > pageBytes) takeForLargeRow(2L * rowBytes);
        reply = source.fetch(type, place.key, from, rowBytes);
      }
      Page page = decode(type, place, from, reply);
      pages.computeIfAbsent(place, _ -> new TreeMap<>()).put(from, page);
      newest = page;
      return page;
    } catch (BlackboardException e) {
      failed.accept(e);
      throw e;
    }
  }

  /** It ends the page early if the records take far more than their bytes. */
  private Page decode(TupleType type, Place place, long from, Reply.Fetched reply) {
    List<Reply.Row> fetched = reply.keys().getFirst();
    var rows =
        new KeyRows<>(place.key, type.codec(), version, fetched, null, (COPIES - 2L) * pageBytes);
    if (rows.size() == fetched.size()) return new Page(place, from, rows, reply.rest());
    int usedBytes =
        fetched.stream()
            .limit(rows.size())
            .mapToInt(row -> row.bytes().length + ReplyRoom.TUPLE_BYTES)
            .sum();
    denseTypes.put(type.id(), usedBytes);
    Reply.Row next = fetched.get(rows.size());
    return new Page(
        place, from, rows, Optional.of(new Reply.NextRow(next.row(), next.bytes().length)));
  }

  private void takeForLargeRow(long bytes) {
    if (!makeRoom(bytes)) {
      chargedBytes += bytes;
      room.take(bytes);
    }
  }

  private void retireNewest() {
    if (newest != null) {
      kept.add(newest);
      keptBytes += newest.rows.weightBytes;
      newest = null;
    }
    boolean _ = makeRoom(0);
  }

  /** Charges for the kept pages and so much more, if need be by dropping the oldest. */
  private boolean makeRoom(long moreBytes) {
    while (keptBytes + moreBytes > mostKeptBytes || !chargeFor(keptBytes + moreBytes)) {
      Page oldest = kept.poll();
      if (oldest == null) return false;
      keptBytes -= oldest.rows.weightBytes;
      drop(oldest);
    }
    return true;
  }

  private boolean chargeFor(long bytes) {
    long more = Math.max(0, bytes - pageBytes) - chargedBytes;
    if (more < 0) room.release(-more);
    else if (more > 0 && !room.takeIfSpare(more)) return false;
    chargedBytes += more;
    return true;
  }

  private void drop(Page page) {
    hasDropped = true;
    pages.computeIfPresent(
        page.place,
        (_, ofKey) -> {
          ofKey.remove(page.from);
          return ofKey.isEmpty() ? null : ofKey;
        });
  }

  /** A key with more than one page. */
  private final class Paged<R> implements View<R> {
    private final TupleType type;
    private final Place place;

    Paged(TupleType type, Place place) {
      this.type = type;
      this.place = place;
    }

    private @Nullable Page known(long row) {
      TreeMap<Long, Page> ofKey = pages.get(place);
      Map.Entry<Long, Page> before = ofKey == null ? null : ofKey.floorEntry(row);
      return before != null && before.getValue().reaches(row) ? before.getValue() : null;
    }

    Page pageAt(long row, int mostBytes) {
      Page known = known(row);
      return known != null ? known : fetch(type, place, row, mostBytes);
    }

    @SuppressWarnings("unchecked") // The codec makes the records that the handle is declared with.
    View<R> rowsOf(Page page) {
      return (View<R>) page.rows;
    }

    @Override
    public Optional<R> find(long row) {
      // While all fits, each miss brings the next page too, so that many misses soon end.
      Page page = known(row) != null || hasDropped ? null : known(Long.MIN_VALUE);
      while (page != null && page.rest.isPresent()) {
        long next = page.rest.get().row();
        page = known(next);
        if (page == null) fetch(type, place, next, pageBytes);
      }
      return rowsOf(pageAt(row, Math.min(GLANCE_BYTES, pageBytes))).find(row);
    }

    @Override
    public Iterable<R> range(long from, long to) {
      return () -> from < to ? new Walk(from, to - 1) : Collections.emptyIterator();
    }

    @Override
    public Iterator<R> iterator() {
      return new Walk(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    private final class Walk implements Iterator<R> {
      private final long last;
      private Iterator<R> inPage = Collections.emptyIterator();
      private long nextRow;
      private boolean hasMorePages = true;

      /** It doubles, so that a short range costs little. */
      private int mostBytes = Math.min(GLANCE_BYTES, pageBytes);

      Walk(long first, long last) {
        nextRow = first;
        this.last = last;
      }

      @Override
      @SuppressWarnings("unchecked") // As in rowsOf.
      public boolean hasNext() {
        while (!inPage.hasNext() && hasMorePages) {
          Page page = pageAt(nextRow, mostBytes);
          mostBytes = Math.min(2 * mostBytes, pageBytes);
          inPage = (Iterator<R>) page.rows.through(nextRow, last);
          hasMorePages = !page.reaches(last);
          nextRow = page.rest.map(Reply.NextRow::row).orElse(last);
        }
        return inPage.hasNext();
      }

      @Override
      public R next() {
        if (!hasNext()) throw new NoSuchElementException();
        return inPage.next();
      }
    }
  }
}
