package meridian.rules;

import blackboard.api.OpenToWriters;
import java.util.List;

/**
 * A {@link SideMove} with the place of each of its roads.
 *
 * @param incidents in the first step, the blocks of incidents on roads that the map has gained
 */
public record PlacedMove(
    SideMove part, List<RoadPlace> places, List<IncidentReport.Restated> incidents)
    implements OpenToWriters.Partly {
  @Override
  public boolean isOpenToWriters() {
    return part.isOpenToWriters()
        && incidents.stream()
            .allMatch(it -> it.holders().length == 0 && FeedForms.isIncident(it.report()));
  }
}
