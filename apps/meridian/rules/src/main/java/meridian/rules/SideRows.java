package meridian.rules;

import blackboard.api.OpenToWriters;
import java.util.List;

/**
 * A request's rows for {@link SideRoad}s. They count only while this map of the car's is served.
 *
 * @param feed whether they are speeds
 * @param changes for roads that the car has gained since it rejected their rows
 */
public record SideRows(long map, boolean feed, List<SideRow> rows, List<Change> changes)
    implements OpenToWriters.Partly {
  /** The weight is as in {@link Edit.Traffic}, for a road of so many metres. */
  public record SideRow(long from, long to, int weight, Stamp stamp, double metres) {}

  @Override
  public boolean isOpenToWriters() {
    int least = feed ? Edit.Traffic.CLOSED : Edit.Traffic.OPEN;
    return changes.stream().allMatch(Change::isOpenToWriters)
        && rows.stream()
            .allMatch(it -> it.weight >= least && FeedForms.isSecond(it.stamp.endSecond()));
  }
}
