package blackboard.core.engine.tuples;

import blackboard.core.engine.execution.DecodedRows;
import blackboard.program.InputDef;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the engine needs to know of each tuple type, worked out once for a revision. */
public final class TypePlan {
  public final Schema schema;
  public final TupleOverheads weights;

  /** Whether the order of tasks matters enough to take in all arrivals before choosing one. */
  public final boolean ordersTasks;

  public final List<RuleDef> pausedRules;

  /** The types that would trigger a paused rule. */
  public final List<TupleType> pausedTriggers;

  /** The types that trigger a rule which keeps order and is not paused. */
  public final List<TupleType> orderedTriggers;

  /** The simple names of the records to which a later program added fields that this one lacks. */
  public final Set<String> lackedRecords;

  private final @Nullable Role[] roles = new Role[Schema.MAX_TYPES];

  /**
   * The part that one type plays.
   *
   * @param rules the rules that it triggers, without the paused ones
   * @param triggers whether it triggers any rule, paused or not
   * @param shared whether a template names it, so that others than its own tasks can take it
   * @param timed whether a rule waits for its age
   * @param lingers whether its tuples may lie for long, since no rule is sure to consume them
   * @param fleeting whether only its one task can see it, so that it need be stored only if that
   *     task has not run when the batch ends
   * @param staysDecoded whether its rows may wait in {@link DecodedRows}: tasks see them only as
   *     slots, and they hold only primitives, so they cannot change or fail to be encoded
   */
  public record Role(
      TupleType type,
      RuleDef[] rules,
      boolean triggers,
      boolean hasPausedRule,
      boolean shared,
      boolean timed,
      boolean lingers,
      boolean fleeting,
      boolean staysDecoded) {
    /** Whether a tuple's one task can run as it arrives, with nothing to decide first. */
    public boolean runsOnArrival() {
      return fleeting && !rules[0].looksAtTrigger();
    }
  }

  public TypePlan(Schema schema, List<String> pausedRules) {
    this.schema = schema;
    weights = new TupleOverheads(schema);
    lackedRecords =
        schema.types().stream()
            .flatMap(type -> Stream.ofNullable(type.lackedParts()))
            .flatMap(lacked -> lacked.records().stream())
            .collect(Collectors.toSet());
    List<InputDef> inputs = schema.rules().stream().flatMap(r -> r.inputs().stream()).toList();
    for (TupleType type : schema.types()) {
      List<RuleDef> triggered = schema.rules().stream().filter(r -> r.trigger() == type).toList();
      RuleDef[] rules =
          triggered.stream().filter(r -> !pausedRules.contains(r.name())).toArray(RuleDef[]::new);
      boolean shared = inputs.stream().anyMatch(input -> input.type() == type);
      boolean timed = triggered.stream().anyMatch(RuleDef::isTimed);
      boolean lingers = Arrays.stream(rules).noneMatch(RuleDef::firesForEveryTrigger);
      boolean fleeting =
          triggered.size() == 1 && rules.length == 1 && !shared && !timed && type.merge() == null;
      boolean staysDecoded =
          !type.isBag()
              && !type.hasRows()
              && !lackedRecords.contains(type.name())
              && type.fields().stream().allMatch(field -> field.getType().isPrimitive())
              && inputs.stream()
                  .allMatch(input ->
                      input.type() != type
                          || input.kind() == InputDef.Kind.SLOT
                          || input.kind() == InputDef.Kind.EXISTING);
      roles[type.id()] =
          new Role(
              type,
              rules,
              !triggered.isEmpty(),
              rules.length < triggered.size(),
              shared,
              timed,
              lingers,
              fleeting,
              staysDecoded);
    }
    this.pausedRules = schema.rules().stream().filter(r -> pausedRules.contains(r.name())).toList();
    pausedTriggers = this.pausedRules.stream().map(RuleDef::trigger).distinct().toList();
    orderedTriggers =
        schema.rules().stream()
            .filter(r -> r.keepsOrder() && !pausedRules.contains(r.name()))
            .map(RuleDef::trigger)
            .distinct()
            .toList();
    ordersTasks =
        schema.rules().stream().anyMatch(r -> r.priority() != null || r.trigger().merge() != null)
            || inputs.stream().anyMatch(input -> input.kind() == InputDef.Kind.GATHER);
  }

  /** Whether a paused rule could change a table's rows, which must then not expire. */
  public boolean isUsedByPausedRule(TupleType table) {
    return pausedRules.stream()
        .flatMap(it -> it.inputs().stream())
        .anyMatch(it -> it.type() == table);
  }

  /** Whether a tuple's arrival could leave its partition smaller. */
  public boolean mayMakeRoom(int type) {
    Role role = roles[type];
    return role != null && (role.triggers || role.type.merge() != null);
  }

  /** None for a type that only an earlier revision had. */
  public @Nullable Role role(int type) {
    return roles[type];
  }

  public Role role(TupleType type) {
    return Objects.requireNonNull(roles[type.id()]);
  }
}
