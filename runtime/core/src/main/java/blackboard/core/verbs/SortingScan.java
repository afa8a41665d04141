package blackboard.core.verbs;

import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Ordering;
import blackboard.wire.space.Position;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Visits tuples in order where no index has them so: at one key, or while an index is being built.
 * Each pass reads them all and keeps only the next few, so a page needs no memory for the rest.
 *
 * @param unsorted visits the tuples in any order
 */
record SortingScan(Store store, int type, Ordering order, Consumer<Consumer<Row>> unsorted) {
  private static final int FIRST_PASS_TUPLES = 2048;

  private record Marked(Position mark, Position position) {}

  void visit(Optional<Position> after, Store.Visitor visitor) {
    Optional<Position> cursor = after;
    for (int most = FIRST_PASS_TUPLES; ; most = Math.min(8 * most, Search.MAX_TUPLES)) {
      List<Marked> next = firstAfter(cursor, most);
      if (!next.stream().allMatch(it -> visitor.visit(Tuples.at(store, type, it.position)))
          || next.size() < most) {
        return;
      }
      cursor = Optional.of(next.getLast().mark);
    }
  }

  private List<Marked> firstAfter(Optional<Position> after, int most) {
    Comparator<Marked> byMark = Comparator.comparing(Marked::mark, order);
    var kept = new PriorityQueue<>(byMark.reversed());
    unsorted.accept(tuple -> {
      Position position = Search.position(tuple);
      Position mark = order.markOf(position, tuple.bytes());
      if ((after.isEmpty() || order.compare(mark, after.get()) > 0)
          && (kept.size() < most || order.compare(mark, kept.element().mark) < 0)) {
        kept.add(new Marked(mark, position));
      }
      if (kept.size() > most) {
        kept.remove();
      }
    });
    return kept.stream().sorted(byMark).toList();
  }
}
