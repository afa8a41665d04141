package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.backup.Export;
import blackboard.client.context.ClientContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.program.TupleType;
import blackboard.wire.FormatChange;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.Content;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Refuses a program with a {@link Surprise} for stored tuples, such as a mistyped age. Only the
 * held space can clear it, since a snapshot lacks the inbox and the open run. The snapshot keeps
 * that hold short.
 */
final class ExpiryCheck {
  static final long NO_VERSION = -1;

  private static final long CLOCK_PATIENCE_MILLIS = 2000;
  private static final String WAY_ON =
      "If that is right, go ahead with --expire-rows (expire_rows=true over HTTP, EXPIRE_ROWS or"
          + " expiringRows in Java)";

  /** Reads some types. */
  private interface Source
      extends BiFunction<List<Integer>, Export.Reader<Content>, CompletableFuture<?>> {}

  private final ClientContext client;
  private final List<Surprise> all;

  /** Ages grow in tuples that do not change, so these are always judged whole. */
  private final List<Surprise> byAge;

  private final List<Surprise> byFields;
  private volatile boolean isSnapshotClear;

  ExpiryCheck(ClientContext client, List<Surprise> surprises) {
    this.client = client;
    all = surprises;
    byAge = all.stream().filter(Surprise.OldTuples.class::isInstance).toList();
    byFields = all.stream().filter(it -> !byAge.contains(it)).toList();
  }

  boolean needsHold() {
    return all.stream().anyMatch(Surprise::isWorthAHold);
  }

  boolean needsSnapshot() {
    return !byFields.isEmpty();
  }

  /** A final one, such as a fresh one, spares the space the hold if it has the whole count. */
  CompletableFuture<?> onSnapshot(OpenSpace open, long version, boolean isFinal) {
    return count(byFields, (types, reader) -> Export.ofSnapshot(open, version, types, reader))
        .thenAccept(effects -> {
          isSnapshotClear = effects.isEmpty();
          if (isFinal && byAge.isEmpty()) refuseAny(effects);
        });
  }

  /** If the changes since the snapshot give cause, all is read again for the count. */
  CompletableFuture<?> onHeld(OpenSpace open, int revision, long since) {
    CompletableFuture<Boolean> areFieldsClear =
        isSnapshotClear && since != NO_VERSION
            ? count(byFields, held(open, revision, since)).thenApply(String::isEmpty)
            : completedFuture(false);
    boolean leadersCount = client.level().has(FormatChange.COUNTED_AGES);
    return areFieldsClear
        .thenCompose(isClear -> {
          List<Surprise> toRead =
              all.stream().filter(it -> byAge.contains(it) ? !leadersCount : !isClear).toList();
          List<CompletableFuture<String>> effects = new ArrayList<>();
          effects.add(count(toRead, held(open, revision, NO_VERSION)));
          if (leadersCount) byAge.forEach(it -> effects.add(countAtLeaders(open, revision, it)));
          return Futures.all(effects);
        })
        .thenAccept(effects ->
            refuseAny(effects.stream().filter(it -> !it.isEmpty()).collect(joining(", and "))));
  }

  private CompletableFuture<String> countAtLeaders(
      OpenSpace open, int revision, Surprise byItsAge) {
    TupleType bag = byItsAge.type();
    var request =
        new Request.CountOld(revision, bag.id(), bag.expiryAge().orElseThrow().toMillis());
    long millis = client.settings.timeoutMillis();
    return client
        .onLoop(() ->
            open.partitions.onAll(
                one -> open.partitions.ask(one, request, Reply.OldTuples.class, 0, millis)))
        .thenApply(counts -> {
          long old = counts.stream().mapToLong(Reply.OldTuples::count).sum();
          long total = counts.stream().mapToLong(Reply.OldTuples::total).sum();
          return old == 0 ? "" : byItsAge.inWords(old + " of the " + total);
        });
  }

  private static Source held(OpenSpace open, int revision, long since) {
    return (types, reader) -> Export.ofHeld(open, revision, since, types, reader);
  }

  private CompletableFuture<String> count(List<Surprise> surprises, Source source) {
    if (surprises.isEmpty()) return completedFuture("");
    List<Integer> types = surprises.stream().map(it -> it.type().id()).distinct().toList();
    return nodesMillis()
        .thenCompose(epochMillis -> {
          var count = new SurpriseCount(surprises, epochMillis);
          return source.apply(types, (_, page) -> count.add(page)).thenApply(_ -> count.inWords());
        });
  }

  private static void refuseAny(String effects) {
    if (!effects.isEmpty()) {
      throw new Refused(Reason.INVALID, "this program would %s. %s".formatted(effects, WAY_ON));
    }
  }

  /** Rows expire by the nodes' clocks, and the operator's may be far off. */
  private CompletableFuture<Long> nodesMillis() {
    return client
        .currentMap()
        .thenCompose(map ->
            Futures.all(
                map.control().replicas().stream()
                    .flatMap(node -> map.member(node).stream())
                    .map(node -> client.onLoop(() -> leadOf(node)))
                    .toList()))
        .thenApply(leads -> {
          long[] known = leads.stream().flatMapToLong(OptionalLong::stream).sorted().toArray();
          if (known.length == 0) {
            throw new Refused(Reason.UNAVAILABLE, "no node has told the time; try again");
          }
          return client.network.epochMillis() + known[known.length / 2];
        });
  }

  /** How far a node's clock is at most ahead of this one, if it says so soon. */
  private CompletableFuture<OptionalLong> leadOf(Member node) {
    long askedMillis = client.network.epochMillis();
    var lead = new CompletableFuture<OptionalLong>();
    client.network.schedule(CLOCK_PATIENCE_MILLIS, () -> lead.complete(OptionalLong.empty()));
    var _ =
        client
            .node(node, new NodeRequest.GetWallClock())
            .whenComplete((reply, _) ->
                lead.complete(
                    reply instanceof NodeReply.WallClock(long millis)
                        ? OptionalLong.of(millis - askedMillis)
                        : OptionalLong.empty()));
    return lead;
  }
}
