package blackboard.backup;

import blackboard.client.backup.BackupFile;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.snapshot.Exports;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.core.verbs.Memos;
import blackboard.core.verbs.Search;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Memo;
import blackboard.wire.space.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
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

  private final HeldPartition held;
  private final ArrayDeque<BackupFile.Part> ready = new ArrayDeque<>();

  /** The trees that have yet to be compared. The position is in the first. */
  private final ArrayDeque<Integer> trees = new ArrayDeque<>();

  private Position from = HeldPartition.START;

  /** Tuples that were on their way, whose numbers depend on the state. */
  private final Set<Content.Place> late = new LinkedHashSet<>();

  /** Replies to writes that wait for a later run. */
  private final Set<Position> early = new LinkedHashSet<>();

  private long version;

  PartitionCopy(HeldPartition held) {
    this.held = held;
  }

  /** Comes once all earlier parts have been taken, and the held rows are those of the point. */
  void moveTo(Point point) {
    version = point.version();
    for (int type : point.types()) {
      trees.addAll(List.of(Trees.tuples(type), Trees.parked(type), Trees.arrived(type)));
    }
    trees.add(Trees.SESSIONS);
  }

  /** What was held back, and all else that the last state has. */
  List<Iterator<BackupFile.Part>> rest(Point point) {
    Exports exports = Exports.of(held.rows());
    List<Content> tuples = late.stream().flatMap(it -> exports.storedAt(it).stream()).toList();
    return List.of(
        List.<BackupFile.Part>of(new BackupFile.Contents(tuples)).iterator(),
        PartitionExport.ofRest(point, held.number, held.rows()));
  }

  @Override
  public boolean hasNext() {
    while (ready.isEmpty() && !trees.isEmpty()) {
      int tree = trees.element();
      List<Position> changed = nextChanges(tree);
      if (tree == Trees.SESSIONS) addMemos(changed);
      else addTuples(tree, changed);
    }
    if (trees.isEmpty()) held.noteSent();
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
        held.changed()
            .scan(
                tree,
                from.key().high(),
                from.key().low(),
                from.row(),
                row -> {
                  from = Search.position(row);
                  if (changed.size() >= MOST_ROWS || bytes[0] >= PART_BYTES) return false;
                  bytes[0] += lengthAt(tree, from);
                  return changed.add(from);
                });
    if (hasEnded) {
      trees.remove();
      from = HeldPartition.START;
    }
    return changed;
  }

  private int lengthAt(int tree, Position at) {
    return rowAt(tree, at).map(it -> it.bytes().length).orElse(0);
  }

  private void addTuples(int tree, List<Position> changed) {
    int type = Trees.typeOf(tree);
    Exports exports = Exports.of(held.rows());
    List<Content.Place> removals = new ArrayList<>();
    List<Content> contents = new ArrayList<>();
    for (Position at : changed) {
      if (tree != Trees.tuples(type) && held.hasChanged(Trees.tuples(type), at)) continue;
      var place = new Content.Place(type, at);
      if (!late.remove(place) && held.had(Trees.tuples(type), at)) removals.add(place);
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

  /** The space forgets them by their age, as the original does, so none is removed. */
  private void addMemos(List<Position> changed) {
    Set<Position> all = new LinkedHashSet<>(early);
    all.addAll(changed);
    early.clear();
    List<Memo> memos = new ArrayList<>();
    Store state = held.rows();
    for (Position at : all) {
      rowAt(Trees.SESSIONS, at)
          .ifPresent(row ->
              Memos.ofCall(row, state, version)
                  .ifPresentOrElse(
                      memos::add,
                      () ->
                          Memos.ofCall(row, state, Long.MAX_VALUE).ifPresent(_ -> early.add(at))));
    }
    if (!memos.isEmpty()) ready.add(new BackupFile.Memos(held.number, memos));
  }

  private Optional<Row> rowAt(int tree, Position at) {
    Key key = at.key();
    return Optional.ofNullable(held.rows().get(tree, key.high(), key.low(), at.row()))
        .map(bytes -> new Row(key.high(), key.low(), at.row(), bytes));
  }
}
