package blackboard.program;

import blackboard.api.Out;
import blackboard.api.Rule;
import blackboard.api.Template;
import blackboard.program.InputDef.Kind;
import blackboard.program.error.ProgramException;
import blackboard.program.gates.Gates;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A rule while it is being declared. The inner classes give it a typed face for each arity. */
@SuppressWarnings("unchecked")
public // The compiler checked the program's types against the public API.
final class RuleDraft implements Rule<Object> {
  private static final Duration LONGEST_WAIT = Duration.ofDays(3650);
  private static final long FARTHEST_SECOND = 1L << 40;

  private final Declarations owner;
  private final String name;
  private final String line = Lines.here();
  private final TupleType trigger;
  private final List<InputDef> inputs = new ArrayList<>();
  private @Nullable Predicate<Object> guard;
  private @Nullable ToLongFunction<Object> priority;
  private @Nullable ToIntFunction<Object> stage;
  private @Nullable ToLongFunction<Object> waitMillis;
  private @Nullable ToLongFunction<Object> epochMillis;
  private final List<Gates.Guard> guards = new ArrayList<>();
  private RuleDef.@Nullable Guard inputGuard;
  private RuleDef.@Nullable Body body;

  RuleDraft(Declarations owner, String name, TupleType trigger) {
    this.owner = owner;
    this.name = name;
    this.trigger = trigger;
  }

  /** Checks the rule against the whole program, which may declare a merge or runs after it. */
  RuleDef finish(int index, boolean inRuns) {
    if (body == null) {
      throw mistake("it has no body; end it with fire(...)");
    }
    refuseIf(stage != null && !inRuns, "stages need a space that works in runs; call inRuns()");
    refuseIf(waitMillis != null && epochMillis != null, "it has both after() and at()");
    for (InputDef input : inputs) {
      TupleType type = input.type();
      refuseIf(
          type.merge() != null && input.kind() != Kind.GATHER,
          type + " has a merge, so it can be only a trigger or be gathered");
      refuseIf(
          type.hasRows() && (input.kind() == Kind.SLOT || input.kind() == Kind.EXISTING),
          type + " has many rows at each key; name them with rows()");
      refuseIf(
          input.key() == null && !type.placedWith(trigger),
          "%s is named at the trigger's key, but has keys %s while %s has %s"
              .formatted(type, type.keying().describe(), trigger, trigger.keying().describe()));
      if (input.kind() == Kind.ALL) {
        type.markGuarded();
      }
    }
    return new RuleDef(
        index,
        name,
        trigger,
        guard,
        priority,
        stage,
        waitMillis,
        epochMillis,
        List.copyOf(inputs),
        inputGuard,
        new Gates(inputs.stream().map(InputDef::asTested).toList(), guards),
        body);
  }

  void refuseIf(boolean wrong, String reason) {
    if (wrong) {
      throw mistake(reason);
    }
  }

  private ProgramException mistake(String reason) {
    return new ProgramException(line + ": rule \"" + name + "\": " + reason);
  }

  private void require(boolean condition, String reason) {
    owner.require(condition, "rule \"" + name + "\": " + reason);
  }

  private void requireOpen(int arity) {
    require(body == null && inputs.size() == arity, "declare a rule in one chain of calls");
  }

  private void add(int arity, Template<Object, ?> input) {
    requireOpen(arity);
    require(
        input instanceof InputDef def && def.type().belongsTo(owner),
        "an input must come from a bag or table that this program has declared");
    inputs.add((InputDef) input);
  }

  private void addGuard(int arity, RuleDef.Guard next) {
    requireOpen(arity);
    guards.add(new Gates.Guard(Declarations.site(), arity));
    RuleDef.Guard first = inputGuard;
    inputGuard = first == null ? next : (t, args) -> first.test(t, args) && next.test(t, args);
  }

  private void setBody(int arity, RuleDef.Body whole) {
    requireOpen(arity);
    body = whole;
  }

  @Override
  public Rule<Object> when(Predicate<Object> next) {
    requireOpen(0);
    guard = guard == null ? next : guard.and(next);
    return this;
  }

  @Override
  public Rule<Object> priority(ToLongFunction<Object> lowestFirst) {
    requireOpen(0);
    require(priority == null, "it has two priorities");
    priority = lowestFirst;
    return this;
  }

  @Override
  public Rule<Object> stage(ToIntFunction<Object> stage) {
    requireOpen(0);
    require(this.stage == null, "it has two stages");
    this.stage = stage;
    return this;
  }

