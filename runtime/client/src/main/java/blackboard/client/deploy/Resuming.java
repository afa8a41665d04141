package blackboard.client.deploy;

import blackboard.client.Internal;
import blackboard.client.context.ClientContext;
import blackboard.wire.FormatChange;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Lets a space's paused rules go on together, so that their triggers keep their order. */
@Internal
public final class Resuming {
  private Resuming() {}

  public static CompletableFuture<SpaceSpec> all(ClientContext client, String name) {
    return client
        .currentMap()
        .thenCompose(map -> {
          SpaceSpec spec = ClientContext.specIn(map, name);
          return map.level().has(FormatChange.RESTORED_PAUSES)
              ? revise(client, token -> new ControlRequest.ResumeAll(token, spec.id()))
              : oneByOne(client, spec);
        })
        .thenCompose(client::awaitRevision);
  }

  private static CompletableFuture<SpaceSpec> oneByOne(ClientContext client, SpaceSpec spec) {
    var last = CompletableFuture.completedFuture(spec);
    for (String rule : spec.pauses().rules()) {
      last =
          last.thenCompose(_ ->
              revise(client, token -> new ControlRequest.PauseRule(token, spec.id(), rule, false)));
    }
    return last;
  }

  private static CompletableFuture<SpaceSpec> revise(
      ClientContext client, LongFunction<ControlRequest.Change> change) {
    return client.change(change).thenApply(reply -> ((ControlReply.Deployed) reply).spec());
  }
}
