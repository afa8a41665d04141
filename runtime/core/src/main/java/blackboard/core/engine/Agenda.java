package blackboard.core.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The tasks that wait only for their turn, their stage or their time. */
final class Agenda {
  static final int NO_STAGE = Integer.MAX_VALUE;

  /** Tasks of priority 0, which is nearly always all of them, need no heap. */
  private final ArrayDeque<Task> plain = new ArrayDeque<>();

  private final PriorityQueue<Task> ranked =
      new PriorityQueue<>(Comparator.comparingLong(task -> task.priority));
  private final PriorityQueue<Task> timers =
      new PriorityQueue<>(Comparator.comparingLong(task -> task.dueMillis));
  private final TreeMap<Integer, List<Task>> laterStages = new TreeMap<>();
  private final long[] readyByRule;
  private int openStage = -1;
  private long timerMillis;

  Agenda(int ruleCount) {
    readyByRule = new long[ruleCount];
  }

  void add(Task task) {
    if (task.dueMillis > timerMillis) {
      timers.add(task);
    } else if (task.stage > openStage) {
      laterStages.computeIfAbsent(task.stage, _ -> new ArrayList<>()).add(task);
    } else {
      readyByRule[task.rule.index()]++;
      (task.priority == 0 ? plain : ranked).add(task);
    }
  }

  @Nullable Task poll() {
    Task first = ranked.peek();
    Task task =
        first != null && (first.priority < 0 || plain.isEmpty()) ? ranked.poll() : plain.poll();
    if (task != null) {
      readyByRule[task.rule.index()]--;
    }
    return task;
  }

  boolean nextIsUnstored() {
    return !plain.isEmpty() && plain.element().unstored != null;
  }

  boolean isEnabled(Task task) {
    return task.dueMillis <= timerMillis && task.stage <= openStage;
  }

  /** Sets the highest open stage, -1 for none, and the time up to which timers are due. */
  void open(int stage, long millis) {
    boolean newRun = stage < openStage;
    openStage = stage;
    timerMillis = millis;
    if (newRun) {
      for (int left = readyCount(); left > 0; left--) {
        Task task = poll();
        if (task != null) {
          laterStages.computeIfAbsent(task.stage, _ -> new ArrayList<>()).add(task);
        }
      }
    }
    while (!timers.isEmpty() && timers.element().dueMillis <= millis) {
      add(timers.remove());
    }
    while (!laterStages.isEmpty() && laterStages.firstKey() <= stage) {
      laterStages.pollFirstEntry().getValue().forEach(this::add);
    }
  }

  int openStage() {
    return openStage;
  }

  int nextStage() {
    return laterStages.isEmpty() ? NO_STAGE : laterStages.firstKey();
  }

  long nextTimerMillis() {
    return timers.isEmpty() ? Long.MAX_VALUE : timers.element().dueMillis;
  }

  int readyCount() {
    return plain.size() + ranked.size();
  }

  long readyCount(int rule) {
    return readyByRule[rule];
  }

  long oldestMillis() {
    long oldest = plain.isEmpty() ? Long.MAX_VALUE : plain.element().createdMillis;
    for (Task task : ranked) {
      oldest = Math.min(oldest, task.createdMillis);
    }
    return oldest;
  }
}
