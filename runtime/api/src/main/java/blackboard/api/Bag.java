package blackboard.api;

import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A multiset of tuples {@code B}, placed by key {@code K}. */
public interface Bag<K, B> {
  /** Folds an arriving tuple into the one that waits at its key, before any rule sees it. */
  Bag<K, B> merge(BinaryOperator<B> waitingThenNew);

  /** Folds an arriving tuple into the one that waits with the same key and {@code row}. */
  Bag<K, B> merge(ToLongFunction<B> row, BinaryOperator<B> waitingThenNew);

  /**
   * Lets no tuple overtake a parked one. Those that arrived after it at its key cannot be taken,
   * and are parked too when their turn comes, so retrying them all keeps their order.
   *
   * <p>The triggers of such bags at a key also keep their order in a burst and without room. So
   * none of them can make room for an older one, and a recursion over them goes breadth first.
   */
  Bag<K, B> inOrder();

  /**
   * As {@link #inOrder}, and clients' leases and takes keep the order at a key too. They get only
   * its oldest tuples, and none while any at that key is leased. Rules do not wait for a lease.
   */
  Bag<K, B> leasedInOrder();

  /**
   * Limits how often a tuple is leased. When a lease runs out or is given back, clients cannot get
   * the tuple for a pause, which doubles each time, up to an hour. After the last attempt, a rule
   * moves it to another bag instead. That rule is named {@code "give up "} and the type's name.
   *
   * @param attempts 1 or more
   * @param firstPause from 0 to an hour
   */
  <F> Bag<K, B> retry(int attempts, Duration firstPause, Bag<?, F> failed, Function<B, F> asFailed);

  /**
   * Refuses to discard a parked task of this bag, for a program whose state would be wrong without
   * it. The task can still be retried. The program's own tools can use {@code discardAnyway}, which
   * needs the role {@code admin}.
   *
   * @param advice tells the operator what to do instead
   */
  Bag<K, B> neverDiscard(String advice);

  /**
   * Keeps some tuples for rules to emit. A client's write of one is refused, whatever its role, and
   * so is a lease's completion that has one among its outputs.
   *
   * @param test asked before each write, so it must be as quick as the record's constructor
   * @param advice tells the client what to do instead
   */
  Bag<K, B> refuseWrites(Predicate<B> test, String advice);

  /** Removes each tuple that is still here after this long. */
  Bag<K, B> expireAfter(Duration age);

  /** Starts to declare an index of these tuples. */
  Index<B> index();

  /** Consumes one tuple at a key. The task waits until there is one. */
  <T> Template<T, B> take(Function<T, K> key);

  /** Consumes one tuple at a key that suits the trigger. The task waits until there is one. */
  <T> Template<T, B> take(Function<T, K> key, BiPredicate<T, B> suits);

  /** Consumes one tuple at the first of several keys that has one. */
  <T> Template<T, B> takeAny(Function<T, List<K>> keys);

  /** Reads one tuple at a key and leaves it. The task waits until there is one. */
  <T> Template<T, B> read(Function<T, K> key);

  /**
   * Consumes the tuples that have arrived at the trigger's key so far, oldest first. More may be on
   * their way. On the trigger's own bag the list includes the trigger.
   */
  <T> Template<T, List<B>> gather();

  /**
   * Sees every tuple at a key, or that there is none, and leaves them. To keep that view complete,
   * any rule that emits to this bag must name the key with this template too.
   */
  <T> Template<T, View<B>> all(Function<T, K> key);
}
