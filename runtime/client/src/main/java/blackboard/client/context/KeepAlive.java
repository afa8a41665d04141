package blackboard.client.context;

import blackboard.client.transport.Futures;
import blackboard.wire.control.ControlRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Repeats a sign of life for as long as a job runs. */
public final class KeepAlive {
  private static final long CONTROL_MILLIS = 1000;

  private KeepAlive() {}

  /** Keeps the control group from undoing a restore or a hold. */
  public static <T> CompletableFuture<T> during(
      ClientContext client, int space, Supplier<CompletableFuture<T>> job) {
    return during(
        client, CONTROL_MILLIS, () -> client.control(new ControlRequest.Attend(space)), job);
  }

  /** The sign is given on the network's thread, and its failures are ignored. */
  public static <T> CompletableFuture<T> during(
      ClientContext client,
      long gapMillis,
      Supplier<CompletableFuture<?>> sign,
      Supplier<CompletableFuture<T>> job) {
    CompletableFuture<T> running = Futures.guarded(job);
    var _ =
        client.onLoop(() -> {
          repeat(client, gapMillis, sign, running);
          return running;
        });
    return running;
  }

  private static void repeat(
      ClientContext client,
      long gapMillis,
      Supplier<CompletableFuture<?>> sign,
      CompletableFuture<?> running) {
    client.network.schedule(
        gapMillis,
        () -> {
          if (running.isDone()) return;
          var _ = sign.get();
          repeat(client, gapMillis, sign, running);
        });
  }
}
