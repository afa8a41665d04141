package blackboard.client.transport;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.program.Layout;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.Placement;
import blackboard.wire.memory.Account;
import blackboard.wire.space.Key;
import blackboard.wire.space.PartitionTable;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Timings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Single calls to the partitions of one space, and this client's session with them. */
public final class Partitions {
  private static final Codec<Request> REQUESTS = Codec.of(Request.class);
  private static final Codec<Reply> REPLIES = Codec.of(Reply.class);

  /**
   * Long enough for a new client to connect to a thousand nodes, or a busy follower to catch up.
   */
  private static final long TELL_MILLIS = 10_000;

  private static final long ROUND_PAUSE_MILLIS = 100;

  public final Network network;
  public final RandomGenerator random;
  public final int space;
  public final int count;
  public final WriteGate gate = new WriteGate(this);
  private final RetryBudget retries = new RetryBudget();
  private final PartitionTable table;
  private final Router router;
  private final MapCache directory;
  private final Key session;
  private final Key orderedSession;
  private final CallCoalescer convoy;
  private final OpenReads openReads;
  private final boolean isForWriters;

  /** The sequence numbers of changes that have not ended, by partition. */
  private final Map<Integer, TreeSet<Long>> unsettled = new HashMap<>();

  /** The same for the changes that are made in order. */
  private final Map<Integer, TreeSet<Long>> unsettledInOrder = new HashMap<>();

  /** The takes that each partition has yet to answer; an entry stays while its leader is pinged. */
  private final Map<Integer, Integer> openTakes = new HashMap<>();

  private long lastSequence;
  private volatile int enteredRevision;

  public Partitions(
      Network network,
      RandomGenerator random,
      Router router,
      MapCache directory,
      Account readsMemory,
      SpaceSpec spec,
      boolean isForWriters) {
    this.isForWriters = isForWriters;
    openReads = new OpenReads(network, readsMemory);
    this.network = network;
    this.random = random;
    this.router = router;
    this.directory = directory;
    this.convoy =
        new CallCoalescer(
            network, () -> directory.known().map(map -> map.members().size()).orElse(1));
    this.space = spec.id();
    this.count = spec.partitions();
    this.table = Layout.tableOf(spec);
    this.session = new Key(random.nextLong(), random.nextLong());
    this.orderedSession = new Key(session.high(), ~session.low());
  }

  /**
   * The partition that keeps what is decided about a session. A space that was made with tiers
   * spares the later ones, and the coordinator.
   */
  public int home(Key shared) {
    if (table.tiers() == 1 || table.inPlace()) {
      return Math.floorMod(shared.low(), count);
    }
    return table.size(0) == 1 ? 0 : 1 + Math.floorMod(shared.low(), table.size(0) - 1);
  }

  public long cluster() {
    return directory.known().orElseThrow().cluster();
  }

  public long millis() {
    return Math.floorDiv(network.nanos(), 1_000_000);
  }

  public CompletableFuture<Boolean> pause(long millis) {
    var over = new CompletableFuture<Boolean>();
    network.schedule(millis, () -> over.complete(true));
    return over;
  }

  public <T> CompletableFuture<List<T>> onAll(IntFunction<CompletableFuture<T>> call) {
    return Futures.all(IntStream.range(0, count).mapToObj(call).toList());
  }

  /**
   * Starts reads at many leaders once there is memory for them, or fails as {@code BUSY}. They must
   * be sent at once, since each is charged as it is sent.
   */
  public <T> CompletableFuture<T> fanOut(
      int calls, long timeoutMillis, Supplier<CompletableFuture<T>> reads) {
    return calls == 1 ? reads.get() : openReads.inTurn(0, timeoutMillis, reads);
  }

  /** The same for reads of a snapshot, ahead of searches that have not begun. */
  public <T> CompletableFuture<T> fanOutFirst(
      long timeoutMillis, Supplier<CompletableFuture<T>> reads) {
    return openReads.beforeOthers(timeoutMillis, reads);
  }

  /**
   * As {@link #fanOut}, for a step that such reads follow at once. Their memory is set aside until
   * then.
   */
  public <T> CompletableFuture<T> beforeFanOut(
      int calls, long requestBytes, long timeoutMillis, Supplier<CompletableFuture<T>> step) {
    return calls == 1
        ? step.get()
        : openReads.prepare(OpenReads.bytesOf(calls, requestBytes), timeoutMillis, step);
  }

  /** As {@link #fanOut}, for changes, which are charged together until the last has ended. */
  public <T> CompletableFuture<T> fanOutChanges(
      int calls, long requestBytes, long timeoutMillis, Supplier<CompletableFuture<T>> changes) {
    return calls == 1
        ? changes.get()
        : openReads.inTurn(OpenReads.bytesOf(calls, requestBytes), timeoutMillis, changes);
  }

