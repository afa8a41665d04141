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
    if (!liftsAnyAbsent(changes, shape)) {
      return changes;
    }
    List<Change> others = new ArrayList<>();
    for (Change change : changes) {
      if (!liftsAbsent(change, shape)) {
        others.add(change);
      } else if (change.edit() instanceof Edit.Lift lift && !lift.undoes()) {
        out.accept(new Change(lift.keeper(), lift));
      }
    }
    return others;
  }

  /** Every task of a cell asks this, so it makes no stream. */
  private static boolean liftsAnyAbsent(List<Change> changes, Slot<Shape> shape) {
    for (Change change : changes) {
      if (liftsAbsent(change, shape)) {
        return true;
      }
    }
    return false;
  }

  private static boolean liftsAbsent(Change change, Slot<Shape> shape) {
    return change.edit() instanceof Edit.Lift lift
        && Names.home(lift.vertex()) == change.cell()
        && (!shape.exists() || shape.get().lacks(lift.vertex()));
  }
}
