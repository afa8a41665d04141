package blackboard.client.takes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Completion;
import blackboard.client.context.CallContext;
import blackboard.client.idempotency.Replay;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.CallContent;
import blackboard.client.typing.Types;
import blackboard.client.typing.WriteBatch;
import blackboard.client.writes.Writes;
import blackboard.wire.Envelope;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Key;
import blackboard.wire.space.Lease;
import blackboard.wire.space.PartitionTable;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call that completes or renews some leases, cut into requests for their partitions. The cut
 * depends only on the call, so a repeat by any client makes the same requests.
 */
public final class Settling {
  private static final int PIECE_LEASES = 10_000;

  private static final class Piece {
    final int partition;
    final List<String> names = new ArrayList<>();
    final List<Request.Completion> completions = new ArrayList<>();
    final CallContent content = new CallContent("complete");
    long bytes;
    int items;
    private @Nullable Key session;

    Piece(int partition) {
      this.partition = partition;
    }

    /** Once all its completions have been added. */
    Key session() {
      if (session == null) session = content.finish();
      return session;
    }

    Stream<String> completedBy(Reply reply) {
      Set<Integer> lapsed =
          reply instanceof Reply.Lapsed(List<Integer> indexes) ? Set.copyOf(indexes) : Set.of();
      return IntStream.range(0, names.size()).filter(i -> !lapsed.contains(i)).mapToObj(names::get);
    }
  }

  private final Partitions partitions;
  private final List<Piece> pieces = new ArrayList<>();
  private final Map<Integer, Piece> filling = new HashMap<>();
  private final Set<String> named = new HashSet<>();

  private Settling(Partitions partitions) {
    this.partitions = partitions;
  }

  public static Settling ofCompletions(
      Partitions partitions, Types types, List<Completion> completions) {
    var settling = new Settling(partitions);
    var scratch = new Output();
    for (Completion each : completions) {
      List<Tuple> outputs = new ArrayList<>(each.outputs().size());
      for (Record output : each.outputs()) {
        outputs.add(types.encode(output, scratch));
      }
      int from = settling.add(each.lease(), outputs);
      if (completions.size() > 1) outputs.forEach(it -> check(types, it, each.lease(), from));
    }
    return settling;
  }

  /** The same completions, as another program would have encoded them. */
  public Settling under(Types other, Types own) {
    var settling = new Settling(partitions);
    for (Piece piece : pieces) {
      for (int i = 0; i < piece.names.size(); i++) {
        List<Tuple> outputs = piece.completions.get(i).outputs();
        settling.add(piece.names.get(i), other.encodeAgain(outputs, own));
      }
    }
    return settling;
  }

  /** A partition would refuse all its completions for one output, while the others' counted. */
  private static void check(Types types, Tuple output, String lease, int from) {
    PartitionTable table = types.table;
    boolean toEarlierTier =
        table.tierOf(types.partitionOf(output)) < table.tierOf(from)
            && !types.schema.leavesTiersOut();
    Optional<String> why =
        types
            .bind(output.type())
            .type()
            .whyNoOutput(toEarlierTier)
            .or(() -> types.schema.whyNoWrite(List.of(output)))
            .or(() -> types.schema.whyUndated(output));
    if (why.isPresent()) {
      throw new Refused(
          Reason.INVALID, "nothing was completed, because of '%s': %s".formatted(lease, why.get()));
    }
  }

  public static Settling ofLeases(Partitions partitions, List<String> leases) {
    var settling = new Settling(partitions);
    leases.forEach(lease -> settling.add(lease, List.of()));
    return settling;
  }

  /**
   * Lets go of the outputs, after which it can only be recalled. Gives the hashes of its pieces.
   */
  public List<Key> reduceToHashes() {
    pieces.forEach(piece -> piece.completions.clear());
    return pieces.stream().map(Piece::session).toList();
  }

  public boolean hasOutputs() {
    return pieces.stream().anyMatch(piece -> piece.bytes > 0);
  }

  public OptionalInt firstPartition() {
    return pieces.stream().mapToInt(piece -> piece.partition).findFirst();
  }

  /** Gives the lease's partition. */
  private int add(String name, List<Tuple> outputs) {
    Lease lease = Tokens.read(name, Tokens.Leasehold.class, "a lease", partitions).lease();
    if (!named.add(name)) {
      throw new Refused(Reason.INVALID, "the lease '" + name + "' is named twice");
    }
    long bytes = 0;
    long stableBytes = 0;
    for (Tuple output : outputs) {
      bytes += output.bytes().length + Integer.BYTES;
      stableBytes += WriteBatch.stableSize(output);
    }
    if (bytes > Request.MAX_TUPLE_BYTES) {
      throw new Refused(
          Reason.TOO_LARGE,
          "a lease's outputs may have " + Request.MAX_TUPLE_BYTES + " bytes in all");
    }
    Piece piece = filling.get(lease.partition());
    if (piece == null
        || piece.names.size() == PIECE_LEASES
        || piece.bytes + stableBytes > WriteBatch.PIECE_BYTES
        || piece.items + 1 + outputs.size() > Envelope.MAX_ITEMS) {
      piece = new Piece(lease.partition());
      filling.put(lease.partition(), piece);
      pieces.add(piece);
    }
    piece.names.add(name);
    piece.completions.add(new Request.Completion(lease, outputs));
    piece.bytes += stableBytes;
    piece.items += 1 + outputs.size();
    piece.content.add(name);
    outputs.forEach(piece.content::add);
    return lease.partition();
  }

