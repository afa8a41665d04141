package blackboard.client.verbs;

import blackboard.api.Matches;
import blackboard.client.Match;
import blackboard.client.reads.Reads;
import blackboard.client.reads.Tokens;
import blackboard.program.IndexDef;
import blackboard.program.TupleType;
import blackboard.wire.space.Found;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;

/**
 * What a query finds through an index. Each iterator holds one page at a time. It is not a record,
 * whose fields would be shown as the answer of a query that returns it.
 */
final class QueryMatches<R> implements Matches<R> {
  /** Gives a page of the query's snapshot: the first, or the one at a cursor. */
  interface Source {
    Reads.Slice fetch(Match<Record> match, Optional<Tokens.ScanCursor> from, int most);
  }

  /** Pages grow, so that a query which stops early costs little. */
  private static final int FIRST_PAGE = 32;

  private static final int LARGEST_PAGE = 8192;

  private final TupleType type;
  private final Match<Record> match;
  private final Source source;

  private QueryMatches(TupleType type, Match<Record> match, Source source) {
    this.type = type;
    this.match = match;
    this.source = source;
  }

  static <R> Matches<R> of(IndexDef index, Object[] values, Source source) {
    List<String> fields = index.fieldNames();
    if (values.length != fields.size()) {
      throw new IllegalArgumentException("this index needs one value for each of " + fields);
    }
    Match<Record> match = Match.of(index.type().name());
    for (int i = 0; i < values.length; i++) match = match.where(fields.get(i), values[i]);
    return new QueryMatches<>(
        index.type(), index.sortedName().map(match::orderBy).orElse(match), source);
  }

  @Override
  public Matches<R> from(Object least) {
    return new QueryMatches<>(type, sorted().from(least), source);
  }

  @Override
  public Matches<R> below(Object end) {
    return new QueryMatches<>(type, sorted().below(end), source);
  }

  @Override
  public Matches<R> descending() {
    return new QueryMatches<>(type, sorted().descending(), source);
  }

  @Override
  public Iterator<R> iterator() {
    return new Walk();
  }

  private Match<Record> sorted() {
    if (match.order == null) throw new IllegalStateException("this index is not sorted");
    return match;
  }

  private final class Walk implements Iterator<R> {
    private Iterator<Found> inPage = Collections.emptyIterator();
    private Optional<Tokens.ScanCursor> cursor = Optional.empty();
    private boolean hasMorePages = true;
    private int most = FIRST_PAGE;

    @Override
    public boolean hasNext() {
      while (!inPage.hasNext() && hasMorePages) {
        Reads.Slice page = source.fetch(match, cursor, most);
        most = Math.min(4 * most, LARGEST_PAGE);
        inPage = page.found().iterator();
        cursor = page.next();
        hasMorePages = cursor.isPresent();
      }
      return inPage.hasNext();
    }

    @Override
    @SuppressWarnings("unchecked") // The codec makes the records that the index is declared with.
    public R next() {
      if (!hasNext()) throw new NoSuchElementException();
      return (R) type.codec().decode(inPage.next().bytes());
    }
  }
}
