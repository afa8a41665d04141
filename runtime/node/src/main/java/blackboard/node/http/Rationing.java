package blackboard.node.http;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.ReplyRoom;
import blackboard.web.Call;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps requests and their replies within the node's memory. How large a reply is shows only as it
 * arrives, and most are tiny. So a request starts at once, and one that finds no room starts again
 * when its turn has come, with room for the largest page.
 */
final class Rationing {
  /** A request's futures, parameters and calls while it is open. */
  private static final int OPEN_BYTES = 2 << 10;

  private final Account memory;
  private final Duration patience;
  private final Charge open;

  Rationing(Account memory, Duration patience) {
    this.memory = memory;
    this.patience = patience;
    open = memory.open(Use.REPLIES);
  }

  CompletableFuture<Response> serve(
      Call call, Function<ReplyRoom, CompletableFuture<Response>> request) {
    if (open.bytes() > memory.readersLimitBytes() / 2) {
      throw HttpError.busy("this node has too many requests open; retry soon");
    }
    long bytes = (long) OPEN_BYTES + call.body().length;
    open.add(bytes);
    // A take cannot be refused once its tuples have come, so its reply may overdraw the account.
    boolean overdrawn = memory.heldBytes(Use.REPLIES) > memory.readersLimitBytes();
    CompletableFuture<Response> reply =
        overdrawn
            ? call.reserve(1, patience).thenCompose(_ -> attempt(call, request, true))
            : attempt(call, request, true);
    return reply.whenComplete((_, _) -> open.add(-bytes));
  }

  private CompletableFuture<Response> attempt(
      Call call, Function<ReplyRoom, CompletableFuture<Response>> request, boolean first) {
    var room = new ReplyRoom(memory, call.charge());
    return CompletableFuture.completedFuture(room)
        .thenCompose(request)
        .whenComplete((_, _) -> room.close())
        .exceptionallyCompose(failure -> {
          if (!first || !room.hasRefused()) return failedFuture(failure);
          call.charge().close();
          return call.reserve(room.mostBytes(), patience)
              .thenCompose(_ -> attempt(call, request, false));
        });
  }
}
