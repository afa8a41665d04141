package blackboard.check;

import blackboard.api.Bag;
import blackboard.api.Out;
import blackboard.check.ReferenceSpace.Place;
import blackboard.wire.program.InputDef;
import blackboard.wire.program.InputDef.Kind;
import blackboard.wire.program.RuleDef;
import blackboard.wire.program.Schema;
import blackboard.wire.program.TupleType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One rule applied to one trigger, in a {@link ReferenceSpace} that the trigger has left. */
final class ReferenceTask {
  private final Schema schema;
  private final RuleDef rule;
  private final Value trigger;
  private final ReferenceSpace space;

  ReferenceTask(Schema schema, RuleDef rule, Value trigger, ReferenceSpace space) {
    this.schema = schema;
    this.rule = rule;
    this.trigger = trigger;
    this.space = space;
  }

  boolean acceptsTrigger() {
    return rule.trigger().id() == trigger.type()
        && (rule.guard() == null || rule.guard().test(trigger.decode(schema)));
  }

  int stage() {
    return rule.stage() == null ? 0 : rule.stage().applyAsInt(trigger.decode(schema));
  }

  /**
   * Consumes what the runtime says that the task took, and returns why it could not have, if so.
   * What a task consumes leaves first; its other inputs see the rest.
   */
  Optional<String> claim(List<List<Value>> chosen) {
    for (boolean consuming : new boolean[] {true, false}) {
      for (int i = 0; i < chosen.size(); i++) {
        InputDef input = rule.inputs().get(i);
        if (consumes(input) == consuming && !claim(input, chosen.get(i))) {
          return Optional.of(
              "its %s of %s got %s, where there was %s"
                  .formatted(
                      input.kind(), input.type(), decode(chosen.get(i)), decode(candidates(input))));
        }
      }
    }
    return passesGuard(chosen) ? Optional.empty() : Optional.of("its guard is false");
  }

  private boolean claim(InputDef input, List<Value> chosen) {
    return switch (input.kind()) {
      case TAKE, TAKE_ANY, READ ->
          chosen.size() == 1
              && candidates(input).contains(chosen.getFirst())
              && (input.kind() == Kind.READ || space.remove(chosen.getFirst()));
      case GATHER -> {
        List<Value> others = new ArrayList<>(chosen);
        boolean hasTrigger = input.type().id() != trigger.type() || others.remove(trigger);
        Place place = places(input).getFirst();
        yield hasTrigger
            && others.stream().allMatch(one -> space.placeOf(one).equals(place) && space.remove(one));
      }
      case ALL -> {
        List<Value> there = candidates(input);
        yield there.size() == chosen.size() && Multiset.of(there).without(chosen).isEmpty();
      }
      case EXISTING -> !candidates(input).isEmpty();
      case SLOT, ROWS -> true;
    };
  }

  /** Runs the body, which changes the space's tables, and returns what it emits. */
  List<Value> run(List<List<Value>> chosen, int openStage) {
    List<Value> emitted = new ArrayList<>();
    Out out =
        new Out() {
          @Override
          public <B> void emit(Bag<?, B> bag, B tuple) {
            emitted.add(Value.of((TupleType) bag, tuple));
          }

          @Override
          public int stage() {
            return openStage;
          }
        };
    rule.body().run(trigger.decode(schema), arguments(chosen), out);
    return emitted;
  }

  /** Whether any choice of inputs lets the task fire. It leaves the space as it was. */
  boolean isEnabled() {
    List<Integer> order = new ArrayList<>();
    List<List<Value>> chosen = new ArrayList<>();
    for (int i = 0; i < rule.inputs().size(); i++) {
      order.add(i);
      chosen.add(List.of());
    }
    order.sort((a, b) -> Boolean.compare(consumes(rule.inputs().get(b)), consumes(rule.inputs().get(a))));
    return acceptsTrigger() && canChoose(order, chosen);
  }

  private boolean canChoose(List<Integer> open, List<List<Value>> chosen) {
    if (open.isEmpty()) {
      return passesGuard(chosen);
    }
    InputDef input = rule.inputs().get(open.getFirst());
    for (List<Value> choice : choices(input)) {
      List<Value> consumed = consumes(input) ? choice : List.of();
      List<Value> given = new ArrayList<>(choice);
      if (input.kind() == Kind.GATHER && input.type().id() == trigger.type()) {
        given.addFirst(trigger);
      }
      chosen.set(open.getFirst(), given);
      consumed.forEach(space::remove);
      boolean enabled = canChoose(open.subList(1, open.size()), chosen);
      consumed.forEach(space::add);
      if (enabled) {
        return true;
      }
    }
    return false;
  }

  private List<List<Value>> choices(InputDef input) {
    return switch (input.kind()) {
      case TAKE, TAKE_ANY, READ -> candidates(input).stream().map(List::of).toList();
      case GATHER, ALL -> List.of(candidates(input));
      case EXISTING -> candidates(input).isEmpty() ? List.of() : List.of(List.of());
      case SLOT, ROWS -> List.of(List.of());
    };
  }

  private boolean passesGuard(List<List<Value>> chosen) {
    return rule.inputGuard() == null
        || rule.inputGuard().test(trigger.decode(schema), arguments(chosen));
  }

  private Object[] arguments(List<List<Value>> chosen) {
    Object[] arguments = new Object[chosen.size()];
    for (int i = 0; i < arguments.length; i++) {
      InputDef input = rule.inputs().get(i);
      arguments[i] =
          switch (input.kind()) {
            case TAKE, TAKE_ANY, READ -> chosen.get(i).getFirst().decode(schema);
            case GATHER -> decode(chosen.get(i));
            case ALL -> ReferenceSpace.viewOf(schema, input.type(), chosen.get(i));
            case EXISTING, SLOT, ROWS -> space.table(schema, places(input).getFirst());
          };
    }
    return arguments;
  }

  private List<Value> candidates(InputDef input) {
    var suits = input.suits();
    return places(input).stream()
        .flatMap(place -> space.at(place).stream())
        .filter(one -> suits == null || suits.test(trigger.decode(schema), one.decode(schema)))
        .toList();
  }

  private List<Place> places(InputDef input) {
    Object tuple = trigger.decode(schema);
    Object key = input.key() == null ? rule.trigger().rawKeyOf(tuple) : input.key().apply(tuple);
    List<?> keys = input.kind() == Kind.TAKE_ANY ? (List<?>) key : List.of(key);
    return keys.stream().map(one -> new Place(input.type().id(), input.type().key(one))).distinct().toList();
  }

  private static boolean consumes(InputDef input) {
    return input.kind() == Kind.TAKE || input.kind() == Kind.TAKE_ANY || input.kind() == Kind.GATHER;
  }

  private List<Object> decode(List<Value> values) {
    return values.stream().map(value -> value.decode(schema)).toList();
  }

  @Override
  public String toString() {
    return "rule '" + rule.name() + "' on " + trigger.decode(schema);
  }
}
