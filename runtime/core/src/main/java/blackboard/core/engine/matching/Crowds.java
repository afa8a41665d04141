package blackboard.core.engine.matching;

import blackboard.core.engine.scheduling.Agenda;
import blackboard.core.engine.scheduling.Blocked;
import blackboard.core.engine.scheduling.Crowd;
import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.scheduling.TaskMemory;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.program.RuleDef;
import blackboard.program.gates.Gate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys at which many tasks wait or many tuples lie, so that a change there costs what it can
 * enable and not what is there. Like the agenda it is a cache, and a new leader starts without.
 */
public final class Crowds {
  private final Context context;
  private final Agenda agenda;
  private final TaskMemory memory;
  public final Blocked blocked;
  private final Map<Spot, List<Crowd>> bySpot = new HashMap<>();
  private final ArrayDeque<Crowd> stirred = new ArrayDeque<>();

  public Crowds(
      Context context, Agenda agenda, int ruleCount, TaskMemory memory, Consumer<Need> abandoned) {
    this.context = context;
    this.agenda = agenda;
    this.memory = memory;
    blocked = new Blocked(ruleCount, memory, abandoned, this::emptied);
  }

  public boolean isEmpty() {
    return bySpot.isEmpty();
  }

  public boolean anyStirred() {
    return !stirred.isEmpty();
  }

  /** Visits the crowds that may hold tasks which could fire, and have yet to be woken. */
  public void forEachStirred(Consumer<Crowd> visitor) {
    stirred.forEach(visitor);
  }

  /** The crowd for an input at a key of this partition, if the input has a gate. */
  public @Nullable Crowd at(Spot spot, RuleDef rule, int input) {
    Optional<Gate> gate = rule.gates().of(input);
    if (gate.isEmpty()) {
      return null;
    }
    List<Crowd> crowds = bySpot.computeIfAbsent(spot, _ -> new ArrayList<>(1));
    for (Crowd crowd : crowds) {
      if (crowd.rule == rule && crowd.input == input) {
        return crowd;
      }
    }
    var crowd = new Crowd(context.store, memory, spot, rule, input, gate.get());
    crowds.add(crowd);
    emptied(crowd);
    return crowd;
  }

  /**
   * Blocks a task. It joins a crowd if others wait at its key too, and a gate there is shut.
   *
   * @param storeRows brings the tables up to date
   */
  public void block(Task task, Object trigger, Needs needs, Runnable storeRows) {
    for (int i = 0; i < needs.count() && task.rule.keepsOrder() && task.rule.stage() == null; i++) {
      Spot spot = needs.spot(i);
      if (needs.input(i) < 0
          || needs.partition(i) != context.partition
          || spot.high() != task.high
          || spot.low() != task.low
          || !(blocked.waitsOn(spot) || bySpot.containsKey(spot))) {
        continue;
      }
      storeRows.run();
      Crowd crowd = at(spot, task.rule, needs.input(i));
      OptionalLong wanted = crowd == null ? OptionalLong.empty() : crowd.wantedBy(trigger);
      if (crowd != null && wanted.isPresent() && crowd.isShutFor(wanted.getAsLong())) {
        task.keys = List.of();
        task.waiting().wanted = wanted.getAsLong();
        blocked.add(task);
        crowd.add(task);
        return;
      }
    }
    blocked.add(task);
  }

  void changed(Spot spot, long since) {
    for (Crowd crowd : bySpot.getOrDefault(spot, List.of())) {
      crowd.changed();
      stir(crowd, since, context.clockMillis);
    }
  }

  /** For a tuple that is free again in its old row. Its key must be told as changed too. */
  void returned(Parcel tuple) {
    for (Crowd crowd : bySpot.getOrDefault(tuple.spot(), List.of())) {
      crowd.returned(tuple.row(), tuple.bytes());
    }
  }

  /** Has a crowd dropped, unless it fills again first. */
  void emptied(Crowd crowd) {
    stir(crowd, context.nextNumber, context.clockMillis);
  }

  /** For a task that a crowd woke and that has fired, or cannot. The next is due. */
  public void settled(Task task, Crowd crowd, boolean inRound) {
    task.waiting().wokenBy = null;
    crowd.burst = inRound ? 2 : 1;
    crowd.offer(task.waiting().wokenFor);
    stir(crowd, task.since(), task.enabledMillis);
  }

  /** Readies the tasks that the changes so far have let through. The tables must be stored. */
  public void wake() {
    for (Crowd crowd = stirred.poll(); crowd != null; crowd = stirred.poll()) {
      wake(crowd);
    }
  }

  private void wake(Crowd crowd) {
    crowd.wake(task -> {
      blocked.remove(task);
      task.waiting().wokenBy = crowd;
      task.waiting().wokenFor = task.waiting().wanted;
      agenda.wake(task, crowd.stirredSince, crowd.stirredMillis);
    });
    crowd.stirredMillis = Long.MAX_VALUE;
    crowd.stirredSince = Long.MAX_VALUE;
    crowd.burst = 1;
    if (crowd.isIdle()) {
      bySpot.computeIfPresent(
          crowd.spot, (_, crowds) -> crowds.remove(crowd) && crowds.isEmpty() ? null : crowds);
    }
  }

  private void stir(Crowd crowd, long since, long millis) {
    if (crowd.stirredSince == Long.MAX_VALUE) {
      stirred.add(crowd);
    }
    crowd.stirredSince = Math.min(crowd.stirredSince, since);
    crowd.stirredMillis = Math.min(crowd.stirredMillis, millis);
  }
}
