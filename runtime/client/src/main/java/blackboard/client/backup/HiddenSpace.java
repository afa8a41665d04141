package blackboard.client.backup;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.context.OpenSpace;
import blackboard.wire.control.SkippedVersions;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.concurrent.CompletableFuture;

/** Checks a space that is being restored, which no operator can look into. */
public final class HiddenSpace {
  private HiddenSpace() {}

  /**
   * Is refused as expired if a loss was accepted, since the space may then lack parts that it has
   * confirmed. A partition that has gone back answers only once it has skipped versions.
   */
  public static CompletableFuture<Boolean> requireIntact(OpenSpace space, long firstVersion) {
    long millis = space.client.settings.timeoutMillis();
    return space
        .client
        .onLoop(() ->
            space.partitions.onAll(it ->
                space.partitions.ask(it, new Request.GetStats(), Reply.Stats.class, 0, millis)))
        .thenApply(all -> {
          if (all.stream()
              .anyMatch(
                  it -> SkippedVersions.anyBetween(firstVersion, it.version(), firstVersion))) {
            throw new Refused(
                Reason.EXPIRED, "a loss was accepted in the space that was being restored");
          }
          return true;
        });
  }
}
