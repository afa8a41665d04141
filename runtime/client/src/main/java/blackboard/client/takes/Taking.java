package blackboard.client.takes;

import static blackboard.wire.space.TakeStep.NONE;
import static blackboard.wire.space.TakeStep.UNFIT;
import static blackboard.wire.space.TakeStep.WAIT;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.context.OpenSpace;
import blackboard.client.idempotency.Replay;
import blackboard.client.reads.Hints;
import blackboard.client.reads.LookingRound;
import blackboard.client.reads.Reads;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Outages;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.transport.Router;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Found;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.TakeStep;
import blackboard.wire.space.Timings;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One take, as a series of steps: try a partition, wait for a match, or give up.
 *
 * <p>An empty partition proves nothing, since a match may be on its way there; only a fresh
 * snapshot without one allows "none". In runs, a partition serves a take from the last finished
 * one, so the take first waits for a run that includes every write acknowledged before it. The take
 * of a merged tuple likewise waits for a version, by which all that was on its way has been merged.
 *
 * <p>Under an idempotency key each step is logged before it is made, and only by an attempt that
 * has seen the one before come to nothing. A repeat goes on from the latest step and gets its
 * reply, instead of taking a second tuple elsewhere.
 */
final class Taking {
  private static final TakeOutcome NOTHING = new TakeOutcome(NONE, new Reply.Handed(0, List.of()));
  private static final int EAGER_MISSES = 4;
  private static final long MAX_PAUSE_MILLIS = 50;
  private static final long WAITING_LOOK_MILLIS = 1000;
  private static final long ROOM_MILLIS = 10;

  /** Longer than a failover. */
  private static final long MOVE_ON_MILLIS = 2000;

  /** A task can make a tuple that is more than a small node accepts in one call. */
  private static final int LARGE_TUPLE_BYTES = 1 << 20;

  /**
   * What its call does for it.
   *
   * @param update gives an order as the program that the partitions run would make it
   * @param rehearsal fails if the caller could not pass these tuples on
   * @param giveBack lets it leave a silent partition for another, and returns what that one gives
   */
  record Helpers(
      Function<TakeOrder, CompletableFuture<TakeOrder>> update,
      Optional<Screening> screening,
      Optional<Function<List<Found>, CompletableFuture<?>>> rehearsal,
      Optional<Consumer<CompletableFuture<TakeOutcome>>> giveBack) {
    static final Helpers NONE =
        new Helpers(
            CompletableFuture::completedFuture,
            Optional.empty(),
            Optional.empty(),
            Optional.empty());
  }

  /** It goes from one to the other with each request, and ends only while it is looking. */
  private sealed interface State {}

  /** It looks for a match or waits for one, and no request of it can take anything. */
  private record Looking() implements State {}

  /** This request may have taken tuples, until its reply says. */
  private record Sent(int partition, RequestId id) implements State {}

  /** What this attempt knows of its call's latest step. */
  private sealed interface Latest {
    default long number() {
      return 0;
    }

    /** Whether no other attempt can have got further. */
    default boolean isUpToDate() {
      return this instanceof Unlogged || this instanceof Own;
    }
  }

  /** Without an idempotency key there is no other attempt. */
  private record Unlogged() implements Latest {}

  private record Unasked() implements Latest {}

  private record Others(long number) implements Latest {}

  private record Own(long number, long loggedMillis) implements Latest {}

  private final Partitions partitions;
  private final Reads reads;
  private final Hints hints;
  private final Optional<Replay> replay;
  private final ReplyRoom room;
  private final Helpers helpers;
  private final CompletableFuture<?> caller;
  private final CompletableFuture<TakeOutcome> result = new CompletableFuture<>();
  private final LookingRound.Place place = new LookingRound.Place();
  private final long chooser;
  private final long waitEndMillis;
  private TakeOrder order;
  private State state = new Looking();
  private Latest latest;
  private int checkedRevision;
  private int screenedRevision = Request.Taker.ANY_REVISION;
  private boolean needsRun;

  private long retryEndMillis;
  private int misses;

  /** The size of the match that the last attempt had no room for, or 0. */
  private int nextBytes;

  /** Once {@code caller} is done, nobody waits for the outcome. */
  Taking(
      OpenSpace space,
      TakeOrder order,
      Optional<Replay> replay,
      ReplyRoom room,
      CompletableFuture<?> caller,
      Helpers helpers) {
    this.helpers = helpers;
    this.room = room;
    this.partitions = space.partitions;
    this.reads = space.reads;
    this.hints = space.hints;
    this.order = order;
    this.replay = replay;
    this.caller = caller;
    this.chooser = partitions.random.nextLong();
    this.waitEndMillis = partitions.millis() + order.waitMillis();
    this.retryEndMillis = waitEndMillis + order.timeoutMillis();
    this.needsRun = order.needsSnapshot();
    this.latest = replay.isEmpty() ? new Unlogged() : new Unasked();
    this.checkedRevision = order.revision();
  }

