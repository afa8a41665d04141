package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Context;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of the tasks at each key. The {@link Agenda} gives the oldest task first, which
 * is enough until one leaves it unsettled, for a round or for back-pressure. That one opens a lane
 * at its key, and younger tasks wait in it. A partition whose tasks all run at once has no lanes.
 *
 * <p>A rule that lacks room moves to a siding, a lane of its own, since the tasks of other rules
 * may be the ones that make room for it. All rules that keep strict order share one.
 * journal/order-at-a-key.md has the reasons.
 */
public final class Lanes {
  private static final int STRICT_RULES = -2;
  private static final int ANY_RULE = -1;

  /** Where a task of a lane is. */
  public enum Place {
    AGENDA,
    /** Only in its lane, behind an older task. */
    BEHIND,
    /** Being tried, in a round, or held back. */
    AWAY
  }

  private record Name(long high, long low, int rule) {
    @Override
    public int hashCode() {
      return Long.hashCode((high + 31 * low + ((long) rule << 40)) * 0x9E3779B97F4A7C15L);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Name n && high == n.high && low == n.low && rule == n.rule;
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
    private final TreeSet<Task> tasks = new TreeSet<>(ORDER);

    /** One that has lost its turn to older ones that woke, without having been tried. */
    private @Nullable Task starving;

    /** The last of its timers. Once that has left, so have those before it. */
    private @Nullable Task lastTimer;

    /** Whether one of its tasks has had to wait for a burst to pass. */
    private boolean hasPaused;

    /** Triggers from this age on have arrived since. */
    private long pausedAt;

    private Lane(Name name) {
      this.name = name;
    }
  }

  private final Map<Name, Lane> lanes = new HashMap<>();
  private final int ruleCount;
  private final Consumer<Task> ready;
  private final ToLongFunction<Task> weigher;
  private int sidingCount;
  private long queuedBytes;
  private long behindCount;
  private long inPausedLanesCount;
  private long nextTicket;

  /** {@code ready} puts on the agenda a task whose turn has come. */
  Lanes(int ruleCount, Consumer<Task> ready, ToLongFunction<Task> weigher) {
    this.weigher = weigher;
    this.ruleCount = ruleCount;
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
    if (joinIfOpen(task)) {
      task.waiting().place = Place.AGENDA;
    }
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

  private void noteBehind(Task task, Lane lane) {
    if (lane.hasPaused && task.age >= lane.pausedAt && task.waiting().queuedBytes == 0) {
      task.waiting().queuedBytes = (int) weigher.applyAsLong(task);
      queuedBytes += task.waiting().queuedBytes;
    }
    if (task.waiting().wasBehind && (lane.starving == null || precedes(task, lane.starving))) {
      lane.starving = task;
    }
    task.waiting().wasBehind = true;
  }

  /** The oldest of the tasks that this one must wait for. */
  public @Nullable Task ahead(Task task) {
    Lane lane = task.lane();
    Task first = lane == null ? task : lane.tasks.first();
    if (lane != null && task.isTimer() && !precedes(first, task)) {
      // Only the other rules of one trigger can lie before the first timer.
      for (var rest = lane.tasks.iterator(); !first.isTimer(); ) {
        first = rest.next();
      }
    }
    return first != task && precedes(first, task) ? first : null;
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
      enter(task, lanes.computeIfAbsent(new Name(task.high, task.low, ANY_RULE), Lane::new));
      task.waiting().place = Place.AWAY;
    }
  }

  /** Keeps the place of a task that waits for a burst to pass, among those of all rules. */
  public void pause(Task task, long nextNumber) {
    keep(task);
    Lane lane = task.lane();
    if (lane != null && !isHeldUp(task)) {
      lane.hasPaused = true;
      lane.pausedAt = nextNumber;
      inPausedLanesCount += lane.tasks.size();
    }
  }

  public long inPausedLanesCount() {
    return inPausedLanesCount;
  }

  /** What has arrived at keys since they paused, and still waits there. */
  public long queuedBytes() {
    return queuedBytes;
  }

