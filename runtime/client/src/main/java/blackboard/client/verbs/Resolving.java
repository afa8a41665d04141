package blackboard.client.verbs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.InDoubt;
import blackboard.client.context.CallContext;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.CallContent;
import blackboard.wire.space.DoubtId;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One call that returns or discards tuples in doubt. On the loop thread. */
public final class Resolving {
  private final CallContext space;
  private final Partitions partitions;
  private final Request.Decision decision;
  private long count;
  private long left;
  private Optional<String> obstacle = Optional.empty();

  public Resolving(CallContext space, boolean discards) {
    this.space = space;
    this.partitions = space.open.partitions;
    this.decision = discards ? Request.Decision.DISCARD : Request.Decision.RETURN;
  }

  static Optional<String> obstacle(Reply.Way way) {
    return switch (way) {
      case IN_PLACE, ELSEWHERE -> Optional.empty();
      case REPLACED -> Optional.of("its row has been written or removed since the take");
      case REFUSED -> Optional.of("the present program does not accept it");
    };
  }

  /** Refused if the tuple cannot go back. */
  public CompletableFuture<InDoubt.Resolved> one(String id) {
    var tuple = Tokens.read(id, Tokens.InDoubt.class, "the id of a tuple in doubt", partitions);
    return resolve(tuple.partition(), tuple.id(), tuple.id())
        .thenApply(_ -> {
          if (obstacle.isPresent()) {
            throw new Refused(
                Reason.INVALID,
                "the tuple cannot go back: "
                    + obstacle.get()
                    + "; write what should be there, and discard it");
          }
          return new InDoubt.Resolved(count, left);
        });
  }

  /** In runs each change waits for one, so it asks only the partitions that have any. */
  public CompletableFuture<InDoubt.Resolved> all() {
    var counting = new Request.ListDoubts(DoubtId.FIRST, 0);
    return partitions
        .onAll(partition ->
            partitions
                .ask(partition, counting, Reply.Doubts.class, 0, space.timeoutMillis)
                .thenCompose(it ->
                    it.total() == 0
                        ? completedFuture(true)
                        : resolve(partition, DoubtId.FIRST, DoubtId.LAST)))
        .thenApply(_ -> new InDoubt.Resolved(count, left));
  }

  private CompletableFuture<Boolean> resolve(int partition, DoubtId first, DoubtId last) {
    return send(partition, first, last, decision)
        .thenCompose(page -> {
          page.stuck().forEach(way -> leave(obstacle(way)));
          return Futures.all(page.moved().stream().map(it -> rehome(partition, it)).toList())
              .thenCompose(_ ->
                  page.next()
                      .map(next -> resolve(partition, next, last))
                      .orElseGet(() -> completedFuture(true)));
        });
  }

  private CompletableFuture<Reply.Resolved> send(
      int partition, DoubtId first, DoubtId last, Request.Decision what) {
    return partitions
        .change(
            partition,
            space.whileWanted(id -> new Request.Resolve(id, first, last, what)),
            Reply.Resolved.class,
            space.timeoutMillis)
        .thenApply(page -> {
          count += page.count();
          return page;
        });
  }

  /**
   * The tuple stays listed until it is stored. That goes under an id which follows from its own, so
   * a call that is repeated after a failure in between stores it once.
   */
  private CompletableFuture<Boolean> rehome(int from, Reply.Moved moved) {
    Key session =
        new CallContent("rehome")
            .add(from)
            .add(moved.id().take())
            .add(moved.id().index())
            .add(moved.tuple())
            .finish();
    return Futures.either(
        partitions.changeAs(
            session,
            1,
            moved.partition(),
            space.whileWanted(id -> new Request.Rehome(id, moved.tuple())),
            Reply.Saved.class,
            partitions.millis(),
            space.timeoutMillis),
        _ -> send(from, moved.id(), moved.id(), Request.Decision.REHOMED).thenApply(_ -> true),
        failure -> {
          if (!Futures.isRefusal(failure, Reason.INVALID)) return failedFuture(failure);
          leave(Optional.ofNullable(Futures.cause(failure).getMessage()));
          return completedFuture(false);
        });
  }

  private void leave(Optional<String> why) {
    left++;
    obstacle = why;
  }
}
