package blackboard.core.engine;

import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.core.engine.tuples.UserCode;
import blackboard.program.InputDef;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells a sender in which stage a tuple can first make a task run where it arrives. */
public final class StagePredictor {
  public static final int AT_ONCE = -1;

  /** Only of the types that do nothing until a stage opens. */
  private final TypePlan.@Nullable Role[] staged = new TypePlan.Role[Schema.MAX_TYPES];

  public StagePredictor(Schema schema, List<String> pausedRules) {
    var plan = new TypePlan(schema, pausedRules);
    for (TupleType type : schema.types()) {
      TypePlan.Role role = plan.role(type);
      // A merged tuple may have any stage, and a paused rule's trigger keeps the next from opening.
      if (type.merge() == null
          && !plan.pausedTriggers.contains(type)
          && role.rules().length > 0
          && Arrays.stream(role.rules()).allMatch(rule -> rule.stage() != null)
          && schema.rules().stream().noneMatch(rule -> mayWaitFor(rule, type))) {
        staged[type.id()] = role;
      }
    }
  }

  private static boolean mayWaitFor(RuleDef rule, TupleType type) {
    return rule.inputs().stream()
        .anyMatch(input ->
            input.type() == type
                && (input.kind() != InputDef.Kind.GATHER || rule.inputGuard() != null));
  }

  /** It decodes the bytes, as the receiver will: the emitted object may have changed since. */
  public int stageOf(ParcelView parcel) {
    TypePlan.Role role = staged[parcel.type];
    return role == null ? AT_ONCE : UserCode.orElse(() -> lowestStage(role, parcel), _ -> AT_ONCE);
  }

  private static int lowestStage(TypePlan.Role role, ParcelView parcel) {
    Object trigger = role.type().codec().decode(parcel.array, parcel.offset, parcel.length);
    int lowest = Engine.NO_STAGE;
    for (RuleDef rule : role.rules()) {
      lowest = Math.min(lowest, Objects.requireNonNull(rule.stage()).applyAsInt(trigger));
    }
    return lowest == Engine.NO_STAGE ? AT_ONCE : lowest;
  }
}
