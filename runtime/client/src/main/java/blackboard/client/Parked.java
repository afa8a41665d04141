package blackboard.client;

import java.util.List;

/**
 * The tasks that threw or overran, and changed nothing.
 *
 * @param tasks some of them
 */
public record Parked(long total, List<Task> tasks) {
  /**
   * One parked task.
   *
   * @param id names it to {@link Space#retry} and {@link Space#discard}
   * @param stack the program's frames, and then each cause with its own, a line for each
   */
  public record Task(
      String id,
      int partition,
      String rule,
      String type,
      Record trigger,
      String error,
      List<String> stack) {}

  /** Stands for a trigger that the program's record no longer accepts, or whose type it lacks. */
  public record Unreadable(String why) {}
}
