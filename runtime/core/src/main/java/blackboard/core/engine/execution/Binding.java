package blackboard.core.engine.execution;

import blackboard.core.engine.execution.Attempt.Placed;
import blackboard.core.engine.scheduling.Crowd;
import blackboard.core.engine.scheduling.Misses;
import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.InputDef;
import blackboard.program.RuleDef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Finds arguments for a task's templates that pass its guard. A task is enabled if any choice of
 * tuples does, so it goes back over its choices wherever another could help.
 */
final class Binding {
  private static final int GUARD = -1;

  /**
   * So many tuples are simply tried. If none will do, the rest are looked up by what they offer.
   */
  private static final int FEW_TUPLES = 16;

  /** One for each input, and then any left from other tasks. */
  Object[] arguments = {};

  private final Attempt attempt;
  private final boolean traced;
  private RuleDef rule;
  private Object trigger;

  /** For a trace: the bag tuples behind each argument. Empty without one. */
  private List<List<byte[]>> chosen = List.of();

  private List<Placed> read = List.of();
  private int missingInput;
  private boolean wentBack;

  @SuppressWarnings("NullAway.Init") // The rule and trigger are set by bindAll().
  Binding(Attempt attempt, boolean traced) {
    this.attempt = attempt;
    this.traced = traced;
  }

  boolean bindAll(Object newTrigger) {
    rule = attempt.task.rule;
    trigger = newTrigger;
    int count = rule.inputs().size();
    if (arguments.length < count) {
      arguments = new Object[count];
    }
    if (traced) {
      chosen = new ArrayList<>(Collections.nCopies(count, List.of()));
    }
    read = List.of();
    missingInput = GUARD;
    wentBack = false;
    return bindFrom(0, 0) && !attempt.takesAnothersTrigger();
  }

  Object trigger() {
    return trigger;
  }

  /** The bag tuples that it has bound with {@code read}. */
  List<Placed> read() {
    return read;
  }

  long chosenBytes() {
    return chosen.stream().flatMap(List::stream).mapToLong(bytes -> bytes.length).sum();
  }

  List<List<byte[]>> chosen() {
    return chosen;
  }

  /** After a failure: the input that found nothing, or -1 if the guard said no. */
  int missingInput() {
    return missingInput;
  }

  /** After a failure: the keys whose change could make it succeed. */
  List<Need> keysToWaitOn() {
    int only = missingInput != GUARD ? (wentBack ? GUARD : missingInput) : shutSlot();
    return attempt.needs.toList().stream()
        .filter(need -> only == GUARD ? need.input() >= 0 : need.input() == only)
        .toList();
  }

  /** An input whose row alone fails the guard, whatever the others hold; or else -1. */
  private int shutSlot() {
    for (int i = 0; i < rule.inputs().size() && rule.inputs().size() > 1; i++) {
      if (arguments[i] instanceof TableAccess slot
          && rule.gates()
              .of(i)
              .filter(gate ->
                  slot.exists() ? gate.isShutBetween(trigger, slot.get()) : gate.needsTuple())
              .isPresent()) {
        return i;
      }
    }
    return GUARD;
  }

  /** Binds the inputs from one on, whose first key is {@code needs[from]}. */
  private boolean bindFrom(int index, int from) {
    if (index == rule.inputs().size()) {
      missingInput = GUARD;
      return rule.inputGuard() == null || rule.inputGuard().test(trigger, arguments);
    }
    InputDef input = rule.inputs().get(index);
    switch (input.kind()) {
      case TAKE, TAKE_ANY, READ -> {
        return choose(index, from);
      }
      case SLOT, ROWS, EXISTING -> {
        TableAccess table = attempt.table(input.type(), from);
        if (input.kind() == InputDef.Kind.EXISTING && !table.exists()) {
          missingInput = index;
          return false;
        }
        arguments[index] = table;
      }
      case GATHER -> arguments[index] = gather(index, attempt.needs.get(from));
      case ALL -> arguments[index] = all(index, attempt.needs.get(from));
    }
    return bindFrom(index + 1, from + 1);
  }

  private boolean choose(int index, int from) {
    int to = from;
    while (to < attempt.needs.count() && attempt.needs.input(to) == index) {
      to++;
    }
    var choice = new Choice(index, to);
    for (int i = from; i < to && !choice.settled; i++) {
      choice.search(attempt.needs.get(i));
    }
    if (!choice.any) {
      missingInput = index;
    }
    return choice.bound;
  }

  /** The search for one input's tuple. */
  private final class Choice {
    final int index;
    final int nextNeed;
    boolean any;
    boolean bound;
    boolean settled;

    Choice(int index, int nextNeed) {
      this.index = index;
      this.nextNeed = nextNeed;
    }

