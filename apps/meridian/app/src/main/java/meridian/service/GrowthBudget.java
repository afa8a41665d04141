package meridian.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.web.HttpError;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import meridian.index.NodeRooms;
import meridian.index.traffic.IndexGrowth;
import meridian.index.traffic.TrafficBatch;
import meridian.rules.Change;
import meridian.rules.IncidentReport;

/**
 * Lets in new edges, origins, incidents and closures only if the nodes have room for their run. A
 * run that stops for lack of room holds up every later one, even that which would undo it. The
 * nodes know what they hold; this knows what this service has let in since. It cannot know what
 * other services have, so it lets in more than a small share of the room only during one of the
 * {@link GrowthTurns}.
 */
final class GrowthBudget {
  /** A request may always be judged at a run that is this much older than the last that was. */
  private static final int REMEMBERED_RUNS = 16;

  /** Older growth is kept for slower requests, up to so many cells of about 150 bytes. */
  private static final long REMEMBERED_CELLS =
      Math.min(50_000, Runtime.getRuntime().maxMemory() >> 14);

  /** The nodes' answer serves the requests at one run for this long, and drafts for longer. */
  private static final long FRESH_NANOS = Duration.ofMillis(200).toNanos();

  private static final long FRESH_FOR_DRAFTS_NANOS = Duration.ofSeconds(2).toNanos();

  /** More than an edge across a large map takes. */
  static final long DRAFT_EDGE_BYTES = 64 << 10;

  /** Growth needs no turn if it would still fit after so many doublings, as from 64 services. */
  private static final int SHARE_DOUBLINGS = 6;

  /** What a request gets. */
  sealed interface Verdict {}

  /** It cannot be judged now. */
  record Refused(HttpError reply) implements Verdict {}

  /** The nodes have no room for it. */
  record Unfitting(NodeRooms.Shortage shortage) implements Verdict {}

  /** It may fit once the runs of other requests show what those really take. */
  record Crowded() implements Verdict {}

  /** It fits only if no other service adds much meanwhile. */
  record NeedsTurn() implements Verdict {}

  /** The room of one request. */
  static final class Taken implements Verdict {
    private final IndexGrowth growth;
    private volatile long run = Long.MAX_VALUE;

    private Taken(IndexGrowth growth) {
      this.growth = growth;
    }

    private int cells() {
      return 1 + growth.cells().size();
    }

    /** Notes the run that will have grown by it, or 0 if the write failed. */
    void shownIn(long run) {
      this.run = run;
    }
  }

  /** A question to the nodes, asked when a run had finished. */
  private record Look(long run, long nanos, CompletableFuture<Boolean> answered) {}

  final GrowthTurns turns = new GrowthTurns(System::nanoTime);
  private final NodeRooms nodes;
  private final Queue<Taken> taken = new ArrayDeque<>();
  private final AtomicLong draftedEdges = new AtomicLong();
  private final AtomicLong unjudgedBytes = new AtomicLong();
  private volatile Look look = new Look(-1, System.nanoTime(), completedFuture(false));
  private long takenCells;
  private long forgottenRun;

  GrowthBudget(NodeRooms nodes) {
    this.nodes = nodes;
  }

  /**
   * Takes room for growth that was worked out at a run. It waits only if there is some.
   *
   * @param mayUseAll whether it may have more than this service's share
   */
  CompletableFuture<Verdict> take(IndexGrowth growth, long run, boolean mayUseAll) {
    if (growth.isNone()) {
      return completedFuture(new Taken(growth));
    }
    return look(run)
        .thenApplyAsync(
            answered ->
                answered
                    ? judge(growth, run, mayUseAll)
                    : new Refused(HttpError.unavailable("no node has said what room it has")),
            Thread::startVirtualThread);
  }

  private synchronized CompletableFuture<Boolean> look(long run) {
    if (look.run() < run || System.nanoTime() - look.nanos() > FRESH_NANOS) {
      look = new Look(run, System.nanoTime(), nodes.refresh().exceptionally(_ -> false));
      var _ = look.answered().thenRun(() -> unjudgedBytes.set(0));
    }
    return look.answered();
  }

  private synchronized Verdict judge(IndexGrowth growth, long run, boolean mayUseAll) {
    Optional<NodeRooms.Shortage> shortage = nodes.shortage(growth);
    if (shortage.isPresent()) {
      return new Unfitting(shortage.get());
    }
    List<IndexGrowth> unseen =
        taken.stream().filter(one -> one.run > run).map(one -> one.growth).toList();
    IndexGrowth all = growth.after(unseen);
    if (run < forgottenRun || nodes.shortage(all).isPresent()) {
      return new Crowded();
    }
    return mayUseAll || isWithinShare(all) ? add(growth, run) : new NeedsTurn();
  }

