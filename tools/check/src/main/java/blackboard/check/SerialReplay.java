package blackboard.check;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.check.Promise.ONCE;
import static blackboard.check.Promise.SERIAL;

import blackboard.program.InputDef;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.wire.space.TraceEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Runs a space's committed steps again, one at a time, in a {@link ReferenceSpace}. Each must be
 * possible there and give the same outputs, and they must end in the space's own final state, with
 * nothing enabled.
 */
final class SerialReplay {
  private record Declared(Schema schema, RuleDef rule) {}

  private static final TraceEvent.InRun NO_RUN = new TraceEvent.InRun(0, 0, true);

  private final Ending ending;
  private final Schema schema;
  private final Verdict verdict;
  private final ReferenceSpace space;
  private final Map<String, Declared> rules = new HashMap<>();

  /** Tuples on their way to bags that merge. */
  private final Multiset<Value> unmerged = new Multiset<>();

  /** Those of them that were parked and are retried. A watch has seen them already. */
  private final Multiset<Value> retried = new Multiset<>();

  /** Each partition's last step, if that removed a tuple whose merge had failed. */
  private final Map<Integer, Value> justUnparked = new HashMap<>();

  private final SendOrder order = new SendOrder();
  private final KeyOrder keyOrder;

  /** The run that each partition's tasks are in. */
  private final Map<Integer, TraceEvent.InRun> runs = new HashMap<>();

  /** Where the step that is being replayed took place. */
  private int partition;

  /** Whether a client removed this tuple's row. The trace lacks that if the row was away. */
  private final Predicate<Value> wasRemovedByKey;

  private SerialReplay(Ending ending, Predicate<Value> wasRemovedByKey, Verdict verdict) {
    this.wasRemovedByKey = wasRemovedByKey;
    this.ending = ending;
    this.schema = ending.schema();
    this.verdict = verdict;
    space = new ReferenceSpace(schema);
    keyOrder = new KeyOrder(schema, space);
    for (Schema revision : ending.revisions()) {
      revision.rules().forEach(rule -> rules.put(rule.name(), new Declared(revision, rule)));
    }
  }

  static void check(Ending ending, Verdict verdict) {
    check(ending, List.of(), _ -> false, verdict);
  }

  static void check(
      Ending ending,
      List<History.Watch> watches,
      Predicate<Value> wasRemovedByKey,
      Verdict verdict) {
    SerialReplay replay = new SerialReplay(ending, wasRemovedByKey, verdict);
    if (ending.trace().isEmpty()) {
      ending.values(ending.tuples()).forEach(replay.space::add);
    } else if (!(replay.replayAll() && replay.endsAsTheSpaceDid(_ -> true))) {
      return;
    }
    replay.checkNothingIsEnabled();
    watches.forEach(watch -> replay.space.arrivals.check(watch, verdict));
  }

  static void checkSnapshot(Ending snapshot, Verdict verdict) {
    // The clients' removals are known only at the end, when the whole trace is judged.
    SerialReplay replay = new SerialReplay(snapshot, _ -> true, verdict);
    if (replay.replayAll()) {
      replay.endsAsTheSpaceDid(value -> value.typeIn(replay.schema).merge() == null);
    }
  }

  /** Stops at the first impossible step, since all that follows would only echo it. */
  private boolean replayAll() {
    record Step(int partition, TraceEvent event) {}
    List<Step> steps = new ArrayList<>();
    List<List<TraceEvent>> trace = ending.trace().orElseThrow();
    for (int i = 0; i < trace.size(); i++) {
      for (TraceEvent event : trace.get(i)) {
        steps.add(new Step(i, event));
      }
    }
    steps.sort(Comparator.comparingLong(step -> step.event.time()));
    for (Step step : steps) {
      partition = step.partition;
      if (!replay(step.event)) {
        return false;
      }
    }
    return true;
  }

  private boolean endsAsTheSpaceDid(Predicate<Value> compared) {
    List<Value> expected =
        Stream.concat(space.all().stream(), unmerged.toList().stream()).filter(compared).toList();
    List<Value> actual = ending.values(ending.tuples()).stream().filter(compared).toList();
    List<Value> missing = Multiset.of(expected).without(actual);
    List<Value> extra = Multiset.of(actual).without(expected);
    verdict.check(ATOMIC, missing.isEmpty(), () -> "committed, but not there: " + show(missing));
    verdict.check(ONCE, extra.isEmpty(), () -> "there, but from no commit: " + show(extra));
    return verdict.check(
        SERIAL,
        missing.isEmpty() && extra.isEmpty(),
        () -> "the state is not that of a serial replay");
  }

  private boolean replay(TraceEvent event) {
    Value unparked = justUnparked.remove(partition);
    return switch (event) {
      case TraceEvent.Wrote wrote -> {
        if (unparked != null && unparked.equals(Value.of(wrote.tuple()))) {
          retried.add(unparked);
        }
        keyOrder.sent(Value.of(wrote.tuple()), partition, true);
        send(Value.of(wrote.tuple()));
        yield true;
      }
      case TraceEvent.Removed removed -> {
        Value value = Value.of(removed.tuple());
        keyOrder.removed(value, partition);
        if (space.failedMerges.remove(value)) {
          justUnparked.put(partition, value);
          yield true;
        }
        yield isThere(value, event, "a client") && space.take(value);
      }
      case TraceEvent.Merged merged -> {
        Value value = Value.of(merged.tuple());
        keyOrder.excuse(value);
        if (retried.remove(value)) {
          space.addAgain(value);
        } else {
          space.add(value);
        }
        yield verdict.check(
                ONCE,
                unmerged.remove(value),
                () -> at(event) + show(List.of(value)) + " was merged, but was not on its way")
            && verdict.check(
                SERIAL,
                order.merged(value, space.placeOf(value), space.rowOf(value)),
                () ->
                    at(event)
                        + show(List.of(value))
                        + " was merged after a newer one from its sender");
      }
      case TraceEvent.Fired fired -> replay(fired);
      case TraceEvent.Returned returned -> replay(returned);
      case TraceEvent.Waited waited -> {
        keyOrder.excuse(Value.of(waited.tuple()));
        yield true;
      }
      case TraceEvent.InRun inRun -> {
        runs.put(partition, inRun);
        yield true;
      }
    };
  }

