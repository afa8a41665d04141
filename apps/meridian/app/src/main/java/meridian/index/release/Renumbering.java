package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import meridian.graph.Earth;
import meridian.index.MissingRowException;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.load.Upload;
import meridian.rules.Catalog;
import meridian.rules.Incident;
import meridian.rules.Names;
import meridian.rules.NextBlocks;
import meridian.rules.Places;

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
    return IncidentBlocks.inParts(incident.ends(), IncidentBlocks.EDGES_AT_ONCE).stream()
        .map(some ->
            Release.read(
                CompletableFuture.completedFuture(mirror.latest()),
                view -> keptEnds(some, new Tables.Mirrored(view))))
        .flatMapToLong(Arrays::stream)
        .toArray();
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
  }

  private long[] keptEnds(long[] ends, Tables tables) {
    return IncidentBlocks.inParts(ends, 1).stream()
        .filter(edge -> LongStream.of(edge).noneMatch(id -> isElsewhere(id, tables)))
        .flatMapToLong(Arrays::stream)
        .toArray();
  }

  private boolean isElsewhere(long id, Tables tables) {
    try {
      long before = new Nodes(tables, old).find(id);
      long after = new Nodes(tables, next).find(id);
      if (before < 0 || after < 0) {
        return false;
      }
      Places from = tables.places(Names.home(before));
      Places to = tables.places(Names.home(after));
      return from.longitudes().length > 0
          && to.longitudes().length > 0
          && Earth.metres(
                  from.longitudes()[Names.index(before)],
                  from.latitudes()[Names.index(before)],
                  to.longitudes()[Names.index(after)],
                  to.latitudes()[Names.index(after)])
              > VertexMatching.FARTHEST_MOVE_METRES;
    } catch (MissingRowException _) {
      // A loss of data has taken its old place, which leaves only the id to go by.
      return false;
    }
  }
}
