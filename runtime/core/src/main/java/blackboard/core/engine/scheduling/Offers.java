package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.UserCode;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.TupleType;
import blackboard.program.gates.Gate;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The tuples of a bag at one key, sorted by what they offer to one {@link Gate}. A new tuple's row
 * is the highest, so it catches up by reading those after its last, and those that it is told have
 * come back. It forgets removed ones lazily.
 */
final class Offers {
  private record Offer(long number, long row) implements Comparable<Offer> {
    @Override
    public int compareTo(Offer other) {
      return number != other.number
          ? Long.compare(number, other.number)
          : Long.compare(row, other.row);
    }
  }

  private final Store store;
  private final TaskMemory memory;
  private final TupleType type;
  private final Spot spot;
  private final Gate gate;
  private final TreeSet<Offer> offers = new TreeSet<>();

  /** The rows for which the gate threw. While one is there, no tuple can be ruled out. */
  private final TreeSet<Long> unsorted = new TreeSet<>();

  private long nextRow = Long.MIN_VALUE;
  private long changes;

  /** How many entries {@link #memory} has heard of. */
  private long counted;

  Offers(Store store, TaskMemory memory, TupleType type, Spot spot, Gate gate) {
    this.memory = memory;
    this.store = store;
    this.type = type;
    this.spot = spot;
    this.gate = gate;
  }

  /** What a tuple offers, unless the gate throws. Runs user code. */
  static OptionalLong of(TupleType type, Gate gate, byte[] tuple) {
    return UserCode.orElse(
        () -> OptionalLong.of(gate.offered().applyAsLong(type.codec().decode(tuple))),
        _ -> OptionalLong.empty());
  }

  /**
   * Reads the tuples that have arrived, as far as there is room, telling their numbers. Returns
   * whether all have one.
   */
  boolean catchUp(LongConsumer arrived) {
    boolean[] fits = {true};
    store.scanAt(
        tree(),
        spot.high(),
        spot.low(),
        nextRow,
        row -> {
          fits[0] = !memory.isFullForOffers();
          if (fits[0]) {
            sort(row.row(), row.bytes(), arrived);
            nextRow = row.row() + 1;
          }
          return fits[0];
        });
    while (!unsorted.isEmpty() && read(unsorted.first()) == null) {
      unsorted.removeFirst();
    }
    return fits[0] && unsorted.isEmpty();
  }

  /** For a tuple that may have been away while its row was passed, or forgotten since. */
  void returned(long row, byte[] tuple, LongConsumer arrived) {
    if (row < nextRow) {
      sort(row, tuple, arrived);
    }
  }

  private void sort(long row, byte[] tuple, LongConsumer arrived) {
    OptionalLong number = of(type, gate, tuple);
    if (number.isPresent()) {
      offers.add(new Offer(number.getAsLong(), row));
      recount();
      arrived.accept(number.getAsLong());
    } else {
      unsorted.add(row);
    }
  }

  /** The oldest tuple from a row on that offers just this number. */
  Optional<Row> first(long number, long fromRow) {
    Offer offer;
    while ((offer = offers.ceiling(new Offer(number, fromRow))) != null && offer.number == number) {
      byte[] bytes = read(offer.row);
      if (bytes != null) {
        return Optional.of(new Row(spot.high(), spot.low(), offer.row, bytes));
      }
      offers.remove(offer);
      recount();
    }
    return Optional.empty();
  }

  OptionalLong best() {
    while (!offers.isEmpty() && read(offers.last().row) == null) {
      offers.removeLast();
      recount();
    }
    return offers.isEmpty() ? OptionalLong.empty() : OptionalLong.of(offers.last().number);
  }

  /** Notes a change at the key. So many may have been removals that it is time to look. */
  void changed() {
    if (++changes > offers.size() / 2) {
      changes = 0;
      offers.removeIf(offer -> !store.contains(tree(), spot.high(), spot.low(), offer.row));
      recount();
    }
  }

  private void recount() {
    memory.addOffers(offers.size() - counted);
    counted = offers.size();
  }

  boolean isEmpty() {
    return offers.isEmpty();
  }

  private byte @Nullable [] read(long row) {
    return store.get(tree(), spot.high(), spot.low(), row);
  }

  private int tree() {
    return Trees.tuples(spot.type());
  }
}
