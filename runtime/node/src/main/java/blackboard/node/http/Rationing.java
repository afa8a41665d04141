package blackboard.node.http;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.transport.Futures;
import blackboard.client.transport.ReplyRoom;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Keeps requests and their replies within the node's memory. How large a reply is shows only as it
 * arrives, and most are tiny. So a request starts at once, and one that finds no room starts again
 * when its turn has come, with room for the largest page. If its tuples take far more than their
 * stored bytes, it then asks for fewer.
 */
final class Rationing {
  /** A request's futures, parameters and calls while it is open. */
  private static final int OPEN_BYTES = 2 << 10;

  /** A URL is held as it came, as parameters, as a match's values, and encoded. */
  private static final int URL_COPIES = 6;

  /** Requests that are no larger are bounded well enough by the number of connections. */
  private static final int SMALL_BYTES = 16 << 10;

  private final Account memory;
  private final Duration patience;
  private final Charge open;

  /**
   * The part of that charge that is for long heads. They leave half of the room to other requests.
   */
  private final AtomicLong longHeadBytes = new AtomicLong();

  /**
   * A request that has had its turn, and then waits for a match, keeps the room for only so long.
   */
  private final Executor afterTurn = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

  Rationing(Account memory, Duration patience) {
    this.memory = memory;
    this.patience = patience;
    open = memory.open(Use.REPLIES);
  }

  /** A request that settles a take or makes room is served however many others are open. */
  CompletableFuture<Response> serve(
      HttpCall call, boolean makesRoom, Function<ReplyRoom, CompletableFuture<Response>> request) {
    long headBytes =
        OPEN_BYTES + (long) URL_COPIES * call.rawTarget().length() + call.headerBytes();
    long bytes = headBytes + call.body().length;
    long longBytes = headBytes > SMALL_BYTES ? headBytes : 0;
    long roomBytes = memory.readersLimitBytes() / 2;
    if ((open.bytes() > roomBytes && !(makesRoom && longBytes == 0))
        || (longBytes > 0 && longHeadBytes.get() > roomBytes / 2)) {
      throw HttpError.busy("this node has too many requests open; retry soon");
    }
    open.add(bytes);
    longHeadBytes.addAndGet(longBytes);
    return attempt(call, request, ReplyRoom.PAGE_BYTES, true)
        .whenComplete((_, _) -> {
          open.add(-bytes);
          longHeadBytes.addAndGet(-longBytes);
        });
  }

  private CompletableFuture<Response> attempt(
      HttpCall call,
      Function<ReplyRoom, CompletableFuture<Response>> request,
      int pageBytes,
      boolean first) {
    var room = new ReplyRoom(memory, call.charge(), pageBytes, open::bytes);
    if (!first) afterTurn.execute(room::dropReservation);
    return CompletableFuture.completedFuture(room)
        .thenCompose(request)
        .whenComplete((_, _) -> room.close())
        .exceptionallyCompose(failure -> {
          Optional<Refused> refusal = room.refusal();
          if (refusal.isEmpty()) return failedFuture(failure);
          // A take under a key has its tuples. A repeat gets the same, and no refusal may hide
          // that.
          boolean hasTaken = Futures.cause(failure) instanceof Unknown;
          OptionalInt shorter = room.shorterPage();
          boolean mayFit = shorter.isPresent() || (first && refusal.get().reason() == Reason.BUSY);
          if (!mayFit || (hasTaken && call.idempotencyKey().isEmpty()))
            return failedFuture(hasTaken ? failure : refusal.get());
          call.charge().close();
          CompletableFuture<Response> again =
              call.reserve(room.mostBytes(), patience)
                  .thenComposeAsync(
                      _ -> attempt(call, request, shorter.orElse(pageBytes), false),
                      call.executor());
          return hasTaken ? again.exceptionallyCompose(_ -> failedFuture(failure)) : again;
        });
  }
}
