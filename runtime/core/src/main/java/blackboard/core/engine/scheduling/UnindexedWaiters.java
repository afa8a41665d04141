package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.TupleOverheads;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The blocked tasks whose keys the node has no room to index. Such a task <i>dozes</i>: it waits
 * for any change of its inputs' types, which costs what {@link TupleOverheads} has reserved for it.
 * After one, all are tried again, a trigger key at a time. So lack of room costs time, and no
 * firing. journal/bugs/overflow-locks-out-inputs.md has the reasons.
 */
public final class UnindexedWaiters {
  /** In {@link Blocked}, a dozer waits on its trigger's key, under this type. */
  private static final int NO_TYPE = Integer.MIN_VALUE;

  /** A lane in which nothing has begun to doze for so long may be waiting for a lost partition. */
  private static final long STUCK_MILLIS = 2000;

  /** It is for the tasks from before this {@link Context#newNumber}. */
  private record Sweep(long number, long movedMillis) {}

  private final Context context;
  private final Agenda agenda;
  private final Blocked blocked;
  private final TaskMemory memory;
  private final Post post;
  private final Yields yields;
  private final BitSet watchedTypes = new BitSet();

  /** For each key with dozers, the {@link #changeCount} when its first began to. Lowest first. */
  private final SequencedMap<Spot, Long> keys = new LinkedHashMap<>();

  /**
   * The keys that are due, but whose younger tasks are still being tried. Waking the older ones now
   * would put them ahead again, and the youngest might never get a turn.
   */
  private final Map<Spot, Sweep> sweeps = new LinkedHashMap<>();

  private long changeCount;

  /** Behind a backlog, so many tasks run before the next key is woken. */
  private long tasksUntilTurn;

  public UnindexedWaiters(
      Context context, Agenda agenda, Blocked blocked, TaskMemory memory, Post post) {
    this.context = context;
    this.agenda = agenda;
    this.blocked = blocked;
    this.memory = memory;
    this.post = post;
    yields = new Yields(this::stopWatching);
  }

  private void stopWatching(Need need) {
    if (need.partition() != context.partition && !blocked.waitsOn(need.spot())) {
      post.send(need.partition(), new Letter.NoWake(need.spot()));
    }
  }

  /**
   * Lets one task doze if room is short. It must not be called while a round is being decided,
   * since the owners of that round's keys have yet to hear who waits on them.
   */
  public boolean makeRoom() {
    if (!memory.isFullForKeys()) {
      return false;
    }
    Task task = blocked.firstWithSeveralKeys();
    task.keys.forEach(need -> watchedTypes.set(need.spot().type()));
    // The owners hear this before they hear to forget the keys, so no change falls between.
    task.keys.stream()
        .filter(need -> need.partition() != context.partition)
        .map(need -> new Need(Spot.anyOf(need.spot().type()), need.partition(), -1, 0))
        .distinct()
        .forEach(any -> post.send(any.partition(), new Letter.WakeFor(any.spot())));
    blocked.remove(task);
    Spot key = keyOf(task);
    task.keys = List.of(new Need(key, context.partition, -1, 0));
    task.wish = Misses.Wish.NONE;
    task.missedRounds = 0;
    task.hadTurn = false;
    blocked.add(task);
    if (sweeps.computeIfPresent(key, (_, it) -> new Sweep(it.number, context.clockMillis)) == null
        && keys.putIfAbsent(key, changeCount) == null) {
      memory.addDozingKeys(1);
    }
    return true;
  }

  public void changed(Spot spot) {
    yields.changed(spot);
    if (!keys.isEmpty() && (spot.isAny() || watchedTypes.get(spot.type()))) {
      changeCount++;
    }
  }

  /** Hears of a key of this partition that no task waits on any longer. */
  public void forget(Spot spot) {
    if (spot.type() == NO_TYPE && (keys.remove(spot) != null || sweeps.remove(spot) != null)) {
      memory.addDozingKeys(-1);
      if (keys.isEmpty()) {
        watchedTypes.clear();
      }
    }
  }

  /** Whether any may have become able to fire. */
  public boolean anyDue() {
    return !sweeps.isEmpty() || anyToWake();
  }

  public boolean anyToWake() {
    return !keys.isEmpty() && keys.firstEntry().getValue() < changeCount;
  }

  /** Wakes the key that has been due longest. They get half of a busy partition's turns. */
  public void wakeInTurn(boolean isIdle) {
    if (anyToWake() && (isIdle || --tasksUntilTurn < 0)) {
      int before = agenda.readyCount();
      Spot key = keys.firstEntry().getKey();
      if (agenda.lanes.awaitsRoundSince(key.high(), key.low(), context.nextNumber)) {
        keys.remove(key);
        sweeps.put(key, new Sweep(context.nextNumber, context.clockMillis));
      } else {
        wakeIfDue(key);
      }
      tasksUntilTurn = 2L * (agenda.readyCount() - before);
    }
  }

  /** Wakes the keys whose younger tasks have been tried, or are stuck. */
  public void endSweeps() {
    if (!sweeps.isEmpty()) {
      sweeps.entrySet().stream()
          .filter(it -> isOver(it.getKey(), it.getValue()))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::wakeIfDue);
    }
  }

  private boolean isOver(Spot key, Sweep sweep) {
    return context.clockMillis - sweep.movedMillis >= STUCK_MILLIS
        || !agenda.lanes.awaitsRoundSince(key.high(), key.low(), sweep.number);
  }

  /** When a batch is due to look for stuck sweeps. */
  public long nextBatchMillis() {
    return sweeps.isEmpty() ? Long.MAX_VALUE : context.clockMillis + STUCK_MILLIS;
  }

  /** Whether a task that is about to fire or fail must first let some at its key be tried. */
  public boolean goBefore(Task task) {
    return anyDue() && task.rule.keepsOrder() && isDue(keyOf(task)) && !yields.has(task);
  }

  /**
   * Wakes those. The task yields again only if one of its own keys changes, or changes at other
   * keys could starve it. If its own keep changing, its lane takes all to one round.
   */
  public void goFirst(Task task, List<Need> keysOfTask) {
    agenda.lanes.keep(task);
    yields.begin(task, keysOfTask);
    wakeIfDue(keyOf(task));
  }

  /** For a task that has fired, cannot, or is held back. */
  public void endYield(Task task) {
    yields.end(task);
  }

  /** Whether a task that has yielded must hear of a key's changes. */
  public boolean watches(Spot spot) {
    return yields.watches(spot);
  }

  private static Spot keyOf(Task task) {
    return new Spot(NO_TYPE, task.high, task.low);
  }

  /** Wakes those that are due at the key of a client's write. */
  public void wakeAheadOf(Spot written) {
    if (anyDue()) {
      wakeIfDue(new Spot(NO_TYPE, written.high(), written.low()));
    }
  }

  private boolean isDue(Spot key) {
    return keys.getOrDefault(key, changeCount) < changeCount || sweeps.containsKey(key);
  }

  private void wakeIfDue(Spot key) {
    if (isDue(key)) {
      forget(key);
      blocked.wake(key, task -> agenda.wake(task, context.nextNumber));
    }
  }
}