  CompletableFuture<TakeOutcome> run() {
    var _ =
        caller.whenComplete((_, _) -> {
          if (!result.isDone()) partitions.network.execute(this::withdraw);
        });
    replay.ifPresent(it -> it.keepAliveDuring(result));
    look();
    return result;
  }

  private void withdraw() {
    switch (state) {
      case Looking() -> result.complete(NOTHING);
      case Sent(int partition, RequestId id) -> {
        var _ = partitions.withdraw(partition, id, order.timeoutMillis());
      }
    }
  }

  /** How long a step may be retried: for what is left of the wait, and the timeout on top. */
  private long patience() {
    return Math.max(0, waitEndMillis - partitions.millis()) + order.timeoutMillis();
  }

  /** While the call may wait, a partition that is down must not hide what the others get. */
  private CompletableFuture<OptionalInt> hint() {
    long left = waitEndMillis - partitions.millis();
    if (left <= 0) return hints.look(order.search(), order.timeoutMillis());
    return hints
        .look(order.search(), Math.min(left, WAITING_LOOK_MILLIS))
        .exceptionallyCompose(failure ->
            Futures.isRefusal(failure, Reason.UNAVAILABLE)
                    || Futures.isRefusal(failure, Reason.BUSY)
                ? CompletableFuture.completedFuture(OptionalInt.empty())
                : CompletableFuture.failedFuture(failure));
  }

