package meridian.rules;

import blackboard.api.OpenToWriters;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One request's changes for the cells behind one door. A cell has only one door, however many
 * partitions there are, so an edge's rows stay in order.
 *
 * @param door {@link #KEY_END} times the blueprint's count of doors, plus its key. So a delivery
 *     alone shows whether its cells are behind it
 */
public record Delivery(long door, List<Change> changes) implements OpenToWriters.Partly {
  public static final int KEY_END = 16;

  /**
   * Of the twelve before paired tiers. Lower keys may lie on the coordinator's partition, which has
   * enough to do.
   */
  private static final int FIRST_DOOR = 4;

  /** About those of one partition among 256, which so hears from few doors. */
  private static final int PLACES_TOGETHER = 16;

  /** The count of doors is as in the space's {@link Blueprint}. */
  public static int doorOf(long cell, int doors) {
    int turn = Names.place(cell) / PLACES_TOGETHER;
    return doors == Blueprint.PAIRED
        ? FIRST_DOOR + turn % (KEY_END - FIRST_DOOR)
        : doors * KEY_END + 1 + turn % doors;
  }

  /** One for each door that some of these changes must pass. */
  public static List<Delivery> of(List<Change> changes, int doors) {
    Map<Integer, List<Change>> byDoor = new TreeMap<>();
    for (Change change : changes) {
      byDoor.computeIfAbsent(doorOf(change.cell(), doors), _ -> new ArrayList<>()).add(change);
    }
    return byDoor.entrySet().stream().map(it -> new Delivery(it.getKey(), it.getValue())).toList();
  }

  @Override
  public boolean isOpenToWriters() {
    int doors = (int) (door / KEY_END);
    return changes.stream()
        .allMatch(it -> doorOf(it.cell(), doors) == door && it.isOpenToWriters());
  }
}
