package blackboard.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.context.ClientContext;
import blackboard.client.transport.Futures;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Promotion;
import blackboard.wire.space.SpaceSpec;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a {@link Standby} to finish, through its cluster's map, and waits until the space serves.
 */
public final class Promoter {
  private static final long POLL_MILLIS = 50;

  /** A standby that was started just now has yet to claim its name. */
  private static final long START_MILLIS = 10_000;

  private final ClientContext client;
  private final String name;
  private final Promotion how;
  private final long startNanos;
  private final long patienceMillis;
  private boolean hasSeenStandby;

  private Promoter(ClientContext client, String name, Promotion how, long patienceMillis) {
    this.client = client;
    this.name = name;
    this.how = how;
    this.patienceMillis = patienceMillis;
    startNanos = client.network.nanos();
  }

  /** It may be repeated, so it also succeeds for a space that was promoted before. */
  public static CompletableFuture<SpaceSpec> promote(
      ClientContext client, String name, Promotion how, long patienceMillis) {
    return new Promoter(client, name, how, patienceMillis).look();
  }

  private CompletableFuture<SpaceSpec> look() {
    return client.currentMap().thenCompose(this::goOnFrom);
  }

  private CompletableFuture<SpaceSpec> goOnFrom(ClusterMap map) {
    Optional<ClusterMap.Space> whole = map.space(name);
    if (whole.isPresent()) {
      if (whole.get().promotion() == Promotion.NONE) {
        throw new Refused(
            Reason.INVALID,
            "the space %s was deployed or restored here, and is no standby; drop it, and start the standby again"
                .formatted(name));
      }
      return client.awaitSwitch(whole.get().spec());
    }
    Optional<ClusterMap.Space> hidden = map.restoring(name);
    hasSeenStandby |= hidden.isPresent();
    long spentMillis = (client.network.nanos() - startNanos) / 1_000_000;
    if (hidden.isEmpty()
        && (spentMillis > patienceMillis || (!hasSeenStandby && spentMillis > START_MILLIS))) {
      throw new Refused(
          Reason.NOT_FOUND,
          "no standby of %s is running; use 'blackboard restore' on its target".formatted(name));
    }
    if (spentMillis > patienceMillis) {
      throw new Unknown(
          Reason.UNAVAILABLE,
          "%s is not promoted yet, and will be as soon as its standby can; see what that says%s"
              .formatted(
                  name,
                  how == Promotion.AS_IT_IS
                      ? ""
                      : ". If its target is lost, promote with --force"));
    }
    return hidden
        .filter(it -> it.promotion() != how)
        .map(it -> ask(it.spec().id()))
        .orElseGet(this::pause)
        .thenCompose(_ -> look());
  }

  private CompletableFuture<Boolean> ask(int space) {
    return Futures.either(
        client.change(token -> new ControlRequest.Promote(token, space, how)),
        _ -> completedFuture(true),
        failure -> Futures.isRefusal(failure, Reason.NOT_FOUND) ? pause() : failedFuture(failure));
  }

  private CompletableFuture<Boolean> pause() {
    var over = new CompletableFuture<Boolean>();
    return client.onLoop(() -> {
      client.network.schedule(POLL_MILLIS, () -> over.complete(true));
      return over;
    });
  }
}
