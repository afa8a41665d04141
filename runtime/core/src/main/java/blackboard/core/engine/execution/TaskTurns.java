package blackboard.core.engine.execution;

import blackboard.core.engine.matching.Crowds;
import blackboard.core.engine.reservations.Locks;
import blackboard.core.engine.reservations.Round;
import blackboard.core.engine.reservations.Rounds;
import blackboard.core.engine.scheduling.Agenda;
import blackboard.core.engine.scheduling.Blocked;
import blackboard.core.engine.scheduling.Crowd;
import blackboard.core.engine.scheduling.Lanes;
import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.scheduling.TaskMemory;
import blackboard.core.engine.scheduling.UnindexedWaiters;
import blackboard.core.engine.scheduling.UntriedTasks;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.TypePlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a task its turn, at once or in a round, in the order of its key. The {@link Runner} tries
 * it, and this tells those behind it how it fared.
 */
public final class TaskTurns {
  /** A round is decided in one entry, so its later tasks wait once it has written this much. */
  private static final int ROUND_OUTPUT_BYTES = 4 << 20;

  /** Likewise once it has run for so long. In a batch as old as this, it waits for the next. */
  private static final long ROUND_MILLIS = 100;

  public final Rounds rounds;
  private final Context context;
  private final TypePlan plan;
  private final Agenda agenda;
  private final UntriedTasks overflow;
  private final Crowds crowds;
  private final UnindexedWaiters dozers;
  private final Locks locks;
  private final Runner runner;
  private final TaskMemory memory;
  private final Lanes lanes;
  private final Blocked blocked;

  /** The rounds that got their last keys while the engine stood still, or late in a batch. */
  private final ArrayDeque<Round> undecided = new ArrayDeque<>();

  public boolean standsStill;

  /** That of the present batch. */
  public long version;

  public TaskTurns(
      Context context,
      TypePlan plan,
      Agenda agenda,
      UntriedTasks overflow,
      Crowds crowds,
      UnindexedWaiters dozers,
      Locks locks,
      Post post,
      Runner runner,
      TaskMemory memory) {
    this.context = context;
    this.plan = plan;
    this.agenda = agenda;
    this.overflow = overflow;
    this.crowds = crowds;
    this.dozers = dozers;
    this.locks = locks;
    this.runner = runner;
    this.memory = memory;
    lanes = agenda.lanes;
    blocked = crowds.blocked;
    rounds = new Rounds(context, locks, lanes, post, this::decideSoon);
  }

  public void run(Task task) {
    if (overflow.keeps(task) || (!lanes.isEmpty() && !hasTurn(task))) {
      return;
    }
    Runner.Outcome outcome = runner.run(task, null);
    boolean nobodyWaits =
        outcome == Runner.Outcome.SETTLED && task.lane() == null && task.wokenBy() == null;
    if (!nobodyWaits && !note(task, outcome, null)) {
      lanes.keep(task);
      memory.keepsPlace(task, true);
      rounds.add(task);
    }
  }

  private boolean hasTurn(Task task) {
    if (task.lane() != null && !agenda.isEnabled(task)) {
      dozers.endYield(task);
      agenda.postpone(task);
      return false;
    }
    boolean admitted = lanes.admits(task);
    if (!admitted) {
      runner.nameKeys(task);
      memory.keepsPlace(task, !lanes.isHeldUp(task));
    }
    return admitted;
  }

  /** Tries a task whose turn it is in a round; false if it needs another. */
  private boolean attempt(Task task, Round round) {
    memory.release(task);
    task.hadTurn = true;
    return note(task, runner.run(task, round), round);
  }

  /** Tells those behind a task how it fared; false if it needs a round. */
  private boolean note(Task task, Runner.Outcome outcome, @Nullable Round round) {
    Crowd wokenBy = task.wokenBy();
    if (wokenBy != null && outcome.givesUpPlace()) {
      crowds.settled(task, wokenBy, round != null);
    }
    wakeCrowds();
    if (outcome != Runner.Outcome.YIELDS && outcome != Runner.Outcome.NEEDS_ROUND) {
      dozers.endYield(task);
    }
    if (outcome == Runner.Outcome.YIELDS) {
      agenda.add(task);
    } else if (outcome.givesUpPlace()) {
      lanes.leave(task);
      if (outcome == Runner.Outcome.STEPS_BACK) {
        task.age = context.nextNumber;
        agenda.add(task);
      }
    } else if (outcome == Runner.Outcome.PAUSED) {
      lanes.pause(task, context.nextNumber);
      memory.keepsPlace(task, false);
    } else if (outcome == Runner.Outcome.HELD) {
      lanes.hold(task);
      memory.keepsPlace(task, false);
    }
    return outcome != Runner.Outcome.NEEDS_ROUND;
  }

