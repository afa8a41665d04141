package blackboard.check;

import blackboard.api.Bag;
import blackboard.api.Out;
import blackboard.check.ReferenceSpace.Place;
import blackboard.program.InputDef;
import blackboard.program.InputDef.Kind;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.TraceEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * One rule applied to one trigger in a {@link ReferenceSpace}. Inputs are bound in order, and each
 * passes over the trigger and what earlier ones took; only {@code all} sees those too. A tuple that
 * is read is not also taken.
 */
final class ReferenceTask {
  private final Schema schema;
  private final RuleDef rule;
  private final Value trigger;
  private final ReferenceSpace space;
  private final List<Value> consumed = new ArrayList<>();
  private final List<Value> read = new ArrayList<>();

  ReferenceTask(Schema schema, RuleDef rule, Value trigger, ReferenceSpace space) {
    this.schema = schema;
    this.rule = rule;
    this.trigger = trigger;
    this.space = space;
    consumed.add(trigger);
  }

  boolean acceptsTrigger() {
    return rule.trigger().id() == trigger.type()
        && (rule.guard() == null || rule.guard().test(trigger.decode(schema)));
  }

  int stage() {
    return rule.stage() == null ? 0 : rule.stage().applyAsInt(trigger.decode(schema));
  }

  /** Binds the tuples that the runtime chose, and returns why it could not have, if so. */
  Optional<String> bind(List<List<Value>> chosen) {
    for (int i = 0; i < chosen.size(); i++) {
      InputDef input = rule.inputs().get(i);
      if (!allows(input, chosen.get(i))) {
        return Optional.of(
            "its %s of %s got %s, where there was %s"
                .formatted(
                    input.kind(), input.type(), decode(chosen.get(i)), decode(there(input))));
      }
      use(input, chosen.get(i));
    }
    return passesGuard(chosen) ? Optional.empty() : Optional.of("its guard is false");
  }

  private boolean allows(InputDef input, List<Value> chosen) {
    return switch (input.kind()) {
      case TAKE, TAKE_ANY, READ -> chosen.size() == 1 && free(input).contains(chosen.getFirst());
      case GATHER ->
          (input.type().id() != trigger.type() || chosen.contains(trigger))
              && Multiset.of(consumedBy(input, chosen)).without(free(input)).isEmpty();
      case ALL ->
          there(input).size() == chosen.size()
              && Multiset.of(there(input)).without(chosen).isEmpty();
      case EXISTING -> !there(input).isEmpty();
      case SLOT, ROWS -> true;
    };
  }

  /** Consumes the bound inputs and runs the body, which changes tables; returns what it emits. */
  List<Value> run(List<List<Value>> chosen, int openStage, TraceEvent.InRun run) {
    consumed.forEach(space::remove);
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

          @Override
          public long run() {
            return run.run();
          }

          @Override
          public boolean joint() {
            return run.joint();
          }
        };
    rule.body().run(trigger.decode(schema), arguments(chosen), out);
    return emitted;
  }

  /**
   * Whether any choice of inputs, other than parked tuples, lets the task fire. One that throws on
   * the way counts too, since it should have been parked.
   */
  boolean isEnabled(List<Value> parked) {
    consumed.addAll(parked);
    try {
      return acceptsTrigger() && canChoose(new ArrayList<>());
    } catch (RuntimeException _) {
      return true;
    }
  }

  private boolean canChoose(List<List<Value>> chosen) {
    if (chosen.size() == rule.inputs().size()) {
      return passesGuard(chosen);
    }
    InputDef input = rule.inputs().get(chosen.size());
    int consumedBefore = consumed.size();
    int readBefore = read.size();
    for (List<Value> choice : choices(input)) {
      chosen.add(choice);
      use(input, choice);
      if (canChoose(chosen)) {
        return true;
      }
      chosen.removeLast();
      consumed.subList(consumedBefore, consumed.size()).clear();
      read.subList(readBefore, read.size()).clear();
    }
    return false;
  }

  private List<List<Value>> choices(InputDef input) {
    return switch (input.kind()) {
      case TAKE, TAKE_ANY, READ -> free(input).stream().map(List::of).toList();
      case GATHER -> {
        List<Value> gathered = free(input);
        if (input.type().id() == trigger.type()) {
          gathered.addFirst(trigger);
        }
        yield List.of(gathered);
      }
      case ALL -> List.of(there(input));
      case EXISTING -> there(input).isEmpty() ? List.of() : List.of(List.of());
      case SLOT, ROWS -> List.of(List.of());
    };
  }

  private void use(InputDef input, List<Value> chosen) {
    consumed.addAll(consumedBy(input, chosen));
    if (input.kind() == Kind.READ && !read.containsAll(chosen)) {
      read.addAll(chosen);
    }
  }

  private List<Value> consumedBy(InputDef input, List<Value> chosen) {
    return switch (input.kind()) {
      case TAKE, TAKE_ANY -> chosen;
      case GATHER -> Multiset.of(chosen).without(List.of(trigger));
      case READ, ALL, EXISTING, SLOT, ROWS -> List.of();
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

  private List<Value> free(InputDef input) {
    List<Value> left = Multiset.of(there(input)).without(consumed);
    return input.kind() == Kind.READ ? left : Multiset.of(left).without(read);
  }

  private List<Value> there(InputDef input) {
    var suits = input.suits();
    return places(input).stream()
        .flatMap(place -> space.at(place).stream())
        .filter(one -> suits == null || suits.test(trigger.decode(schema), one.decode(schema)))
        .toList();
  }

  /** The keys of tables that it names. */
  List<Place> tablePlaces() {
    return placesOf(input -> !input.type().isBag());
  }

  /** The keys of which it sees all there is: those of tables, and of bags that it reads whole. */
  List<Place> wholePlaces() {
    return placesOf(input -> !input.type().isBag() || input.kind() == Kind.ALL);
  }

  private List<Place> placesOf(Predicate<InputDef> which) {
    return rule.inputs().stream().filter(which).flatMap(input -> places(input).stream()).toList();
  }

  private List<Place> places(InputDef input) {
    Object tuple = trigger.decode(schema);
    Object key = input.key() == null ? rule.trigger().rawKeyOf(tuple) : input.key().apply(tuple);
    List<?> keys = input.kind() == Kind.TAKE_ANY ? (List<?>) key : List.of(key);
    return keys.stream()
        .map(one -> new Place(input.type().id(), input.type().key(one)))
        .distinct()
        .toList();
  }

  private List<Object> decode(List<Value> values) {
    return values.stream().map(value -> value.decode(schema)).toList();
  }

  @Override
  public String toString() {
    return "rule '" + rule.name() + "' on " + trigger.decode(schema);
  }
}
