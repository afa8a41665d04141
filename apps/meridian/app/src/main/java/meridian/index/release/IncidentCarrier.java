package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Space;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import meridian.graph.BadInputException;
import meridian.index.MissingRowException;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.load.Permit;
import meridian.index.load.Upload;
import meridian.index.traffic.TrafficRows;
import meridian.rules.Catalog;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.NextBlocks;

/** Gives each listed incident its {@link NextBlocks}. */
final class IncidentCarrier {
  private final Space space;
  private final IncidentBlocks blocks;
  private final Upload upload;
  private final Renumbering renumbering;

  IncidentCarrier(Space space, Renumbering renumbering, Permit permit) {
    this.space = space;
    this.renumbering = renumbering;
    blocks = new IncidentBlocks(renumbering.mirror(), renumbering.next());
    upload = new Upload(permit::write, 1);
  }

  /**
   * Whether the served cells can pass on all blocks that close a road of the next map, without this
   * help.
   */
  boolean isNeedless(VertexMatching succession) {
    return space
        .scan(Match.of(Incident.class))
        .map(renumbering::keptEnds)
        .filter(ends -> !arePassedOn(ends, succession))
        .flatMap(ends -> IncidentBlocks.inParts(ends, 1).stream())
        .allMatch(edge -> arePassedOn(edge, succession) || !areLoaded(edge, renumbering.next()));
  }

  private boolean arePassedOn(long[] ends, VertexMatching succession) {
    return LongStream.of(ends).allMatch(succession::keepsVertex)
        && areLoaded(ends, renumbering.old());
  }

  private boolean areLoaded(long[] ends, Catalog map) {
    try {
      return Release.read(
          CompletableFuture.completedFuture(blocks.mirror().latest()),
          view ->
              new TrafficRows(new Nodes(new Tables.Mirrored(view), map), _ -> true)
                  .incident(0, "", ends, 0)
                  .warnings()
                  .isEmpty());
    } catch (BadInputException | MissingRowException _) {
      return false;
    }
  }

  /**
   * Feeds need not rest: a later incident names only the served map's vertices, whose cells pass it
   * on.
   */
  void run() {
    upload.all(
        space
            .scan(Match.of(Incident.class))
            .map(it ->
                new IncidentReport.Restated(
                    blocks.of(it.id(), renumbering.keptEnds(it)), it.ends(), new long[0]))
            .map(NextBlocks::new));
  }
}
