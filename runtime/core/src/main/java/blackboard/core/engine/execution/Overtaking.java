package blackboard.core.engine.execution;

import blackboard.core.engine.scheduling.Lanes;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.program.InputDef;
import blackboard.program.RuleDef;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides whether a task may pass other rules' older tasks at its key, while one there is held
 * back. It may if their rules have nothing in common, or if it is what makes room: it consumes
 * their outputs, or clears out other keys. Otherwise it is put behind them.
 */
record Overtaking(Context context, TypePlan plan, Lanes lanes, Emissions emissions) {
  /** A task clears out if it finds so many times what it leaves, and not just a shorter number. */
  private static final int CLEARING = 2;

  /** For an attempt that could commit. */
  boolean stops(Attempt attempt) {
    List<Task> passed = lanes.passedBy(attempt.task);
    if (passed.isEmpty()) {
      return false;
    }
    emissions.note(attempt);
    return !clearsOtherKeys(attempt) && stops(attempt.task, passed);
  }

  /** A task may have failed only because it came too soon. */
  boolean stopsFailed(Task task) {
    return stops(task, lanes.passedBy(task));
  }

  private boolean stops(Task task, List<Task> passed) {
    if (passed.stream().anyMatch(older -> emissions.supplies(older.rule, task.rule))) {
      return false;
    }
    for (Task older : passed) {
      if (areRelated(older.rule, task.rule)) {
        lanes.fallsBehind(task, older);
        return true;
      }
    }
    return false;
  }

  private boolean areRelated(RuleDef one, RuleDef other) {
    return changesInputOf(one, other)
        || changesInputOf(other, one)
        || emissions.haveTypeInCommon(one, other);
  }

  private static boolean changesInputOf(RuleDef rule, RuleDef other) {
    return other.inputs().stream()
        .map(InputDef::type)
        .anyMatch(type ->
            type.id() == rule.trigger().id()
                || rule.inputs().stream()
                    .anyMatch(it -> it.type().id() == type.id() && changes(it)));
  }

  private static boolean changes(InputDef input) {
    return switch (input.kind()) {
      case TAKE, TAKE_ANY, GATHER, EXISTING, SLOT, ROWS -> true;
      case READ, ALL -> false;
    };
  }

  private boolean clearsOtherKeys(Attempt attempt) {
    TaskGrowth growth = TaskGrowth.at(_ -> true, attempt, plan.weights, context.partitions);
    return growth.foundBytes() > CLEARING * growth.leftBytes() && !usesOwnKey(attempt);
  }

  private static boolean usesOwnKey(Attempt attempt) {
    Task task = attempt.task;
    return attempt.taken.stream()
            .anyMatch(it -> it.parcel().high() == task.high && it.parcel().low() == task.low)
        || IntStream.range(0, attempt.tableCount())
            .mapToObj(attempt::table)
            .anyMatch(table -> table.high == task.high && table.low == task.low);
  }
}
