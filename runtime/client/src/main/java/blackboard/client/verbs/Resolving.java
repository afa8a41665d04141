package blackboard.client.verbs;

import static java.util.Comparator.comparing;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.InDoubt;
import blackboard.client.context.CallContext;
import blackboard.client.context.FreshRun;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.CallParts;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.CallContent;
import blackboard.wire.space.DoubtId;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One call that returns or discards tuples in doubt. On the loop thread. */
public final class Resolving {
  private static final String CANNOT_GO_BACK = "the tuple cannot go back: ";
  private static final String WRITE_IT = "; write what should be there, and discard it";
  private static final Comparator<DoubtId> ID_ORDER =
      Comparator.comparingLong(DoubtId::take).thenComparingLong(DoubtId::index);

  private final CallContext space;
  private final FreshRun freshRun;
  private final Partitions partitions;
  private final Request.Decision decision;
  private final CallParts parts;
  private long count;
  private Optional<String> obstacle = Optional.empty();

  /** By partition, the pages with tuples that have stayed listed, in their order. */
  private final Map<Integer, List<Leftover>> leftovers = new TreeMap<>();

  private record Leftover(DoubtId first, DoubtId last, long count) {}

  public Resolving(CallContext space, boolean discards) {
    this.space = space;
    this.parts = new CallParts(space.open.client.network);
    this.freshRun = new FreshRun(space);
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
    return parts.outcome(
        beforeReturn(replies -> replies.one(tuple.partition(), tuple.id()))
            .thenCompose(_ ->
                resolve(tuple.partition(), tuple.id(), tuple.id())
                    .exceptionallyCompose(failure ->
                        failedFuture(
                            Futures.isRefusal(failure, Reason.INVALID)
                                ? cannotGoBack(String.valueOf(Futures.cause(failure).getMessage()))
                                : failure)))
            .thenApply(_ -> {
              if (obstacle.isPresent()) throw cannotGoBack(obstacle.get());
              return result();
            }));
  }

  private static Refused cannotGoBack(String why) {
    return new Refused(Reason.INVALID, CANNOT_GO_BACK + why);
  }

  /** Whether a return by id was refused since its tuple cannot go back. */
  public static boolean isObstacle(Throwable failure) {
    return Futures.cause(failure) instanceof Refused it
        && it.getMessage().startsWith(CANNOT_GO_BACK);
  }

  /** In runs each change waits for one, so it asks only the partitions that have any. */
  public CompletableFuture<InDoubt.Resolved> all() {
    var counting = new Request.ListDoubts(DoubtId.FIRST, 0);
    return parts.outcome(
        partitions
            .onAll(partition ->
                partitions
                    .ask(partition, counting, Reply.Doubts.class, 0, space.timeoutMillis)
                    .thenCompose(it ->
                        it.total() == 0
                            ? completedFuture(true)
                            : beforeReturn(replies -> replies.from(partition, DoubtId.FIRST))
                                .thenCompose(_ -> resolve(partition, DoubtId.FIRST, DoubtId.LAST))))
            .thenCompose(_ -> revisitIfPast(0))
            .thenApply(_ -> result()));
  }

  /** A return is made before a run's writes enter, so those that are confirmed must have run. */
  private CompletableFuture<Boolean> beforeReturn(
      Function<Disowning, CompletableFuture<Boolean>> disown) {
    return decision == Request.Decision.RETURN
        ? freshRun.await().thenCompose(_ -> disown.apply(new Disowning(space, parts)))
        : completedFuture(true);
  }

  /**
   * The tuples of a merged row go back newest first, so a page may have had to wait for a later
   * one. Such pages are tried again from the last, for as long as that returns any.
   */
  private CompletableFuture<Boolean> revisitIfPast(long countBefore) {
    if (count == countBefore || leftovers.isEmpty()) return completedFuture(true);
    long countNow = count;
    var pages = new TreeMap<>(leftovers);
    leftovers.clear();
    List<CompletableFuture<Boolean>> visits = new ArrayList<>();
    pages.forEach((partition, left) -> {
      left.sort(comparing(Leftover::first, ID_ORDER).reversed());
      CompletableFuture<Boolean> visit = completedFuture(true);
      for (Leftover page : left) {
        visit = visit.thenCompose(_ -> resolve(partition, page.first, page.last));
      }
      visits.add(visit);
    });
    return Futures.all(visits).thenCompose(_ -> revisitIfPast(countNow));
  }

  private InDoubt.Resolved result() {
    return new InDoubt.Resolved(
        count, leftovers.values().stream().flatMap(List::stream).mapToLong(Leftover::count).sum());
  }

  private CompletableFuture<Boolean> resolve(int partition, DoubtId first, DoubtId last) {
    return send(partition, first, last, decision)
        .thenCompose(page -> {
          page.stuck().forEach(way -> obstacle = obstacle(way).map(it -> it + WRITE_IT));
          return Futures.all(page.moved().stream().map(it -> rehome(partition, it)).toList())
              .thenCompose(stored -> {
                int left = page.stuck().size() + Collections.frequency(stored, false);
                if (left > 0) {
                  DoubtId end = page.next().map(DoubtId::previous).orElse(last);
                  leftovers
                      .computeIfAbsent(partition, _ -> new ArrayList<>())
                      .add(new Leftover(first, end, left));
                }
                return page.next()
                    .map(next -> resolve(partition, next, last))
                    .orElseGet(() -> completedFuture(true));
              });
        });
  }

  private CompletableFuture<Reply.Resolved> send(
      int partition, DoubtId first, DoubtId last, Request.Decision what) {
    return parts
        .send(
            () ->
                partitions.change(
                    partition,
                    space.whileWanted(id -> new Request.Resolve(id, first, last, what)),
                    Reply.Resolved.class,
                    space.timeoutMillis),
            page -> page.count() > 0)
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
    Key session = sessionOfMove(from, moved.id(), moved.tuple());
    return Futures.either(
        parts.send(
            () ->
                partitions.changeAs(
                    session,
                    1,
                    moved.partition(),
                    space.whileWanted(id -> new Request.Rehome(id, moved.tuple())),
                    Reply.Saved.class,
                    partitions.millis(),
                    space.timeoutMillis),
            _ -> true),
        _ -> send(from, moved.id(), moved.id(), Request.Decision.REHOMED).thenApply(_ -> true),
        failure -> {
          if (!Futures.isRefusal(failure, Reason.INVALID)) return failedFuture(failure);
          obstacle = Optional.ofNullable(Futures.cause(failure).getMessage());
          return completedFuture(false);
        });
  }

  /** The session under which a listed tuple is stored at its new key. */
  public static Key sessionOfMove(int from, DoubtId id, Tuple tuple) {
    return new CallContent("rehome").add(from).add(id.take()).add(id.index()).add(tuple).finish();
  }
}