  /** Whether there is memory for so many more reads that wait at their leaders. */
  public boolean mayWaitAt(int partitions) {
    return openReads.mayWait(partitions);
  }

  /** Asks the leader, which may take {@code waitMillis} on top of the timeout. */
  public <R extends Reply> CompletableFuture<R> ask(
      int partition, Request request, Class<R> reply, long waitMillis, long timeoutMillis) {
    return send(partition, new Router.Leader(), request, waitMillis, waitMillis + timeoutMillis)
        .thenApply(reply::cast);
  }

  public <R extends Reply> CompletableFuture<R> read(
      int partition, Request.Read request, Class<R> reply, long timeoutMillis) {
    return readAt(null, partition, request, reply, timeoutMillis);
  }

  /** The same, at the replica of some earlier reads if possible. */
  public <R extends Reply> CompletableFuture<R> readAt(
      Router.@Nullable SameReplica same,
      int partition,
      Request.Read request,
      Class<R> reply,
      long timeoutMillis) {
    CompletableFuture<Reply> trip =
        send(partition, same == null ? new Router.AnyReplica() : same, request, 0, timeoutMillis);
    CompletableFuture<R> read = trip.thenApply(reply::cast);
    // A read that is cancelled is not sent again.
    var _ = read.whenComplete((_, _) -> trip.cancel(false));
    return read;
  }

  /** Holds a call open at the leader. Each copy is made anew, given the age of the first. */
  public CompletableFuture<Reply> subscribe(
      int partition, LongFunction<Request> request, long leaseMillis, long timeoutMillis) {
    return router.send(
        new Router.Errand<>(
            new Group(space, partition),
            new Router.Leader(),
            age -> REQUESTS.encode(request.apply(age)),
            REPLIES,
            Partitions::judge,
            Optional.empty(),
            leaseMillis),
        leaseMillis + timeoutMillis);
  }

  /** Whether a partition's leader is known, and has not fallen silent. */
  public boolean hearsLeader(int partition) {
    return router.hearsLeader(new Group(space, partition));
  }

  /** Hands over what is pushed to a listener, until it is set to null. */
  public void listen(long listener, @Nullable Consumer<byte[]> heard) {
    router.listen(listener, heard);
  }

  /** Tells every replica, and succeeds once one has agreed. */
  public CompletableFuture<Reply> tellReplicas(
      int partition, Request.Read request, long timeoutMillis) {
    List<Integer> holders =
        directory
            .known()
            .flatMap(map -> map.placement(new Group(space, partition)))
            .map(Placement::holders)
            .orElse(List.of());
    for (int node : holders) {
      var _ =
          send(
              partition,
              new Router.ReplicaAt(node),
              request,
              0,
              Math.min(timeoutMillis, TELL_MILLIS));
    }
    return read(partition, request, Reply.class, timeoutMillis);
  }

  private CompletableFuture<Reply> send(
      int partition, Router.Target target, Request request, long waitMillis, long timeoutMillis) {
    byte[] body = REQUESTS.encode(request);
    var group = new Group(space, partition);
    CompletableFuture<Reply> read =
        router.send(
            new Router.Errand<>(
                group,
                target,
                _ -> body,
                REPLIES,
                reply -> judgeRead(request, reply),
                Optional.empty(),
                waitMillis),
            timeoutMillis);
    openReads.add(read, request, body.length, waitMillis > 0);
    return read;
  }

  /** Makes a change under this client's session. */
  public <R extends Reply> CompletableFuture<R> change(
      int partition,
      Function<RequestId, Request.Change> change,
      Class<R> reply,
      long timeoutMillis) {
    return change(partition, new Router.Leader(), change, timeoutMillis).thenApply(reply::cast);
  }

  public CompletableFuture<Reply> change(
      int partition,
      Router.Leader target,
      Function<RequestId, Request.Change> change,
      long timeoutMillis) {
    long sequence = ++lastSequence;
    TreeSet<Long> open = unsettled.computeIfAbsent(partition, _ -> new TreeSet<>());
    open.add(sequence);
    return sendChange(
            partition,
            target,
            age -> id(session, sequence, open.first(), age),
            change,
            timeoutMillis)
        .whenComplete((_, _) -> open.remove(sequence));
  }

  /**
   * The same, but it is sent until it is answered. The function is told whether the id may have
   * been forgotten by now, since a copy gives only the age of the present round of attempts.
   */
  public CompletableFuture<Reply> changeUntilAnswered(
      int partition, BiFunction<RequestId, Boolean, Request.Change> change) {
    return untilAnswered(partition, ++lastSequence, change);
  }

