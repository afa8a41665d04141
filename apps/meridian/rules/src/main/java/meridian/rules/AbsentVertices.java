package meridian.rules;

import blackboard.api.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes back an edge that a handmade row has added to a vertex which does not exist. Only that
 * vertex's home can tell, so it returns the edge's {@link Edit.Lift} to the cell that keeps it.
 */
final class AbsentVertices {
  private AbsentVertices() {}

  /** Sends back the lifts of vertices that a cell lacks, and returns its other changes. */
  static List<Change> sendBack(List<Change> changes, Slot<Shape> shape, Consumer<Record> out) {
    List<Change> others = new ArrayList<>(changes.size());
    for (Change change : changes) {
      if (change.edit() instanceof Edit.Lift lift
          && Names.home(lift.vertex()) == change.cell()
          && (!shape.exists() || shape.get().lacks(lift.vertex()))) {
        if (!lift.undoes()) {
          out.accept(new Change(lift.keeper(), lift));
        }
      } else {
        others.add(change);
      }
    }
    return others;
  }
}
