package blackboard.core.engine.matching;

import blackboard.core.engine.scheduling.Agenda;
import blackboard.core.engine.scheduling.Blocked;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Failure;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.core.engine.tuples.UserCode;
import blackboard.program.InputDef;
import blackboard.program.RuleDef;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says, in a user's words, why a stored tuple has not fired. */
public record Explainer(
    Context context, TypePlan plan, Agenda agenda, Blocked blocked, Matcher matcher) {
  /** {@code otherwise} says what holds up a task that nothing else does. */
  public List<String> explain(Parcel tuple, String otherwise) {
    byte[] parked =
        context.store.get(Trees.parked(tuple.type()), tuple.high(), tuple.low(), tuple.row());
    if (parked != null) {
      Failure failure = Tuples.FAILURES.decode(parked).withoutStack();
      return List.of("parked: %s failed with %s".formatted(failure.rule(), failure.error()));
    }
    if (Tuples.isAside(context.store, tuple.type(), tuple.high(), tuple.low(), tuple.row())) {
      return List.of("leased to a client, until it completes the lease or the lease runs out");
    }
    List<String> reasons =
        plan.schema.rules().stream()
            .filter(rule -> rule.trigger().id() == tuple.type())
            .map(rule ->
                rule.name()
                    + ": "
                    + UserCode.orElse(
                        () -> reason(rule, tuple, otherwise), error -> "fails with " + error))
            .toList();
    if (context.store.contains(
        Trees.leased(tuple.type()), tuple.high(), tuple.low(), tuple.row())) {
      return Stream.concat(Stream.of("in the pause before its next attempt"), reasons.stream())
          .toList();
    }
    return reasons.isEmpty() ? List.of("no rule is triggered by this type") : reasons;
  }

  /** Whether nothing that can be seen here keeps a rule from firing for a stored tuple. */
  public boolean isEnabled(RuleDef rule, Parcel tuple) {
    return !Tuples.isAside(context.store, tuple.type(), tuple.high(), tuple.low(), tuple.row())
        && UserCode.orElse(() -> obstacle(rule, tuple) == null, _ -> false);
  }

  private String reason(RuleDef rule, Parcel tuple, String otherwise) {
    return Objects.requireNonNullElse(obstacle(rule, tuple), "it is enabled; " + otherwise);
  }

  private @Nullable String obstacle(RuleDef rule, Parcel tuple) {
    if (!List.of(plan.role(rule.trigger()).rules()).contains(rule)) {
      return "the rule is paused";
    }
    int failed =
        rule.leastDeliveries() == 0
            ? 0
            : Tuples.deliveries(context.store, tuple.spot(), tuple.row());
    if (failed < rule.leastDeliveries()) {
      return "%d of its %d attempts have failed".formatted(failed, rule.leastDeliveries());
    }
    Object trigger = rule.trigger().codec().decode(tuple.bytes());
    if (rule.guard() != null && !rule.guard().test(trigger)) {
      return "the tuple does not pass the rule's when()";
    }
    if (matcher.claims.isOnTrigger(rule, tuple.high(), tuple.low(), tuple.row())) {
      return "the tuple waits for a paused rule, which comes first";
    }
    long waitMillis = matcher.dueMillis(rule, tuple) - context.clockMillis;
    if (waitMillis > 0) {
      return "its timer is due in %d ms".formatted(waitMillis);
    }
    for (Task task : blocked.of(tuple.type(), tuple.high(), tuple.low(), tuple.row())) {
      if (task.rule == rule) {
        return task.waiting().missingInput < 0
            ? "its inputs do not pass the rule's when(); it waits for one of them to change"
            : missing(rule.inputs().get(task.waiting().missingInput), rule, trigger);
      }
    }
    int stage = rule.stage() == null ? 0 : rule.stage().applyAsInt(trigger);
    if (stage > agenda.openStage()) {
      return agenda.openStage() < 0
          ? "it waits for the next run"
          : "it waits for stage %d; stage %d is open".formatted(stage, agenda.openStage());
    }
    return null;
  }

  private static String missing(InputDef input, RuleDef rule, Object trigger) {
    Object key =
        input.key() == null ? rule.trigger().rawKeyOf(trigger) : input.key().apply(trigger);
    return "missing input: it waits for %s %s at %s %s"
        .formatted(
            input.suits() != null
                ? "a suitable"
                : input.type().name().matches("[AEIO].*") ? "an" : "a",
            input.type().name(),
            input.kind() == InputDef.Kind.TAKE_ANY ? "one of the keys" : "key",
            key);
  }
}
