package blackboard.backup;

import blackboard.client.backup.BackupFile;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.snapshot.Exports;
import blackboard.core.store.Row;
import blackboard.core.store.RowChanges;
import blackboard.core.store.Store;
import blackboard.core.verbs.Memos;
import blackboard.core.verbs.Search;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Memo;
import blackboard.wire.space.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The parts that bring a space which is being restored from one state of a partition to the next.
 * The space may have any count of partitions. What a later state could show otherwise without a
 * change to its own row is held back until the end.
 */
final class PartitionCopy implements Iterator<BackupFile.Part> {
  private static final int PART_BYTES = 2 << 20;
  private static final int MOST_ROWS = 30_000;
  private static final Position START =
      new Position(new Key(Long.MIN_VALUE, Long.MIN_VALUE), Long.MIN_VALUE);

  private final int partition;
  private final ArrayDeque<BackupFile.Part> ready = new ArrayDeque<>();

  /** The trees that have yet to be compared. The position is in the first. */
  private final ArrayDeque<Integer> trees = new ArrayDeque<>();

  private Position from = START;

  /** Tuples that were on their way, whose numbers depend on the state. */
  private final Set<Content.Place> late = new LinkedHashSet<>();

  /** Replies to writes that wait for a later run. */
  private final Set<Position> early = new LinkedHashSet<>();

  private Store sent = new Store();
  private Store state = sent;
  private long version;

  PartitionCopy(int partition) {
    this.partition = partition;
  }

  /** Comes once all earlier parts have been taken. */
  void moveTo(Point point, Store next) {
    sent = state;
    state = next.fork();
    version = point.version();
    for (int type : point.types()) {
      trees.addAll(List.of(Trees.tuples(type), Trees.parked(type), Trees.arrived(type)));
    }
    trees.add(Trees.SESSIONS);
  }

  /** What was held back, and all else that the last state has. */
  List<Iterator<BackupFile.Part>> rest(Point point) {
    Exports exports = Exports.of(state);
    List<Content> tuples = late.stream().flatMap(it -> exports.storedAt(it).stream()).toList();
    return List.of(
        List.<BackupFile.Part>of(new BackupFile.Contents(tuples)).iterator(),
        PartitionExport.ofRest(point, partition, state));
  }

  @Override
  public boolean hasNext() {
    while (ready.isEmpty() && !trees.isEmpty()) {
      int tree = trees.element();
      List<Position> changed = nextChanges(tree);
      if (tree == Trees.SESSIONS) addMemos(changed);
      else addTuples(tree, changed);
    }
    if (trees.isEmpty()) sent = state;
    return !ready.isEmpty();
  }

  @Override
  public BackupFile.Part next() {
    return ready.remove();
  }

  private List<Position> nextChanges(int tree) {
    List<Position> changed = new ArrayList<>();
    long[] bytes = {0};
    boolean hasEnded =
        RowChanges.visit(
            sent,
            state,
            tree,
            from.key().high(),
            from.key().low(),
            from.row(),
            change -> {
              from = Search.position(change.row());
              if (changed.size() >= MOST_ROWS || bytes[0] >= PART_BYTES) return false;
              bytes[0] +=
                  change.kind() == RowChanges.Kind.PATCHED
                      ? lengthAt(tree, from)
                      : change.row().bytes().length;
              return changed.add(from);
            });
    if (hasEnded) {
      trees.remove();
      from = START;
    }
    return changed;
  }

  private int lengthAt(int tree, Position at) {
    return rowAt(state, tree, at).map(it -> it.bytes().length).orElse(0);
  }

  private void addTuples(int tree, List<Position> changed) {
    int type = Trees.typeOf(tree);
    Exports exports = Exports.of(state);
    List<Content.Place> removals = new ArrayList<>();
    List<Content> contents = new ArrayList<>();
    for (Position at : changed) {
      if (tree != Trees.tuples(type) && hasChanged(Trees.tuples(type), at)) continue;
      var place = new Content.Place(type, at);
      if (!late.remove(place) && rowAt(sent, Trees.tuples(type), at).isPresent())
        removals.add(place);
      exports
          .storedAt(place)
          .ifPresent(it -> {
            if (it.position().equals(at)) contents.add(it);
            else late.add(place);
          });
    }
    if (!removals.isEmpty()) ready.add(new BackupFile.Removals(removals));
    if (!contents.isEmpty()) ready.add(new BackupFile.Contents(contents));
  }

  private boolean hasChanged(int tree, Position at) {
    return !Arrays.equals(
        rowAt(sent, tree, at).map(Row::bytes).orElse(null),
        rowAt(state, tree, at).map(Row::bytes).orElse(null));
  }

  /** The space forgets them by their age, as the original does, so none is removed. */
  private void addMemos(List<Position> changed) {
    Set<Position> all = new LinkedHashSet<>(early);
    all.addAll(changed);
    early.clear();
    List<Memo> memos = new ArrayList<>();
    for (Position at : all) {
      rowAt(state, Trees.SESSIONS, at)
          .ifPresent(row ->
              Memos.ofCall(row, state, version)
                  .ifPresentOrElse(
                      memos::add,
                      () ->
                          Memos.ofCall(row, state, Long.MAX_VALUE).ifPresent(_ -> early.add(at))));
    }
    if (!memos.isEmpty()) ready.add(new BackupFile.Memos(partition, memos));
  }

  private static Optional<Row> rowAt(Store store, int tree, Position at) {
    Key key = at.key();
    return Optional.ofNullable(store.get(tree, key.high(), key.low(), at.row()))
        .map(bytes -> new Row(key.high(), key.low(), at.row(), bytes));
  }
}
