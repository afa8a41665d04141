package blackboard.core.engine;

import blackboard.program.TupleType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Clients' writes that wait until the older triggers at their keys have been tried. */
final class Fences {
  private record Fence(long number, ArrayDeque<Spot> spots, Runnable job) {}

  private final Context context;
  private final Plan plan;
  private final Agenda agenda;
  private final List<Fence> fences = new ArrayList<>();

  Fences(Context context, Plan plan, Agenda agenda) {
    this.context = context;
    this.plan = plan;
    this.agenda = agenda;
  }

  /** Whether a task could tell a write at this key from one that came before its trigger. */
  boolean isVisible(Spot spot) {
    Plan.Role role = plan.role(spot.type());
    return role != null && role.shared() && (!role.type().isBag() || role.type().guarded());
  }

  boolean hasStoredTrigger(Spot spot) {
    for (TupleType type : plan.orderedTriggers) {
      int tree = Trees.tuples(type.id());
      if (context.store.firstAt(tree, spot.high(), spot.low(), Long.MIN_VALUE) != null) {
        return true;
      }
    }
    return false;
  }

  void add(List<Spot> spots, Runnable job) {
    fences.add(new Fence(context.newNumber(), new ArrayDeque<>(spots), job));
  }

  /** Runs the jobs that have no older task left to wait for. */
  void release() {
    if (fences.isEmpty()) {
      return;
    }
    long oldest = agenda.oldestAge();
    var passed = new ArrayList<Fence>();
    fences.removeIf(fence -> fence.number < oldest && isClear(fence) && passed.add(fence));
    passed.forEach(fence -> fence.job.run());
  }

  private boolean isClear(Fence fence) {
    fence.spots.removeIf(spot -> !agenda.lanes.hasTaskSince(spot.high(), spot.low(), fence.number));
    return fence.spots.isEmpty();
  }
}
