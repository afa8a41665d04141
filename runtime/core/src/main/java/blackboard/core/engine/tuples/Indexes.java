package blackboard.core.engine.tuples;

import blackboard.core.engine.tuples.StoredIndex.State;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.IndexKeys;
import blackboard.program.Schema;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of a store that is being changed. Their entries are ordinary rows, so they commit,
 * replicate, freeze and count with their tuples. journal/secondary-indexes.md has the reasons.
 */
public final class Indexes {
  private static final Position FIRST =
      new Position(new Key(Long.MIN_VALUE, Long.MIN_VALUE), Long.MIN_VALUE);

  private final Store store;
  private final TreeMap<Integer, StoredIndex> byNumber = new TreeMap<>();

  private Indexes(Store store) {
    this.store = store;
  }

  /** From now on, each change to the store's tuples changes the indexes that it has. */
  public static Indexes keptIn(Store store) {
    var indexes = new Indexes(store);
    StoredIndex.allIn(store).forEach(indexes::note);
    return indexes;
  }

  /** Gives up the indexes that a program does not declare. */
  public void keepOnly(Schema program) {
    var declared = program.indexes().stream().map(it -> it.spec).toList();
    for (StoredIndex index : kept().toList()) {
      if (!declared.contains(index.spec())) {
        save(index.dropping());
      }
    }
  }

  /** Begins those of a program's indexes that are missing. */
  public void addMissing(Schema program) {
    for (IndexKeys declared : program.indexes()) {
      if (kept().noneMatch(it -> it.spec().equals(declared.spec))) {
        int number = 0;
        while (byNumber.containsKey(number)) {
          number++;
        }
        boolean isEmpty = store.isEmpty(Trees.tuples(declared.spec.type()));
        State state = isEmpty ? State.READY : State.BUILDING;
        save(new StoredIndex(number, declared.spec, state, Optional.empty(), -1));
      }
    }
  }

  public @Nullable StoredIndex firstIn(State state) {
    for (StoredIndex index : byNumber.values()) {
      if (index.state() == state) {
        return index;
      }
    }
    return null;
  }

  /** Whether the snapshots before this version lack an index that is now ready. */
  public boolean anyBuiltIn(long version) {
    return !byNumber.isEmpty() && kept().anyMatch(it -> it.builtVersion() == version);
  }

  /** Files more of the tuples that are older than an index, for as long as it may go on. */
  public void build(StoredIndex index, long version, BooleanSupplier mayGoOn) {
    var upkeep = new IndexUpkeep(store, List.of(index));
    Position from = index.filled().orElse(FIRST);
    Position[] last = {from};
    boolean isDone =
        store.scan(
            Trees.tuples(index.spec().type()),
            from.key().high(),
            from.key().low(),
            from.row(),
            tuple -> {
              upkeep.add(tuple);
              last[0] = new Position(new Key(tuple.high(), tuple.low()), tuple.row());
              // If it could stop where it began, it might never get further.
              return last[0].equals(from) || mayGoOn.getAsBoolean();
            });
    save(isDone ? index.ready(version) : index.filledTo(last[0]));
  }

  /** Removes more entries of an index that was given up, and the index itself after the last. */
  public void clear(StoredIndex index, BooleanSupplier mayGoOn) {
    var first = new ArrayList<Row>(1);
    do {
      store.scan(Trees.META, index.highOf(0), Long.MIN_VALUE, Long.MIN_VALUE, it -> !first.add(it));
      // The index's own row comes after all entries, so the scan always finds something.
      Row entry = first.removeLast();
      if (entry.high() > index.highOf(-1)) {
        store.remove(Trees.META, Trees.META_INDEXES, 0, index.number());
        byNumber.remove(index.number());
        return;
      }
      store.remove(Trees.META, entry.high(), entry.low(), entry.row());
    } while (mayGoOn.getAsBoolean());
  }

  private Stream<StoredIndex> kept() {
    return byNumber.values().stream().filter(it -> it.state() != State.DROPPING);
  }

  private void save(StoredIndex index) {
    index.save(store);
    note(index);
  }

  private void note(StoredIndex index) {
    byNumber.put(index.number(), index);
    int type = index.spec().type();
    List<StoredIndex> ofType = kept().filter(it -> it.spec().type() == type).toList();
    store.observe(Trees.tuples(type), ofType.isEmpty() ? null : new IndexUpkeep(store, ofType));
  }
}
