package blackboard.client.idempotency;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.Match;
import blackboard.client.transport.Futures;
import blackboard.client.typing.TableKey;
import blackboard.client.typing.Types;
import blackboard.client.typing.Typing;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * A removal under an idempotency key. After a deploy, its template may name another key or none.
 */
public record IdempotentRemoval(IdempotentCall call, Match<?> key, long row) {
  public CompletableFuture<Long> make(Typing typing) {
    return Futures.either(
        typing.typed(types -> completedFuture(Map.entry(types, TableKey.of(types, key)))),
        place -> make(place.getKey(), place.getValue(), typing),
        failure -> call.repeatIfRefused(failure, forms(), this::send));
  }

  /** A key that an older constructor has made must not become that of the call's first use. */
  private CompletableFuture<Long> make(Types types, TableKey place, Typing typing) {
    int last =
        place.search().isConstructed()
            ? call.space().lastFor(types.spec.revision())
            : Request.Write.UNFENCED;
    return call.space()
        .readAgainIfPassed(
            last, call.upTo(last).run(types, place, forms(), this::send), _ -> make(typing));
  }

  private IdempotentCall.Forms<TableKey> forms() {
    return new IdempotentCall.Forms<>(
        it -> new Replay.Content("remove").add(it.search().identity()).add(row),
        it -> OptionalInt.of(it.search().first()),
        _ -> 0,
        it -> List.of(new Trace(it.search().first(), 1)),
        List.of(program -> TableKey.of(program, key)));
  }

  private CompletableFuture<Long> send(Replay replay, TableKey place) {
    long millis = replay.left(call.space().timeoutMillis);
    return replay
        .change(
            1,
            place.search().first(),
            call.space().whileWanted(place.removal(row)::apply),
            Reply.Saved.class,
            millis)
        .thenApply(Reply.Saved::version);
  }
}
