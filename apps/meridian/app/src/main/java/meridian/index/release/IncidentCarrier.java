package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Space;
import meridian.index.load.Permit;
import meridian.index.load.Upload;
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
