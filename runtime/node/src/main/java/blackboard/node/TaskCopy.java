package blackboard.node;

import blackboard.api.Program;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.client.Space;
import blackboard.client.typing.LookAlikes;
import blackboard.program.InputDef;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A parked task's trigger, with the tuples that now lie at the keys which its rule names. */
final class TaskCopy {
  private record Place(TupleType type, Key key) {}

  private final TupleType type;
  private final Record trigger;

  /** It is empty if a merge has failed. */
  private final Optional<RuleDef> rule;

  private final Map<Place, List<Record>> inputs = new LinkedHashMap<>();
  private final List<Record> atOwnKey = new ArrayList<>();

  TaskCopy(Space source, Parked.Task task, Program program) {
    Schema schema = Schema.of(program, null);
    TupleType declared = schema.type(task.type());
    rule = schema.rules().stream().filter(it -> it.name().equals(task.rule())).findAny();
    if (declared == null
        || (rule.isPresent()
            ? rule.get().trigger() != declared
            : declared.merge() == null || !task.rule().equals("merge " + task.type()))) {
      throw new IllegalArgumentException(
          "the program has no \"%s\" for a %s".formatted(task.rule(), task.type()));
    }
    if (task.trigger() instanceof Parked.Unreadable(String why)) {
      throw new IllegalArgumentException("the task's trigger cannot be read: " + why);
    }
    type = declared;
    trigger = (Record) LookAlikes.READ.convert(task.trigger(), type.recordClass(), "the trigger");
    rule.ifPresentOrElse(it -> readInputs(source, it), () -> readWaitingTuple(source));
  }

  byte[] encodedTrigger() {
    return type.codec().encode(trigger);
  }

  /** The inputs that must be stored before the trigger arrives. */
  List<Record> atOtherKeys() {
    return inputs.values().stream().flatMap(List::stream).toList();
  }

  /** The trigger, in its place among the inputs of its own type and key. */
  List<Record> atOwnKey() {
    return atOwnKey;
  }

  /** A time after which the rule's timer, if it has one, is sure to be due. */
  Duration timer() {
    try {
      long millis = rule.map(RuleDef::waitMillis).map(it -> it.applyAsLong(trigger)).orElse(0L);
      return Duration.ofMillis(Math.clamp(millis, 0, Embedded.LONGEST_ADVANCE.toMillis()))
          .plusSeconds(1);
    } catch (RuntimeException _) {
      // The node meets the same error, and parks the task with it.
      return Duration.ZERO;
    }
  }

  private void readInputs(Space source, RuleDef failed) {
    for (InputDef input : failed.inputs()) {
      keysOf(input)
          .forEach(
              (place, key) -> inputs.computeIfAbsent(place, _ -> read(source, place.type, key)));
    }
    List<Record> beside = inputs.remove(new Place(type, type.keyOf(trigger)));
    if (beside != null) atOwnKey.addAll(beside);
    if (atOwnKey.stream().noneMatch(this::isTrigger)) atOwnKey.add(trigger);
  }

  private Map<Place, Object> keysOf(InputDef input) {
    try {
      Object named = input.key() == null ? type.rawKeyOf(trigger) : input.key().apply(trigger);
      Map<Place, Object> keys = new LinkedHashMap<>();
      for (Object raw : input.kind() == InputDef.Kind.TAKE_ANY ? (List<?>) named : List.of(named)) {
        Key key = input.type().key(raw);
        var _ = input.type().partitionOf(key, 1);
        keys.put(new Place(input.type(), key), raw);
      }
      return keys;
    } catch (RuntimeException _) {
      // The node meets the same error, such as a key outside its range, and parks the task with it.
      return Map.of();
    }
  }

  /** The arrivals that are parked at a key lie before the tuples that wait there. */
  private void readWaitingTuple(Space source) {
    List<Record> found = read(source, type, type.rawKeyOf(trigger));
    found.stream().filter(this::isTrigger).findFirst().ifPresent(found::remove);
    found.reversed().stream()
        .filter(tuple -> type.rowOf(tuple) == type.rowOf(trigger))
        .findFirst()
        .ifPresent(atOwnKey::add);
    atOwnKey.add(trigger);
  }

  private boolean isTrigger(Record tuple) {
    return Arrays.equals(type.codec().encode(tuple), encodedTrigger());
  }

  private static List<Record> read(Space source, TupleType type, Object key) {
    return new ArrayList<>(
        source.readAll(Match.of(type.recordClass().asSubclass(Record.class)).at(key)));
  }
}