  private static int sidingOf(Task task) {
    return task.rule.keepsStrictOrder() ? STRICT_RULES : task.rule.index();
  }

  /** Keeps the place of a task that lacks room, among those of its rule. */
  public void hold(Task task) {
    keep(task);
    Lane lane = task.lane();
    if (lane == null || lane.name.rule != ANY_RULE) {
      return;
    }
    var siding = new Lane(new Name(task.high, task.low, sidingOf(task)));
    lanes.put(siding.name, siding);
    sidingCount++;
    for (Task other : List.copyOf(lane.tasks)) {
      if (sidingOf(other) == sidingOf(task)) {
        remove(other, lane);
        join(other, siding);
      }
    }
    advance(lane);
  }

  /** Whether a task's lane waits for back-pressure, and not for a round. */
  public boolean isHeldUp(Task task) {
    Lane lane = task.lane();
    return lane != null && (lane.name.rule != ANY_RULE || lane.hasPaused);
  }

  public void forEachNotHeldUp(Consumer<Task> visitor) {
    for (Lane lane : lanes.values()) {
      if (lane.name.rule == ANY_RULE) lane.tasks.forEach(visitor);
    }
  }

  /** For a task that has fired, or cannot. */
  public void leave(Task task) {
    Lane lane = task.lane();
    if (lane != null) {
      remove(task, lane);
      task.waiting().lane = null;
      task.waiting().wasBehind = false;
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
    for (Task next : lane.tasks.tailSet(task, false)) {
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
    return Optional.ofNullable(lanes.get(new Name(task.high, task.low, ANY_RULE)))
        .filter(it -> it.starving != null && task.rule.keepsOrder() && precedes(task, it.starving));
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
    boolean hasSidings = sidingCount > 0;
    for (int rule = hasSidings ? STRICT_RULES : ANY_RULE;
        rule < (hasSidings ? ruleCount : 0);
        rule++) {
      if (hasTaskSince(lanes.get(new Name(high, low, rule)), number)) {
        return true;
      }
    }
    return false;
  }

  /** The same for the tasks that no back-pressure holds up. */
  boolean awaitsRoundSince(long high, long low, long number) {
    Lane lane = lanes.get(new Name(high, low, ANY_RULE));
    return lane != null && !lane.hasPaused && hasTaskSince(lane, number);
  }

  private static boolean hasTaskSince(@Nullable Lane lane, long number) {
    return lane != null
        && lane.tasks.stream()
            .takeWhile(task -> task.waiting().laneAge < number)
            .anyMatch(task -> task.since() <= number);
  }

  private boolean joinIfOpen(Task task) {
    if (task.lane() == null && !lanes.isEmpty() && task.rule.keepsOrder()) {
      Lane lane =
          sidingCount == 0 ? null : lanes.get(new Name(task.high, task.low, sidingOf(task)));
      lane = lane == null ? lanes.get(new Name(task.high, task.low, ANY_RULE)) : lane;
      if (lane != null) {
        enter(task, lane);
      }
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
    join(task, lane);
  }

  private void join(Task task, Lane lane) {
    task.waiting().ticket = nextTicket++;
    task.waiting().lane = lane;
    lane.tasks.add(task);
    inPausedLanesCount += lane.hasPaused ? 1 : 0;
    if (task.isTimer()
        && (lane.lastTimer == null || Lane.ORDER.compare(lane.lastTimer, task) < 0)) {
      lane.lastTimer = task;
    }
  }

  private void remove(Task task, Lane lane) {
    lane.tasks.remove(task);
    inPausedLanesCount -= lane.hasPaused ? 1 : 0;
    queuedBytes -= task.waiting().queuedBytes;
    task.waiting().queuedBytes = 0;
    if (lane.lastTimer == task) {
      lane.lastTimer = null;
    }
  }

  private void advance(Lane lane) {
    if (lane.tasks.isEmpty()) {
      lanes.remove(lane.name);
      sidingCount -= lane.name.rule == ANY_RULE ? 0 : 1;
      return;
    }
    for (Task task : lane.tasks) {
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
