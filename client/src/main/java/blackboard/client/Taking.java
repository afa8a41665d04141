package blackboard.client;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * One take, as a series of steps: try a partition, wait for a match, or give up.
 *
 * <p>An empty partition proves nothing, since a match may be on its way there; only a fresh
 * snapshot without one allows "none". Under an idempotency key each step is logged before it is
 * made, and the first step logged under a number is the one that counts. A repeat therefore walks
 * the same steps and gets the same replies, instead of taking a second tuple elsewhere.
 */
final class Taking {
  private static final int WAIT = -1;
  private static final int NONE = -2;
  private static final Reply.Taken NOTHING = new Reply.Taken(List.of(), List.of());
  private static final int EAGER_MISSES = 4;
  private static final long MAX_PAUSE_MILLIS = 50;

  /**
   * What to take.
   *
   * @param leaseMillis 0 to consume
   */
  record Order(Search search, int most, long leaseMillis, long waitMillis, long timeoutMillis) {}

  /** A partition to try, {@code WAIT} or {@code NONE}, and which attempt at the call chose it. */
  record Step(int choice, long chooser) {}

  private final Partitions partitions;
  private final Reads reads;
  private final Hints hints;
  private final Order order;
  private final Optional<Replay> replay;
  private final BooleanSupplier abandoned;
  private final CompletableFuture<Reply.Taken> result = new CompletableFuture<>();
  private final long chooser;
  private final long waitEndMillis;
  private long sequence;
  private int misses;

  Taking(OpenSpace space, Order order, Optional<Replay> replay, BooleanSupplier abandoned) {
    this.partitions = space.partitions;
    this.reads = space.reads;
    this.hints = space.hints;
    this.order = order;
    this.replay = replay;
    this.abandoned = abandoned;
    this.chooser = partitions.random.nextLong();
    this.waitEndMillis = partitions.millis() + order.waitMillis();
  }

  CompletableFuture<Reply.Taken> run() {
    look();
    return result;
  }

  private void look() {
    Futures.then(
        hints.look(order.search(), order.timeoutMillis()),
        result,
        hint -> {
          // A repeat must not wait before it has learnt how far the first attempt got.
          if (hint.isPresent() || replay.isPresent()) {
            propose(hint.orElse(WAIT));
          } else {
            waitOrGiveUp();
          }
        });
  }

  private void waitOrGiveUp() {
    long left = waitEndMillis - partitions.millis();
    if (abandoned.getAsBoolean()) {
      result.complete(NOTHING);
    } else if (left > 0) {
      Futures.then(
          hints.await(order.search(), true, left),
          result,
          hint -> hint.ifPresentOrElse(this::propose, this::waitOrGiveUp));
    } else if (-left > order.timeoutMillis()) {
      result.completeExceptionally(
          new Refused(
              Reason.BUSY, "matches keep appearing, but others take each first; try again"));
    } else {
      Futures.then(
          reads.sample(order.search(), true, order.timeoutMillis()),
          result,
          sample -> propose(sample.next().map(Tokens.ScanCursor::partition).orElse(NONE)));
    }
  }

  private void propose(int choice) {
    if (abandoned.getAsBoolean()) {
      result.complete(NOTHING);
    } else if (replay.isEmpty()) {
      follow(new Step(choice, chooser), choice);
    } else {
      Search search = order.search();
      int home =
          search.inOnePartition()
              ? search.first()
              : Replay.home(replay.get().session(), partitions);
      byte[] mine = Codec.of(Step.class).encode(new Step(choice, chooser));
      Futures.then(
          change(home, id -> new Request.Remember(id, mine), Reply.Remembered.class),
          result,
          first -> follow(Codec.of(Step.class).decode(first.value()), choice));
    }
  }

  /** After another attempt's step, this one's choice still stands and is proposed again. */
  private void follow(Step step, int wanted) {
    Runnable goOn = step.chooser() == chooser ? this::afterOwnStep : () -> propose(wanted);
    switch (step.choice()) {
      case NONE -> result.complete(NOTHING);
      case WAIT -> (step.chooser() == chooser ? (Runnable) this::waitOrGiveUp : goOn).run();
      default ->
          Futures.then(
              change(
                  step.choice(),
                  id ->
                      new Request.Take(
                          id, order.search().filter(), order.most(), order.leaseMillis()),
                  Reply.Taken.class),
              result,
              taken -> {
                if (taken.tuples().isEmpty()) {
                  hints.missed(order.search(), step.choice());
                  goOn.run();
                } else {
                  result.complete(taken);
                }
              });
    }
  }

  private void afterOwnStep() {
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

  private <R extends Reply> CompletableFuture<R> change(
      int partition, Function<RequestId, Request.Change> change, Class<R> reply) {
    return replay.isPresent()
        ? replay.get().change(++sequence, partition, change, reply, order.timeoutMillis())
        : partitions.change(partition, change, reply, order.timeoutMillis());
  }
}
