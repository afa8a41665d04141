package blackboard.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.backup.Download.Reached;
import blackboard.client.Restore;
import blackboard.client.context.ClientContext;
import blackboard.client.context.KeepAlive;
import blackboard.client.transport.Futures;
import blackboard.wire.FormatChange;
import blackboard.wire.control.ControlRequest;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A restore that keeps reading its target, and ends only when an operator promotes its space. It
 * claims the space's name before it reads any rows. From then on it outlasts whatever may pass, if
 * need be by filling another hidden space. journal/warm-standby.md has the reasons.
 */
public final class Standby {
  private static final long RETRY_MILLIS = 500;

  /** Hears of each point that the standby's cluster has, on the client's loop thread. */
  public interface Progress {
    /** It has every write that was acknowledged before some time of the client's clock. */
    void sent(Point point, long untilNanos);
  }

  private final ClientContext client;
  private final Restore.Wishes wishes;
  private final HeldSpace held;
  private final Progress progress;
  private final NodesClock clock;
  private final CompletableFuture<Point> promoted = new CompletableFuture<>();
  private boolean hasStarted;

  /** The hidden space that holds the name between two fillings. */
  private OptionalInt earlierSpace = OptionalInt.empty();

  private Standby(ClientContext client, Restore.Wishes wishes, HeldSpace held, Progress progress) {
    this.client = client;
    this.wishes = wishes;
    this.held = held;
    this.progress = progress;
    clock = new NodesClock(client);
  }

  /**
   * Gives the promoted space's point.
   *
   * @param files runs what waits for the target
   * @param readers run the reads for which such a job waits, several at a time
   */
  public static CompletableFuture<Point> run(
      ClientContext client,
      Target target,
      Restore.Wishes wishes,
      Executor files,
      Executor readers,
      Progress progress) {
    var archive = new Archive(target);
    var tail = new Tail(archive, readers, wishes.caveats());
    var standby =
        new Standby(client, wishes, new HeldSpace(client, tail, files, wishes.caveats()), progress);
    return FileJob.on(files, () -> Download.head(archive))
        .thenCompose(head -> client.map().thenCompose(_ -> client.onLoop(() -> standby.run(head))));
  }

  private CompletableFuture<Point> run(Reached head) {
    clock.runUntil(promoted);
    fill(head);
    return promoted;
  }

  private void fill(Reached first) {
    var filling = new Filling(client, held, first, wishes, earlierSpace, this::sent);
    CompletableFuture<?> restored =
        KeepAlive.during(
            client,
            RETRY_MILLIS,
            () -> filling.space().isPresent() ? completedFuture(true) : holdName(),
            () -> Restore.from(client, filling, wishes));
    goOnAfter(restored.thenApply(_ -> true), filling);
  }

  private CompletableFuture<?> holdName() {
    return earlierSpace.isEmpty()
        ? completedFuture(true)
        : client.control(new ControlRequest.Attend(earlierSpace.getAsInt()));
  }

  private void goOnAfter(CompletableFuture<Boolean> isPromoted, Filling filling) {
    var _ =
        isPromoted
            .handleAsync(
                (isSo, failure) -> {
                  if (failure != null) recover(filling, failure);
                  else if (isSo) promoted.complete(held.point());
                  else fill(held.reached().orElse(filling.first));
                  return true;
                },
                client.network)
            .exceptionally(promoted::completeExceptionally);
  }

  private void recover(Filling filling, Throwable failure) {
    hasStarted |= filling.space().isPresent();
    if (!hasStarted || !filling.outlasts(failure)) {
      promoted.completeExceptionally(Futures.cause(failure));
      return;
    }
    if (filling.space().isPresent() && client.level().has(FormatChange.REFILLS_KEEP_THE_NAME)) {
      earlierSpace = filling.space();
    }
    held.say("the standby is filled anew, after this: " + Futures.cause(failure).getMessage());
    client.network.schedule(RETRY_MILLIS, () -> goOnAfter(hasFinished(filling), filling));
  }

  /** The last step of a promotion may have taken effect without an answer. */
  private CompletableFuture<Boolean> hasFinished(Filling filling) {
    if (filling.space().isEmpty()) return completedFuture(false);
    return client
        .currentMap()
        .thenApply(map ->
            map.space(filling.space().getAsInt())
                .filter(it -> !it.spec().isRestoring())
                .isPresent());
  }

  private void sent(Point point) {
    long ageMillis = Math.max(0, clock.epochMillis() - point.completeMillis());
    progress.sent(point, client.network.nanos() - ageMillis * 1_000_000);
  }
}
