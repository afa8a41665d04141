package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.context.ClientContext;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.RevisionWait;
import blackboard.wire.RefusalCode;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Frees a space that refuses its newest revision as {@link RefusalCode#NEEDS_DEPLOY}. The program
 * that it runs is saved again, and a deploy can go on from that with all the usual checks.
 */
final class LostDeploy {
  private static final long ASK_MILLIS = 3000;

  private LostDeploy() {}

  /** Gives the space's newest revision. The caller's jar may be the only copy of the lost one. */
  static CompletableFuture<SpaceSpec> restore(
      ClientContext client, SpaceSpec newest, byte[] callersJar) {
    return client
        .onLoop(() -> stuckAt(client.open(newest).partitions, newest, Deployer.nameOf(callersJar)))
        .thenCompose(running ->
            running.isEmpty()
                ? completedFuture(newest)
                : (Deployer.nameOf(callersJar).equals(running.get().program())
                        ? completedFuture(callersJar)
                        : client.jar(running.get()))
                    .thenCompose(jar -> save(client, newest, jar)));
  }

  private static CompletableFuture<Optional<SpaceSpec>> stuckAt(
      Partitions partitions, SpaceSpec newest, String deploying) {
    return RevisionWait.running(partitions)
        .thenCompose(running -> isStuck(partitions, running, newest, deploying))
        .thenCompose(
            stuck -> stuck ? RevisionWait.forgo(partitions, newest) : completedFuture(newest))
        .handle((running, _) ->
            Optional.ofNullable(running).filter(it -> !it.program().equals(newest.program())));
  }

  private static CompletableFuture<Boolean> isStuck(
      Partitions partitions, SpaceSpec running, SpaceSpec newest, String deploying) {
    if (running.program().equals(newest.program())) return completedFuture(false);
    // Partitions that lack the newest jar would object only once this deploy had brought it.
    if (deploying.equals(newest.program()) && newest.hasLeaptSince(running.revision())) {
      return completedFuture(true);
    }
    return partitions
        .onAll(partition -> refuses(partitions, partition))
        .thenApply(refusals -> refusals.contains(true));
  }

  private static CompletableFuture<Boolean> refuses(Partitions partitions, int partition) {
    return partitions
        .ask(partition, new Request.GetStats(), Reply.Stats.class, 0, ASK_MILLIS)
        .handle((stats, _) -> stats != null && stats.code() == RefusalCode.NEEDS_DEPLOY);
  }

  private static CompletableFuture<SpaceSpec> save(
      ClientContext client, SpaceSpec newest, byte[] jar) {
    return LostLayouts.addTo(client, newest)
        .thenCompose(whole -> client.define(whole, jar))
        .thenCompose(
            schema -> LostLayouts.save(client, newest.withLayout(schema.layout().encode()), jar));
  }
}
