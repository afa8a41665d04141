package meridian.osm;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import meridian.graph.Graph;
import meridian.graph.Networks;
import meridian.graph.SplitMap;

/** A grid with gaps, one-way streets, zones, bollards and restrictions, and what a car may do. */
public final class RandomTown {
  public static final int SIDE = 5;

  /**
   * How often each trait is drawn.
   *
   * @param obstacles whether there are bollards and restrictions
   */
  public record Mix(double gaps, double oneWay, double zones, boolean obstacles) {}

  public final Graph graph;
  public final Set<Long> barriers = new HashSet<>();

  private final SplittableRandom random;
  private final LongFunction<String> classes;
  private final MapText text = new MapText();
  private final Map<List<Long>, Long> ways = new HashMap<>();
  private final Map<Long, Set<Long>> neighbours = new HashMap<>();
  private final Set<List<Long>> local = new HashSet<>();
  private final List<List<Long>> forbidden = new ArrayList<>();
  private final List<List<Long>> compulsory = new ArrayList<>();
  private final Set<List<Long>> beginnings = new HashSet<>();
  private final Graph unrestricted;

  public RandomTown(SplittableRandom random, Mix mix, Path folder) {
    this(random, mix, folder, _ -> "road");
  }

  /** {@code classes} gives each way's class by its id. */
  public RandomTown(SplittableRandom random, Mix mix, Path folder, LongFunction<String> classes) {
    this.random = random;
    this.classes = classes;
    for (long node = 0; node < SIDE * SIDE; node++) {
      if (mix.obstacles() && random.nextInt(15) == 0) {
        barriers.add(node);
      }
      double east = node % SIDE + random.nextDouble(0.4);
      double north = Math.floorDiv(node, SIDE) + random.nextDouble(0.4);
      text.node(node, east, north, barriers.contains(node) ? "barrier=bollard" : "");
      for (long other : new long[] {node % SIDE == 0 ? -1 : node - 1, node - SIDE}) {
        if (other >= 0 && random.nextDouble() >= mix.gaps()) {
          addWay(node, other, mix);
        }
      }
    }
    unrestricted = text.read(folder);
    for (int i = 0; mix.obstacles() && i < 12; i++) {
      restrict(unrestricted);
    }
    graph = text.read(folder);
  }

  private void addWay(long one, long other, Mix mix) {
    long way = ways.size() + 1L;
    boolean inZone = random.nextDouble() < mix.zones();
    var tags = new StringBuilder("highway=" + classes.apply(way));
    // One road in eight of a zone is so in only one direction.
    int openSide = random.nextInt(16);
    for (int side = 0; side < 2; side++) {
      List<Long> ends = side == 0 ? List.of(one, other) : List.of(other, one);
      ways.put(ends, way);
      neighbours.computeIfAbsent(ends.getFirst(), _ -> new TreeSet<>()).add(ends.getLast());
      if (inZone && side != openSide) {
        local.add(ends);
        tags.append(",access:%s=destination".formatted(side == 0 ? "forward" : "backward"));
      }
    }
    if (random.nextDouble() < mix.oneWay()) {
      tags.append(random.nextBoolean() ? ",oneway=yes" : ",oneway=-1");
    }
    text.way(way, tags.toString(), one, other);
  }

  /** Restricts a random walk that repeats no node. */
  private void restrict(Graph roads) {
    int at = random.nextInt(roads.vertexCount());
    List<Long> walk = new ArrayList<>(List.of(roads.ids()[at]));
    for (int steps = 2 + random.nextInt(3); steps > 0; steps--) {
      if (roads.degree(at) == 0) {
        return;
      }
      at = roads.heads()[roads.firstEdge()[at] + random.nextInt(roads.degree(at))];
      if (walk.contains(roads.ids()[at])) {
        return;
      }
      walk.add(roads.ids()[at]);
    }
    int last = walk.size() - 2;
    var members = new StringBuilder(last == 1 ? "via:n" + walk.get(1) + " " : "");
    for (int i = last; i >= 0; i--) {
      members.append(i == 0 ? "from" : i == last ? "to" : "via").append(":w");
      members.append(ways.get(walk.subList(i, i + 2))).append(' ');
    }
    boolean only = random.nextInt(3) == 0;
    (only ? compulsory : forbidden).add(walk);
    remember(walk);
    if (!only) {
      forbidDrivingToAndFro(walk);
    }
    text.restriction(
        "restriction=" + (only ? "only" : "no") + "_left_turn", members.toString().strip());
  }

