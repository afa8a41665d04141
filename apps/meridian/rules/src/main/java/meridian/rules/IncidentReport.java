package meridian.rules;

import blackboard.api.OpenToWriters;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Replaces an incident, or ends it if the new one has no edges. Like a row, it counts only while
 * the map whose names it uses is served.
 *
 * @param blocks one for each of the incident's cells
 */
public record IncidentReport(long map, Incident incident, List<Change> blocks)
    implements OpenToWriters.Partly {
  /** A write that changes nothing, and that only rules with incidents and stamps accept. */
  public static final IncidentReport NOTHING = ending(-1, 0);

  /**
   * Lifts an incident's blocks and makes them again, unless it has changed since it was read.
   *
   * @param ends those of the incident as it was read; empty if it was not listed
   * @param holders the cells that were found to have its blocks
   */
  public record Restated(IncidentReport report, long[] ends, long[] holders) {}

  public static IncidentReport ending(long map, long id) {
    return new IncidentReport(map, new Incident(id, "", new long[0], 0, new long[0], 0), List.of());
  }

  boolean isDeliverable() {
    return Change.areDeliverable(blocks)
        && incident.cells().length <= blocks.size()
        && LongStream.of(incident.cells()).allMatch(Names::isCell);
  }

  @Override
  public boolean isOpenToWriters() {
    return FeedForms.isIncident(this);
  }
}
