package blackboard.core.engine.scheduling;

import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The timers that have come due, in the order of their times. Only the first competes with other
 * tasks, by its age. A trigger may arrive with an instant that has long passed, and so go first
 * although it is young. It must not hold back a timer that some task has to follow.
 */
final class DueTimers extends AbstractQueue<Task> {
  private static final int HASH_BITS = 12;

  /** No newcomer may pass these. */
  private final ArrayDeque<Task> settled = new ArrayDeque<>();

  private final PriorityQueue<Task> open = new PriorityQueue<>(Postponed.BY_TIME);

  /** Hashes of the open ones' keys. A clash only settles them sooner. */
  private final BitSet openKeys = new BitSet();

  /** For a new task without a timer, which must follow the due ones at its key. */
  void settleBefore(Task task) {
    if (!open.isEmpty() && openKeys.get(hashOfKey(task))) {
      settle();
    }
  }

  void settle() {
    while (!open.isEmpty()) {
      settled.add(open.remove());
    }
  }

  private static int hashOfKey(Task task) {
    return (int) (((task.high + 31 * task.low) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - HASH_BITS));
  }

  @Override
  public boolean offer(Task timer) {
    if (open.isEmpty()) {
      openKeys.clear();
    }
    openKeys.set(hashOfKey(timer));
    return open.add(timer);
  }

  @Override
  public @Nullable Task poll() {
    return settled.isEmpty() ? open.poll() : settled.poll();
  }

  @Override
  public @Nullable Task peek() {
    return settled.isEmpty() ? open.peek() : settled.peek();
  }

  @Override
  public boolean removeIf(Predicate<? super Task> unwanted) {
    boolean wasSettled = settled.removeIf(unwanted);
    return open.removeIf(unwanted) || wasSettled;
  }

  @Override
  public Iterator<Task> iterator() {
    return Stream.concat(settled.stream(), open.stream()).iterator();
  }

  @Override
  public int size() {
    return settled.size() + open.size();
  }
}