  public void wakeCrowds() {
    if (crowds.anyStirred()) {
      runner.storeDecodedRows();
      crowds.wake();
    }
  }

  public boolean hasUndecided() {
    return !undecided.isEmpty();
  }

  public void decideNext() {
    runner.storeDecodedRows();
    decide(undecided.remove());
  }

  private void decideSoon(Round round) {
    boolean isLate = context.nowMillis() - context.clockMillis > ROUND_MILLIS;
    if (standsStill || ((isLate || runner.owesMerges()) && !round.isCalledOff)) {
      undecided.add(round);
    } else {
      decide(round);
    }
  }

  private void decide(Round round) {
    // Keys lent in an earlier run may lack writes that were admitted since.
    boolean current = !round.isCalledOff && (!plan.schema.inRuns() || round.version == version);
    long mostBytes = runner.outputBytes() + Math.min(ROUND_OUTPUT_BYTES, rounds.burstBytes(round));
    long endMillis = context.nowMillis() + ROUND_MILLIS;
    BooleanSupplier hasRoom =
        () ->
            runner.outputBytes() <= mostBytes
                && context.nowMillis() <= endMillis
                && !runner.owesMerges();
    wakeCrowds();
    boolean mayRun = current;
    for (Task task : round.tasks) {
      mayRun = mayRun && (task == round.tasks.getFirst() || hasRoom.getAsBoolean());
      if (mayRun) {
        runThoseAhead(task, round, hasRoom);
        mayRun = !runner.owesMerges();
      }
      if (!lanes.admits(task)) {
        if (mayRun && round.isPartial) {
          runner.rehearse(task, round);
        }
        continue;
      }
      if (!mayRun || !agenda.isEnabled(task)) {
        agenda.add(task);
      } else if (round.lacksRowsOf(task) && round.triesFrom != Integer.MAX_VALUE) {
        task.isPatient = true;
        agenda.add(task);
      } else if (round.lacksRowsOf(task) && round.tasks.size() > 1) {
        // The others' next rounds follow what this one was lent, or what the first is lent alone.
        task.needsOwnRound = task == round.tasks.getFirst();
        agenda.add(task);
      } else if (!attempt(task, round)) {
        agenda.add(task);
      }
    }
    escortTheStarving(round);
    rounds.release(round, spot -> blocked.waitsOn(spot) || dozers.watches(spot));
  }

  /**
   * A task that a hot key wakes in vain would be ahead again whenever the turn of the one behind it
   * came. So it does not sleep, but is tried once more in a round that has both. That round may
   * fail to get both, so it then sleeps in any case, and is not itself what keeps the other
   * waiting.
   */
  private void escortTheStarving(Round round) {
    if (blocked.isEmpty()) {
      return;
    }
    var woken = new ArrayList<Task>();
    for (Task task : round.tasks) {
      if (blocked.has(task)) {
        if (!task.hasEscorted) {
          woken.add(task);
        }
        task.hasEscorted = false;
      }
    }
    for (Task task : lanes.aheadOfStarving(woken)) {
      task.hasEscorted = true;
      blocked.remove(task);
      task.escorts = true;
      agenda.add(task);
    }
  }

  /**
   * Tries the older tasks that have woken at a task's key, if the round has what they need. One
   * that each firing wakes in vain would otherwise let a round fire only one.
   */
  private void runThoseAhead(Task task, Round round, BooleanSupplier hasRoom) {
    Task older;
    while ((older = lanes.ahead(task)) != null
        && older.waiting().place == Lanes.Place.AGENDA
        && (older.hadTurn || (overflow.count() == 0 && !memory.isFullForKeys()))
        && agenda.isEnabled(older)
        && hasRoom.getAsBoolean()) {
      runner.nameKeys(older);
      if (round.lacksRowsOf(older)
          || !older.keys.stream().allMatch(need -> isAtHand(need, round))) {
        return;
      }
      agenda.remove(older);
      if (lanes.admits(older) && !attempt(older, round)) {
        agenda.add(older);
        return;
      }
    }
  }

  private boolean isAtHand(Need need, Round round) {
    return round.hasPlentyOf(need, context.partition)
        || (need.partition() == context.partition && !locks.isHeld(need.spot()));
  }
}
