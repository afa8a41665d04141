package meridian.rules;

import blackboard.api.OpenToWriters;
import java.util.List;

/** {@link SideRows} with the place of each. */
public record PlacedRows(SideRows sent, List<RoadPlace> places) implements OpenToWriters.Partly {
  @Override
  public boolean isOpenToWriters() {
    return sent.isOpenToWriters();
  }
}