  /**
   * On the loop thread. A lease is completed at most once, so the content of a request makes its
   * repeat safe with no key given.
   *
   * @param revision as for {@link Writes#beginBy}, or none
   */
  public CompletableFuture<List<String>> complete(int revision, CallContext caller) {
    int last = hasOutputs() ? revision : Request.Write.UNFENCED;
    return completeUpTo(last, caller)
        .exceptionallyCompose(failure ->
            Futures.cause(failure) instanceof Unknown partly
                    && partly.reason() == Reason.INVALID
                    && partitions.hasPassed(last)
                ? completeUpTo(Request.Write.UNFENCED, caller)
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<List<String>> completeUpTo(int lastRevision, CallContext caller) {
    return lapsed(piece ->
        byContent(
            piece,
            caller.whileWanted(id -> new Request.Complete(id, piece.completions, lastRevision)),
            caller.timeoutMillis));
  }

  /** What {@link #complete} gave, if it has been made whole. On the loop thread. */
  public CompletableFuture<Optional<List<String>>> recall(long timeoutMillis) {
    return ifKnown(lapsed(piece -> recall(piece, timeoutMillis)));
  }

  /** Those of some leases that {@link #complete} has completed before. On the loop thread. */
  public CompletableFuture<List<String>> completedOf(Set<String> leases, long timeoutMillis) {
    return Futures.all(
            pieces.stream()
                .filter(piece -> piece.names.stream().anyMatch(leases::contains))
                .map(piece ->
                    ifKnown(recall(piece, timeoutMillis))
                        .thenApply(reply -> reply.stream().flatMap(piece::completedBy)))
                .toList())
        .thenApply(all -> all.stream().flatMap(names -> names).toList());
  }

  private CompletableFuture<Reply> recall(Piece piece, long timeoutMillis) {
    return byContent(piece, id -> new Request.Remember(id, new byte[0]), timeoutMillis);
  }

  private static <T> CompletableFuture<Optional<T>> ifKnown(CompletableFuture<T> recalled) {
    return recalled
        .thenApply(Optional::of)
        .exceptionallyCompose(failure ->
            Futures.cause(failure) instanceof BlackboardException unknown
                    && unknown.reason() == Reason.INVALID
                ? completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Reply> byContent(
      Piece piece, Function<RequestId, Request.Change> change, long timeoutMillis) {
    return partitions.changeAs(
        piece.session(),
        1,
        piece.partition,
        change,
        Reply.class,
        partitions.millis(),
        timeoutMillis);
  }

  /** On the loop thread. */
  public CompletableFuture<List<String>> renew(
      long millis, Optional<Replay> replay, CallContext caller) {
    long timeoutMillis = caller.timeoutMillis;
    return lapsed(piece -> {
      List<Lease> leases = piece.completions.stream().map(Request.Completion::lease).toList();
      Function<RequestId, Request.Change> renew =
          caller.whileWanted(id -> new Request.Renew(id, leases, millis));
      long sequence = pieces.indexOf(piece) + 1L;
      return replay.isPresent()
          ? replay.get().change(sequence, piece.partition, renew, Reply.class, timeoutMillis)
          : partitions.change(piece.partition, renew, Reply.class, timeoutMillis);
    });
  }

  private CompletableFuture<List<String>> lapsed(Function<Piece, CompletableFuture<Reply>> send) {
    List<CompletableFuture<Reply>> sent = pieces.stream().map(send).toList();
    return Futures.ended(sent)
        .thenCompose(allSaved -> {
          if (!allSaved) return CompletableFuture.failedFuture(Writes.failure(sent, "the call"));
          List<String> lapsed = new ArrayList<>();
          for (int i = 0; i < pieces.size(); i++) {
            if (sent.get(i).resultNow() instanceof Reply.Lapsed(List<Integer> indexes)) {
              indexes.stream().map(pieces.get(i).names::get).forEach(lapsed::add);
            }
          }
          return completedFuture(lapsed);
        });
  }

  /** For a call about one lease. */
  public static void refuseIfAny(List<String> lapsed) {
    if (!lapsed.isEmpty()) {
      throw new Refused(
          Reason.EXPIRED, "the lease ran out or was settled; another worker may have the tuple");
    }
  }
}
