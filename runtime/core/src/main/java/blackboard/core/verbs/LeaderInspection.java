package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Failure;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParkedWrites;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.progress.Phase;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.wire.RefusalCode;
import blackboard.wire.space.Found;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A leader's answers to those who want to see into it, between two batches. */
public record LeaderInspection(
    Context context, Engine engine, Phase phase, String waitsFor, RefusalCode code) {
  private static final int MAX_LISTED = 1000;

  public Reply stats(long term, long busyNanos) {
    return stats(term, busyNanos, engine.hotKeys());
  }

  public Reply.Stats stats(long term, long busyNanos, List<Reply.HotKey> hotKeys) {
    Store store = context.store;
    return new Reply.Stats(
        term,
        phase.version(),
        engine.schema().inRuns() ? phase.stage() : 0,
        phase.revision(),
        store.sizeBytes(),
        busyNanos,
        engine.backlog(),
        engine.oldestWaitMillis(),
        Tuples.parkedCount(store),
        waitsFor,
        engine.schema().types().stream()
            .map(type -> new Reply.TypeStats(type.name(), store.rowCount(Trees.tuples(type.id()))))
            .toList(),
        engine.ruleStats(),
        hotKeys,
        engine.firedInAll(),
        code,
        new DoubtList(store).count());
  }

  /** Adds a stretch's matches to those of the earlier ones. The reply holds them all. */
  Outcome explain(Request.Explain explain, Search.Stretch stretch, List<Reply.Explanation> found) {
    var search = new Search(engine.schema(), explain.filter(), false);
    String otherwise = waitsFor.isEmpty() ? "it is about to run" : waitsFor;
    int most = Math.min(explain.most(), MAX_LISTED) - found.size();
    Search.Finds finds = search.first(context.store, stretch, most, _ -> true);
    if (explain.most() == 0 && !finds.rows().isEmpty()) {
      found.add(new Reply.Explanation(Search.bare(finds.rows().getFirst()), List.of()));
      return explained(found);
    }
    for (Row row : finds.rows()) {
      List<String> reasons = engine.explain(Parcel.of(search.type.id(), row), otherwise);
      found.add(new Reply.Explanation(Search.found(row), reasons));
    }
    long bytes = found.stream().mapToLong(each -> each.tuple().bytes().length).sum();
    if (finds.next().isPresent() && bytes < Search.MAX_BYTES) {
      return new Outcome.SearchesOn(search, finds.next().get());
    }
    return explained(found);
  }

  private Outcome explained(List<Reply.Explanation> found) {
    return new Outcome.Ready(new Reply.Explained(found, phase.revision()));
  }

  public Reply doubts(Request.ListDoubts list) {
    return new DoubtList(context.store).list(list, engine.schema(), context);
  }

  public Reply parked(Request.ListParked list) {
    List<Reply.ParkedTask> tasks = new ArrayList<>();
    long[] bytes = {0};
    int[] types =
        engine.schema().layout().types().stream()
            .mapToInt(Layout.Type::id)
            .filter(id -> id >= list.type())
            .sorted()
            .toArray();
    Predicate<Reply.ParkedTask> adds =
        task -> {
          if (tasks.size() >= Math.min(list.most(), MAX_LISTED) || bytes[0] > Search.MAX_BYTES) {
            return false;
          }
          bytes[0] += task.trigger().bytes().length + task.error().length();
          return tasks.add(task);
        };
    for (int type : types) {
      Optional<Position> after = list.after().filter(_ -> type == list.type());
      Search.scanAfter(
          context.store,
          Trees.parked(type),
          after,
          row -> {
            byte[] tuple = context.store.get(Trees.tuples(type), row.high(), row.low(), row.row());
            Failure why = Tuples.FAILURES.decode(row.bytes());
            return tuple != null && adds.test(task(type, Search.position(row), tuple, why));
          });
      var writes = new ParkedWrites(context.store);
      writes.scan(
          type,
          after.map(it -> it.row() + 1).orElse(0L),
          it -> adds.test(task(type, it.position(), it.row().bytes(), writes.why(it))));
    }
    return new Reply.ParkedTasks(tasks, Tuples.parkedCount(context.store));
  }

  private static Reply.ParkedTask task(int type, Position at, byte[] tuple, Failure why) {
    return new Reply.ParkedTask(why.rule(), type, new Found(at, tuple), why.error());
  }
}
