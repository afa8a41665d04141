package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.context.ClientContext;
import blackboard.client.transport.Partitions;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.concurrent.CompletableFuture;

/**
 * Readies a space in tiers for a program without them: new runs are joint, and those that began
 * apart end under the present program.
 *
 * <p>The wait is bounded, since a rollback is also the way out of a run that a faulty program never
 * ends. It is counted in rounds that every partition answers, so that no outage uses it up.
 */
final class JointRuns {
  private static final int MOST_ROUNDS = 30;
  private static final long ROUND_MILLIS = 1000;

  private final Partitions partitions;
  private final int revision;
  private final long timeoutMillis;

  private JointRuns(ClientContext client, SpaceSpec present) {
    partitions = client.open(present).partitions;
    revision = present.revision();
    timeoutMillis = client.settings.timeoutMillis();
  }

  /** Under a program that does not load, no run would end. */
  static CompletableFuture<Boolean> await(ClientContext client, SpaceSpec present) {
    return NodeTrials.loadFailures(client, present)
        .thenCompose(failed ->
            failed.contains(true)
                ? completedFuture(false)
                : client.onLoop(() -> new JointRuns(client, present).await(MOST_ROUNDS)));
  }

  /** Gives whether they have ended. */
  private CompletableFuture<Boolean> await(int roundsLeft) {
    return partitions
        .ask(0, new Request.JoinRuns(revision), Reply.Saved.class, 0, timeoutMillis)
        .thenCompose(lastApart -> ends(lastApart.version()))
        .thenCompose(ended ->
            ended || roundsLeft == 1
                ? completedFuture(ended)
                : rollCall().thenCompose(_ -> await(roundsLeft - 1)));
  }

  private CompletableFuture<Boolean> ends(long run) {
    var latest = new Request.LatestVersion(run, ROUND_MILLIS);
    return partitions
        .ask(0, latest, Reply.Version.class, ROUND_MILLIS, timeoutMillis)
        .thenApply(readable -> readable.version() >= run);
  }

  private CompletableFuture<?> rollCall() {
    return partitions.onAll(
        it -> partitions.ask(it, new Request.GetStats(), Reply.Stats.class, 0, timeoutMillis));
  }
}
