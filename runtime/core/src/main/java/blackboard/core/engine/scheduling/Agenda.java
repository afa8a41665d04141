package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Context;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that wait only for their turn, their stage or their time. Of equals the oldest goes,
 * but timers go in the order in which they came due.
 */
public final class Agenda {
  public static final int NO_STAGE = Integer.MAX_VALUE;

  public final Lanes lanes;

  /** Tasks of priority 0 that came in the order of their ages, as nearly all do, need no heap. */
  private final ArrayDeque<Task> plain = new ArrayDeque<>();

  private final PriorityQueue<Task> ranked = new PriorityQueue<>(Agenda::compare);

  /** The timers of priority 0 that have come due. */
  private final DueTimers due = new DueTimers();

  private final Context context;
  private final Postponed timers;
  private final TreeMap<Integer, Postponed> laterStages = new TreeMap<>();
  private final Predicate<Task> isCurrent;
  private final TaskMemory memory;
  private final long[] readyByRule;
  private int openStage = -1;
  private long timerMillis;
  private long turns;
  private long latestDueMillis;

  /**
   * @param isCurrent whether a task still stands for a tuple as that is now
   * @param weigher what a task and its trigger take
   */
  public Agenda(
      Context context,
      int ruleCount,
      Predicate<Task> isCurrent,
      ToLongFunction<Task> weigher,
      TaskMemory memory) {
    this.context = context;
    this.memory = memory;
    this.isCurrent = isCurrent;
    timers = new Postponed(true, isCurrent);
    readyByRule = new long[ruleCount];
    lanes = new Lanes(ruleCount, this::add, weigher);
  }

  static int compare(Task a, Task b) {
    if (a.priority != b.priority) {
      return Long.compare(a.priority, b.priority);
    }
    if (a.age != b.age) {
      return Long.compare(a.age, b.age);
    }
    int order = Task.compareTimes(a, b);
    return order != 0 ? order : a.rule.index() - b.rule.index();
  }

  /** A task in a lane is always made ready. If it is not enabled, {@link #postpone} follows. */
  public void add(Task task) {
    memory.release(task);
    noteIfDue(task);
    if (task.lane() != null || isEnabled(task)) {
      readyByRule[task.rule.index()]++;
      boolean inTurn = task.priority == 0 && (plain.isEmpty() || plain.getLast().age <= task.age);
      (inTurn ? plain : ranked).add(task);
      lanes.readied(task);
    } else {
      postpone(task);
    }
  }

  /** An instant may have passed while its trigger was on its way, and still keeps its turn. */
  public void addNew(Task task) {
    if (task.rule.epochMillis() == null) {
      due.settleBefore(task);
      add(task);
    } else {
      enable(task, task.enabledMillis);
    }
  }

  /** For a write that must follow the timers that are due now. */
  void settleTimers() {
    due.settle();
  }

  /** Readies a blocked task, given the {@link Task#since} of the change that woke it. */
  public void wake(Task task, long cause) {
    wake(task, cause, context.clockMillis);
  }

  /** The same for a change at some earlier time, whose tasks are woken one after another. */
  public void wake(Task task, long cause, long millis) {
    task.waiting().wokenAt = cause;
    task.enabledMillis = Math.max(task.enabledMillis, millis);
    add(task);
  }

  /** Takes up a task whose time or stage has come. A timer joins its lane only in its turn. */
  private void enable(Task task, long millis) {
    task.enabledMillis = Math.max(task.enabledMillis, millis);
    noteIfDue(task);
    if (task.isTimer() && task.priority == 0 && isEnabled(task)) {
      readyByRule[task.rule.index()]++;
      due.add(task);
    } else {
      add(task);
    }
  }

  private void noteIfDue(Task task) {
    if (task.dueMillis > latestDueMillis && task.dueMillis <= timerMillis) {
      latestDueMillis = task.dueMillis;
    }
  }

  /** No timer that has been taken for due has a later time. */
  public long latestDueMillis() {
    return latestDueMillis;
  }

  /** Keeps a task for its time or its stage, and lets those behind it go. */
  public void postpone(Task task) {
    lanes.leave(task);
    if (task.dueMillis > timerMillis) {
      timers.add(task);
    } else {
      laterStages.computeIfAbsent(task.stage, _ -> new Postponed(false, isCurrent)).add(task);
    }
  }

  public @Nullable Task peek() {
    return nextQueue().peek();
  }

