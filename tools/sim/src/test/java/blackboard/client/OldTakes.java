package blackboard.client;

import blackboard.client.transport.Partitions;
import blackboard.client.typing.CallContent;
import blackboard.client.typing.ResolvedMatch;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.TakeStep;
import java.util.concurrent.CompletableFuture;

/** A keyed take in one partition, as 0.3.0 made it when the key's home did not answer. */
public final class OldTakes {
  private OldTakes() {}

  public static CompletableFuture<Reply> take(AsyncSpace space, String key, Match<?> match) {
    Partitions all = space.open.partitions;
    ResolvedMatch search = space.types().search(match);
    Key session = new CallContent("take").add(search.identity()).add(1).add(0).add(key).finish();
    int at = search.first();
    var first = new Request.Advance(session, 0, TakeStep.CODEC.encode(new TakeStep(at, 77)));
    return space.context.settingOut(() ->
        all.ask(at, first, Reply.Step.class, 0, 5000)
            .thenCompose(step ->
                all.changeAs(
                    session,
                    step.number() + 1,
                    at,
                    id -> new Request.Take(id, search.filter(), 1, 0),
                    Reply.class,
                    all.millis(),
                    5000)));
  }
}
