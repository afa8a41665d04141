package blackboard.core.engine.tuples;

import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.IndexKeys;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.Since;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a partition stores about one index. An entry of it is a row at (its number and a group, a
 * place), and lists the positions of the tuples that are filed there: nearly always one.
 *
 * @param filled while it is being built, the last position that the builder has passed
 * @param builtVersion the version that was open when the builder reached the last tuple, or -1
 */
@Since(5)
public record StoredIndex(
    int number, IndexKeys.Spec spec, State state, Optional<Position> filled, long builtVersion) {
  /** Changes are filed from the start, but only an index that is ready may be read. */
  public enum State {
    BUILDING,
    READY,
    DROPPING
  }

  private static final Codec<StoredIndex> CODEC = Codec.of(StoredIndex.class);
  private static final int GROUP_BITS = 44;

  public static List<StoredIndex> allIn(Store store) {
    var all = new ArrayList<StoredIndex>();
    store.scanAt(Trees.META, Trees.META_INDEXES, 0, 0, row -> all.add(CODEC.decode(row.bytes())));
    return all;
  }

  /** The first part of the keys of a group's entries. Two groups may share it. */
  public long highOf(long group) {
    return Long.MIN_VALUE | ((long) number << GROUP_BITS) | (group >>> (Long.SIZE - GROUP_BITS));
  }

  public static Key placeOf(Row entry) {
    long first = entry.low();
    return new Key(first, entry.row());
  }

  public static List<Position> positionsIn(byte @Nullable [] entry) {
    var positions = new ArrayList<Position>(1);
    if (entry != null) {
      for (var in = new Input(entry); in.hasRemaining(); ) {
        positions.add(new Position(new Key(in.varLong(), in.varLong()), in.varLong()));
      }
    }
    return positions;
  }

  /** Lists a tuple in an entry or strikes it out, unless that has been done. */
  void file(Store store, IndexKeys.Entry entry, Position tuple, boolean isListed) {
    long high = highOf(entry.group());
    long first = entry.place().high();
    long second = entry.place().low();
    List<Position> positions = positionsIn(store.get(Trees.META, high, first, second));
    positions.remove(tuple);
    if (isListed) {
      positions.add(tuple);
    }
    if (positions.isEmpty()) {
      store.remove(Trees.META, high, first, second);
      return;
    }
    var out = new Output(4 * Long.BYTES);
    for (Position position : positions) {
      out.varLong(position.key().high());
      out.varLong(position.key().low());
      out.varLong(position.row());
    }
    store.putCopy(Trees.META, high, first, second, out.array(), 0, out.size());
  }

  void save(Store store) {
    store.put(Trees.META, Trees.META_INDEXES, 0, number, CODEC.encode(this));
  }

  StoredIndex filledTo(Position last) {
    return new StoredIndex(number, spec, state, Optional.of(last), -1);
  }

  StoredIndex ready(long version) {
    return new StoredIndex(number, spec, State.READY, Optional.empty(), version);
  }

  StoredIndex dropping() {
    return new StoredIndex(number, spec, State.DROPPING, Optional.empty(), -1);
  }
}
