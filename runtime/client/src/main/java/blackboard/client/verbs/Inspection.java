package blackboard.client.verbs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Explanation;
import blackboard.client.InDoubt;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.client.Step;
import blackboard.client.context.CallContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.typing.Decoding;
import blackboard.client.typing.ResolvedMatch;
import blackboard.client.typing.Types;
import blackboard.program.Layout;
import blackboard.program.StackText;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.space.Content;
import blackboard.wire.space.DoubtId;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.TraceEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/** The verbs that look into a space's tasks rather than at its tuples. */
public final class Inspection {
  /** What the largest usual answer takes, as it is encoded and sent. */
  private static final int ANSWER_BYTES = 16 << 20;

  private final OpenSpace open;
  private final Partitions partitions;
  private final long timeoutMillis;
  private final ReplyRoom room;

  public Inspection(CallContext space) {
    this.open = space.open;
    this.partitions = space.open.partitions;
    this.timeoutMillis = space.timeoutMillis;
    this.room = space.room;
  }

  public <T extends Record> CompletableFuture<List<Explanation<T>>> explain(
      Types types, Match<T> match, int most) {
    ResolvedMatch search = types.search(match);
    Types.Binding binding = types.bind(match);
    var listing =
        new Listing<Reply.Explanation>(
            most,
            each -> each.tuple().bytes().length,
            (p, left, last) ->
                last.isEmpty() ? explainAt(p, search, left) : completedFuture(List.of()));
    return open.client
        .onLoop(() ->
            partitions
                .fanOut(
                    search.end() - search.first(),
                    timeoutMillis,
                    () ->
                        Futures.all(
                            search.onEach(p -> explainAt(p, search, 0).thenApply(List::size))))
                .thenCompose(counts -> listing.from(search.first(), counts)))
        .thenApply(listed ->
            listed.stream()
                .map(it -> {
                  var tuple =
                      Decoding.one(binding, match.resultType, it.item().tuple().bytes(), room);
                  return new Explanation<>(
                      tuple.orThrow().getFirst(), it.partition(), it.item().reasons());
                })
                .toList());
  }

  private CompletableFuture<List<Reply.Explanation>> explainAt(
      int partition, ResolvedMatch search, int most) {
    var request = new Request.Explain(search.filter(), most);
    return partitions
        .ask(partition, request, Reply.Explained.class, 0, timeoutMillis)
        .thenApply(Reply.Explained::tuples);
  }

  public CompletableFuture<Parked> parked(Types types, int most) {
    var listing =
        new Listing<Reply.ParkedTask>(
            most,
            task -> task.trigger().bytes().length + task.error().length(),
            (p, left, last) -> parkedAt(p, left, last).thenApply(Reply.ParkedTasks::tasks));
    return open.client.onLoop(() ->
        partitions
            .fanOut(
                partitions.count,
                timeoutMillis,
                () ->
                    partitions.onAll(
                        p -> parkedAt(p, 0, Optional.empty()).thenApply(Reply.ParkedTasks::total)))
            .thenCompose(counts ->
                listing
                    .from(0, counts)
                    .thenApply(listed ->
                        new Parked(
                            Math.max(listed.size(), counts.stream().mapToLong(it -> it).sum()),
                            listed.stream()
                                .map(it -> describe(types, it.partition(), it.item()))
                                .toList()))));
  }

  private CompletableFuture<Reply.ParkedTasks> parkedAt(
      int partition, int most, Optional<Reply.ParkedTask> last) {
    var list =
        new Request.ListParked(
            most,
            last.map(Reply.ParkedTask::type).orElse(0),
            last.map(task -> task.trigger().position()));
    return partitions.ask(partition, list, Reply.ParkedTasks.class, 0, timeoutMillis);
  }

  public CompletableFuture<InDoubt> inDoubt(Types types, int most) {
    var listing =
        new Listing<Reply.Doubt>(
            most,
            it -> it.tuple().bytes().length,
            (partition, left, last) ->
                doubtsAt(partition, last.map(it -> it.id().next()).orElse(DoubtId.FIRST), left)
                    .thenApply(Reply.Doubts::listed));
    return open.client.onLoop(() ->
        partitions
            .fanOut(
                partitions.count,
                timeoutMillis,
                () ->
                    partitions.onAll(
                        p -> doubtsAt(p, DoubtId.FIRST, 0).thenApply(Reply.Doubts::total)))
            .thenCompose(counts ->
                listing
                    .from(0, counts)
                    .thenApply(listed ->
                        new InDoubt(
                            Math.max(listed.size(), counts.stream().mapToLong(it -> it).sum()),
                            listed.stream()
                                .map(it -> describe(types, it.partition(), it.item()))
                                .toList()))));
  }

  private CompletableFuture<Reply.Doubts> doubtsAt(int partition, DoubtId first, int most) {
    return partitions.ask(
        partition, new Request.ListDoubts(first, most), Reply.Doubts.class, 0, timeoutMillis);
  }