  /** A car that has turned round on a restriction's via ways may not turn round on them again. */
  private void forbidDrivingToAndFro(List<Long> walk) {
    for (int first = 2; first < walk.size() - 1; first++) {
      for (int second = 1; second < first; second++) {
        List<Long> toAndFro = new ArrayList<>(walk.subList(0, first + 1));
        toAndFro.addAll(walk.subList(second, first).reversed());
        toAndFro.add(walk.get(second + 1));
        if (!isMidRoad(walk.get(first))) {
          forbidden.add(toAndFro);
          remember(toAndFro);
        }
      }
    }
  }

  private void remember(List<Long> walk) {
    for (int size = 1; size < walk.size(); size++) {
      beginnings.add(walk.subList(0, size));
    }
  }

  /** The number of the loaded segment between two nodes, or -1. */
  public int edge(long from, long to) {
    return graph.edge(graph.vertexOf(from), graph.vertexOf(to));
  }

  /** The loader says this, since it counts a network's size in its own states. */
  public boolean isOnMainNetwork(long node) {
    SplitMap split = Objects.requireNonNull(graph.split());
    return Networks.at(split.graph().ids(), split.end(graph.vertexOf(node))).meet(Networks.MAIN);
  }

  public Set<Long> neighbours(long node) {
    return neighbours.getOrDefault(node, Set.of());
  }

  public boolean isLocal(long from, long to) {
    return edge(from, to) >= 0 && local.contains(List.of(from, to));
  }

  public boolean hasOpenRoadTo(long node) {
    return neighbours(node).stream()
        .anyMatch(from -> edge(from, node) >= 0 && !isLocal(from, node));
  }

  /** Whether a car that has just passed these nodes may take a loaded segment to the next. */
  public boolean mayGo(List<Long> past, long next) {
    return obeysTags(past, next) && !(turnsRound(past, next) && isMidRoad(past.getLast()));
  }

  /** The same, where a car may also turn round if its way on is closed. */
  public boolean mayGo(List<Long> past, long next, LongPredicate isClosedToward) {
    return mayGo(past, next)
        || (obeysTags(past, next)
            && neighbours(past.getLast()).stream()
                .anyMatch(ahead -> isClosedToward.test(ahead) && obeysTags(past, ahead)));
  }

  public static boolean turnsRound(List<Long> past, long next) {
    return past.size() > 1 && past.get(past.size() - 2) == next;
  }

  public boolean isMidRoad(long node) {
    return neighbours(node).size() == 2
        && unrestricted.degree(unrestricted.vertexOf(node)) == 2
        && !barriers.contains(node);
  }

  /** Whether one-way roads, barriers and restrictions allow it, wherever the car turns round. */
  public boolean obeysTags(List<Long> past, long next) {
    int size = past.size();
    long here = past.getLast();
    if (edge(here, next) < 0 || (size > 1 && barriers.contains(here) && !turnsRound(past, next))) {
      return false;
    }
    for (int driven = 2; driven <= size; driven++) {
      List<Long> last = past.subList(size - driven, size);
      int n = driven;
      if (forbidden.stream()
              .anyMatch(w -> w.size() == n + 1 && w.subList(0, n).equals(last) && w.get(n) == next)
          || compulsory.stream()
              .anyMatch(w -> w.size() > n && w.subList(0, n).equals(last) && w.get(n) != next)) {
        return false;
      }
    }
    return true;
  }

  public boolean beginsRestriction(List<Long> past) {
    return beginnings.contains(past);
  }

  /** What a car remembers at the next node: its last segment, and any restriction that it is in. */
  public List<Long> after(List<Long> past, long next) {
    List<Long> longer = new ArrayList<>(past);
    longer.add(next);
    while (longer.size() > 2 && !beginnings.contains(longer)) {
      longer.removeFirst();
    }
    return List.copyOf(longer);
  }
}