  private Queue<Task> nextQueue() {
    Task first = ranked.peek();
    Queue<Task> next = first != null && goesBefore(first, plain) ? ranked : plain;
    return !due.isEmpty() && goesBefore(due.element(), next) ? due : next;
  }

  private static boolean goesBefore(Task task, Queue<Task> others) {
    return others.isEmpty() || compare(task, others.element()) < 0;
  }

  public @Nullable Task poll() {
    Task task = nextQueue().poll();
    if (task != null) {
      readyByRule[task.rule.index()]--;
      turns++;
    }
    return task;
  }

  /** How many tasks have had their turn, whether or not they could fire. */
  public long turns() {
    return turns;
  }

  /** Takes out a ready task. It is quick for an old one. */
  public void remove(Task task) {
    if (ranked.remove(task) || plain.remove(task)) {
      readyByRule[task.rule.index()]--;
    }
  }

  /**
   * No ready task that keeps order was enabled before this number was drawn. A timer behind the
   * first may be older, but came due after that one had arrived.
   */
  long oldestAge() {
    long age = plain.isEmpty() ? Long.MAX_VALUE : plain.element().age;
    age = due.isEmpty() ? age : Math.min(age, due.element().age);
    Task first = ranked.peek();
    if (first == null || first.priority > 0) {
      return age;
    }
    return first.priority == 0
        ? Math.min(age, first.age)
        : ranked.stream()
            .filter(task -> task.priority == 0)
            .mapToLong(task -> task.age)
            .reduce(age, Math::min);
  }

  public void forEachReady(Consumer<Task> visitor) {
    plain.forEach(visitor);
    ranked.forEach(visitor);
    due.forEach(visitor);
  }

  public boolean nextIsUnstored() {
    return !plain.isEmpty() && plain.element().unstored != null;
  }

  public boolean isEnabled(Task task) {
    return task.dueMillis <= timerMillis && task.stage <= openStage;
  }

  /** Sets the highest open stage, -1 for none, and the time up to which timers are due. */
  public void open(int stage, long millis) {
    boolean newRun = stage < openStage;
    openStage = stage;
    timerMillis = millis;
    if (newRun) {
      for (Task task = poll(); task != null; task = poll()) {
        postpone(task);
      }
    }
    if (latestDueMillis > millis) {
      takeBackTimers();
    }
    while (timers.size() > 0 && timers.firstDueMillis() <= millis) {
      Task timer = timers.removeFirstDue();
      enable(timer, timer.dueMillis);
    }
    while (!laterStages.isEmpty() && laterStages.firstKey() <= stage) {
      laterStages.pollFirstEntry().getValue().forEach(task -> enable(task, context.clockMillis));
    }
  }

  /** Those that wait for a stage are judged again when it opens. */
  private void takeBackTimers() {
    latestDueMillis = timerMillis;
    List<Task> early = new ArrayList<>();
    Predicate<Task> isEarly = task -> task.dueMillis > timerMillis;
    for (Queue<Task> ready : List.of(plain, ranked, due)) {
      ready.stream().filter(isEarly).forEach(early::add);
      ready.removeIf(isEarly);
    }
    for (Task task : early) {
      readyByRule[task.rule.index()]--;
      postpone(task);
    }
  }

  /**
   * An instant that has come stays due, or a clock that is set again and again would put it off.
   */
  public void followWallClock() {
    timers.reschedule(task -> {
      if (task.rule.epochMillis() != null) {
        task.dueMillis = context.wallClock.movedMillis(task.epochMillis, task.dueMillis);
      }
    });
  }

  /** The time up to which timers are due. */
  public long timerMillis() {
    return timerMillis;
  }

  public int openStage() {
    return openStage;
  }

  public int nextStage() {
    return laterStages.isEmpty() ? NO_STAGE : laterStages.firstKey();
  }

  public long nextTimerMillis() {
    return timers.firstDueMillis();
  }

  public int postponedCount() {
    return timers.size() + laterStages.values().stream().mapToInt(Postponed::size).sum();
  }

  public int readyCount() {
    return plain.size() + ranked.size() + due.size();
  }

  public long readyCount(int rule) {
    return readyByRule[rule];
  }

  public long oldestMillis() {
    long oldest = plain.isEmpty() ? Long.MAX_VALUE : plain.element().enabledMillis;
    oldest = due.isEmpty() ? oldest : Math.min(oldest, due.element().enabledMillis);
    for (Task task : ranked) {
      oldest = Math.min(oldest, task.enabledMillis);
    }
    return oldest;
  }
}
