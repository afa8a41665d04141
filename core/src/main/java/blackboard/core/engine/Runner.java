package blackboard.core.engine;

import blackboard.core.engine.Attempt.Placed;
import blackboard.core.store.Store;
import blackboard.wire.program.Budget;
import blackboard.wire.space.TraceEvent;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs one task at a time, and either commits all its effects or puts it where it must wait. */
final class Runner {
  private final Context context;
  private final Plan plan;
  private final Agenda agenda;
  private final Blocked blocked;
  private final Locks locks;
  private final Matcher matcher;
  private final Post post;
  private final Tally tally;
  private final Attempt attempt;
  private final TableAccess.Changes changeRow = this::changeRow;

  /** Whether this node has no room for tasks that leave more tuples than they find. */
  boolean nodeIsFull;

  private long outputBytes;

  /** How an attempt ended. */
  enum Outcome {
    /** It is settled: committed, blocked, held, parked, or no longer wanted. */
    SETTLED,
    /** It must reserve its {@link Task#keys} first. */
    NEEDS_ROUND
  }

  private enum Step {
    STALE,
    RESERVE,
    BLOCKED,
    FIRED
  }

  Runner(
      Context context,
      Plan plan,
      Agenda agenda,
      Blocked blocked,
      Locks locks,
      Matcher matcher,
      Post post,
      Tally tally) {
    this.context = context;
    this.plan = plan;
    this.agenda = agenda;
    this.blocked = blocked;
    this.locks = locks;
    this.matcher = matcher;
    this.post = post;
    this.tally = tally;
    attempt = new Attempt(context);
  }

  /** Tries a task, with the keys of {@code round} if it has one. */
  Outcome run(Task task, @Nullable Round round) {
    byte[] bytes = task.unstored != null ? task.unstored : storedTrigger(task);
    if (bytes == null) {
      return Outcome.SETTLED;
    }
    attempt.start(task, round, agenda.openStage());
    Step step;
    Budget budget = Budget.current();
    budget.begin();
    try {
      step = tryTask(bytes, round);
    } catch (Throwable thrown) {
      matcher.park(task, Failure.of(task.rule.name(), thrown));
      return Outcome.SETTLED;
    } finally {
      budget.end();
    }
    switch (step) {
      case STALE -> {}
      case RESERVE -> {
        task.keys = List.copyOf(attempt.needs);
        return Outcome.NEEDS_ROUND;
      }
      case BLOCKED -> blocked.add(task);
      case FIRED -> {
        // A round holds keys that others wait for, so it is never held back.
        if (round != null || !holdForRoom()) {
          commit(bytes, round);
        }
      }
    }
    return Outcome.SETTLED;
  }

  /** What all committed tasks have written. */
  long outputBytes() {
    return outputBytes;
  }

  private byte @Nullable [] storedTrigger(Task task) {
    return Tuples.isAside(context.store, task.type(), task.high, task.low, task.row)
        ? null
        : context.store.get(Trees.tuples(task.type()), task.high, task.low, task.row);
  }

  private Step tryTask(byte[] bytes, @Nullable Round round) {
    Task task = attempt.task;
    Plan.Role role = plan.role(task.rule.trigger());
    Object trigger = role.type().codec().decode(bytes);
    if (role.type().merge() != null && !matcher.isCurrent(task, trigger)) {
      return Step.STALE;
    }
    attempt.nameKeys(trigger, role.shared());
    if (round == null ? !areAllFreeHere(attempt.needs) : !attempt.needs.equals(task.keys)) {
      return Step.RESERVE;
    }
    if (round != null && round.lacksRowsOf(task)) {
      throw new IllegalStateException(
          "a task may see at most %d bytes of tuples on another partition"
              .formatted(Letter.Grant.MAX_BYTES));
    }
    tally.sample(role.type(), trigger);
    if (!attempt.fire(trigger)) {
      return Step.BLOCKED;
    }
    attempt.checkLimits();
    return Step.FIRED;
  }

  private boolean areAllFreeHere(List<Need> needs) {
    for (int i = 0; i < needs.size(); i++) {
      Need need = needs.get(i);
      if (need.partition() != context.partition || locks.isHeld(need.spot())) {
        return false;
      }
    }
    return true;
  }

  private boolean holdForRoom() {
    for (int i = 0; i < attempt.emitted.size(); i++) {
      int partition = attempt.emitted.get(i).partition();
      if (partition != context.partition && post.isFull(partition)) {
        agenda.hold(attempt.task, partition);
        return true;
      }
    }
    if (nodeIsFull && attempt.grows()) {
      agenda.hold(attempt.task, Agenda.THIS_NODE);
      return true;
    }
    return false;
  }

  private void commit(byte[] trigger, @Nullable Round round) {
    Task task = attempt.task;
    if (context.traced) {
      var emitted = attempt.emitted.stream().map(placed -> placed.parcel().tuple()).toList();
      context.trace(time ->
          new TraceEvent.Fired(
              time, task.rule.name(), attempt.stage(), trigger, attempt.chosen, emitted));
    }
    matcher.consume(task);
    for (int i = 0; i < attempt.taken.size(); i++) {
      Placed taken = attempt.taken.get(i);
      remove(attempt.storeOf(taken.partition()), taken.parcel().spot(), taken.parcel().row());
    }
    for (int i = 0; i < attempt.tables.size(); i++) {
      attempt.tables.get(i).forEachChange(changeRow);
    }
    for (int i = 0; i < attempt.emitted.size(); i++) {
      Placed output = attempt.emitted.get(i);
      Parcel parcel = output.parcel();
      tally.emitted(task.rule, parcel.type());
      if (output.partition() == context.partition) {
        matcher.add(parcel);
      } else if (round != null && isGuarded(parcel)) {
        // It goes home with the release, so no task there can see the key without it.
        add(attempt.storeOf(output.partition()), parcel.atRow(round.newRow()));
      } else {
        post.send(output.partition(), parcel);
      }
    }
    tally.fired(task.rule);
    outputBytes += attempt.outputBytes();
  }

  private boolean isGuarded(Parcel parcel) {
    return Objects.requireNonNull(plan.role(parcel.type())).type().guarded();
  }

  private void changeRow(TableAccess table, long row, byte[] bytes) {
    Spot spot = table.need.spot();
    if (bytes == TableAccess.REMOVED) {
      remove(table.store, spot, row);
    } else {
      add(table.store, new Parcel(spot.type(), spot.high(), spot.low(), row, bytes));
    }
  }

  private void add(Store store, Parcel parcel) {
    if (store == context.store) {
      matcher.add(parcel);
    } else {
      store.put(
          Trees.tuples(parcel.type()), parcel.high(), parcel.low(), parcel.row(), parcel.bytes());
      matcher.wake(parcel.spot());
    }
  }

  private void remove(Store store, Spot spot, long row) {
    if (store == context.store) {
      matcher.remove(spot.type(), spot.high(), spot.low(), row);
    } else if (store.remove(Trees.tuples(spot.type()), spot.high(), spot.low(), row)) {
      matcher.wake(spot);
    }
  }
}
