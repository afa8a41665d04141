import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.client.Space;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/** A graph kept both in a space of {@link ShortestPaths} and here, where Dijkstra checks it. */
final class Roads {
  private final Space space;
  private final long spacing;
  private final Map<Long, Map<Long, Long>> edges = new HashMap<>();
  private final Map<ShortestPaths.Origin, Set<Long>> origins = new HashMap<>();
  private final List<Record> unsent = new ArrayList<>();

  Roads(Space space, int vertexCount) {
    this.space = space;
    this.spacing = ShortestPaths.SOURCE / vertexCount;
  }

  void set(int from, int to, long weight) {
    edges.computeIfAbsent(from * spacing, _ -> new HashMap<>()).put(to * spacing, weight);
    unsent.add(new ShortestPaths.Weight(from * spacing, to * spacing, weight));
  }

  void add(ShortestPaths.Origin origin, int vertex) {
    origins.computeIfAbsent(origin, _ -> new HashSet<>()).add(vertex * spacing);
    unsent.add(origin.add(vertex * spacing));
  }

  void remove(ShortestPaths.Origin origin, int vertex) {
    origins.computeIfAbsent(origin, _ -> new HashSet<>()).remove(vertex * spacing);
    unsent.add(origin.remove(vertex * spacing));
  }

  void send() {
    space.write(List.copyOf(unsent));
    unsent.clear();
  }

  /** Requires every time to be exact, and every parent to be a step on a shortest path. */
  void check() {
    send();
    Cluster.finish(space);
    List<ShortestPaths.Label> labels = space.readAll(Match.of(ShortestPaths.Label.class));
    origins.forEach((origin, members) -> {
      Map<Long, Long> expected = dijkstra(origin, members);
      var found = new HashMap<Long, Long>();
      for (ShortestPaths.Label label : labels) {
        if (label.origin().equals(origin)) {
          found.put(label.vertex(), label.time());
          assertThat(label.time()).as("%s", label).isEqualTo(expected.get(label.vertex()));
          if (label.parent() != ShortestPaths.SOURCE) {
            assertThat(expected.get(label.parent()) + edges.get(label.parent()).get(label.vertex()))
                .as("%s", label)
                .isEqualTo(label.time());
          }
        }
      }
      assertThat(found.size()).as("vertices reached from %s", origin).isEqualTo(expected.size());
    });
  }

  private Map<Long, Long> dijkstra(ShortestPaths.Origin origin, Set<Long> members) {
    record Step(long vertex, long time) {}
    var times = new HashMap<Long, Long>();
    var queue = new PriorityQueue<>(Comparator.comparingLong(Step::time));
    members.forEach(member -> queue.add(new Step(member, 0)));
    while (!queue.isEmpty()) {
      Step step = queue.remove();
      boolean reached = step.time() <= origin.limit() && step.time() < ShortestPaths.NEVER;
      if (reached && times.putIfAbsent(step.vertex(), step.time()) == null) {
        edges
            .getOrDefault(step.vertex(), Map.of())
            .forEach((next, weight) -> queue.add(new Step(next, step.time() + weight)));
      }
    }
    return times;
  }
}
