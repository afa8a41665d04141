package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.program.TupleType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Clients' writes that wait until the older triggers at their keys have been tried. */
public final class Fences {
  private record Fence(long number, ArrayDeque<Spot> spots, Runnable job) {}

  private record Key(long high, long low) {}

  /** A look at the whole agenda is followed by a millisecond's rest for so many of its tasks. */
  private static final int TASKS_PER_MILLI = 4096;

  private final Context context;
  private final TypePlan plan;
  private final Agenda agenda;
  private final UntriedTasks overflow;
  private final List<Fence> fences = new ArrayList<>();
  private long nextLookMillis;

  public Fences(Context context, TypePlan plan, Agenda agenda, UntriedTasks overflow) {
    this.overflow = overflow;
    this.context = context;
    this.plan = plan;
    this.agenda = agenda;
  }

  /** Whether a task could tell a write at this key from one that came before its trigger. */
  public boolean isVisible(Spot spot) {
    TypePlan.Role role = plan.role(spot.type());
    return role != null && role.shared() && (!role.type().isBag() || role.type().guarded());
  }

  public boolean hasStoredTrigger(Spot spot) {
    for (TupleType type : plan.orderedTriggers) {
      int tree = Trees.tuples(type.id());
      if (context.store.firstAt(tree, spot.high(), spot.low(), Long.MIN_VALUE) != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the way to take it out again. */
  public Runnable add(List<Spot> spots, Runnable job) {
    agenda.settleTimers();
    long number = context.newNumber();
    fences.add(new Fence(number, new ArrayDeque<>(spots), job));
    return () -> fences.removeIf(it -> it.number == number);
  }

  /** Runs the jobs that have no older task left to wait for, until it must stop. */
  public void release(BooleanSupplier mustStop) {
    if (fences.isEmpty()) {
      return;
    }
    ToLongFunction<Spot> readySince = readySince();
    var passed = new ArrayDeque<Fence>();
    fences.removeIf(fence -> isClear(fence, readySince) && passed.add(fence));
    while (!passed.isEmpty() && !mustStop.getAsBoolean()) {
      passed.remove().job.run();
    }
    fences.addAll(0, passed);
  }

  /**
   * Gives for each fence's key a bound on the {@link Task#since} of its ready tasks. The agenda's
   * oldest age is one, but tasks that wake again and again at another key may keep that low for
   * ever. So from time to time it looks at them all.
   */
  private ToLongFunction<Spot> readySince() {
    long oldest = overflow.count() == 0 ? agenda.oldestAge() : Long.MIN_VALUE;
    if (fences.getLast().number < oldest || context.clockMillis < nextLookMillis) {
      return _ -> oldest;
    }
    nextLookMillis =
        context.clockMillis + 1 + (agenda.readyCount() + overflow.count()) / TASKS_PER_MILLI;
    var since = new HashMap<Key, Long>();
    for (Fence fence : fences) {
      fence.spots.forEach(spot -> since.put(new Key(spot.high(), spot.low()), Long.MAX_VALUE));
    }
    Consumer<Task> note =
        task -> {
          if (task.rule.keepsOrder()) {
            since.computeIfPresent(
                new Key(task.high, task.low), (_, it) -> Math.min(it, task.since()));
          }
        };
    agenda.forEachReady(note);
    overflow.forEach(note);
    return spot -> since.getOrDefault(new Key(spot.high(), spot.low()), oldest);
  }

  private boolean isClear(Fence fence, ToLongFunction<Spot> readySince) {
    fence.spots.removeIf(spot ->
        readySince.applyAsLong(spot) > fence.number
            && !agenda.lanes.hasTaskSince(spot.high(), spot.low(), fence.number));
    return fence.spots.isEmpty();
  }
}
