package meridian.service;

import blackboard.client.BlackboardException;
import blackboard.client.MirrorView;
import blackboard.web.HttpError;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import meridian.graph.BadInputException;
import meridian.graph.TrafficRow;
import meridian.index.MissingRowException;
import meridian.index.NotLoadedException;
import meridian.index.RoadIndex;
import meridian.index.release.SharedTraffic;
import meridian.index.release.SharedTraffic.Closing;
import meridian.index.release.SharedTraffic.Ends;
import meridian.index.traffic.ChangePage;
import meridian.index.traffic.TrafficRows;
import meridian.rules.Catalog;
import meridian.rules.Incident;

/**
 * Compares a profile's traffic with the car's again and again, and mends what has come to differ.
 * Each space orders overlapping requests by itself, and a request that failed may have reached only
 * one. It reads the caches, so it costs the cluster nothing while they agree (journal/profiles.md).
 */
final class Concord {
  /** A request that is on its way from the one space to the other differs for less long. */
  private static final Duration SETTLING = Duration.ofSeconds(1);

  private static final long FIRST_MAP = 0;
  private static final int ROWS_AT_ONCE = 5000;
  private static final int MOST_MENDED_AT_ONCE = 20_000;

  /** It rests so many times as long as it works. */
  private static final int REST = 9;

  private record Pair<V>(V cars, V own) {}

  private final SpaceLink car;
  private final Profiles.Member profile;

  /** Edges that differ by right, as under an incident of the profile's own. */
  private Map<Ends, Pair<Integer>> excused = Map.of();

  private List<Long> lastRuns = List.of();

  /**
   * A release may give the car a road on which the profile has traffic already. Nothing tells that
   * from a mistake, so what may differ at the first sight of a released map is left alone, until
   * both have that road open and alike.
   */
  private final Set<Ends> spared = new HashSet<>();

  private long knownMap = FIRST_MAP;
  private boolean isFirstSight;

  Concord(SpaceLink car, Profiles.Member profile) {
    this.car = car;
    this.profile = profile;
  }

  /** Goes on until it is interrupted. */
  void keep() {
    try {
      while (true) {
        Thread.sleep(SETTLING);
        try {
          compare();
        } catch (BlackboardException
            | CompletionException
            | HttpError
            | BadInputException
            | NotLoadedException
            | MissingRowException _) {
          // A space is out of reach, damaged or in a release. The next round begins again.
        }
      }
    } catch (InterruptedException _) {
      // The service has closed.
    }
  }

  private void compare() throws InterruptedException {
    List<Long> runs = List.of(car.latest().version(), profile.link().latest().version());
    if (runs.equals(lastRuns)) return;
    Map<Ends, Pair<Integer>> edges = new HashMap<>();
    long map = carsMap();
    isFirstSight = map != knownMap;
    for (SpaceLink side : List.of(car, profile.link())) collect(side, edges);
    if (carsMap() != map) return;
    knownMap = map;
    isFirstSight = false;
    Map<Long, Pair<Optional<Closing>>> incidents = differingIncidents();
    Map<Ends, Pair<Integer>> known = new HashMap<>(edges);
    known.entrySet().retainAll(excused.entrySet());
    edges.keySet().removeAll(known.keySet());
    if (!edges.isEmpty() || !incidents.isEmpty()) {
      Thread.sleep(SETTLING);
      edges.entrySet().retainAll(differing(List.copyOf(edges.keySet())).entrySet());
      incidents.entrySet().retainAll(differingIncidents().entrySet());
    }
    if (!edges.isEmpty() || !incidents.isEmpty()) {
      Set<Ends> mended =
          SharedTraffic.mend(
              car.space(),
              profile.link().space(),
              profile.row().topSpeed(),
              edges.keySet(),
              incidents.keySet(),
              car.clock::epochMillis);
      edges.keySet().removeAll(mended);
      known.putAll(edges);
    }
    excused = known;
    lastRuns = runs;
  }

  private long carsMap() {
    return read(car, view -> RoadIndex.of(view).catalog().map());
  }

  private void collect(SpaceLink side, Map<Ends, Pair<Integer>> edges) throws InterruptedException {
    OptionalLong next = OptionalLong.empty();
    do {
      long startNanos = System.nanoTime();
      OptionalLong start = next;
      ChangePage page = read(side, view -> RoadIndex.of(view).changes(start, ROWS_AT_ONCE));
      edges.putAll(
          differing(page.rows().stream().map(it -> new Ends(it.from(), it.to())).toList()));
      next = page.next();
      Thread.sleep(Duration.ofNanos(REST * (System.nanoTime() - startNanos)));
    } while (next.isPresent() && edges.size() < excused.size() + MOST_MENDED_AT_ONCE);
  }

  /** Those of the edges that both maps have, and that traffic has made unlike. */
  private Map<Ends, Pair<Integer>> differing(List<Ends> edges) {
    long[] ends = new long[2 * edges.size()];
    for (int i = 0; i < edges.size(); i++) {
      ends[2 * i] = edges.get(i).from();
      ends[2 * i + 1] = edges.get(i).to();
    }
    int[] cars = read(car, view -> states(view, ends, profile.row().topSpeed()));
    int[] own = read(profile.link(), view -> states(view, ends, 0));
    Map<Ends, Pair<Integer>> differing = new HashMap<>();
    for (int i = 0; i < cars.length; i++) {
      if (cars[i] == TrafficRows.UNKNOWN || own[i] == TrafficRows.UNKNOWN) continue;
      // An incident that closes the road for both may hide a difference.
      if (cars[i] == own[i] && own[i] != TrafficRow.CLOSED) {
        spared.remove(edges.get(i));
      } else if (isFirstSight) {
        spared.add(edges.get(i));
      } else if (cars[i] != own[i] && !spared.contains(edges.get(i))) {
        differing.put(edges.get(i), new Pair<>(cars[i], own[i]));
      }
    }
    return differing;
  }

  private static int[] states(MirrorView view, long[] ends, double topSpeed) {
    return RoadIndex.of(view).rows(_ -> true).cappedAt(topSpeed).states(ends);
  }

  private Map<Long, Pair<Optional<Closing>>> differingIncidents() {
    Map<Long, Closing> cars = read(car, Concord::sharedIncidents);
    Map<Long, Closing> own = read(profile.link(), Concord::sharedIncidents);
    Set<Long> ids = new HashSet<>(cars.keySet());
    ids.addAll(own.keySet());
    return ids.stream()
        .filter(id -> !Closing.areAlike(cars.get(id), own.get(id)))
        .collect(
            Collectors.toMap(
                id -> id,
                id ->
                    new Pair<>(
                        Optional.ofNullable(cars.get(id)), Optional.ofNullable(own.get(id)))));
  }

  private static Map<Long, Closing> sharedIncidents(MirrorView view) {
    Map<Long, Closing> shared = new HashMap<>();
    for (Incident one : view.at(Incident.class, Catalog.KEY).range(0, Long.MAX_VALUE)) {
      if (one.id() == Incidents.idOf(one.name())) shared.put(one.id(), Closing.of(one));
    }
    return shared;
  }

  private static <T> T read(SpaceLink side, Function<MirrorView, T> reader) {
    return side.latest().compute(reader).join();
  }
}