  private CompletableFuture<Reply> untilAnswered(
      int partition, long sequence, BiFunction<RequestId, Boolean, Request.Change> change) {
    TreeSet<Long> open = unsettled.computeIfAbsent(partition, _ -> new TreeSet<>());
    open.add(sequence);
    var result = new CompletableFuture<Reply>();
    new Object() {
      void send(boolean isOld) {
        Futures.when(
            sendChange(
                partition,
                age -> id(session, sequence, open.first(), age),
                id -> change.apply(id, isOld),
                Timings.RETRY_CHANGE_MILLIS),
            result::complete,
            failure -> {
              if (Futures.cause(failure) instanceof BlackboardException it
                  && (it.reason() == Reason.UNAVAILABLE || it.reason() == Reason.BUSY)) {
                network.schedule(ROUND_PAUSE_MILLIS, () -> send(true));
              } else {
                result.completeExceptionally(failure);
              }
            });
      }
    }.send(false);
    return result.whenComplete((_, _) -> open.remove(sequence));
  }

  /**
   * Makes a change that says that the client is done with all such changes to the partition before
   * the oldest one under way. So one of those that ended as unknown cannot apply after it.
   */
  public CompletableFuture<Reply.Saved> changeInOrder(
      int partition, Function<RequestId, Request.Change> change, long timeoutMillis) {
    long sequence = ++lastSequence;
    TreeSet<Long> open = unsettledInOrder.computeIfAbsent(partition, _ -> new TreeSet<>());
    long doneBelow = open.isEmpty() ? sequence : open.first();
    CompletableFuture<Reply> sent =
        sendChange(
            partition, age -> id(orderedSession, sequence, doneBelow, age), change, timeoutMillis);
    open.add(sequence);
    return sent.whenComplete((_, _) -> open.remove(sequence)).thenApply(Reply.Saved.class::cast);
  }

  /** Makes a change under a session that any client may replay, so none of its replies can go. */
  public <R extends Reply> CompletableFuture<R> changeAs(
      Key shared,
      long sequence,
      int partition,
      Function<RequestId, Request.Change> change,
      Class<R> reply,
      long begunMillis,
      long timeoutMillis) {
    return changeAs(
            shared, sequence, partition, new Router.Leader(), change, begunMillis, timeoutMillis)
        .thenApply(reply::cast);
  }

  public CompletableFuture<Reply> changeAs(
      Key shared,
      long sequence,
      int partition,
      Router.Leader target,
      Function<RequestId, Request.Change> change,
      long begunMillis,
      long timeoutMillis) {
    LongFunction<RequestId> id = _ -> id(shared, sequence, 0, millis() - begunMillis);
    return convoy.send(() -> sendChange(partition, target, id, change, timeoutMillis));
  }

  /** Pings the leader until a take ends, since it consumes nothing for a client that is silent. */
  public <R> CompletableFuture<R> attend(int partition, CompletableFuture<R> take) {
    if (!openTakes.containsKey(partition)) pingLater(partition);
    openTakes.merge(partition, 1, Integer::sum);
    var _ = take.whenComplete((_, _) -> openTakes.merge(partition, -1, Integer::sum));
    return take;
  }

  private void pingLater(int partition) {
    network.schedule(
        Timings.SIGN_OF_LIFE_MILLIS,
        () -> {
          if (openTakes.remove(partition, 0)) return;
          router.ping(new Group(space, partition), Timings.SILENT_TAKER_MILLIS);
          pingLater(partition);
        });
  }

  /** Stops a take that is under way, unless it is too late. Its own reply tells which. */
  public CompletableFuture<Reply> withdraw(int partition, RequestId take, long timeoutMillis) {
    return sendChange(
        partition,
        age -> id(take.session(), take.sequence(), take.doneBelow(), take.ageMillis() + age),
        Request.Withdraw::new,
        timeoutMillis);
  }

  /** The reply to a take of this session that has only just ended as unknown. */
  public CompletableFuture<Reply> learnOutcome(int partition, RequestId take) {
    return untilAnswered(partition, take.sequence(), (id, _) -> new Request.Withdraw(id));
  }

  /**
   * For a change of this session that has only just ended: its partition keeps the reply until
   * {@code over} is completed, or for as long as it keeps any.
   */
  public KeptReply keepReply(int partition, RequestId change) {
    TreeSet<Long> open = unsettled.computeIfAbsent(partition, _ -> new TreeSet<>());
    open.add(change.sequence());
    CompletableFuture<Boolean> over = pause(Timings.KEEP_LAPSED_TAKE_MILLIS);
    var _ = over.thenRunAsync(() -> open.remove(change.sequence()), network);
    return new KeptReply(change.sequence(), over);
  }

  public record KeptReply(long sequence, CompletableFuture<Boolean> over) {}

  /** How long a change is retried. */
  public static long patience(long timeoutMillis) {
    return Math.min(timeoutMillis, Timings.RETRY_CHANGE_MILLIS);
  }

