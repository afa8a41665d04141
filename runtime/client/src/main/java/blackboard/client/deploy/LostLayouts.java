package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Internal;
import blackboard.client.context.ClientContext;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.RevisionWait;
import blackboard.program.Layout;
import blackboard.program.error.ProgramException;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the types, fields and constants of deploys that the control group has lost. Tuples may
 * still hold them, so they must never get another meaning. Each partition keeps all that it has run
 * in the layout of its present revision.
 */
@Internal
public final class LostLayouts {
  private LostLayouts() {}

  /** A revision with all that its partitions know, which is itself unless a loss was accepted. */
  public static CompletableFuture<SpaceSpec> addTo(ClientContext client, SpaceSpec spec) {
    return client
        .map()
        .thenCompose(map ->
            map.version() < ClusterMap.LEAP
                ? completedFuture(spec)
                : client
                    .onLoop(() -> askAll(client, spec))
                    .thenApplyAsync(running -> joined(spec, running), client.background));
  }

  private static CompletableFuture<List<SpaceSpec>> askAll(ClientContext client, SpaceSpec spec) {
    Partitions partitions = client.open(spec).partitions;
    long millis = client.settings.timeoutMillis();
    return partitions
        .onAll(partition -> RevisionWait.running(partitions, partition, millis))
        .exceptionally(failure -> {
          throw new Refused(
              Reason.UNAVAILABLE,
              ("since a loss was accepted, every partition of %s must say which types and fields it"
                      + " holds before any are added: %s")
                  .formatted(spec.name(), Futures.cause(failure).getMessage()));
        });
  }

  private static SpaceSpec joined(SpaceSpec spec, List<SpaceSpec> running) {
    try {
      return running.stream().reduce(spec, Layout::keeping);
    } catch (ProgramException e) {
      throw new Refused(Reason.INVALID, "a lost deploy is in the way: " + e.getMessage());
    }
  }

  /**
   * Saves what was lost, as a revision of the present program, in which it counts as left out.
   * Gives the space's newest revision.
   */
  static CompletableFuture<SpaceSpec> restore(ClientContext client, SpaceSpec present) {
    return addTo(client, present)
        .thenCompose(whole ->
            Arrays.equals(whole.layout(), present.layout())
                ? completedFuture(present)
                : client.jar(present).thenCompose(jar -> save(client, whole, jar)));
  }

  static CompletableFuture<SpaceSpec> save(ClientContext client, SpaceSpec whole, byte[] jar) {
    return client
        .change(token ->
            new ControlRequest.UpgradeSpace(
                token, whole.id(), whole.revision(), jar, whole.layout()))
        .thenCompose(reply -> client.awaitRevision(((ControlReply.Deployed) reply).spec()));
  }
}
