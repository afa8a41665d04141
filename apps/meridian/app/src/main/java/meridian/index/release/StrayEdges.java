package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import meridian.index.MissingRowException;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.traffic.Segment;
import meridian.rules.Annotations;
import meridian.rules.Catalog;
import meridian.rules.Incident;
import meridian.rules.Names;
import meridian.rules.NextBlocks;

/**
 * Takes off an incident's list the edges that the served map has, but that the incident does not
 * close there. The rules of 0.5.0 left those listed when a release gave their ids to other roads.
 */
record StrayEdges(Space space, Mirror mirror, Catalog served) {
  /** The map must not have lost data, which may take a block and leave its incident. */
  void drop(Leftovers leftovers) {
    List<Incident> older =
        space.scan(Match.of(Incident.class)).filter(it -> !it.wasSentTo(served)).toList();
    // From here on the mirror has the blocks of all those.
    var _ = Release.state(mirror);
    for (Incident incident : older) {
      List<long[]> strays = new ArrayList<>();
      List<long[]> kept = new ArrayList<>();
      for (long[] some : IncidentBlocks.inParts(incident.ends(), IncidentBlocks.EDGES_AT_ONCE)) {
        List<long[]> edges = IncidentBlocks.inParts(some, 1);
        List<Boolean> verdicts =
            Release.readLatest(
                mirror, view -> edges.stream().map(it -> isStray(it, incident, view)).toList());
        for (int i = 0; i < edges.size(); i++) {
          (verdicts.get(i) ? strays : kept).add(edges.get(i));
        }
      }
      if (!strays.isEmpty()) {
        strays.forEach(edge ->
            leftovers.traffic(Leftovers.Left.of(incident, edge, Leftovers.Reason.ID_IN_DOUBT)));
        leftovers.save();
        space.write(
            new Incident.Narrowing(
                incident.id(),
                served.map(),
                NextBlocks.numberOf(incident.id(), incident.ends()),
                kept.stream().flatMapToLong(Arrays::stream).toArray()));
      }
    }
  }

  private boolean isStray(long[] edge, Incident incident, MirrorView view) {
    var tables = new Tables.Mirrored(view);
    try {
      Segment segment = new Nodes(tables, served).segment(edge[0], edge[1]);
      return segment != null
          && segment.loaded()
          && tables.shape(segment.cell()).loaded(segment.tails()[0], segment.heads()[0]) >= 0
          && !isBlocked(segment, incident.id(), tables)
          && isUnchanged(incident, view);
    } catch (MissingRowException _) {
      return false;
    }
  }

  private static boolean isBlocked(Segment segment, long incident, Tables tables) {
    return Optional.ofNullable(tables.get(Annotations.class, Names.key(segment.cell()))).stream()
        .flatMap(notes -> notes.blocks().stream())
        .anyMatch(block ->
            block.from() == segment.tails()[0]
                && block.to() == segment.heads()[0]
                && block.incidents().contains(incident));
  }

  private static boolean isUnchanged(Incident incident, MirrorView view) {
    return view.at(Incident.class, Catalog.KEY)
        .find(incident.id())
        .filter(now -> Arrays.equals(now.ends(), incident.ends()))
        .isPresent();
  }
}
