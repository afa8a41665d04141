package blackboard.api;

import java.time.Duration;
import java.time.Instant;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/** A rule being declared: add inputs with {@code with}, and end it with {@code fire}. */
public interface Rule<T> {
  /** Fires only for triggers that pass this test. */
  Rule<T> when(Predicate<T> guard);

  /** Orders the tasks of a partition, lowest first. It changes cost, never what is correct. */
  Rule<T> priority(ToLongFunction<T> lowestFirst);

  /**
   * Holds a task until all lower stages have gone quiet everywhere. Stages count from 0 and stay
   * open until the run ends. Only for a space that works in runs.
   */
  Rule<T> stage(ToIntFunction<T> stage);

  /** Fires only once the trigger has waited at least this long. */
  Rule<T> after(Duration waited);

  /**
   * The same, with a wait of each trigger's own, counted from its arrival. A negative wait is none;
   * one of over 3,650 days parks the trigger.
   */
  Rule<T> after(Function<T, Duration> wait);

  /**
   * Fires only once the wall clock of the trigger's node shows this instant, so an outage does not
   * put it off. An instant that has passed is no wait. A rule has this or {@code after}, not both.
   */
  Rule<T> at(Function<T, Instant> instant);

  <A> With1<T, A> with(Template<T, A> input);

  void fire(BiConsumer<T, Out> body);

  /** A rule with one input besides its trigger. */
  interface With1<T, A> {
    /** Waits until the inputs pass this test. */
    With1<T, A> when(BiPredicate<T, A> guard);

    <B> With2<T, A, B> with(Template<T, B> input);

    void fire(Body1<T, A> body);
  }

  /** A rule with two inputs besides its trigger. */
  interface With2<T, A, B> {
    /** Waits until the inputs pass this test. */
    With2<T, A, B> when(Guard2<T, A, B> guard);

    <C> With3<T, A, B, C> with(Template<T, C> input);

    void fire(Body2<T, A, B> body);
  }

  /** A rule with three inputs besides its trigger. */
  interface With3<T, A, B, C> {
    /** Waits until the inputs pass this test. */
    With3<T, A, B, C> when(Guard3<T, A, B, C> guard);

    <D> With4<T, A, B, C, D> with(Template<T, D> input);

    void fire(Body3<T, A, B, C> body);
  }

  /** A rule with four inputs besides its trigger. */
  interface With4<T, A, B, C, D> {
    /** Waits until the inputs pass this test. */
    With4<T, A, B, C, D> when(Guard4<T, A, B, C, D> guard);

    <E> With5<T, A, B, C, D, E> with(Template<T, E> input);

    void fire(Body4<T, A, B, C, D> body);
  }

  /** A rule with five inputs besides its trigger. */
  interface With5<T, A, B, C, D, E> {
    /** Waits until the inputs pass this test. */
    With5<T, A, B, C, D, E> when(Guard5<T, A, B, C, D, E> guard);

    void fire(Body5<T, A, B, C, D, E> body);
  }

  /** The body of a rule with one input. */
  @FunctionalInterface
  interface Body1<T, A> {
    void run(T trigger, A a, Out out);
  }

  /** The body of a rule with two inputs. */
  @FunctionalInterface
  interface Body2<T, A, B> {
    void run(T trigger, A a, B b, Out out);
  }

  /** The guard of a rule with two inputs. */
  @FunctionalInterface
  interface Guard2<T, A, B> {
    boolean test(T trigger, A a, B b);
  }

  /** The body of a rule with three inputs. */
  @FunctionalInterface
  interface Body3<T, A, B, C> {
    void run(T trigger, A a, B b, C c, Out out);
  }

  /** The guard of a rule with three inputs. */
  @FunctionalInterface
  interface Guard3<T, A, B, C> {
    boolean test(T trigger, A a, B b, C c);
  }

  /** The body of a rule with four inputs. */
  @FunctionalInterface
  interface Body4<T, A, B, C, D> {
    void run(T trigger, A a, B b, C c, D d, Out out);
  }

  /** The guard of a rule with four inputs. */
  @FunctionalInterface
  interface Guard4<T, A, B, C, D> {
    boolean test(T trigger, A a, B b, C c, D d);
  }

  /** The body of a rule with five inputs. */
  @FunctionalInterface
  interface Body5<T, A, B, C, D, E> {
    void run(T trigger, A a, B b, C c, D d, E e, Out out);
  }

  /** The guard of a rule with five inputs. */
  @FunctionalInterface
  interface Guard5<T, A, B, C, D, E> {
    boolean test(T trigger, A a, B b, C c, D d, E e);
  }
}
