package meridian.service;

import blackboard.client.AsyncSpace;
import blackboard.client.MirrorView;
import blackboard.client.Saved;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.client.idempotency.TupleSource;
import blackboard.program.Schema;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.wire.Digests;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import meridian.index.NodeRooms;
import meridian.index.RoadIndex;
import meridian.rules.Annotations;
import meridian.rules.Catalog;
import meridian.rules.FeedTime;
import meridian.rules.IncidentReport;
import org.jspecify.annotations.Nullable;

/** Saves the requests that have stamps or incidents. */
final class TimedWrites {
  /** Ten years. */
  static final long LONGEST_TTL_SECONDS = Duration.ofDays(3650).toSeconds();

  private record Probe(int space, int revision, CompletableFuture<Saved> saved) {}

  private final SpaceLink link;
  private @Nullable Probe last;

  TimedWrites(SpaceLink link) {
    this.link = link;
  }

  CompletableFuture<Saved> save(HttpCall call, AsyncSpace space, List<Record> tuples) {

    return rulesRun()
        .thenCompose(_ ->
            call.idempotencyKey().isEmpty()
                ? space.write(tuples)
                : space.writeMoreFrom(tuples, new Request(call, tuples)));
  }

  /**
   * The same for speeds. A space takes its first only if it has room to keep every edge's times.
   */
  CompletableFuture<Saved> saveSpeeds(HttpCall call, AsyncSpace space, List<Record> tuples) {

    return link.mirror()
        .latest()
        .compute(TimedWrites::bytesToCome)
        .thenCompose(
            bytes -> bytes == 0 ? CompletableFuture.completedFuture(true) : claimRoom(bytes))
        .thenCompose(_ -> save(call, space, tuples));
  }

  private static long bytesToCome(MirrorView view) {
    return view.get(FeedTime.class, Catalog.KEY, FeedTime.ANNOTATED) != null
        ? 0
        : RoadIndex.of(view).edgeCount() * Annotations.BYTES_PER_EDGE;
  }

  /** A run that stopped for lack of room would hold up every later one. */
  private CompletableFuture<Boolean> claimRoom(long bytes) {
    Space space = link.space();
    NodeRooms nodes = link.nodeRooms();
    return nodes
        .refresh()
        .thenCompose(answered -> {
          if (!answered) {
            throw HttpError.unavailable("no node has said what room it has");
          }
          Optional<String> shortage = nodes.shortageOf(bytes);
          if (shortage.isPresent()) {
            throw RefusalFields.noRoom(
                "there is no room for the times of this map's speeds: %s. Add nodes or memory, or leave out ttl and observed_at"
                    .formatted(shortage.get()));
          }
          return space.async().write(new FeedTime(FeedTime.ANNOTATED, System.currentTimeMillis()));
        })
        .thenApplyAsync(_ -> true, Thread::startVirtualThread);
  }

  /**
   * Stamped rows travel in a type that older rules accept too, during a deploy or after the loss of
   * one. A write of a new type waits for the one, and is refused after the other.
   */
  private synchronized CompletableFuture<Saved> rulesRun() {
    Space space = link.space();
    SpaceInfo spec = space.spec();
    if (last == null
        || last.space() != spec.id()
        || last.revision() != spec.revision()
        || last.saved().isCompletedExceptionally()) {
      // The writes that wait for it are encoded by whichever thread ends it.
      var saved =
          space
              .async()
              .write(IncidentReport.NOTHING)
              .whenCompleteAsync((_, _) -> {}, Thread::startVirtualThread);
      last = new Probe(spec.id(), spec.revision(), saved);
    }
    return last.saved();
  }

  /** A repeat's tuples have a later deadline, so it is known by its request instead. */
  record Request(HttpCall call, List<Record> tuples) implements TupleSource {
    @Override
    public List<Record> under(Schema program) {
      return tuples;
    }

    @Override
    public OptionalLong fingerprint() {
      MessageDigest digest = Digests.sha256();
      var parameters = new TreeMap<>(call.parameters());
      // Each attempt has a date of its own, and says whether it is a repeat.
      parameters.remove(SentAt.PARAMETER);
      parameters.remove(FeedPlace.PARAMETER);
      String target = call.rawPath() + parameters + "\n";
      digest.update(target.getBytes(StandardCharsets.UTF_8));
      return OptionalLong.of(ByteBuffer.wrap(digest.digest(call.body())).getLong());
    }
  }
}
