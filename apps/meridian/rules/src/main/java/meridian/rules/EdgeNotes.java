package meridian.rules;

import blackboard.api.InPlace;
import java.util.List;

/** Reads and stores the two parts of {@link Weights#stated} for one task. */
final class EdgeNotes {
  final Closures closures;
  final Stated stated;
  private final InPlace.Ints stored;
  private final ClosureTable table;

  EdgeNotes(InPlace<Weights> row) {
    stored = row.ints(Weights::stated);
    table = ClosureTable.within(stored.length(), row.ints(Weights::edges).length());
    List<Closure> listed = row.outline().closures();
    closures = new Closures(listed.isEmpty() ? table.read(stored::get) : listed);
    stated = new Stated(stored);
  }

  /** Returns false, having stored nothing, if they have changed and need another array. */
  boolean storeInPlace() {
    if (!closures.changed() && !stated.changed()) {
      return true;
    }
    List<Closure> all = closures.toList();
    if (!table.suits(all.size())) {
      return false;
    }
    table.write(all, stored::set);
    stated.storeInPlace();
    return true;
  }

  /** A new array, for the shape that the task ends with. */
  int[] toArray(Shape before, Shape after) {
    List<Closure> all = closures.toList();
    ClosureTable roomy = ClosureTable.holding(all.size(), after.edges().loaded().length);
    int[] array = new int[roomy.end()];
    stated.copyTo(array, before, after);
    roomy.write(all, (index, value) -> array[index] = value);
    return array;
  }
}
