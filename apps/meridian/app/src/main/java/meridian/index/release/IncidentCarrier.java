package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import java.util.List;
import java.util.stream.Stream;
import meridian.index.load.Permit;
import meridian.index.load.Upload;
import meridian.rules.Catalog;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.NextBlocks;

/** Gives each listed incident its {@link NextBlocks}. */
public final class IncidentCarrier {
  private final Space space;

  private final Upload upload;
  private final Renumbering renumbering;

  IncidentCarrier(Space space, Renumbering renumbering, Permit permit) {
    this.space = space;
    this.renumbering = renumbering;

    upload = new Upload(permit::write, 1);
  }

  /**
   * Feeds need not rest: the served map's cells pass a later incident on, and {@link #lateBlocks}
   * has what they cannot.
   */
  void run() {
    renumbering.noteFormerEdges(space);
    upload.all(
        space.scan(Match.of(Incident.class)).map(it -> new NextBlocks(restated(it, renumbering))));
  }

  /**
   * After a switch, the blocks of those incidents whose vertices the old map lacked. They may have
   * been put on another profile's roads just before it. The mirror must have {@link
   * LeftTraffic#TABLES}.
   */
  public static List<IncidentReport.Restated> lateBlocks(
      Stream<Incident> listed, Mirror mirror, Catalog old, Catalog served) {
    var renumbering = new Renumbering(mirror, old, served);
    return listed
        .filter(it -> !it.wasSentTo(served) && renumbering.gainsVertexOf(it))
        .map(it -> restated(it, renumbering))
        .filter(it -> !it.report().blocks().isEmpty())
        .toList();
  }

  private static IncidentReport.Restated restated(Incident incident, Renumbering renumbering) {
    var blocks = new IncidentBlocks(renumbering.mirror(), renumbering.next());
    return new IncidentReport.Restated(
        blocks.of(incident.id(), renumbering.keptEnds(incident)), incident.ends(), new long[0]);
  }
}
