package blackboard.backup;

import blackboard.client.BlackboardException;
import blackboard.client.context.ClientContext;
import blackboard.client.transport.Futures;
import java.io.UncheckedIOException;

/** Which failures a follower or a standby outlasts. */
final class Setbacks {
  private Setbacks() {}

  static boolean mayPass(Throwable failure, ClientContext client) {
    if (client.isClosed()) return false;
    return switch (Futures.cause(failure)) {
      case UncheckedIOException _ -> true;
      case BlackboardException it ->
          switch (it.reason()) {
            case BUSY, FULL, UNAVAILABLE, EXPIRED -> true;
            case INVALID, NOT_FOUND, TOO_LARGE, FORBIDDEN -> false;
          };
      default -> false;
    };
  }
}
