package blackboard.core.engine.tuples;

import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import blackboard.wire.space.Position;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Clients' rows that were confirmed for a run, and could not be joined with the rows that they met
 * there. They lie outside their tables, where nothing reads them, until they are retried or
 * discarded.
 *
 * <p>A retry must not undo a later write or removal. So the row has a note among the {@link
 * Vacancies} for as long as there has been none, with the least number that may still be retried.
 */
public record ParkedWrites(Store store) {
  /** One of them. Its number gives the order of arrival. */
  @Since(7)
  public record Write(long number, Parcel row, Failure why) {
    /** What names it among its table's parked tasks. */
    public Position position() {
      return new Position(row.key(), number);
    }

    private Position place() {
      return new Position(row.key(), row.row());
    }
  }

  private static final Codec<Write> WRITES = Codec.of(Write.class);
  private static final Codec<Long> COUNTS = Codec.of(Long.class);
  private static final long KIND = Trees.META_PARKED_WRITES;

  /** In place of a type. */
  private static final long COUNT = -1;

  private static final String OVERTAKEN =
      "its row may have been written or removed since; write what should be there, and discard it";

  public void add(Write write) {
    store.put(Trees.META, KIND, write.row.type(), write.number, WRITES.encode(write));
    setCount(count() + 1);
    if (!write.why.error().equals(OVERTAKEN)
        && Vacancies.numberAt(store, write.row.type(), write.place()).isEmpty()) {
      Vacancies.keep(store, write.row.type(), write.place(), write.number);
    }
  }

  /** For each row that a client writes. */
  public void overtake(Parcel row) {
    Vacancies.forget(store, row.type(), row.high(), row.low(), row.row());
  }

  /** For one that a retry has stored, which overtakes only the older ones. */
  public void applied(Write write) {
    Vacancies.keep(store, write.row.type(), write.place(), write.number);
  }

  public boolean isOvertaken(Write write) {
    return write.why.error().equals(OVERTAKEN)
        || Vacancies.numberAt(store, write.row.type(), write.place()).orElse(Long.MAX_VALUE)
            > write.number;
  }

  /** Why one is parked now. */
  public Failure why(Write write) {
    return isOvertaken(write) ? new Failure(write.why.rule(), OVERTAKEN) : write.why;
  }

  public void remove(Write write) {
    if (store.remove(Trees.META, KIND, write.row.type(), write.number)) {
      setCount(count() - 1);
    }
  }

  public Optional<Write> at(int type, Position position) {
    return Optional.ofNullable(store.get(Trees.META, KIND, type, position.row()))
        .map(WRITES::decode)
        .filter(it -> it.position().equals(position));
  }

  /** Visits a table's from a number on, and returns whether the visitor let it reach their end. */
  public boolean scan(int type, long fromNumber, Predicate<Write> visitor) {
    boolean[] goesOn = {true};
    store.scanAt(
        Trees.META,
        KIND,
        type,
        fromNumber,
        row -> goesOn[0] = visitor.test(WRITES.decode(row.bytes())));
    return goesOn[0];
  }

  public long count() {
    byte[] stored = store.get(Trees.META, KIND, COUNT, 0);
    return stored == null ? 0 : COUNTS.decode(stored);
  }

  private void setCount(long count) {
    if (count == 0) {
      store.remove(Trees.META, KIND, COUNT, 0);
    } else {
      store.put(Trees.META, KIND, COUNT, 0, COUNTS.encode(count));
    }
  }
}
