package meridian.service;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.web.HttpError;
import blackboard.wire.Network;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import meridian.index.region.Errand;
import meridian.index.region.RunMissed;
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

  /** Saving rows takes about this long, so their verdicts hold nothing up until then. */
  private static final Duration VERDICTS_PATIENCE = Duration.ofMillis(25);

  /** A region that alone takes longer over verdicts is passed over for them. */
  private static final Duration SLOWEST_VERDICTS = Duration.ofMillis(200);

  private static final Duration PROBE_WAIT = Duration.ofSeconds(5);

  final Agreement<MirrorView> runs = new Agreement<>(System::nanoTime);
  private final Region region;
  private final Network network;
  private final Space space;
  private final Mirror mirror;
  private final Territory territory;
  private final long token = new SecureRandom().nextLong();
  private volatile List<Peer> peers = List.of();

  /** For each other region, the services that may be asked. */
  private volatile Map<Integer, List<Peer>> usable = Map.of();

  private volatile boolean listed;
  private @Nullable Outpost written;
  private long writtenNanos;
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(true);
  private boolean closed;
  private final Trailing twins = new Trailing();
  private final Reminders lateVerdicts;
  private final Reminders overdueVerdicts;

  /** {@code announce} is told each run that is held here, on the network's thread. */
  Neighbourhood(Region region, Network network, Space space, Mirror mirror, LongConsumer announce) {
    this.region = region;
    this.network = network;
    this.space = space;
    this.mirror = mirror;
    lateVerdicts = new Reminders(network, VERDICTS_PATIENCE);
    overdueVerdicts = new Reminders(network, SLOWEST_VERDICTS.minus(VERDICTS_PATIENCE));
    territory = new Territory(region.index(), region.count(), this);
    // Pages of ids that the directory has no room for must not push the region's cells out.
    mirror.holdInPassing((table, key) -> table == IdPage.class || territory.isForeign(table, key));
    mirror.fetchInLanes(territory::laneOf);
    mirror.followOnlyHeldPartitions();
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
  void keepList(MirrorView view, String url, boolean isReady, String address) {
    List<Outpost> all = new ArrayList<>();
    view.at(Outpost.class, Outpost.KEY).forEach(all::add);
    List<Outpost> own = all.stream().filter(each -> each.token() == token).toList();
    listed = !own.isEmpty();
    all.removeIf(each -> each.regions() != region.count() || each.token() == token);
    all.removeIf(each -> each.region() < 0 || each.region() >= region.count());
    network.execute(() -> meet(all));
    long id = ((long) url.hashCode() << Integer.SIZE) | region.index() | (isReady ? 0 : STARTING);
    list(new Outpost(id, region.index(), region.count(), url, address, token), own);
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
  void tick(int version) {
    peers.forEach(peer -> peer.tick(listed && isReady(peer), version));
    if (probe.isDone() && runs.isOverdue()) {
      long nanos = System.nanoTime();
      probe = mirror.fresh(PROBE_WAIT).thenRun(() -> runs.clusterWorked(nanos));
    }
    twins.note(
        runs.newestRun(),
        newestRunOf(peer -> peer.outpost.region() == region.index()),
        network.nanos());
    // In an outage only the others can say which run this service must come to.
    mirror.hearOf(newestRunOf(_ -> true));
    review();
  }

  private long newestRunOf(Predicate<Peer> which) {
    return peers.stream().filter(which).mapToLong(Peer::newestRun).max().orElse(Long.MIN_VALUE);
  }

  /** Whether another service of its region has for seconds had runs that it lacks. */
  boolean isLeftBehind() {
    return twins.lag().compareTo(Twins.LAG) > 0;
  }

  private void review() {
    long oldest = runs.oldestRun();
    long slowest = Long.MAX_VALUE;
    Map<Integer, List<Peer>> byRegion = new HashMap<>();
    for (Peer peer : peers) {
      // One that is seconds behind may be cut off from the cluster, and would keep all waiting.
      if (peer.hasReached(oldest) && peer.outpost.region() != region.index()) {
        byRegion.computeIfAbsent(peer.outpost.region(), _ -> new ArrayList<>()).add(peer);
        slowest = Math.min(slowest, peer.newestRun());
      }
    }
    usable = byRegion;
    runs.keepFrom(slowest);
    runs.review(run ->
        byRegion.values().stream()
            .allMatch(some -> some.stream().anyMatch(peer -> peer.hasShown(run))));
  }

  boolean welcomes(Talk.Hello hello) {
    return (hello.version() == Talk.VERSION || hello.version() == Talk.VERSION - 1)
        && hello.to() == token
        && peers.stream().anyMatch(peer -> peer.outpost.token() == hello.from());
  }

  long sizeBytes() {
    return territory.sizeBytes();
  }

  List<Peer> peers() {
    return peers.stream().filter(Neighbourhood::isReady).toList();
  }

  /**
   * The service to ask about a run: of those that have it, the one that has been quickest lately.
   * It is null for this service's own region, and for one whose services are all down.
   */
  @Nullable Peer serviceOf(int owner, long run) {
    return quickest(owner, run, null);
  }

  private @Nullable Peer quickest(int owner, long run, @Nullable Peer except) {
    Peer best = null;
    for (Peer peer : usable.getOrDefault(owner, List.of())) {
      if (peer.isUp() && !peer.equals(except) && (best == null || isBetter(peer, best, run))) {
        best = peer;
      }
    }
    return best;
  }

  private static boolean isBetter(Peer one, Peer other, long run) {
    boolean hasRun = one.hasShown(run);
    return hasRun == other.hasShown(run) ? one.slownessNanos() < other.slownessNanos() : hasRun;
  }

  @Override
  public boolean isServed(int owner) {
    return usable.getOrDefault(owner, List.of()).stream().anyMatch(Peer::isUp);
  }

  @Override
  public CompletableFuture<Optional<Errand.Finding>> ask(int owner, long run, Errand errand) {
    Peer peer = serviceOf(owner, run);
    if (peer == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Errand.Finding>> found = ask(peer, run, errand);
    return errand instanceof Errand.Judgement ? hastened(found, peer, run, errand) : found;
  }

  /** A request's traffic waits for every region, so one stalled machine would slow nearly all. */
  private CompletableFuture<Optional<Errand.Finding>> hastened(
      CompletableFuture<Optional<Errand.Finding>> asked, Peer peer, long run, Errand errand) {
    CompletableFuture<Optional<Errand.Finding>> found = asked.exceptionally(_ -> Optional.empty());
    Runnable askTwin =
        () -> {
          Peer spare = quickest(peer.outpost.region(), run, peer);
          if (spare != null && spare.slownessNanos() < peer.slownessNanos()) {
            askAsWell(spare, run, errand, found);
          }
          if (!errand.isLong()) {
            overdueVerdicts.unlessDone(
                found,
                () -> {
                  if (areOthersQuick(peer.outpost.region())) found.complete(Optional.empty());
                });
          }
        };
    lateVerdicts.unlessDone(found, askTwin);
    return found;
  }

  /** If most are slow then so is this service, and to do their work would slow it further. */
  private boolean areOthersQuick(int except) {
    List<Peer> others =
        usable.values().stream()
            .flatMap(List::stream)
            .filter(each -> each.outpost.region() != except)
            .toList();
    long quickNanos = SLOWEST_VERDICTS.toNanos() / 2;
    long quick = others.stream().filter(each -> each.slownessNanos() < quickNanos).count();
    return 2 * quick >= others.size();
  }

  private static void askAsWell(
      Peer peer, long run, Errand errand, CompletableFuture<Optional<Errand.Finding>> found) {
    var _ = ask(peer, run, errand).thenApply(other -> other.isPresent() && found.complete(other));
  }

  private static CompletableFuture<Optional<Errand.Finding>> ask(
      Peer peer, long run, Errand errand) {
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
