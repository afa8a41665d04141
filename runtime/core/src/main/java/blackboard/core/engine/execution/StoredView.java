package blackboard.core.engine.execution;

import blackboard.api.View;
import blackboard.core.engine.scheduling.Misses;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.TupleType;
import blackboard.wire.codec.Input;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The tuples at one key, each decoded only when a task reaches it. */
class StoredView implements View<Object> {
  Store store;
  TupleType type;
  long high;
  long low;

  /** For a key of which only some rows have been lent. */
  Misses.@Nullable Check check;

  private final Input input;
  private final @Nullable SeenTuples seen;

  StoredView(Store store, TupleType type, long high, long low, Attempt attempt) {
    this.input = attempt.input;
    this.seen = attempt.seen;
    this.store = store;
    this.type = type;
    this.high = high;
    this.low = low;
  }

  final int tree() {
    return Trees.tuples(type.id());
  }

  @Nullable Object tuple(long row) {
    if (store.read(tree(), high, low, row, input)) {
      if (check != null) {
        check.found(row, input.remaining());
      }
      noteSeen(row);
      input.warm();
      return type.codec().readAll(input);
    }
    checkLent(row, row);
    return null;
  }

  final void noteSeen(long row) {
    if (seen != null) {
      seen.add(new SeenTuples.Place(type, high, low, row), store);
    }
  }

  final void checkLent(long first, long last) {
    if (check != null) {
      check.absent(first, last, last);
    }
  }

  @Nullable Row firstFrom(long row) {
    return store.firstAt(tree(), high, low, row);
  }

  @Override
  public Optional<Object> find(long row) {
    return Optional.ofNullable(tuple(row));
  }

  @Override
  public Iterable<Object> range(long from, long to) {
    return () -> to <= from ? Collections.emptyIterator() : new Walk(from, to - 1);
  }

  @Override
  public Iterator<Object> iterator() {
    return new Walk(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Looks for each row only when asked, so a task may change rows as it goes. */
  private final class Walk implements Iterator<Object> {
    private final long last;
    private long from;
    private boolean ended;
    private @Nullable Row next;

    Walk(long from, long last) {
      this.from = from;
      this.last = last;
    }

    @Override
    public boolean hasNext() {
      if (next == null && !ended) {
        Row found = firstFrom(from);
        next = found != null && found.row() <= last ? found : null;
        ended = next == null;
        if (check != null && (next == null || next.row() != from)) {
          check.absent(from, next == null ? last : next.row() - 1, last);
        }
        if (check != null && next != null) {
          check.found(next.row(), next.bytes().length);
        }
      }
      return next != null;
    }

    @Override
    public Object next() {
      Row row = hasNext() ? next : null;
      if (row == null) {
        throw new NoSuchElementException("no more rows of " + type.name());
      }
      next = null;
      ended = row.row() == last;
      from = row.row() + 1;
      noteSeen(row.row());
      return type.codec().decode(row.bytes());
    }
  }
}