  private record Listed<T>(int partition, T item) {}

  /** Gets some of a partition's items that follow the last; none once they have run out. */
  private interface Fetch<T> {
    CompletableFuture<List<T>> apply(int partition, int most, Optional<T> last);
  }

  /** Asks one partition after another, so that no more is fetched than one reply will hold. */
  private final class Listing<T> {
    private final int most;
    private final ToIntFunction<T> size;
    private final Fetch<T> fetch;
    private final List<Listed<T>> listed = new ArrayList<>();
    private long bytes;

    Listing(int most, ToIntFunction<T> size, Fetch<T> fetch) {
      this.most = most;
      this.size = size;
      this.fetch = fetch;
    }

    /** Passes over the partitions, from the first on, whose count is 0. */
    CompletableFuture<List<Listed<T>>> from(int first, List<? extends Number> counts) {
      int next = 0;
      while (next < counts.size() && counts.get(next).longValue() == 0) next++;
      if (next == counts.size() || isFull()) return completedFuture(listed);
      int partition = first + next;
      List<? extends Number> rest = counts.subList(next + 1, counts.size());
      return listAt(partition, Optional.empty())
          .thenCompose(_ -> from(partition + 1, List.copyOf(rest)));
    }

    private CompletableFuture<List<Listed<T>>> listAt(int partition, Optional<T> last) {
      // A partition cannot be told how many bytes to send.
      long askedBytes = listed.isEmpty() ? Math.min(room.mostBytes(), ANSWER_BYTES) : 0;
      room.take(askedBytes);
      return fetch
          .apply(partition, most - listed.size(), last)
          .thenCompose(items -> {
            room.release(askedBytes);
            for (T item : items) {
              if (isFull()) break;
              room.takeForTuples(1, size.applyAsInt(item));
              bytes += size.applyAsInt(item);
              listed.add(new Listed<>(partition, item));
              room.expect(listed.size());
            }
            return items.isEmpty() || isFull()
                ? completedFuture(listed)
                : listAt(partition, Optional.of(items.getLast()));
          });
    }

    private boolean isFull() {
      return listed.size() >= most || (room.isBounded() && bytes >= room.pageBytes());
    }
  }

  private Parked.Task describe(Types types, int partition, Reply.ParkedTask task) {
    var id =
        new Tokens.ParkedTask(partitions.space, partition, task.type(), task.trigger().position());
    String type = types.nameOf(task.type());
    StackText failure = StackText.parse(task.error());
    return new Parked.Task(
        Tokens.write(id, partitions),
        partition,
        task.rule(),
        type,
        recordOf(types, task.type(), task.trigger().bytes()),
        failure.error(),
        failure.stack());
  }

  private InDoubt.Item describe(Types types, int partition, Reply.Doubt doubt) {
    Content.InDoubt it = doubt.tuple();
    return new InDoubt.Item(
        Tokens.write(new Tokens.InDoubt(partitions.space, partition, doubt.id()), partitions),
        partition,
        types.nameOf(it.type()),
        recordOf(types, it.type(), it.bytes()),
        it.ageMillis(),
        it.reachedNobody(),
        Resolving.obstacle(doubt.way()));
  }

  private Record recordOf(Types types, int type, byte[] bytes) {
    if (types.schema.type(type) == null) {
      return new Parked.Unreadable("the program has left this type out");
    }
    var decoded = Decoding.one(types.bind(type), Record.class, bytes, room);
    return decoded.refused().isEmpty()
        ? decoded.tuples().getFirst()
        : new Parked.Unreadable(decoded.error());
  }

  /** The map is read last, so that its layout names every type in the trace. */
  public CompletableFuture<List<List<Step>>> steps() {
    return trace()
        .thenCompose(all ->
            open.client
                .currentMap()
                .thenApply(map -> {
                  Layout layout = layoutIn(map);
                  return all.stream()
                      .map(events -> events.stream().flatMap(it -> Step.of(it, layout)).toList())
                      .toList();
                }));
  }

  private Layout layoutIn(ClusterMap map) {
    return map.space(partitions.space)
        .map(space -> Layout.decode(space.spec().layout()))
        .orElseThrow(() -> new Refused(Reason.NOT_FOUND, "the space was dropped"));
  }

  public CompletableFuture<List<List<TraceEvent>>> trace() {
    return open.client.onLoop(() ->
        open.reads.onSnapshot(
            0,
            partitions.count,
            timeoutMillis,
            version -> partitions.onAll(p -> trace(p, version, 0, new ArrayList<>()))));
  }

  private CompletableFuture<List<TraceEvent>> trace(
      int partition, long version, long from, List<TraceEvent> events) {
    return partitions
        .read(partition, new Request.ScanTrace(version, from), Reply.Traced.class, timeoutMillis)
        .thenCompose(page -> {
          events.addAll(page.events());
          return page.next().isPresent()
              ? trace(partition, version, page.next().getAsLong(), events)
              : completedFuture(events);
        });
  }
}
