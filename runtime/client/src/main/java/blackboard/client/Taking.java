package blackboard.client;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One take, as a series of steps: try a partition, wait for a match, or give up.
 *
 * <p>An empty partition proves nothing, since a match may be on its way there; only a fresh
 * snapshot without one allows "none". In runs, a partition serves a take from the last finished
 * one, so the take first waits for a run that includes every write acknowledged before it.
 *
 * <p>Under an idempotency key each step is logged before it is made, and only by an attempt that
 * has seen the one before come to nothing. A repeat goes on from the latest step and gets its
 * reply, instead of taking a second tuple elsewhere.
 */
final class Taking {
  private static final int WAIT = -1;
  private static final int NONE = -2;
  private static final Outcome NOTHING =
      new Outcome(
          NONE, new Reply.Delivered(new Reply.Taken(List.of(), List.of()), List.of(), List.of()));
  private static final int EAGER_MISSES = 4;
  private static final long MAX_PAUSE_MILLIS = 50;

  /**
   * What to take.
   *
   * @param leaseMillis 0 to consume
   * @param fields how many of the type's fields the caller can receive
   */
  record Order(
      Search search,
      int most,
      long leaseMillis,
      int fields,
      boolean inRuns,
      long waitMillis,
      long timeoutMillis) {}

  /** What was taken, and where. */
  record Outcome(int partition, Reply.Delivered delivered) {}

  /** A partition to try, {@code WAIT} or {@code NONE}, and which attempt at the call chose it. */
  record Step(int choice, long chooser) {}

  private record Sent(int partition, RequestId id) {}

  private final Partitions partitions;
  private final Reads reads;
  private final Hints hints;
  private final Order order;
  private final Optional<Replay> replay;
  private final CompletableFuture<?> caller;
  private final CompletableFuture<Outcome> result = new CompletableFuture<>();
  private final long chooser;
  private final long waitEndMillis;
  private boolean needsRun;

  /** Whether the latest step is known, and is this attempt's own. */
  private boolean isUpToDate;

  private long stepNumber;
  private long steppedMillis;
  private long retryEndMillis;
  private @Nullable Sent underWay;
  private int misses;

  /** Once {@code caller} is done, nobody waits for the outcome. */
  Taking(OpenSpace space, Order order, Optional<Replay> replay, CompletableFuture<?> caller) {
    this.partitions = space.partitions;
    this.reads = space.reads;
    this.hints = space.hints;
    this.order = order;
    this.replay = replay;
    this.caller = caller;
    this.chooser = partitions.random.nextLong();
    this.waitEndMillis = partitions.millis() + order.waitMillis();
    this.retryEndMillis = waitEndMillis + order.timeoutMillis();
    this.needsRun = order.inRuns();
    this.isUpToDate = replay.isEmpty();
  }

  CompletableFuture<Outcome> run() {
    var _ =
        caller.whenComplete((_, _) -> {
          if (!result.isDone()) partitions.network.execute(this::withdraw);
        });
    look();
    return result;
  }

  private void withdraw() {
    if (underWay != null) {
      partitions.withdraw(underWay.partition(), underWay.id(), order.timeoutMillis());
    }
  }

  private void look() {
    Futures.then(
        hints.look(order.search(), order.timeoutMillis()),
        result,
        hint -> {
          // A repeat must not wait before it has learnt how far the first attempt got.
          if (hint.isPresent() || !isUpToDate) {
            propose(hint.orElse(WAIT));
          } else {
            waitOrGiveUp();
          }
        });
  }

  private void waitOrGiveUp() {
    long left = waitEndMillis - partitions.millis();
    if (caller.isDone()) {
      result.complete(NOTHING);
    } else if (left > 0
        && replay.isPresent()
        && partitions.millis() > steppedMillis + Timings.TAKE_STEP_MILLIS) {
      propose(WAIT);
    } else if (left > 0) {
      Futures.then(
          hints.await(order.search(), true, left),
          result,
          hint -> hint.ifPresentOrElse(this::propose, this::waitOrGiveUp));
    } else if (misses >= EAGER_MISSES && partitions.millis() > retryEndMillis) {
      result.completeExceptionally(
          new Refused(
              Reason.BUSY, "matches keep appearing, but others take each first; try again"));
    } else {
      Futures.then(
          reads.sample(order.search(), true, order.timeoutMillis()),
          result,
          sample -> afterRun(sample.next().map(Tokens.ScanCursor::partition).orElse(NONE)));
    }
  }

