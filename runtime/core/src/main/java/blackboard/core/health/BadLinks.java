package blackboard.core.health;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import blackboard.core.limits.HostTimings;
import blackboard.wire.control.Symptoms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The cut and lossy links between nodes that are themselves up and fit. */
public record BadLinks(List<Seen> all) {
  /**
   * A link as one of its ends sees it.
   *
   * @param state "cut" or "lossy"
   */
  public record Seen(int node, int peer, String state, String why) {
    private Stream<Integer> ends() {
      return Stream.of(node, peer);
    }

    private boolean touches(int end) {
      return node == end || peer == end;
    }
  }

  /** Takes the symptoms of the fit nodes. One that has only just come has yet to be dialled. */
  static BadLinks of(Map<Integer, Symptoms> byNode) {
    IntPredicate isSettled =
        node ->
            byNode.containsKey(node)
                && byNode.get(node).presentMillis() > HostTimings.CLOSING_MILLIS;
    List<Seen> all = new ArrayList<>();
    byNode.forEach((node, symptoms) ->
        symptoms.links().stream()
            .filter(link -> isSettled.test(node) && isSettled.test(link.peer()))
            .forEach(link -> all.add(new Seen(node, link.peer(), link.state(), link.why()))));
    return new BadLinks(all);
  }

  /** The nodes that cannot reach this one, or be reached by it. */
  Stream<Integer> cutFrom(int node) {
    return all.stream()
        .filter(link -> link.state.equals("cut") && link.touches(node))
        .flatMap(Seen::ends)
        .filter(end -> end != node);
  }

  /** How many pairs of nodes have one. */
  public long count() {
    return all.stream().map(link -> link.ends().sorted().toList()).distinct().count();
  }

  /** Each line takes the node with most of the remaining links, since that is the likely cause. */
  List<String> problems() {
    List<String> lines = new ArrayList<>();
    List<Seen> left = new ArrayList<>(all);
    while (!left.isEmpty()) {
      Map<Integer, Long> counts =
          left.stream().flatMap(Seen::ends).collect(groupingBy(n -> n, TreeMap::new, counting()));
      int worst = Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
      lines.add(describe(worst, left.stream().filter(link -> link.touches(worst)).toList()));
      left.removeIf(link -> link.touches(worst));
    }
    return lines;
  }

  private static String describe(int node, List<Seen> links) {
    List<Integer> others =
        links.stream().flatMap(Seen::ends).filter(end -> end != node).distinct().sorted().toList();
    // The far end of a lossy link only hears that it was given up, and takes it for cut.
    Seen telling =
        links.stream().filter(it -> it.state.equals("lossy")).findFirst().orElse(links.getFirst());
    return "the %s between node %d and %s %s %s; node %d says of node %d: %s"
        .formatted(
            others.size() == 1 ? "link" : "links",
            node,
            Health.name(others),
            others.size() == 1 ? "is" : "are",
            telling.state,
            telling.node,
            telling.peer,
            telling.why);
  }
}
