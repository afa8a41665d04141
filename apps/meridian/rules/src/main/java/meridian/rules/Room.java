package meridian.rules;

import blackboard.api.InPlace;
import blackboard.api.Out;
import java.util.Arrays;

/** Where working arrays come from: {@link Out#scratch} in a task, and the heap in a load. */
interface Room {
  Room HEAP =
      (length, value) -> {
        int[] array = new int[length];
        Arrays.fill(array, value);
        return array;
      };

  /** An array of at least this length, full of a value. */
  int[] filled(int leastLength, int value);

  default int[] copy(InPlace.Ints stored) {
    int[] copy = filled(stored.length(), 0);
    stored.copyTo(copy);
    return copy;
  }
}