  private void afterRun(int choice) {
    if (needsRun) {
      needsRun = false;
      retryEndMillis = Math.max(retryEndMillis, partitions.millis() + order.timeoutMillis());
    }
    propose(choice);
  }

  private void propose(int choice) {
    boolean tooEarly = choice >= 0 && needsRun;
    if (caller.isDone()) {
      result.complete(NOTHING);
    } else if (tooEarly && isUpToDate) {
      long waitMillis = Math.max(0, waitEndMillis - partitions.millis());
      Futures.then(reads.fresh(waitMillis + order.timeoutMillis()), result, _ -> afterRun(choice));
    } else if (replay.isEmpty()) {
      follow(new Step(choice, chooser), choice);
    } else {
      Search search = order.search();
      int home = search.inOnePartition() ? search.first() : partitions.home(replay.get().session());
      byte[] mine = Codec.of(Step.class).encode(new Step(tooEarly ? WAIT : choice, chooser));
      var proposal = new Request.Advance(replay.get().session(), stepNumber, mine);
      Futures.then(
          partitions.ask(home, proposal, Reply.Step.class, 0, order.timeoutMillis()),
          result,
          latest -> {
            stepNumber = latest.number();
            steppedMillis = partitions.millis();
            follow(Codec.of(Step.class).decode(latest.value()), choice);
          });
    }
  }

  /** Unless the step is the one that this attempt wanted, its choice is proposed again. */
  private void follow(Step step, int wanted) {
    isUpToDate = step.chooser() == chooser;
    boolean asWanted = isUpToDate && step.choice() == wanted;
    if (step.choice() == NONE || caller.isDone()) {
      result.complete(NOTHING);
    } else if (step.choice() != WAIT) {
      take(step.choice(), asWanted ? this::afterMiss : () -> propose(wanted));
    } else if (asWanted) {
      waitOrGiveUp();
    } else {
      propose(wanted);
    }
  }

  private void take(int partition, Runnable missed) {
    long patienceMillis = Partitions.patience(order.timeoutMillis());
    Function<RequestId, Request.Change> take =
        id -> {
          underWay = new Sent(partition, id);
          if (caller.isDone()) return new Request.Withdraw(id);
          var taker = new Request.Taker(chooser, order.fields(), patienceMillis - id.ageMillis());
          return new Request.Take(
              id, order.search().filter(), order.most(), order.leaseMillis(), taker);
        };
    Futures.then(
        partitions.attend(
            partition,
            replay.isPresent()
                ? replay.get().change(stepNumber + 1, partition, take, Reply.class, patienceMillis)
                : partitions.change(partition, take, Reply.class, patienceMillis)),
        result,
        reply -> {
          underWay = null;
          if (reply instanceof Reply.Untaken) {
            queueAgain(partition);
          } else if (delivered(reply).taken().tuples().isEmpty()) {
            hints.missed(order.search(), partition);
            missed.run();
          } else {
            result.complete(new Outcome(partition, delivered(reply)));
          }
        });
  }

  private static Reply.Delivered delivered(Reply reply) {
    return reply instanceof Reply.Taken stored
        ? new Reply.Delivered(stored, Collections.nCopies(stored.leases().size(), 1), List.of())
        : (Reply.Delivered) reply;
  }

  private void queueAgain(int partition) {
    if (partitions.millis() < retryEndMillis) {
      propose(partition);
    } else {
      String awaited = order.inRuns() ? "the present run to end" : "a reserved key, or a search";
      result.completeExceptionally(
          new Refused(
              Reason.UNAVAILABLE,
              "partition %d waited too long for %s; nothing was taken"
                  .formatted(partition, awaited)));
    }
  }

  private void afterMiss() {
    misses++;
    if (misses < EAGER_MISSES && !order.search().inOnePartition()) {
      look();
    } else if (misses < EAGER_MISSES) {
      waitOrGiveUp();
    } else {
      partitions.network.schedule(
          partitions.random.nextLong(Math.min(misses, MAX_PAUSE_MILLIS)), this::waitOrGiveUp);
    }
  }
}