    void search(Need need) {
      Misses.Check check = attempt.checkOf(need);
      if (check != null) {
        searchPart(need, check);
        return;
      }
      int[] tried = {0};
      scan(
          need,
          row -> (tried[0]++ != FEW_TUPLES || !lookUp(need, row.row())) && consider(need, row));
    }

    /** The tuples that were lent prove nothing about those between them and after them. */
    private void searchPart(Need need, Misses.Check check) {
      long[] from = {Long.MIN_VALUE};
      scan(
          need,
          row -> {
            check.absent(from[0], row.row(), Long.MAX_VALUE);
            check.found(row.row(), row.bytes().length);
            from[0] = row.row() + 1;
            return consider(need, row);
          });
      if (!settled) {
        check.absent(from[0], Long.MAX_VALUE, Long.MAX_VALUE);
      }
    }

    /** Tries those from a row on that pass the input's gate; false if all must be tried. */
    private boolean lookUp(Need need, long fromRow) {
      Crowd crowd =
          attempt.isHere(need.partition()) ? attempt.crowds.at(need.spot(), rule, index) : null;
      return crowd != null && crowd.visitSuitable(trigger, fromRow, row -> consider(need, row));
    }

    /** Tries a tuple with the rest of the inputs; returns whether to try the next. */
    boolean consider(Need need, Row row) {
      InputDef input = rule.inputs().get(index);
      boolean takes = input.kind() != InputDef.Kind.READ;
      if (isTrigger(need, row) || !isFree(need, row, attempt.taken.size(), takes)) {
        return true;
      }
      Object tuple = input.type().codec().decode(row.bytes());
      if (input.suits() != null && !input.suits().test(trigger, tuple)) {
        return true;
      }
      any = true;
      arguments[index] = tuple;
      if (!chosen.isEmpty()) {
        chosen.set(index, List.of(row.bytes()));
      }
      int takenBefore = attempt.taken.size();
      List<Placed> readBefore = read;
      if (!takes) {
        read = new ArrayList<>(readBefore);
      }
      (takes ? attempt.taken : read).add(placed(need, row));
      bound = bindFrom(index + 1, nextNeed);
      settled = bound || !(missingInput == GUARD || wentBack || competes(input));
      if (!bound) {
        attempt.taken.subList(takenBefore, attempt.taken.size()).clear();
        read = readBefore;
        wentBack |= !settled;
      }
      return !settled;
    }

    private boolean competes(InputDef input) {
      return rule.inputs().get(missingInput).type() == input.type();
    }
  }

  private List<Object> gather(int index, Need need) {
    var tuples = new ArrayList<>();
    var encoded = new ArrayList<byte[]>();
    int takenBefore = attempt.taken.size();
    scan(
        need,
        row -> {
          if (isFree(need, row, takenBefore, true)) {
            if (!isTrigger(need, row)) {
              attempt.taken.add(placed(need, row));
            }
            tuples.add(rule.inputs().get(index).type().codec().decode(row.bytes()));
            encoded.add(row.bytes());
          }
          return true;
        });
    if (!chosen.isEmpty()) {
      chosen.set(index, encoded);
    }
    return Collections.unmodifiableList(tuples);
  }

  private StoredView all(int index, Need need) {
    if (!chosen.isEmpty()) {
      var encoded = new ArrayList<byte[]>();
      scan(need, row -> encoded.add(row.bytes()));
      chosen.set(index, encoded);
    }
    return new StoredView(
        attempt.storeOf(need.partition()),
        rule.inputs().get(index).type(),
        need.spot().high(),
        need.spot().low(),
        attempt);
  }

  private void scan(Need need, Store.Visitor visitor) {
    Spot spot = need.spot();
    attempt
        .storeOf(need.partition())
        .scanAt(Trees.tuples(spot.type()), spot.high(), spot.low(), Long.MIN_VALUE, visitor);
  }

  private boolean isTrigger(Need need, Row row) {
    Task task = attempt.task;
    return row.row() == task.row
        && need.spot().type() == task.type()
        && row.high() == task.high
        && row.low() == task.low;
  }

  /** Whether a tuple is not set aside, not among the first taken, and may go if it is to. */
  private boolean isFree(Need need, Row row, int takenCount, boolean toTake) {
    Store store = attempt.storeOf(need.partition());
    return !isAmong(attempt.taken.subList(0, takenCount), need, row)
        && !(toTake && isAmong(read, need, row))
        && !Tuples.isWithheld(store, rule.inputs().get(need.input()).type(), row)
        && !(toTake && !isTrigger(need, row) && attempt.isGoneButForPause(need, row));
  }

  private static boolean isAmong(List<Placed> tuples, Need need, Row row) {
    for (Placed other : tuples) {
      if (other.parcel().row() == row.row() && other.parcel().spot().equals(need.spot())) {
        return true;
      }
    }
    return false;
  }

  private static Placed placed(Need need, Row row) {
    return new Placed(Parcel.of(need.spot().type(), row), need.partition());
  }
}
