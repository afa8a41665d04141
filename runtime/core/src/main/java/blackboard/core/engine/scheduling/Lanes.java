package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Context;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of the tasks at each key. The {@link Agenda} gives the oldest task first, which
 * is enough until one leaves it unsettled, for a round or for back-pressure. That one opens a lane
 * at its key, and younger tasks wait in it. A partition whose tasks all run at once has no lanes.
 *
 * <p>While a task of a lane is held back, the first of each other rule is tried too, since it may
 * be what makes room. If it turns out that it must not pass, it {@link #fallsBehind}.
 * journal/order-at-a-key.md has the reasons.
 */
public final class Lanes {
  /** Where a task of a lane is. */
  public enum Place {
    AGENDA,
    /** Only in its lane, behind an older task. */
    BEHIND,
    /** Being tried, in a round, or held back. */
    AWAY
  }

  private record Name(long high, long low) {
    @Override
    public int hashCode() {
      return Long.hashCode((high + 31 * low) * 0x9E3779B97F4A7C15L);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Name n && high == n.high && low == n.low;
    }
  }

  /**
   * Unsettled tasks at one key. Those of one trigger are equally old, and none waits for another,
   * except that a timer waits for one that came due before it.
   */
  static final class Lane {
    private static final Comparator<Task> ORDER =
        (a, b) -> {
          if (a.waiting().laneAge != b.waiting().laneAge) {
            return Long.compare(a.waiting().laneAge, b.waiting().laneAge);
          }
          int order = compareTimers(a, b);
          return order != 0 ? order : Long.compare(a.waiting().ticket, b.waiting().ticket);
        };

    private final Name name;
    private final NavigableSet<Task> tasks = new TreeSet<>(ORDER);

    /** One that has lost its turn to older ones that woke, without having been tried. */
    private @Nullable Task starving;

    /** The last of its timers. Once that has left, so have those before it. */
    private @Nullable Task lastTimer;

    /** The same tasks by the index of their rule, from when one is first held back. */
    private @Nullable Map<Integer, NavigableSet<Task>> byRule;

    /** Those that have been held back, though they may since have been let go. */
    private int heldCount;

    private Lane(Name name) {
      this.name = name;
    }

    /** The tasks among which one keeps its order whatever it does. */
    private NavigableSet<Task> queueOf(Task task) {
      return heldCount == 0 ? tasks : ofRule(task);
    }

    private Collection<NavigableSet<Task>> ofEachRule() {
      return Objects.requireNonNull(byRule).values();
    }

    private NavigableSet<Task> ofRule(Task task) {
      return Objects.requireNonNull(byRule)
          .computeIfAbsent(task.rule.index(), _ -> new TreeSet<>(ORDER));
    }
  }

  private final Map<Name, Lane> lanes = new HashMap<>();
  private final Consumer<Task> ready;
  private long behindCount;
  private long nextTicket;

  /** {@code ready} puts on the agenda a task whose turn has come. */
  Lanes(Consumer<Task> ready) {
    this.ready = ready;
  }

  public boolean isEmpty() {
    return lanes.isEmpty();
  }

  public int count() {
    return lanes.size();
  }

  public long behindCount() {
    return behindCount;
  }

  /** Notes that a task is on the agenda, where it may be older than one that is in a round. */
  void readied(Task task) {
    if (!canJoinLater(task) && joinIfOpen(task)) {
      task.waiting().place = Place.AGENDA;
    }
  }

  /** Where memory may be short, the youngest tasks take none for a place until they are tried. */
  private boolean canJoinLater(Task task) {
    Lane lane = task.lane() == null ? openLane(task) : null;
    return lane != null
        && lane.byRule != null
        && !task.isTimer()
        && lane.tasks.last().waiting().laneAge < task.age;
  }

  /** Whether a task may be tried now. If not, it returns to the agenda when it may. */
  public boolean admits(Task task) {
    if (!joinIfOpen(task)) {
      return true;
    }
    boolean first = ahead(task) == null;
    task.waiting().place = first ? Place.AWAY : Place.BEHIND;
    if (!first) {
      behindCount++;
      noteBehind(task, Objects.requireNonNull(task.lane()));
    }
    return first;
  }

  private static void noteBehind(Task task, Lane lane) {
    if (task.waiting().wasBehind && (lane.starving == null || precedes(task, lane.starving))) {
      lane.starving = task;
    }
    task.waiting().wasBehind = true;
  }

  /** The oldest of the tasks that this one is known to have to wait for. */
  public @Nullable Task ahead(Task task) {
    Lane lane = task.lane();
    if (lane == null) {
      return null;
    }
    Task first = firstBefore(task, lane.queueOf(task));
    Task other = task.waiting().behind;
    return first == null && other != null && other.lane() == lane && precedes(other, task)
        ? other
        : first;
  }

  /** The oldest task of each rule that one which has been admitted would pass. */
  public List<Task> passedBy(Task task) {
    Lane lane = task.lane();
    return lane == null || lane.heldCount == 0
        ? List.of()
        : lane.ofEachRule().stream()
            .map(queue -> firstBefore(task, queue))
            .filter(Objects::nonNull)
            .toList();
  }

  /** Makes a task that was admitted wait for one that it would have passed. */
  public void fallsBehind(Task task, Task older) {
    task.waiting().behind = older;
    task.waiting().place = Place.BEHIND;
    behindCount++;
  }

  private static @Nullable Task firstBefore(Task task, NavigableSet<Task> queue) {
    for (Task first : queue) {
      if (precedes(first, task)) {
        return first;
      }
      // Only the other rules of one trigger can lie before the first timer.
      if (!task.isTimer() || first.isTimer() || first.waiting().laneAge > task.waiting().laneAge) {
        break;
      }
    }
    return null;
  }

  /** Whether the second of two tasks of a lane must wait for the first. */
  private static boolean precedes(Task a, Task b) {
    return a.waiting().laneAge != b.waiting().laneAge
        ? a.waiting().laneAge < b.waiting().laneAge
        : a.isTimer() && compareTimers(a, b) < 0;
  }

  /** Tasks without a timer come first. */
  private static int compareTimers(Task a, Task b) {
    int order = Task.compareTimes(a, b);
    return order != 0 ? order : Long.compare(a.age, b.age);
  }

  /** Keeps the place of a task that has gone to a round. */
  public void keep(Task task) {
    if (task.lane() == null && task.rule.keepsOrder()) {
      enter(task, lanes.computeIfAbsent(new Name(task.high, task.low), Lane::new));
      task.waiting().place = Place.AWAY;
    }
  }

  /** Keeps the place of a task that is held back, and has other rules' tasks tried. */
  public void hold(Task task) {
    keep(task);
    Lane lane = task.lane();
    if (lane == null || task.waiting().wasHeld) {
      return;
    }
    task.waiting().wasHeld = true;
    lane.heldCount++;
    if (lane.byRule == null) {
      lane.byRule = new TreeMap<>();
      lane.tasks.forEach(other -> lane.ofRule(other).add(other));
    }
    // Now that its outputs are known, those that fell behind may turn out to consume them.
    for (NavigableSet<Task> queue : lane.ofEachRule()) {
      if (!queue.isEmpty()) {
        queue.first().waiting().behind = null;
      }
    }
    advance(lane);
  }

  /** Whether a task at the same key is held back. */
  public boolean isHeldUp(Task task) {
    Lane lane = task.lane();
    return lane != null && lane.heldCount > 0;
  }

  /** For a task that has fired, or cannot. */
  public void leave(Task task) {
    Lane lane = task.lane();
    if (lane != null) {
      remove(task, lane);
      task.waiting().lane = null;
      task.waiting().wasBehind = false;
      task.waiting().behind = null;
      lane.heldCount -= task.waiting().wasHeld ? 1 : 0;
      task.waiting().wasHeld = false;
      if (lane.starving == task) {
        lane.starving = null;
      }
      advance(lane);
    }
  }

  /** The tasks directly behind one, as far as they have keys, unless it escorts them all. */
  public List<Task> followers(Task task, int most) {
    Lane lane = task.lane();
    if (lane == null || lane.tasks.size() == 1) {
      return List.of();
    }
    var followers = new ArrayList<Task>();
    for (Task next : lane.queueOf(task).tailSet(task, false)) {
      if (followers.size() == most
          || next.waiting().place != Place.BEHIND
          || (next.keys.isEmpty() && !task.escorts)) {
        break;
      }
      followers.add(next);
    }
    return followers;
  }

  /** Picks the tasks behind which another starves. Each such lane is told of only once. */
  public List<Task> aheadOfStarving(List<Task> tasks) {
    List<Task> picked = tasks.stream().filter(task -> starvedBy(task).isPresent()).toList();
    picked.forEach(task -> starvedBy(task).ifPresent(lane -> lane.starving = null));
    return picked;
  }

  private Optional<Lane> starvedBy(Task task) {
    return Optional.ofNullable(openLane(task))
        .filter(it -> it.starving != null && precedes(task, it.starving));
  }

  /** For a follower that goes along to a round. */
  public void takeAlong(Task follower) {
    follower.waiting().place = Place.AWAY;
    behindCount--;
  }

  /**
   * Whether a task at a key has been unsettled since before a {@link Context#newNumber} was drawn.
   * Waking draws none, so one that woke just before has that very number.
   */
  boolean hasTaskSince(long high, long low, long number) {
    Lane lane = lanes.get(new Name(high, low));
    return lane != null
        && lane.tasks.stream()
            .takeWhile(task -> task.waiting().laneAge < number)
            .anyMatch(task -> task.since() <= number);
  }

  private @Nullable Lane openLane(Task task) {
    return lanes.isEmpty() || !task.rule.keepsOrder()
        ? null
        : lanes.get(new Name(task.high, task.low));
  }

  private boolean joinIfOpen(Task task) {
    Lane lane = task.lane() == null ? openLane(task) : null;
    if (lane != null) {
      enter(task, lane);
    }
    return task.lane() != null;
  }

  /** A timer that could not fire when it came due has the place of its trigger once it can. */
  private void enter(Task task, Lane lane) {
    Task last = lane.lastTimer;
    task.waiting().laneAge =
        last != null && Task.compareTimes(last, task) <= 0 && task.waiting().wokenAt == 0
            ? Math.max(task.age, last.waiting().laneAge)
            : task.age;
    task.waiting().ticket = nextTicket++;
    task.waiting().lane = lane;
    lane.tasks.add(task);
    if (lane.byRule != null) {
      lane.ofRule(task).add(task);
    }
    if (task.isTimer()
        && (lane.lastTimer == null || Lane.ORDER.compare(lane.lastTimer, task) < 0)) {
      lane.lastTimer = task;
    }
  }

  private static void remove(Task task, Lane lane) {
    lane.tasks.remove(task);
    if (lane.byRule != null) {
      lane.ofRule(task).remove(task);
    }
    if (lane.lastTimer == task) {
      lane.lastTimer = null;
    }
  }

  private void advance(Lane lane) {
    if (lane.tasks.isEmpty()) {
      lanes.remove(lane.name);
    } else if (lane.heldCount == 0) {
      advance(lane.tasks);
    } else {
      lane.ofEachRule().forEach(this::advance);
    }
  }

  private void advance(NavigableSet<Task> queue) {
    for (Task task : queue) {
      if (ahead(task) != null) {
        break;
      }
      if (task.waiting().place == Place.BEHIND) {
        behindCount--;
        ready.accept(task);
      }
    }
  }
}