  /** Other services may open other cells, or widen the same ones, whose cost is a square. */
  private boolean isWithinShare(IndexGrowth growth) {
    if (growth.bytes(1, _ -> 0)[0] + growth.closingBytes()
        > Math.max(0, nodes.leastBytes().orElse(0)) >> SHARE_DOUBLINGS) {
      return false;
    }
    IndexGrowth ofAll = growth;
    for (int i = 0; i < SHARE_DOUBLINGS; i++) {
      ofAll = ofAll.after(List.of(ofAll));
    }
    return nodes.shortage(ofAll).isEmpty();
  }

  /** The reply to a batch that has not been given room. */
  static HttpError refusal(Verdict verdict, TrafficBatch batch) {
    if (!(verdict instanceof Unfitting(NodeRooms.Shortage shortage))) {
      return verdict instanceof Refused(HttpError reply) ? reply : GrowthTurns.crowded();
    }
    if (batch.tuples().getFirst() instanceof IncidentReport) {
      return refusal(
          shortage, RefusalFields::noRoom, "this incident", "End others, or add nodes or memory");
    }
    // Feeds must go on sending these, as they do when the space itself is full.
    if (batch.tuples().getFirst() instanceof Change && batch.newEdges() == 0) {
      return refusal(
          shortage, HttpError::busy, "these closures", "Open others, or add nodes or memory");
    }
    return refusal(
        shortage,
        RefusalFields::noRoom,
        "these new edges or origins",
        "Reset or delete others, add nodes or memory, or put the edges in the graph's file and run 'meridian load --replace'");
  }

  private static HttpError refusal(
      NodeRooms.Shortage shortage, Function<String, HttpError> status, String what, String remedy) {
    String why = "there is no room for %s: %s. ".formatted(what, shortage.reason());
    return shortage.isOfDisk()
        ? HttpError.unavailable(why + "Send them again once that disk has room")
        : status.apply(why + remedy);
  }

  /** Counts growth that has been let in already. */
  Taken add(IndexGrowth growth, long run) {
    var more = new Taken(growth);
    if (!growth.isNone()) {
      synchronized (this) {
        taken.add(more);
        takenCells += more.cells();
        forgetUpTo(run - REMEMBERED_RUNS);
      }
    }
    return more;
  }

  private void forgetUpTo(long run) {
    for (Iterator<Taken> all = taken.iterator(); all.hasNext() && takenCells > REMEMBERED_CELLS; ) {
      Taken one = all.next();
      if (one.run <= run) {
        all.remove();
        takenCells -= one.cells();
        forgottenRun = Math.max(forgottenRun, one.run);
      }
    }
  }

  /**
   * Lets a draft go ahead of its judgement, if the nodes would hardly notice that all its edges
   * were new. {@link #endDraft} must follow.
   */
  boolean beginDraft(int edges, long run) {
    if (edges == 0) {
      return true;
    }
    long bytes = DRAFT_EDGE_BYTES * draftedEdges.addAndGet(edges);
    if (bytes <= lastKnownRoomBytes(run) / 2 && !isGrowingAfter(run)) {
      return true;
    }
    endDraft(edges);
    return false;
  }

  /**
   * Lets closures go without a judgement, which would wait for the nodes, while they are within
   * this service's share of the room. A space that takes their write has more than that to spare
   * past its quota, however old the nodes' word is.
   */
  boolean overlooks(long closureBytes, long run) {
    return closureBytes == 0
        || unjudgedBytes.addAndGet(closureBytes)
            <= (lastKnownRoomBytes(run) - NodeRooms.BYTES_FOR_ENDS) >> SHARE_DOUBLINGS;
  }

  /** It never waits, and asks the nodes again if that is due. */
  private long lastKnownRoomBytes(long run) {
    if (look.run() < 0 || System.nanoTime() - look.nanos() > FRESH_FOR_DRAFTS_NANOS) {
      var _ = look(run);
    }
    return nodes.leastBytes().orElse(0);
  }

  void endDraft(int edges) {
    draftedEdges.addAndGet(-edges);
  }

  private synchronized boolean isGrowingAfter(long run) {
    return taken.stream().anyMatch(one -> one.run > run);
  }
}
