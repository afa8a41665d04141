package blackboard.client.backup;

import blackboard.client.idempotency.MovedKeys;
import blackboard.client.transport.Partitions;
import blackboard.wire.space.Memo;
import blackboard.wire.space.SourceProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Says where a backup's memos go in the restored space, and in what form. */
public record MemoPlaces(Partitions partitions, int formerCount) {
  public Map<Integer, List<Memo>> byPartition(BackupFile.Memos part) {
    Map<Integer, List<Memo>> placed = new TreeMap<>();
    for (Memo memo : part.memos()) {
      place(
          memo,
          part.partition(),
          (at, it) -> placed.computeIfAbsent(at, _ -> new ArrayList<>()).add(it));
    }
    return placed;
  }

  private void place(Memo memo, int former, BiConsumer<Integer, Memo> put) {
    boolean moves = partitions.count != formerCount;
    switch (memo) {
      case Memo.Appended(var source, SourceProgress(long savedBelow, var marks)) -> {
        var restored = marks.stream().map(it -> it.restored(former, formerCount)).toList();
        put.accept(
            partitions.home(source),
            new Memo.Appended(source, new SourceProgress(savedBelow, restored)));
      }
      case Memo.Replied it when moves ->
          put.accept(partitions.home(it.session()), MovedKeys.moved(it, former, formerCount));
      case Memo.Stepped it when moves -> {
        int home = partitions.home(it.session());
        put.accept(home, MovedKeys.movedTo(home, it));
      }
      case Memo.Draining _ when moves -> {
        // Its holder counts batches by partition, so it could no longer tell whether this was done.
      }
      case Memo.Replied _, Memo.Stepped _, Memo.Draining _ -> put.accept(former, memo);
    }
  }
}
