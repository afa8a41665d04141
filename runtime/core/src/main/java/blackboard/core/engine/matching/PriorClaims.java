package blackboard.core.engine.matching;

import blackboard.core.engine.scheduling.Agenda;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Arrival;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.program.RuleDef;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;

/**
 * Tells whether another rule would have had a tuple before a task, had nothing held that rule up.
 * It goes by what is stored, so a new leader judges alike. Its methods run user code.
 * journal/a-pause-only-delays.md has the reasons.
 */
public final class PriorClaims {
  /** What a paused rule makes of a tuple that another task would take. */
  public enum Claim {
    NONE,
    /** It would have consumed it by now, so the task looks past it. */
    SURE,
    /** It might have left it, so the task waits for the resume. */
    POSSIBLE
  }

  private final Context context;
  private final TypePlan plan;
  private final Agenda agenda;
  private final ToLongBiFunction<RuleDef, Parcel> dueMillis;

  /** The triggers below this number were stored under an earlier engine, which may have paused. */
  private final long firstNumber;

  PriorClaims(
      Context context, TypePlan plan, Agenda agenda, ToLongBiFunction<RuleDef, Parcel> dueMillis) {
    this.context = context;
    this.plan = plan;
    this.agenda = agenda;
    this.dueMillis = dueMillis;
    firstNumber = context.nextNumber;
  }

  /** Whether a rule must leave its own trigger to a paused one. */
  public boolean isOnTrigger(RuleDef rival, long high, long low, long row) {
    int type = rival.trigger().id();
    if (!plan.role(rival.trigger()).hasPausedRule()) return false;
    byte[] bytes = context.store.get(Trees.tuples(type), high, low, row);
    if (bytes == null) return false;
    var tuple = new Parcel(type, high, low, row, bytes);
    long[] rivals = turnOf(rival, tuple);
    return claimant(plan.pausedRules, tuple, it -> Arrays.compare(turnOf(it, tuple), rivals) < 0)
        .isPresent();
  }

  /** For a tuple among a task's inputs. A loan does not tell its tuples' ages. */
  public Claim onInput(Task task, Parcel tuple, boolean isLent) {
    Predicate<RuleDef> isUndated = it -> isLent && it.waitMillis() != null;
    return claimant(
            plan.pausedRules,
            tuple,
            it -> !it.isExpiry() && (isUndated.test(it) || isDueBefore(it, tuple, task)))
        .map(it -> it.mayBlock() || isUndated.test(it) ? Claim.POSSIBLE : Claim.SURE)
        .orElse(Claim.NONE);
  }

  /** Whether a task is a timer whose place lies before all that has piled up for this engine. */
  public boolean mayPassBacklog(Task task) {
    return task.age < firstNumber && task.rule.isTimed();
  }

  /** Whether such a timer would take a tuple whose own task may not have had its turn. */
  public boolean passesTaskOf(Task timer, Parcel tuple) {
    TypePlan.Role role = plan.role(tuple.type());
    return role != null
        && claimant(
                List.of(role.rules()),
                tuple,
                it ->
                    it.index() != timer.rule.index()
                        && (agenda.readyCount(it.index()) > 0 || timer.lane() != null)
                        && isDueBefore(it, tuple, timer))
            .isPresent();
  }

  /** A rule whose code throws has the tuple, since that may be why it is paused. */
  private Optional<RuleDef> claimant(
      List<RuleDef> rules, Parcel tuple, Predicate<RuleDef> isFirst) {
    for (RuleDef rule : rules) {
      try {
        if (rule.trigger().id() == tuple.type() && accepts(rule, tuple) && isFirst.test(rule)) {
          return Optional.of(rule);
        }
      } catch (RuntimeException _) {
        return Optional.of(rule);
      }
    }
    return Optional.empty();
  }

  /** A timer that was on time would not have seen a tuple that arrived after it. */
  private boolean isDueBefore(RuleDef rule, Parcel tuple, Task task) {
    long due = dueMillis.applyAsLong(rule, tuple);
    if (due > agenda.timerMillis()) return false;
    if (task.dueMillis == 0 || due <= task.dueMillis) return true;
    Arrival arrival =
        Arrival.of(context.store, tuple.type(), tuple.high(), tuple.low(), tuple.row());
    return arrival != null && arrival.millis() > task.dueMillis;
  }

  /** What orders the tasks of one tuple, most weighty first. */
  private long[] turnOf(RuleDef rule, Parcel tuple) {
    Object trigger = rule.trigger().codec().decode(tuple.bytes());
    return new long[] {
      dueMillis.applyAsLong(rule, tuple),
      rule.epochMillis() == null ? 0 : rule.epochMillis().applyAsLong(trigger),
      rule.stage() == null ? 0 : rule.stage().applyAsInt(trigger),
      rule.priority() == null ? 0 : rule.priority().applyAsLong(trigger),
      rule.index()
    };
  }

  boolean accepts(RuleDef rule, Parcel tuple) {
    return Tuples.hasFailed(
            rule.leastDeliveries(),
            context.store,
            tuple.type(),
            tuple.high(),
            tuple.low(),
            tuple.row())
        && (rule.guard() == null
            || rule.guard().test(rule.trigger().codec().decode(tuple.bytes())));
  }
}
