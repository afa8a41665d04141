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

  /** A standby that begins anew has no space for a moment. */
  private static final long ABSENCE_MILLIS = 5000;

  private final ClientContext client;
  private final String name;
  private final Promotion how;
  private final long endNanos;
  private long absentMillis;

  private Promoter(ClientContext client, String name, Promotion how, long patienceMillis) {
    this.client = client;
    this.name = name;
    this.how = how;
    endNanos = client.network.nanos() + patienceMillis * 1_000_000;
  }

  /** It may be repeated, so it also succeeds for a space that serves already. */
  public static CompletableFuture<SpaceSpec> promote(
      ClientContext client, String name, Promotion how, long patienceMillis) {
    return new Promoter(client, name, how, patienceMillis).look();
  }

  private CompletableFuture<SpaceSpec> look() {
    return client.currentMap().thenCompose(this::goOnFrom);
  }

  private CompletableFuture<SpaceSpec> goOnFrom(ClusterMap map) {
    Optional<ClusterMap.Space> whole = map.space(name);
    if (whole.isPresent()) return client.awaitSwitch(whole.get().spec());
    Optional<ClusterMap.Space> hidden =
        map.spaces().stream().filter(it -> it.spec().finalName().equals(name)).findAny();
    absentMillis = hidden.isPresent() ? 0 : absentMillis + POLL_MILLIS;
    if (absentMillis > ABSENCE_MILLIS) {
      throw new Refused(
          Reason.NOT_FOUND,
          "no standby of %s is running; use 'blackboard restore' on its target".formatted(name));
    }
    if (client.network.nanos() - endNanos > 0) {
      throw new Unknown(
          Reason.UNAVAILABLE,
          "%s is not promoted yet, and will be as soon as its standby can; see what that says. If its target is lost, promote with --force"
              .formatted(name));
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