  @Override
  public Rule<Object> after(Duration waited) {
    requireOpen(0);
    require(
        !waited.isNegative() && waited.compareTo(LONGEST_WAIT) <= 0,
        "a wait lasts from 0 to 3650 days, not " + waited);
    long millis = millis(waited);
    waitMillis = millis == 0 ? null : _ -> millis;
    return this;
  }

  @Override
  public Rule<Object> after(Function<Object, Duration> wait) {
    requireOpen(0);
    waitMillis = tuple -> millis(wait.apply(tuple));
    return this;
  }

  @Override
  public Rule<Object> at(Function<Object, Instant> instant) {
    requireOpen(0);
    require(epochMillis == null, "it has two instants");
    epochMillis = tuple -> millis(instant.apply(tuple));
    return this;
  }

  /** Rounds up. Instants beyond any clock's reach are all alike, so that no sum overflows. */
  private static long millis(Instant instant) {
    return Math.clamp(instant.getEpochSecond(), -FARTHEST_SECOND, FARTHEST_SECOND) * 1000
        + Math.ceilDiv(instant.getNano(), 1_000_000);
  }

  private static long millis(Duration wait) {
    if (wait.compareTo(LONGEST_WAIT) > 0) {
      throw new IllegalArgumentException("a wait lasts 3650 days at most, not " + wait);
    }
    return wait.isNegative() ? 0 : Math.ceilDiv(wait.toNanos(), 1_000_000);
  }

  @Override
  public <A> With1<Object, A> with(Template<Object, A> input) {
    add(0, input);
    return new One<>();
  }

  @Override
  public void fire(BiConsumer<Object, Out> code) {
    setBody(0, (t, _, out) -> code.accept(t, out));
  }

  private final class One<A> implements With1<Object, A> {
    @Override
    public With1<Object, A> when(BiPredicate<Object, A> test) {
      addGuard(1, (t, x) -> test.test(t, (A) x[0]));
      return this;
    }

    @Override
    public <B> With2<Object, A, B> with(Template<Object, B> input) {
      add(1, input);
      return new Two<>();
    }

    @Override
    public void fire(Body1<Object, A> code) {
      setBody(1, (t, x, out) -> code.run(t, (A) x[0], out));
    }
  }

  private final class Two<A, B> implements With2<Object, A, B> {
    @Override
    public With2<Object, A, B> when(Guard2<Object, A, B> test) {
      addGuard(2, (t, x) -> test.test(t, (A) x[0], (B) x[1]));
      return this;
    }

    @Override
    public <C> With3<Object, A, B, C> with(Template<Object, C> input) {
      add(2, input);
      return new Three<>();
    }

    @Override
    public void fire(Body2<Object, A, B> code) {
      setBody(2, (t, x, out) -> code.run(t, (A) x[0], (B) x[1], out));
    }
  }

  private final class Three<A, B, C> implements With3<Object, A, B, C> {
    @Override
    public With3<Object, A, B, C> when(Guard3<Object, A, B, C> test) {
      addGuard(3, (t, x) -> test.test(t, (A) x[0], (B) x[1], (C) x[2]));
      return this;
    }

    @Override
    public <D> With4<Object, A, B, C, D> with(Template<Object, D> input) {
      add(3, input);
      return new Four<>();
    }

    @Override
    public void fire(Body3<Object, A, B, C> code) {
      setBody(3, (t, x, out) -> code.run(t, (A) x[0], (B) x[1], (C) x[2], out));
    }
  }

  private final class Four<A, B, C, D> implements With4<Object, A, B, C, D> {
    @Override
    public With4<Object, A, B, C, D> when(Guard4<Object, A, B, C, D> test) {
      addGuard(4, (t, x) -> test.test(t, (A) x[0], (B) x[1], (C) x[2], (D) x[3]));
      return this;
    }

    @Override
    public <E> With5<Object, A, B, C, D, E> with(Template<Object, E> input) {
      add(4, input);
      return new Five<>();
    }

    @Override
    public void fire(Body4<Object, A, B, C, D> code) {
      setBody(4, (t, x, out) -> code.run(t, (A) x[0], (B) x[1], (C) x[2], (D) x[3], out));
    }
  }

  private final class Five<A, B, C, D, E> implements With5<Object, A, B, C, D, E> {
    @Override
    public With5<Object, A, B, C, D, E> when(Guard5<Object, A, B, C, D, E> test) {
      addGuard(5, (t, x) -> test.test(t, (A) x[0], (B) x[1], (C) x[2], (D) x[3], (E) x[4]));
      return this;
    }

    @Override
    public void fire(Body5<Object, A, B, C, D, E> code) {
      setBody(5, (t, x, out) -> code.run(t, (A) x[0], (B) x[1], (C) x[2], (D) x[3], (E) x[4], out));
    }
  }
}
