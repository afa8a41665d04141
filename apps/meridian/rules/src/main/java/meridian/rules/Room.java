package meridian.rules;

import blackboard.api.InPlace;
import blackboard.api.Out;
import blackboard.api.Part;
import java.util.Arrays;
import java.util.List;

/** Where working arrays and cores come from: {@link Out} in a task, and the heap in a load. */
interface Room {
  Room HEAP =
      (length, value) -> {
        int[] array = new int[length];
        Arrays.fill(array, value);
        return array;
      };

  static Room of(Out out) {
    return new Room() {
      @Override
      public int[] filled(int leastLength, int value) {
        return out.scratch(leastLength, value);
      }

      @Override
      public void inParts(List<? extends Part> parts) {
        out.inParts(parts);
      }
    };
  }

  default void inParts(List<? extends Part> parts) {
    parts.forEach(Part::run);
  }

  /** An array of at least this length, full of a value. */
  int[] filled(int leastLength, int value);

  default int[] copy(InPlace.Ints stored) {
    int[] copy = filled(stored.length(), 0);
    stored.copyTo(copy);
    return copy;
  }
}