  private void look() {
    Futures.then(
        // A repeat has its result even if the partitions no longer accept the template.
        hint()
            .exceptionallyCompose(failure ->
                !latest.isUpToDate() && Futures.isRefusal(failure, Reason.INVALID)
                    ? CompletableFuture.completedFuture(OptionalInt.empty())
                    : CompletableFuture.failedFuture(failure)),
        result,
        hint -> {
          // A repeat must not wait before it has learnt how far the first attempt got.
          if (hint.isPresent() || !latest.isUpToDate()) {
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
    } else if (isOutdated()) {
      lookUnderNewProgram();
    } else if (left > 0
        && replay.isPresent()
        && partitions.millis()
            > (latest instanceof Own own ? own.loggedMillis : 0) + Timings.TAKE_STEP_MILLIS) {
      propose(WAIT);
    } else if (left > 0) {
      Futures.then(
          hints.await(place, order.search(), true, left),
          result,
          hint -> hint.ifPresentOrElse(this::propose, this::waitOrGiveUp));
    } else if (misses >= EAGER_MISSES && partitions.millis() > retryEndMillis) {
      result.completeExceptionally(outrun());
    } else if (order.refusal().isEmpty()) {
      sample(NONE);
    } else {
      // What was passed over may have gone since.
      Futures.then(
          reads.locate(order.search().whole(), order.timeoutMillis()),
          result,
          any -> sample(any.isEmpty() ? NONE : UNFIT));
    }
  }

  static Refused outrun() {
    return new Refused(
        Reason.BUSY,
        "there are matches, but others take each first or are being sent it; try again");
  }

  private void sample(int otherwise) {
    Futures.then(
        reads.locate(order.search(), order.timeoutMillis()),
        result,
        partition -> {
          if (isOutdated()) {
            lookUnderNewProgram();
          } else {
            afterRun(partition.orElse(otherwise));
          }
        });
  }

  /** Whether the search may be at a key that only an older program computes. */
  private boolean isOutdated() {
    return partitions.enteredRevision() > checkedRevision;
  }

  /** Whether the template may name other tuples than it would under the partitions' program. */
  private boolean isMisread() {
    return order.search().isConstructed() && isOutdated();
  }

  private void lookUnderNewProgram() {
    checkedRevision = partitions.enteredRevision();
    Futures.then(
        helpers.update.apply(order).whenCompleteAsync((_, _) -> {}, partitions.network),
        result,
        updated -> {
          needsRun |= updated.needsSnapshot() && !order.needsSnapshot();
          order = updated;
          look();
        });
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
    } else if (tooEarly && latest.isUpToDate()) {
      Futures.then(reads.fresh(patience()), result, _ -> afterRun(choice));
    } else if (replay.isEmpty()) {
      follow(new TakeStep(choice, chooser), choice);
    } else {
      byte[] mine = TakeStep.CODEC.encode(new TakeStep(tooEarly ? WAIT : choice, chooser));
      Futures.then(
          replay.get().advance(latest.number(), mine, patience()),
          result,
          logged -> {
            TakeStep step = TakeStep.CODEC.decode(logged.value());
            latest =
                step.chooser() == chooser
                    ? new Own(logged.number(), partitions.millis())
                    : new Others(logged.number());
            follow(step, choice);
          });
    }
  }

  /** Unless the step is the one that this attempt wanted, its choice is proposed again. */
  private void follow(TakeStep step, int wanted) {
    boolean asWanted = latest.isUpToDate() && step.choice() == wanted;
    if (step.choice() == NONE || caller.isDone()) {
      result.complete(NOTHING);
    } else if (step.choice() == UNFIT) {
      String why = order.refusal().orElse("only tuples that the record cannot hold matched");
      result.completeExceptionally(new Refused(Reason.INVALID, why));
    } else if (step.choice() != WAIT) {
      screen(step.choice(), asWanted ? this::afterMiss : () -> propose(wanted));
    } else if (asWanted) {
      waitOrGiveUp();
    } else {
      propose(wanted);
    }
  }

  private void screen(int partition, Runnable missed) {
    if (helpers.screening.isEmpty()) {
      awaitRoom(partition, order.fit(), missed);
      return;
    }
    Futures.then(
        helpers.screening.get().of(partition, order, misses),
        result,
        verdict -> {
          if (!verdict.refused().isEmpty())
            order = order.without(verdict.refused(), verdict.why(), 0);
          screenedRevision = verdict.lastRevision();
          awaitRoom(partition, verdict.fit(order.fit()), missed);
        });
  }

  private void awaitRoom(int partition, Fit fit, Runnable missed) {
    int mostBytes = room.offerForTake(nextBytes, order.mostBytes());
    if (mostBytes > 0) {
      send(partition, fit, mostBytes, missed);
    } else if (caller.isDone()) {
      result.complete(NOTHING);
    } else if (partitions.millis() < retryEndMillis) {
      partitions.network.schedule(ROOM_MILLIS, () -> awaitRoom(partition, fit, missed));
    } else {
      result.completeExceptionally(ReplyRoom.noRoom());
    }
  }

  private void send(int partition, Fit fit, int mostBytes, Runnable missed) {
    long patienceMillis = Partitions.patience(patience());
    long endMillis = partitions.millis() + patienceMillis;
    var awaited = new CompletableFuture<Reply>();
    var elsewhere = new CompletableFuture<Integer>();
    Function<RequestId, Request.Change> take =
        id -> {
          if (awaited.isCancelled()) return new Request.Withdraw(id);
          state = new Sent(partition, id);
          if (caller.isDone() || isMisread() || partitions.enteredRevision() > screenedRevision)
            return new Request.Withdraw(id);
          var taker =
              new Request.Taker(
                  chooser,
                  fit,
                  mostBytes,
                  room.isBounded(),
                  replay.isEmpty(),
                  endMillis - partitions.millis(),
                  order.fit().fields() == Fit.ALL_FIELDS || order.search().isConstructed()
                      ? Math.max(order.revision(), partitions.enteredRevision())
                      : screenedRevision);
          return new Request.Take(
              id, order.search().filter(), order.most(), order.leaseMillis(), taker);
        };
    CompletableFuture<Reply> sending =
        replay.isPresent()
            ? replay.get().change(latest.number() + 1, partition, take, Reply.class, patienceMillis)
            : partitions
                .change(
                    partition, new Router.Leader(false, elsewhere::isDone), take, patienceMillis)
                .exceptionallyCompose(
                    failure -> awaited.isCancelled() ? awaited : failAndLearnOutcome(failure));
    Futures.when(sending, awaited::complete, awaited::completeExceptionally);
    if (replay.isEmpty()
        && !order.needsSnapshot()
        && !order.search().inOnePartition()
        && order.search().order().isEmpty()) {
      lookElsewhereIfSilent(partition, awaited, elsewhere);
    }

    helpers.giveBack.ifPresent(it ->
        Futures.then(
            elsewhere,
            result,
            other -> {
              State was = state;
              state = new Looking();
              awaited.cancel(false);
              room.settleTake(0);
              if (was instanceof Sent sent) it.accept(outcomeAfter(sending, sent));
              propose(other);
            }));
    Futures.then(
        partitions
            .attend(partition, awaited)
            .exceptionallyCompose(_ -> awaited.isCancelled() ? new CompletableFuture<>() : awaited),
        result,
        reply -> {
          State was = state;
          state = new Looking();
          room.settleTake(outcome(partition, reply).bytes());
          if (reply instanceof Reply.Untaken) {
            // It has seen no tuple, so the next attempt needs as much room.
            queueAgain(partition);
            return;
          }
          nextBytes = reply instanceof Reply.TooLarge(int bytes) ? bytes : 0;
          if (nextBytes > order.mostBytes() && helpers.rehearsal.isPresent()) {
            rehearse(partition, fit);
          } else if (nextBytes > 0) {
            propose(partition);
          } else if (reply instanceof Reply.Unfit(String why)) {
            hints.missed(order.search(), partition);
            order = order.without(List.of(), order.refusal().orElse(why), 0);
            missed.run();
          } else if (outcome(partition, reply).tuples().isEmpty()) {
            hints.missed(order.search(), partition);
            missed.run();
          } else {
            result.complete(
                was instanceof Sent sent ? outcome(sent, reply) : outcome(partition, reply));
          }
        });
  }

  /** One tuple may be more than its server can write, and under a key it could not go back. */
  private void rehearse(int partition, Fit fit) {
    Futures.then(
        reads
            .peek(partition, order.search().narrowedTo(fit), 1, true, 0, patience())
            .thenCompose(found -> helpers.rehearsal.orElseThrow().apply(found))
            .whenCompleteAsync((_, _) -> room.settleTake(0), partitions.network),
        result,
        _ -> propose(partition));
  }

  /** Finds another partition with a match while an attempt goes unanswered. */
  private void lookElsewhereIfSilent(
      int partition, CompletableFuture<Reply> awaited, CompletableFuture<Integer> found) {
    // Once it is answered, the timer keeps neither this call nor its tuples.
    CompletableFuture<Boolean> silence = partitions.pause(MOVE_ON_MILLIS);
    var _ = awaited.whenComplete((_, _) -> silence.cancel(false));
    var _ =
        silence
            .thenCompose(_ -> {
              hints.missed(order.search(), partition);
              return hints.look(order.search(), WAITING_LOOK_MILLIS);
            })
            .exceptionally(_ -> OptionalInt.empty())
            .thenAccept(other -> {
              // Where all partitions put it off, it would otherwise go round them for ever.
              if (awaited.isDone() || caller.isDone() || partitions.millis() > retryEndMillis)
                return;
              if (other.orElse(partition) == partition) {
                lookElsewhereIfSilent(partition, awaited, found);
              } else {
                found.complete(other.getAsInt());
              }
            });
  }

  private CompletableFuture<TakeOutcome> outcomeAfter(CompletableFuture<Reply> attempt, Sent sent) {
    return attempt
        .exceptionallyCompose(_ -> partitions.learnOutcome(sent.partition(), sent.id()))
        .thenApply(reply -> outcome(sent, reply));
  }

  private TakeOutcome outcome(Sent sent, Reply reply) {
    if (replay.filter(Replay::hasMoved).isPresent())
      return outcome(sent.partition(), reply).moved();
    return handsOverLargeTuple(reply)
        ? new TakeOutcome(
            sent.partition(),
            reply,
            Optional.of(partitions.keepReply(sent.partition(), sent.id())),
            false)
        : outcome(sent.partition(), reply);
  }

  private static boolean handsOverLargeTuple(Reply reply) {
    return reply instanceof Reply.Handed handed
        && handed.tuples().stream().anyMatch(it -> it.bytes().length > LARGE_TUPLE_BYTES);
  }

  /** Nobody can repeat a take without a key, so what it may have taken has to go back. */
  private CompletableFuture<Reply> failAndLearnOutcome(Throwable failure) {
    if (Futures.cause(failure) instanceof Outages.Lost) {
      return CompletableFuture.completedFuture(NOTHING.reply());
    }
    if (!(state instanceof Sent sent) || !(Futures.cause(failure) instanceof Unknown unknown)) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<Reply> reply = partitions.learnOutcome(sent.partition(), sent.id());
    caller.completeExceptionally(unknown);
    return reply;
  }

  private static TakeOutcome outcome(int partition, Reply reply) {
    return new TakeOutcome(
        partition,
        reply instanceof Reply.Taken stored
            ? new Reply.Delivered(stored, Collections.nCopies(stored.leases().size(), 1), List.of())
            : reply);
  }

  private void queueAgain(int partition) {
    if (isMisread() && !caller.isDone()) {
      lookUnderNewProgram();
    } else if (partitions.millis() < retryEndMillis) {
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
    if (order.namesItsTuples()) {
      result.complete(NOTHING);
    } else if (misses < EAGER_MISSES && !order.search().inOnePartition()) {
      look();
    } else if (misses < EAGER_MISSES) {
      waitOrGiveUp();
    } else {
      partitions.network.schedule(
          partitions.random.nextLong(Math.min(misses, MAX_PAUSE_MILLIS)), this::waitOrGiveUp);
    }
  }
}
