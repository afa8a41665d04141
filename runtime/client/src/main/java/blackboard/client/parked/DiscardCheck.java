package blackboard.client.parked;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.context.CallContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.context.Typing;
import blackboard.client.transport.Futures;
import blackboard.client.typing.Types;
import blackboard.program.Discards;
import blackboard.program.Schema;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Judges a discard by the deployed program before any of it is sent. Each leader refuses for
 * itself, but that could leave a call half made, and a leader of 0.5.0 refuses nothing. On the loop
 * thread.
 *
 * @param own the caller's types, which may be of any revision
 */
record DiscardCheck(CallContext space, Types own) {
  /** The deployed program, no older than what any of these partitions runs. */
  CompletableFuture<Types> deployedAt(IntStream partitions) {
    return Futures.all(partitions.mapToObj(this::revisionAt).toList())
        .thenCompose(revisions -> deployed(Collections.max(revisions)))
        .thenApplyAsync(types -> types, space.open.partitions.network);
  }

  /** Fails unless tasks of all these types may be discarded. */
  CompletableFuture<?> requireAll(Set<Integer> types, Schema deployed) {
    return Futures.all(types.stream().map(type -> require(deployed, type)).toList());
  }

  private CompletableFuture<Integer> revisionAt(int partition) {
    return space
        .open
        .partitions
        .ask(partition, new Request.GetStats(), Reply.Stats.class, 0, space.timeoutMillis)
        .thenApply(Reply.Stats::revision);
  }

  /** The caller's own copy stands in for a program that this process cannot load. */
  private CompletableFuture<Types> deployed(int revision) {
    OpenSpace open = space.open;
    return open.downloaded
        .at(own.spec)
        .thenCompose(_ -> new Typing(open, open.downloaded).atLeast(revision))
        .exceptionallyCompose(failure ->
            Futures.isRefusal(failure, Reason.INVALID) && own.spec.revision() >= revision
                ? completedFuture(own)
                : failedFuture(failure));
  }

  private CompletableFuture<Boolean> require(Schema deployed, int type) {
    if (type < 0 || type >= deployed.layout().types().size()) {
      throw new Refused(Reason.INVALID, "the space has no tuple type " + type);
    }
    CompletableFuture<Optional<String>> verdict =
        deployed.type(type) != null
            ? completedFuture(Discards.objection(deployed, type))
            : space.open.past.objectionToDiscard(type, space.timeoutMillis);
    return verdict.thenApply(objection -> {
      objection.ifPresent(why -> {
        throw new Refused(Reason.INVALID, why);
      });
      return true;
    });
  }
}
