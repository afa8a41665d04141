package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.UserCode;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.RuleDef;
import blackboard.program.TupleType;
import blackboard.program.gates.Gate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One input of one rule at a busy key: the tasks for which its {@link Gate} is shut, and the tuples
 * that they choose from. Of those for which it opens only the oldest is woken, and the next when
 * that one has settled. All have the same key, so the rest would have waited behind it anyway.
 */
public final class Crowd {
  public final Spot spot;
  public final RuleDef rule;
  public final int input;

  /** While it is to be looked at, the earliest {@link Task#since} of the changes to its key. */
  public long stirredSince = Long.MAX_VALUE;

  /** Likewise the time since which its gate may have been open for a task that still waits. */
  public long stirredMillis = Long.MAX_VALUE;

  /** How many tasks to wake at once. Rounds are slow, so those that need them go in numbers. */
  public int burst = 1;

  private final Store store;
  private final TupleType type;
  private final Gate gate;

  /** None for a table, or if any tuple will do. */
  private final @Nullable Offers offers;

  /** By the number that they want if the gate is exact, and otherwise all under 0. */
  private final Map<Long, Waitlist> waiting = new HashMap<>();

  /** The numbers for which an exact gate may have opened. */
  private final Set<Long> opened = new LinkedHashSet<>();

  @SuppressWarnings("ReferenceEquality")
  public // A gate is made of functions.
  Crowd(Store store, TaskMemory memory, Spot spot, RuleDef rule, int input, Gate gate) {
    this.store = store;
    this.spot = spot;
    this.rule = rule;
    this.input = input;
    this.gate = gate;
    type = rule.inputs().get(input).type();
    offers =
        type.isBag() && gate != Gate.ANY_TUPLE ? new Offers(store, memory, type, spot, gate) : null;
  }

  public boolean isIdle() {
    return waiting.isEmpty() && (offers == null || offers.isEmpty());
  }

  public void changed() {
    if (offers != null) {
      offers.changed();
    }
  }

  public void returned(long row, byte[] tuple) {
    if (offers != null) {
      offers.returned(row, tuple, this::offer);
    }
  }

  /** Runs user code. Empty if that throws. */
  public OptionalLong wantedBy(Object trigger) {
    return UserCode.orElse(
        () -> OptionalLong.of(gate.wanted().applyAsLong(trigger)), _ -> OptionalLong.empty());
  }

  public boolean isShutFor(long wanted) {
    if (gate.isExact() && offers != null) {
      return offers.catchUp(this::offer) && offers.first(wanted, Long.MIN_VALUE).isEmpty();
    }
    return switch (supply()) {
      case Supply.Nothing() -> true;
      case Supply.Unknown() -> false;
      case Supply.Best(long number) -> gate.isShut(wanted, number);
    };
  }

  /** Shows the tuples from a row on that may suit a trigger, or returns false if all may. */
  public boolean visitSuitable(Object trigger, long fromRow, Store.Visitor visitor) {
    OptionalLong wanted = wantedBy(trigger);
    if (offers == null || wanted.isEmpty() || !offers.catchUp(this::offer)) {
      return false;
    }
    if (!gate.isExact()) {
      return isShutFor(wanted.getAsLong());
    }
    Row row = offers.first(wanted.getAsLong(), fromRow).orElse(null);
    while (row != null && visitor.visit(row)) {
      row = offers.first(wanted.getAsLong(), row.row() + 1).orElse(null);
    }
    return true;
  }

  public void add(Task task) {
    task.waiting().crowd = this;
    waiting.computeIfAbsent(groupOf(task), _ -> new Waitlist()).add(task);
  }

  void remove(Task task) {
    task.waiting().crowd = null;
    waiting.computeIfPresent(
        groupOf(task),
        (_, list) -> {
          list.remove(task);
          return list.isEmpty() ? null : list;
        });
  }

  /** Has the next {@link #wake} look at the tasks that want a number. */
  public void offer(long number) {
    if (gate.isExact() && waiting.containsKey(number)) {
      opened.add(number);
    }
  }

  /** Hands over the oldest tasks for which the gate is open. The caller removes each. */
  public void wake(Consumer<Task> woken) {
    if (waiting.isEmpty()) {
      return;
    }
    boolean byNumber = gate.isExact() && offers != null && offers.catchUp(this::offer);
    List<Long> numbers = List.copyOf(opened);
    opened.clear();
    if (byNumber) {
      numbers.stream()
          .filter(number -> !isShutFor(number))
          .forEach(number -> wake(number, number, burst, woken));
      return;
    }
    switch (supply()) {
      case Supply.Nothing() -> {}
      case Supply.Best(long number) -> wake(gate.isExact() ? number : 0, number, burst, woken);
      case Supply.Unknown() ->
          new ArrayList<>(waiting.keySet())
              .forEach(group -> wake(group, Long.MAX_VALUE, Integer.MAX_VALUE, woken));
    }
  }

  private void wake(long group, long offered, int most, Consumer<Task> woken) {
    Waitlist list = waiting.get(group);
    Task task;
    for (int i = 0; list != null && i < most && (task = list.oldestWithin(offered)) != null; i++) {
      woken.accept(task);
    }
  }

  private long groupOf(Task task) {
    return gate.isExact() ? task.waiting().wanted : 0;
  }

  /** The most that the key offers. */
  private sealed interface Supply {
    record Nothing() implements Supply {}

    record Best(long number) implements Supply {}

    /** The gate threw or the index has no room, so only the rule's own tests can tell. */
    record Unknown() implements Supply {}
  }

  private Supply supply() {
    Row first = store.firstAt(Trees.tuples(spot.type()), spot.high(), spot.low(), Long.MIN_VALUE);
    if (first == null) {
      return gate.needsTuple() ? new Supply.Nothing() : new Supply.Unknown();
    }
    OptionalLong best;
    if (offers != null) {
      best = offers.catchUp(this::offer) ? offers.best() : OptionalLong.empty();
    } else {
      best = type.isBag() ? OptionalLong.of(0) : Offers.of(type, gate, first.bytes());
    }
    return best.isPresent() ? new Supply.Best(best.getAsLong()) : new Supply.Unknown();
  }
}
