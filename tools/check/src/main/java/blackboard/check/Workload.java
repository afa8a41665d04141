package blackboard.check;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.client.Parked;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A program and what its clients do, for one {@link Trial}. It runs on the clients' loop thread.
 */
public interface Workload extends History.Lineage {
  /** One client's next call or calls. A trial repeats it, with pauses, until it is stopped. */
  @FunctionalInterface
  interface Actor {
    CompletableFuture<?> act(Session session);
  }

  /** The program, and after it each upgrade that may be deployed while the trial runs. */
  List<Program> revisions();

  List<Actor> actors();

  /** Whether the space should keep a trace, without which there is no serial replay. */
  default boolean traced() {
    return true;
  }

  /** Runs before the actors start. */
  default CompletableFuture<?> prepare(Session session) {
    return completedFuture(true);
  }

  /** Runs once the actors have stopped. */
  default CompletableFuture<?> windDown(Session session) {
    return completedFuture(true);
  }

  /** Runs once the space has finished, before its state is read: for watches to get the rest. */
  default CompletableFuture<?> catchUp(Session session) {
    return completedFuture(true);
  }

  /** How long to wait at the end for every timer to fire; 0 leaves timers unchecked. */
  default long timerWaitMillis() {
    return 0;
  }

  /** Whether the program gives cause to park this task with its error. */
  default boolean mayPark(Parked.Task task) {
    return false;
  }

  /** The replay takes a parked task for one that need not fire, so each must have its cause. */
  default void checkParked(Parked parked, Verdict verdict) {
    for (Parked.Task task : parked.tasks()) {
      verdict.check(Promise.SERIAL, mayPark(task), () -> "parked without cause: " + task);
    }
  }

  /** Checks what is particular to this program, given all the tuples of the finished space. */
  default CompletableFuture<?> conclude(Session session, List<Record> tuples) {
    return completedFuture(true);
  }

  @Override
  default Optional<History.Item> itemOf(Record tuple) {
    return Optional.empty();
  }

  /** The tuples of one class. */
  static <T> List<T> only(Class<T> type, List<Record> tuples) {
    return tuples.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
