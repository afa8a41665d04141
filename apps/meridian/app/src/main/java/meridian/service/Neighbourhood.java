package meridian.service;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.web.HttpError;
import blackboard.wire.FormatLevel;
import blackboard.wire.Network;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import meridian.index.region.Errand;
import meridian.index.region.Territory;
import meridian.rules.IdPage;
import meridian.rules.Outpost;
import org.jspecify.annotations.Nullable;

/** The regional services of one space, as one of them knows them. They list themselves in it. */
final class Neighbourhood implements Territory.Neighbours {
  /**
   * One that has been out of reach for so long is struck off. If it lives, it lists itself again.
   */
  private static final long FORGET_NANOS = Duration.ofMinutes(10).toNanos();

  private static final long RELIST_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * This bit of an entry's id marks a service that is still warming up. It may ask the others, so
   * that it has its connections when the first request comes, but nobody asks it.
   */
  private static final long STARTING = 1L << 31;

  private static final Duration PROBE_WAIT = Duration.ofSeconds(5);

  final Agreement<MirrorView> runs = new Agreement<>(System::nanoTime);
  private final Region region;
  private final Network network;
  private final Space space;
  private final Mirror mirror;
  private final Territory territory;
  private final long token = new SecureRandom().nextLong();
  private volatile List<Peer> peers = List.of();

  /** For each region, the service that is asked. */
  private volatile @Nullable Peer[] chosen;

  private volatile boolean listed;
  private @Nullable Outpost written;
  private long writtenNanos;
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(true);
  private boolean closed;

  /** {@code announce} is told each run that is held here, on the network's thread. */
  Neighbourhood(Region region, Network network, Space space, Mirror mirror, LongConsumer announce) {
    this.region = region;
    this.network = network;
    this.space = space;
    this.mirror = mirror;
    chosen = new Peer[region.count()];
    territory = new Territory(region.index(), region.count(), this);
    // Pages of ids that the directory has no room for must not push the region's cells out.
    mirror.holdInPassing((table, key) -> table == IdPage.class || territory.isForeign(table, key));
    mirror.beforeEachView(view -> {
      territory.attach(view);
      var _ = view.hold(runs.add(view.version(), view));
      network.execute(() -> {
        announce.accept(view.version());
        review();
      });
    });
  }

  /**
   * Reads the list and keeps it right. It may wait for the cluster.
   *
   * @param url where this service listens, or will
   * @param isReady whether it takes the others' questions yet
   */
  void keepList(MirrorView view, String url, boolean isReady, String address, FormatLevel level) {
    List<Outpost> all = new ArrayList<>();
    view.at(Outpost.class, Outpost.KEY).forEach(all::add);
    List<Outpost> own = all.stream().filter(each -> each.token() == token).toList();
    listed = !own.isEmpty();
    all.removeIf(each -> each.regions() != region.count() || each.token() == token);
    all.removeIf(each -> each.region() < 0 || each.region() >= region.count());
    network.execute(() -> meet(all));
    if (isReady || level.isAtLeast(FormatLevel.V5)) {
      long id = ((long) url.hashCode() << Integer.SIZE) | region.index() | (isReady ? 0 : STARTING);
      list(new Outpost(id, region.index(), region.count(), url, address, token), own);
    }
    for (Peer peer : peers) {
      if (peer.downForNanos() > FORGET_NANOS) {
        strikeOff(peer.outpost);
      }
    }
  }

  /** Makes an entry this service's only one, without a moment in which it has none. */
  private void list(Outpost wanted, List<Outpost> own) {
    if (own.contains(wanted)) {
      own.stream().filter(each -> !each.equals(wanted)).forEach(this::strikeOff);
    } else if (!wanted.equals(written) || System.nanoTime() - writtenNanos >= RELIST_NANOS) {
      written = wanted;
      writtenNanos = System.nanoTime();
      space.write(wanted);
    }
  }

  private void strikeOff(Outpost entry) {
    space.remove(Match.of(Outpost.class).at(Outpost.KEY), entry.id());
  }

  private static boolean isReady(Peer peer) {
    return (peer.outpost.id() & STARTING) == 0;
  }

  private void meet(List<Outpost> outposts) {
    if (closed) {
      return;
    }
    List<Peer> now = new ArrayList<>();
    List<Outpost> strangers = new ArrayList<>(outposts);
    for (Peer peer : peers) {
      if (strangers.remove(peer.outpost)) {
        now.add(peer);
      } else {
        peer.close();
      }
    }
    strangers.forEach(each -> now.add(new Peer(each, network, token, this::review)));
    peers = List.copyOf(now);
  }

  /** On the network's thread, ten times a second. */
  void tick() {
    peers.forEach(peer -> peer.tick(listed && isReady(peer)));
    if (probe.isDone() && runs.isOverdue()) {
      long nanos = System.nanoTime();
      probe = mirror.fresh(PROBE_WAIT).thenRun(() -> runs.clusterWorked(nanos));
    }
    review();
  }

  /** Of several services of one region, each asker keeps to one, and askers differ. */
  private void review() {
    long oldest = runs.oldestRun();
    var best = new @Nullable Peer[region.count()];
    for (Peer peer : peers) {
      Peer other = best[peer.outpost.region()];
      // One that is seconds behind may be cut off from the cluster, and would keep all waiting.
      if (peer.hasReached(oldest) && (other == null || liking(peer) > liking(other))) {
        best[peer.outpost.region()] = peer;
      }
    }
    best[region.index()] = null;
    chosen = best;
    runs.review(run -> {
      for (Peer peer : best) {
        if (peer != null && !peer.hasShown(run)) {
          return false;
        }
      }
      return true;
    });
  }

  private long liking(Peer peer) {
    return (peer.outpost.token() ^ token) * 0x9e3779b97f4a7c15L;
  }

  boolean welcomes(Talk.Hello hello) {
    return hello.version() == Talk.VERSION
        && hello.to() == token
        && peers.stream().anyMatch(peer -> peer.outpost.token() == hello.from());
  }

  long sizeBytes() {
    return territory.sizeBytes();
  }

  List<Peer> peers() {
    return peers.stream().filter(Neighbourhood::isReady).toList();
  }

  /** Null for this service's own region, and for one whose services are all down. */
  @Nullable Peer serviceOf(int owner) {
    Peer peer = owner < 0 ? null : chosen[owner];
    return peer != null && peer.isUp() ? peer : null;
  }

  @Override
  public boolean isServed(int owner) {
    return serviceOf(owner) != null;
  }

  @Override
  public CompletableFuture<Optional<Errand.Finding>> ask(int owner, long run, Errand errand) {
    Peer peer = serviceOf(owner);
    if (peer == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    // These two are no part of a route, which could begin again.
    boolean mayFetch = errand instanceof Errand.Listing || errand instanceof Errand.Loan;
    return peer.ask(number -> new Talk.Ask(number, run, errand))
        .exceptionallyCompose(failure ->
            mayFetch && failure instanceof RunMissed
                ? CompletableFuture.completedFuture(new Talk.Declined(0))
                : CompletableFuture.failedFuture(failure))
        .thenApply(reply ->
            reply instanceof Talk.Found found ? Optional.of(found.finding()) : Optional.empty());
  }

  /** On the network's thread. */
  void close() {
    closed = true;
    peers.forEach(Peer::close);
    runs.fail(HttpError.unavailable("the graph is being loaded again"));
  }
}
