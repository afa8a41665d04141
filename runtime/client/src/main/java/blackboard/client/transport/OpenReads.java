package blackboard.client.transport;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.Network;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Request;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Bounds the memory of one space's reads that await their answers. A search without a key asks
 * every partition, so a few requests can make very many. On the loop thread.
 *
 * <p>A client's spaces share one account. Each may still have a little when that is full, so that a
 * space which does not answer stops no other.
 */
final class OpenReads {
  /** A call's futures and timers, and what its partition holds for it. */
  private static final int CALL_BYTES = 1500;

  /** A request is held as it was encoded, as it arrived, and decoded. */
  private static final int COPIES = 3;

  private static final int OWN_SHARE = 16;

  /** Other spaces give memory back without a word. */
  private static final long LOOK_MILLIS = 2;

  private final Network network;
  private final Account memory;
  private final Charge brief;
  private final Charge ofSnapshots;
  private final Charge waiting;
  private final Charge promised;

  private final ArrayDeque<CompletableFuture<Boolean>> line = new ArrayDeque<>();
  private final ArrayDeque<CompletableFuture<Boolean>> ahead = new ArrayDeque<>();
  private final ArrayDeque<CompletableFuture<Boolean>> preparing = new ArrayDeque<>();
  private boolean looksAgain;

  /**
   * Reads of snapshots may take the account's limit, and so may brief calls to leaders, which often
   * need no partition that the former are stuck at. Calls that wait may take twice as much.
   */
  OpenReads(Network network, Account memory) {
    this.network = network;
    this.memory = memory;
    brief = memory.open(Use.REPLIES);
    ofSnapshots = memory.open(Use.VERSIONS);
    waiting = memory.open(Use.WATCHES);
    promised = memory.open(Use.PINS);
  }

  static long bytesOf(int calls, long requestBytes) {
    return calls * (CALL_BYTES + COPIES * requestBytes);
  }

  /** Charges for a read until it ends. */
  void add(CompletableFuture<?> read, Request request, int requestBytes, boolean waits) {
    boolean isOfSnapshot =
        request instanceof Request.Read || request instanceof Request.FreshVersion;
    Charge charge = isOfSnapshot ? ofSnapshots : waits ? waiting : brief;
    long bytes = bytesOf(1, requestBytes);
    charge.add(bytes);
    var _ = read.whenComplete((_, _) -> charge.add(-bytes));
  }

  /**
   * Whether so many more reads may wait at leaders. Single ones have room that others cannot take.
   */
  boolean mayWait(int calls) {
    return memory.heldBytes(Use.WATCHES) < memory.limitBytes() * (calls == 1 ? 2 : 1);
  }

  /** Starts some reads in their turn, with so much set aside until the future is done. */
  <T> CompletableFuture<T> inTurn(
      long bytes, long timeoutMillis, Supplier<CompletableFuture<T>> reads) {
    if (line.isEmpty() && hasRoom()) return holding(brief, bytes, reads);
    return join(line, timeoutMillis).thenCompose(_ -> holding(brief, bytes, reads));
  }

  /** The same for calls that go on with a snapshot, which go before those that start one. */
  <T> CompletableFuture<T> beforeOthers(long timeoutMillis, Supplier<CompletableFuture<T>> reads) {
    return ahead.isEmpty() && mayReadOn()
        ? reads.get()
        : join(ahead, timeoutMillis).thenCompose(_ -> reads.get());
  }

  /**
   * The same for a step that reads will follow. It may wait for a whole run, so what is set aside
   * for them holds up no reads that could be sent now.
   */
  <T> CompletableFuture<T> prepare(
      long bytes, long timeoutMillis, Supplier<CompletableFuture<T>> step) {
    if (preparing.isEmpty() && mayPromise()) return holding(promised, bytes, step);
    return join(preparing, timeoutMillis).thenCompose(_ -> holding(promised, bytes, step));
  }

  private CompletableFuture<Boolean> join(
      ArrayDeque<CompletableFuture<Boolean>> queue, long timeoutMillis) {
    var turn = new CompletableFuture<Boolean>();
    queue.add(turn);
    network.schedule(
        timeoutMillis,
        () ->
            turn.completeExceptionally(
                new Refused(
                    Reason.BUSY,
                    "too many searches are asking every partition; retry soon, and give the key if you can")));
    lookLater();
    return turn;
  }

  private <T> CompletableFuture<T> holding(
      Charge charge, long bytes, Supplier<CompletableFuture<T>> reads) {
    if (bytes == 0) return reads.get();
    charge.add(bytes);
    return Futures.guarded(reads).whenComplete((_, _) -> charge.add(-bytes));
  }

  private boolean hasRoom() {
    return fits(memory.heldBytes(Use.REPLIES), brief.bytes());
  }

  /** Promised reads may begin at any moment, but leave a quarter to those that have begun. */
  private boolean mayReadOn() {
    long coming = Math.min(memory.heldBytes(Use.PINS), memory.limitBytes() / 4 * 3);
    return fits(memory.heldBytes(Use.VERSIONS) + coming, ofSnapshots.bytes());
  }

  private boolean mayPromise() {
    return fits(
        memory.heldBytes(Use.VERSIONS) + memory.heldBytes(Use.PINS),
        ofSnapshots.bytes() + promised.bytes());
  }

  private boolean fits(long allBytes, long ownBytes) {
    return allBytes < memory.limitBytes() || ownBytes < memory.limitBytes() / OWN_SHARE;
  }

  private void lookLater() {
    if (looksAgain) return;
    looksAgain = true;
    network.schedule(
        LOOK_MILLIS,
        () -> {
          looksAgain = false;
          admit(ahead, this::mayReadOn);
          admit(preparing, this::mayPromise);
          admit(line, this::hasRoom);
          if (!ahead.isEmpty() || !preparing.isEmpty() || !line.isEmpty()) lookLater();
        });
  }

  private static void admit(ArrayDeque<CompletableFuture<Boolean>> queue, BooleanSupplier hasRoom) {
    while (!queue.isEmpty() && (queue.element().isDone() || hasRoom.getAsBoolean())) {
      queue.remove().complete(true);
    }
  }
}
