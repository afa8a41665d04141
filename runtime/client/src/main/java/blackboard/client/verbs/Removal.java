package blackboard.client.verbs;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.context.CallContext;
import blackboard.client.context.TableKey;
import blackboard.client.typing.Types;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A removal without an idempotency key. If a constructor of the program has made its key, it counts
 * only at that revision, and a later one makes the key again before the next write may go.
 */
public record Removal(CallContext space, Match<?> template, long row, TableKey key) {
  /** Runs the program's code. */
  public static Removal of(CallContext space, Types types, Match<?> template, long row) {
    return new Removal(space, template, row, TableKey.of(types, template));
  }

  public int partition() {
    return key.search().first();
  }

  /** Its key, unless a deploy could make that anew. */
  public Optional<Key> fixedKey() {
    return key.search().isConstructed() ? Optional.empty() : key.search().filter().key();
  }

  /** On the loop thread, in its turn at its partition. */
  public CompletableFuture<Reply.Saved> send(long timeoutMillis) {
    int last = key.lastRevision(space);
    if (last == Request.Write.UNFENCED) return send(key.removal(row)::apply, timeoutMillis);
    return space
        .readAgainIfPassed(last, send(key.removalUpTo(row, last), timeoutMillis), this::sendAgain)
        .whenCompleteAsync((_, _) -> {}, space.open.client.network);
  }

  private CompletableFuture<Reply.Saved> sendAgain(CallContext rest) {
    Removal again = of(rest, rest.types(), template, row);
    if (again.partition() != partition()) throw outdated();
    return space.open.client.onLoop(() -> again.send(rest.timeoutMillis));
  }

  private CompletableFuture<Reply.Saved> send(
      Function<RequestId, Request.Change> change, long timeoutMillis) {
    return space.open.partitions.changeInOrder(
        partition(), space.whileWanted(change), timeoutMillis);
  }

  private Refused outdated() {
    return new Refused(
        Reason.INVALID,
        "a deploy has changed how the key of %s is made; nothing was removed, so call again"
            .formatted(template.typeName));
  }
}
