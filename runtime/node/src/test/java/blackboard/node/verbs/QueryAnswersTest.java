package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A query runs in the downloaded program's classes, and its caller must get none of those. */
class QueryAnswersTest {
  enum Status {
    OPEN,
    PAID
  }

  record Order(long id, Status status) {}

  record Ask(int shape) {}

  record Count() {}

  /** Its array makes each copy unequal to it. */
  record Picture(long id, byte[] pixels) {}

  record Sorted() {}

  record Ranked() {}

  record Shop() implements Program {
    static List<Object> shapes() {
      var order = new Order(1, Status.OPEN);
      return List.of(
          new TreeMap<>(Map.of(Status.OPEN, 2L, Status.PAID, 0L)),
          Set.of(Status.PAID),
          List.of(order, "text"),
          Optional.of(order),
          Map.of("orders", List.of(Optional.of(order))),
          List.of(Map.entry(Status.OPEN, order)));
    }

    @Override
    public void define(Rules rules) {
      rules.bag(Order.class, rules.hashed(Long.class), Order::id);
      rules.query(
          Ask.class,
          (ask, _) ->
              ask.shape < 0 ? new ArrayDeque<>(List.of(Status.PAID)) : shapes().get(ask.shape));
      rules.query(
          Sorted.class,
          (_, _) -> {
            var caseless = new TreeMap<String, Order>(String::compareToIgnoreCase);
            var queue = new PriorityQueue<Order>(Comparator.comparingLong(it -> -it.id));
            var byId = new TreeSet<Order>(Comparator.comparingLong(Order::id));
            for (long id = 1; id <= 6; id++) queue.add(new Order(id, Status.OPEN));
            caseless.put("Ann", queue.peek());
            byId.addAll(queue);
            return Arrays.asList(
                caseless,
                queue,
                byId,
                new EnumMap<>(Map.of(Status.PAID, 1)),
                EnumSet.of(Status.PAID),
                byId.toArray(),
                null);
          });
      rules.query(
          Ranked.class,
          (_, _) -> {
            var scores = new HashMap<Picture, Long>();
            for (long id = 1; id <= 3; id++) scores.put(new Picture(id, new byte[1]), -id);
            var ranked =
                new TreeSet<Picture>(Comparator.comparingLong(it -> scores.getOrDefault(it, 0L)));
            ranked.addAll(scores.keySet());
            return ranked;
          });
      rules.query(Count.class, (_, _) -> 7L);
    }
  }

  @Test
  void collectionsHoldTheCallersOwnClasses() {
    try (Embedded node = Embedded.start()) {
      var _ = node.deploy("shop", new Shop(), Deployment.DEFAULT);
      Space space = node.client().space("shop");

      for (int shape = 0; shape < Shop.shapes().size(); shape++) {
        assertThat(space.query(new Ask(shape), Object.class)).isEqualTo(Shop.shapes().get(shape));
      }
      assertThat(space.query(new Ask(0), SortedMap.class).firstKey()).isEqualTo(Status.OPEN);
      assertThat(space.query(new Ask(-1), Deque.class).getFirst()).isEqualTo(Status.PAID);
      List<?> sorted = space.query(new Sorted(), List.class);
      assertThat(((SortedMap<?, ?>) sorted.get(0)).containsKey("ann")).isTrue();
      assertThat(
              Stream.generate(((Queue<?>) sorted.get(1))::remove)
                  .limit(6)
                  .map(it -> ((Order) it).id))
          .containsExactly(6L, 5L, 4L, 3L, 2L, 1L);
      assertThat(((Set<?>) sorted.get(2)).contains(new Order(3, Status.PAID))).isTrue();
      assertThat(sorted.get(3)).isInstanceOf(EnumMap.class).isEqualTo(Map.of(Status.PAID, 1));
      assertThat(sorted.get(4)).isInstanceOf(EnumSet.class).isEqualTo(Set.of(Status.PAID));
      assertThat((Object[]) sorted.get(5)).contains(new Order(1, Status.OPEN));
      Set<?> ranked = space.query(new Ranked(), Set.class);
      assertThat(ranked).map(it -> ((Picture) it).id).containsExactly(3L, 2L, 1L);
      assertThat(space.query(new Count(), long.class)).isEqualTo(7);
    }
  }
}
