package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import meridian.index.MeridianSpace;
import meridian.index.MissingRowException;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.load.Upload;
import meridian.index.profile.Ends;
import meridian.index.profile.IncidentPlaces;
import meridian.index.profile.MapRoads;
import meridian.index.profile.SideMover;
import meridian.rules.Catalog;
import meridian.rules.FormerEdges;
import meridian.rules.FormerEdges.FormerEdge;
import meridian.rules.Geography;
import meridian.rules.Incident;
import meridian.rules.LastPlaces;
import meridian.rules.LastPlaces.Spot;
import meridian.rules.Names;
import meridian.rules.NextBlocks;
import meridian.rules.Places;
import meridian.rules.RoadPlace;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edges of incidents whose ids mean other roads in the next map, as {@link
 * VertexMatching} does for all traffic. It reads only the space, so any loader can do it.
 */
record Renumbering(Mirror mirror, Catalog old, Catalog next) {
  /** The ends of the edges that an incident keeps in the next map. */
  long[] keptEnds(Incident incident) {
    if (incident.wasSentTo(next)) {
      return incident.ends();
    }
    Map<Long, Spot> before = spotsBefore(incident);
    Map<Long, Spot> after = spots(incident, next);
    Set<Long> doubtful = doubtfulIds(incident, before);
    return IncidentBlocks.inParts(incident.ends(), 1).stream()
        .filter(edge ->
            LongStream.of(edge)
                .noneMatch(id -> doubtful.contains(id) || areApart(before.get(id), after.get(id))))
        .flatMapToLong(Arrays::stream)
        .toArray();
  }

  static boolean haveSamePlaces(long map, long otherMap, MirrorView view) {
    Geography one = view.get(Geography.class, Catalog.KEY, map);
    Geography other = view.get(Geography.class, Catalog.KEY, otherMap);
    return one != null && other != null && one.digest() == other.digest();
  }

  /** Those whose places a loss of data has taken, unless no id can have moved. */
  Set<Long> doubtfulIds(long[] ids) {
    Set<Long> lost = new HashSet<>();
    for (long[] some : IncidentBlocks.inParts(ids, IncidentBlocks.EDGES_AT_ONCE)) {
      lost.addAll(
          read(view -> LongStream.of(some).filter(id -> isLost(id, view)).boxed().toList()));
    }
    return lost.isEmpty() || read(this::trustsIds) ? Set.of() : lost;
  }

  private Set<Long> doubtfulIds(Incident incident, Map<Long, Spot> before) {
    return doubtfulIds(
        LongStream.of(incident.ends()).filter(id -> !before.containsKey(id)).toArray());
  }

  private boolean isLost(long id, MirrorView view) {
    var nodes = new Nodes(new Tables.Mirrored(view), old);
    try {
      long vertex = nodes.find(id);
      return vertex >= 0 && view.get(Places.class, Names.key(Names.home(vertex))) == null;
    } catch (MissingRowException _) {
      return true;
    }
  }

  /** A graph without coordinates has only its ids to go by. */
  private boolean trustsIds(MirrorView view) {
    Places root = view.get(Places.class, Names.key(next.root()));
    return haveSamePlaces(old.map(), next.map(), view)
        || (root != null && root.boxes().length == 0);
  }

  /** Lists the closures of which the old map's cells cannot tell, since they were lost. */
  void reportDoubtful(Space space, Leftovers leftovers) {
    space
        .scan(Match.of(Incident.class))
        .filter(incident -> !incident.wasSentTo(next))
        .forEach(incident -> {
          Set<Long> doubtful = doubtfulIds(incident, spotsBefore(incident));
          IncidentBlocks.inParts(incident.ends(), 1).stream()
              .filter(edge -> LongStream.of(edge).anyMatch(doubtful::contains))
              .map(edge -> Leftovers.Left.of(incident, edge, Leftovers.Reason.ID_IN_DOUBT))
              .forEach(leftovers::traffic);
        });
  }

  /** Comes before the switch, and again for later incidents before they are narrowed. */
  void noteFormerEdges(Space space) {
    if (MeridianSpace.has(space, FormerEdges.class)
        && read(view ->
            SideMover.stateIn(view) != null && !haveSamePlaces(old.map(), next.map(), view))) {
      new Upload(space.async()::write, 1)
          .all(space.scan(Match.of(Incident.class)).flatMap(it -> formerEdges(it).stream()));
    }
  }