  private RequestId id(Key of, long sequence, long doneBelow, long ageMillis) {

    return new RequestId(
        of, sequence, doneBelow, ageMillis, Optional.empty(), savedRevision(), isForWriters);
  }

  /** The newest revision in this client's map, or 0. */
  public int savedRevision() {
    return directory
        .known()
        .flatMap(map -> map.space(space))
        .map(it -> it.spec().revision())
        .orElse(0);
  }

  private CompletableFuture<Reply> sendChange(
      int partition,
      LongFunction<RequestId> id,
      Function<RequestId, Request.Change> change,
      long timeoutMillis) {
    return sendChange(partition, new Router.Leader(), id, change, timeoutMillis);
  }

  private CompletableFuture<Reply> sendChange(
      int partition,
      Router.Leader target,
      LongFunction<RequestId> id,
      Function<RequestId, Request.Change> change,
      long timeoutMillis) {
    var group = new Group(space, partition);
    Expiry expiry = router.expiry(group, patience(timeoutMillis));
    var copies = new DatedChange(expiry, change);
    return router.send(
        new Router.Errand<>(
            group,
            target,
            age -> REQUESTS.encode(copies.nextCopy(id.apply(age))),
            REPLIES,
            reply ->
                copies.mayGoOnAfter(reply)
                    ? Optional.of(Router.Setback.REDATE)
                    : judgeChange(partition, reply),
            Optional.of(copies),
            0),
        patience(timeoutMillis));
  }

  private Optional<Router.Setback> judgeRead(Request request, Reply reply) {
    noteRevision(reply);
    if (mayHideTuples(request, reply)) {
      String why =
          "after an accepted loss, the space still runs revision %d; see cluster status"
              .formatted(reply.revision());
      return judge(new Reply.Refused(Reply.Why.NOT_YET, why));
    }
    return judge(reply);
  }

  /**
   * A leader that has yet to hear of an accepted loss may run a lost program, whose keys no deploy
   * has compared with this client's. A read names no revision, so only the client can notice.
   */
  private boolean mayHideTuples(Request request, Reply reply) {
    boolean couldMiss =
        reply instanceof Reply.Version
            || (request instanceof Request.Peek
                && reply instanceof Reply.Page page
                && page.found().isEmpty());
    return couldMiss && reply.revision() > 0 && SpaceSpec.isLeap(reply.revision(), savedRevision());
  }

  private void noteRevision(Reply reply) {
    if (reply.revision() > enteredRevision) enteredRevision = reply.revision();
  }

  /** Whether some partition is known to refuse changes with this last revision. */
  public boolean hasPassed(int lastRevision) {
    return lastRevision != Request.Write.UNFENCED && enteredRevision > lastRevision;
  }

  /** The newest revision that a partition has said it runs. Any thread may ask. */
  public int enteredRevision() {
    return enteredRevision;
  }

  private Optional<Router.Setback> judgeChange(int partition, Reply reply) {
    noteRevision(reply);
    if (reply instanceof Reply.Saved saved) {
      retries.restore(partition);
      if (saved.isBehind()) gate.noteBehind(partition);
    } else if (reply instanceof Reply.Refused refused && refused.retryMillis() > 0) {
      gate.noteBehind(partition);
      long millis = retries.delayMillis(partition, refused.retryMillis(), millis());
      return Optional.of(
          new Router.Setback(Reason.BUSY, refused.message(), Router.Remedy.WAIT, millis));
    }
    if (reply instanceof Reply.Passed(int last, int present)) {
      String why = "the write was for revision %d, and the space is at %d".formatted(last, present);
      return judge(new Reply.Refused(Reply.Why.INVALID, why));
    }
    return reply instanceof Reply.Redate ? Optional.of(Router.Setback.REDATE) : judge(reply);
  }

  private static Optional<Router.Setback> judge(Reply reply) {
    if (!(reply instanceof Reply.Refused(Reply.Why why, String message, var _)))
      return Optional.empty();
    return Optional.of(
        switch (why) {
          case INVALID -> new Router.Setback(Reason.INVALID, message, Router.Remedy.NONE_EVER);
          case CONFLICT -> new Router.Setback(Reason.INVALID, message, Router.Remedy.NONE);
          case BUSY -> new Router.Setback(Reason.BUSY, message, Router.Remedy.WAIT);
          case FULL -> new Router.Setback(Reason.FULL, message, Router.Remedy.NONE);
          case NOT_YET -> new Router.Setback(Reason.UNAVAILABLE, message, Router.Remedy.WAIT);
          case DROPPED -> new Router.Setback(Reason.EXPIRED, message, Router.Remedy.ELSEWHERE);
          case UNAVAILABLE -> new Router.Setback(Reason.UNAVAILABLE, message, Router.Remedy.WAIT);
          case EXPIRED -> new Router.Setback(Reason.EXPIRED, message, Router.Remedy.NONE_EVER);
        });
  }
}