  /** A timely return undoes its take. A late one comes after a final take, and is a new write. */
  private boolean replay(TraceEvent.Returned returned) {
    Value value = Value.of(returned.tuple());
    if (returned.isVoid()) {
      return verdict.check(
          ATOMIC,
          returned.isLate()
              && (space.takenRows.claimSuperseded(value) || wasRemovedByKey.test(value)),
          () ->
              at(returned) + show(List.of(value)) + " stayed away, but nobody had changed its row");
    }
    if (returned.isLate()) {
      space.arrivals.add(value);
      order.sentAgain(partition, value);
    }
    return verdict.check(
        ATOMIC,
        (!returned.isLate() || space.mayReturnLate(value)) && space.putBack(value),
        () -> at(returned) + show(List.of(value)) + " went back, but its row had been changed");
  }

  private boolean replay(TraceEvent.Fired fired) {
    Declared declared = rules.get(fired.rule());
    if (declared == null) {
      return verdict.check(SERIAL, false, () -> at(fired) + "no rule is named " + fired.rule());
    }
    RuleDef rule = declared.rule;
    Value trigger = Value.ofBytes(rule.trigger(), fired.trigger());
    if (!isThere(trigger, fired, "rule '" + rule.name() + "'")) {
      return false;
    }
    List<List<Value>> chosen = new ArrayList<>();
    for (int i = 0; i < rule.inputs().size(); i++) {
      var type = rule.inputs().get(i).type();
      chosen.add(fired.chosen().get(i).stream().map(bytes -> Value.ofBytes(type, bytes)).toList());
    }
    ReferenceTask task = new ReferenceTask(declared.schema, rule, trigger, space);
    for (int i = 0; i < chosen.size(); i++) {
      InputDef input = rule.inputs().get(i);
      if (input.kind() == InputDef.Kind.GATHER && input.type().merge() == null) {
        verdict.check(
            SERIAL,
            order.isOldestFirst(chosen.get(i)),
            () -> at(fired) + task + " did not gather oldest first");
      }
    }
    Optional<String> overtaker =
        keyOrder.fires(declared.schema, rule, trigger, chosen, fired.stage(), partition);
    verdict.check(
        SERIAL,
        overtaker.isEmpty(),
        () -> at(fired) + task + " fired, but could have before " + overtaker.orElseThrow());
    Optional<String> fault = fire(task, chosen, fired);
    return verdict.check(
        SERIAL,
        fault.isEmpty(),
        () -> at(fired) + task + " committed, but in serial order " + fault.orElseThrow());
  }

  private Optional<String> fire(
      ReferenceTask task, List<List<Value>> chosen, TraceEvent.Fired fired) {
    try {
      if (!task.acceptsTrigger() || task.stage() > fired.stage()) {
        return Optional.of("it does not accept that trigger in stage " + fired.stage());
      }
      Optional<String> fault = task.bind(chosen);
      if (fault.isPresent()) {
        return fault;
      }
      TraceEvent.InRun inRun = runs.getOrDefault(partition, NO_RUN);
      space.arrivals.beginTask(inRun.run());
      List<Value> emitted = task.run(chosen, fired.stage(), inRun);
      List<Value> traced = fired.emitted().stream().map(Value::of).toList();
      space.arrivals.endTask();
      emitted.forEach(value -> keyOrder.sent(value, partition, false));
      emitted.forEach(this::send);
      return emitted.equals(traced)
          ? Optional.empty()
          : Optional.of("it emits " + show(emitted) + ", not " + show(traced));
    } catch (RuntimeException e) {
      return Optional.of("it throws " + e);
    }
  }

  private void checkNothingIsEnabled() {
    List<Value> parked = ending.values(ending.parked());
    List<Value> unlisted = space.failedMerges.without(parked);
    verdict.check(
        SERIAL, unlisted.isEmpty(), () -> "not merged, and not parked: " + show(unlisted));
    for (Value value : Multiset.of(space.all()).without(parked)) {
      for (RuleDef rule : schema.rules()) {
        // A trace does not show how often a tuple has been leased.
        if (rule.trigger().id() == value.type()
            && rule.leastDeliveries() == 0
            && (!rule.isTimed() || ending.timersElapsed())) {
          ReferenceTask task = new ReferenceTask(schema, rule, value, space);
          verdict.check(SERIAL, !task.isEnabled(parked), () -> task + " was enabled at the finish");
        }
      }
    }
  }

  private void send(Value value) {
    order.sent(partition, value);
    if (value.typeIn(schema).merge() == null) {
      space.add(value);
    } else {
      unmerged.add(value);
    }
  }

  private boolean isThere(Value value, TraceEvent event, String consumer) {
    return verdict.check(
        ONCE,
        space.contains(value),
        () -> at(event) + consumer + " consumed " + show(List.of(value)) + ", which was not there");
  }

  private static String at(TraceEvent event) {
    return "at logical time " + event.time() + " ";
  }

  private String show(List<Value> values) {
    List<Object> first = values.stream().limit(8).map(value -> value.decode(schema)).toList();
    return first + (values.size() > first.size() ? " and " + (values.size() - 8) + " more" : "");
  }
}