  private Optional<FormerEdges> formerEdges(Incident incident) {
    long[] kept = keptEnds(incident);
    if (kept.length == incident.ends().length) {
      return Optional.empty();
    }
    Set<Ends> staying = Ends.in(kept).collect(Collectors.toSet());
    Map<Long, Spot> spots = spotsBefore(incident);
    Set<FormerEdge> edges =
        new LinkedHashSet<>(read(view -> IncidentPlaces.formerEdges(view, incident)));
    Ends.in(incident.ends())
        .filter(it -> !staying.contains(it))
        .map(it ->
            new FormerEdge(
                it.from(),
                it.to(),
                IncidentPlaces.between(spots.get(it.from()), spots.get(it.to()))))
        .filter(it -> !it.place().equals(RoadPlace.UNKNOWN))
        .forEach(edges::add);
    long id = incident.id();
    return Optional.of(
        new FormerEdges(
            id,
            NextBlocks.numberOf(id, incident.ends()),
            NextBlocks.numberOf(id, kept),
            List.copyOf(edges)));
  }

  /** After the switch, takes the other edges off the list, so that no later map closes them. */
  void narrowIncidents(Space space) {
    new Upload(space.async()::write, 1)
        .all(
            space
                .scan(Match.of(Incident.class))
                .<Record>mapMulti((it, narrowings) -> {
                  long[] kept = keptEnds(it);
                  if (kept.length < it.ends().length) {
                    long number = NextBlocks.numberOf(it.id(), it.ends());
                    narrowings.accept(new Incident.Narrowing(it.id(), next.map(), number, kept));
                  }
                }));
    keepLastPlaces(space);
  }

  private void keepLastPlaces(Space space) {
    Set<Long> outdated =
        space
            .scan(Match.of(LastPlaces.class))
            .map(LastPlaces::incident)
            .collect(Collectors.toCollection(HashSet::new));
    space
        .scan(Match.of(Incident.class))
        .forEach(incident -> {
          Map<Long, Spot> dropped = spotsBefore(incident);
          dropped
              .keySet()
              .retainAll(LongStream.of(incident.ends()).boxed().collect(Collectors.toSet()));
          dropped.keySet().removeAll(spots(incident, next).keySet());
          if (!dropped.isEmpty()) {
            space.write(new LastPlaces(incident.id(), List.copyOf(dropped.values())));
            outdated.remove(incident.id());
          }
        });
    outdated.forEach(id -> space.remove(Match.of(LastPlaces.class).at(id)));
  }

  private Map<Long, Spot> spotsBefore(Incident incident) {
    Map<Long, Spot> spots = spots(incident, old);
    Map<Long, Spot> noted = read(view -> IncidentPlaces.noted(view, incident));
    noted.forEach(spots::putIfAbsent);
    if (noted.values().stream().anyMatch(it -> areApart(it, spots.get(it.id())))) {
      // A profile with another numbering had the edge, so the old map's ids say nothing of it.
      for (long[] edge : IncidentBlocks.inParts(incident.ends(), 1)) {
        if (!read(view -> MapRoads.of(view, old).has(edge[0], edge[1], RoadPlace.UNKNOWN, true))) {
          LongStream.of(edge)
              .boxed()
              .filter(noted::containsKey)
              .forEach(id -> spots.put(id, noted.get(id)));
        }
      }
    }
    return spots;
  }

  /**
   * Whether the next map has a vertex of an incident's that the old one lacks, or has elsewhere.
   */
  boolean gainsVertexOf(Incident incident) {
    Map<Long, Spot> before = spots(incident, old);
    return spots(incident, next).values().stream()
        .anyMatch(it -> !before.containsKey(it.id()) || areApart(before.get(it.id()), it));
  }

  private Map<Long, Spot> spots(Incident incident, Catalog map) {
    Map<Long, Spot> spots = new HashMap<>();
    for (long[] some : IncidentBlocks.inParts(incident.ends(), IncidentBlocks.EDGES_AT_ONCE)) {
      read(
              view -> {
                MapRoads roads = MapRoads.of(view, map);
                return LongStream.of(some).boxed().flatMap(id -> roads.spot(id).stream()).toList();
              })
          .forEach(it -> spots.put(it.id(), it));
    }
    return spots;
  }

  private static boolean areApart(@Nullable Spot one, @Nullable Spot other) {
    return one != null
        && other != null
        && RoadPlace.areApart(one.longitude(), one.latitude(), other.longitude(), other.latitude());
  }

  private <T> T read(Function<MirrorView, T> reader) {
    return Release.readLatest(mirror, reader);
  }
}
