package meridian.service;

import blackboard.client.BlackboardException;
import blackboard.client.Client;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.net.Address;
import blackboard.net.Fatal;
import blackboard.net.Listener;
import blackboard.net.NioNetwork;
import blackboard.web.HttpError;
import blackboard.web.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import meridian.index.RoadIndex;
import meridian.index.region.Far;
import org.jspecify.annotations.Nullable;

/**
 * What a service that holds one region has besides: a port for the other regions' services, and
 * connections to them. A lookup goes whole to the service of the region where it ends.
 */
final class Regions implements AutoCloseable {
  private static final long TICK_MILLIS = 100;
  private static final long LIST_MILLIS = 200;

  private record Begun(CompletableFuture<Response> reply) {}

  private record Joined(Neighbourhood neighbours, Mirror mirror, Client client) {}

  final Region own;
  final LongAdder forwarded = new LongAdder();
  final LongAdder covered = new LongAdder();
  private final NioNetwork network;
  private final ExecutorService helpers;
  private final Answering answering;
  private final Searchers searchers;
  private final String host;
  private final String address;

  /** It stands for the service's URL until that listens. */
  private final String intendedAddress;

  private final BooleanSupplier isWarm;
  private final Thread lister =
      Thread.ofPlatform().daemon().name("list-region").unstarted(this::keepList);
  private volatile @Nullable Joined joined;
  private volatile Optional<String> url = Optional.empty();

  Regions(Region own, Service.Options options, Searchers searchers, BooleanSupplier isWarm)
      throws IOException {
    this.own = own;
    this.isWarm = isWarm;
    this.searchers = searchers;
    searchers.beginAgainAt(run -> runs().agreed(run));
    boolean anywhere = InetAddress.getByName(options.host()).isAnyLocalAddress();
    host =
        own.advertise().isPresent() || !anywhere
            ? own.advertise().orElse(options.host())
            : InetAddress.getLocalHost().getHostName();
    network = NioNetwork.start("regions", options.credentials(), Fatal::failed);
    Listener listener;
    try {
      listener = network.bind(new Address(options.host(), own.peerPort()));
    } catch (IOException e) {
      network.close();
      throw e;
    }
    address = new Address(host, listener.address().port()).toString();
    intendedAddress = host + ":" + options.port();
    helpers =
        Executors.newFixedThreadPool(
            options.threads(), Thread.ofPlatform().daemon().name("answer-regions").factory());
    answering =
        new Answering(
            network,
            searchers,
            helpers,
            hello -> neighbours().filter(all -> all.welcomes(hello)).isPresent(),
            () -> neighbours().map(all -> all.runs).orElse(null));
    network.execute(() -> {
      listener.accept(answering);
      tick();
    });
    lister.start();
  }

  private Optional<Neighbourhood> neighbours() {
    return Optional.ofNullable(joined).map(Joined::neighbours);
  }

  /** Call it before anything reads the mirror. */
  void join(Client client, Space space, Mirror mirror) {
    joined =
        new Joined(
            new Neighbourhood(own, network, space, mirror, answering::announce), mirror, client);
  }

  void leave() {
    Optional<Neighbourhood> old = neighbours();
    joined = null;
    network.execute(() -> {
      answering.dismissAll();
      old.ifPresent(Neighbourhood::close);
    });
  }

  void listensAt(URI service) {
    url = Optional.of(service.getScheme() + "://" + new Address(host, service.getPort()));
  }

  Optional<String> url() {
    return url;
  }

  /** The heap that it takes beside the mirror. */
  long sizeBytes() {
    return neighbours().map(Neighbourhood::sizeBytes).orElse(0L);
  }

  long lonelyRunCount() {
    return neighbours().map(all -> all.runs.lonelyCount()).orElse(0L);
  }

  boolean isLeftBehind() {
    return neighbours().filter(Neighbourhood::isLeftBehind).isPresent();
  }

  List<Peer> peers() {
    return neighbours().map(Neighbourhood::peers).orElse(List.of());
  }

  private void tick() {
    Joined now = joined;
    if (now != null) {
      answering.announce(now.neighbours.runs.newestRun());
      now.neighbours.tick(Talk.versionAt(now.client.level()));
    }
    network.schedule(TICK_MILLIS, this::tick);
  }

  private void keepList() {
    try {
      while (true) {
        Thread.sleep(LIST_MILLIS);
        Joined now = joined;
        Optional<String> listening = url;
        try {
          if (now != null) {
            now.neighbours.keepList(
                now.mirror.latest(),
                listening.orElse(intendedAddress),
                listening.isPresent() && isWarm.getAsBoolean(),
                address);
          }
        } catch (BlackboardException _) {
          // The services that know each other go on, and the next round tries again.
        }
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private Agreement<MirrorView> runs() {
    Joined now = joined;
    if (now == null) {
      throw new HttpError(503, "not_loaded", "the graph is being loaded");
    }
    return now.neighbours.runs;
  }

  /** The last run that the services have in common. */
  MirrorView latest() {
    return runs().agreed();
  }

  /** The same, once it is as new as this view. */
  CompletableFuture<MirrorView> atLeast(MirrorView view) {
    return runs().agreed(view.version());
  }

  static int ownerOf(Place place, Far far) {
    return switch (place) {
      case Place.Vertex(long id) -> far.ownerOf(id);
      case Place.Position(int longitude, int latitude) -> far.ownerAt(longitude, latitude);
    };
  }

  /** Answers a lookup, here or at the service that is best for it. */
  CompletableFuture<Response> route(Lookups.Trip trip, MirrorView view) {
    return searchers
        .run(view, (index, run) -> new Begun(begin(trip, index, run, view)))
        .thenCompose(Begun::reply);
  }

  private CompletableFuture<Response> begin(
      Lookups.Trip trip, RoadIndex index, long run, MirrorView view) {
    Far far = Objects.requireNonNull(index.far());
    if (!far.isForeign(ownerOf(trip.to(), far))) {
      return Lookups.answer(trip, index, run).now();
    }
    CompletableFuture<Optional<Response>> sent = forward(trip, index, run, false);
    if (sent == null) {
      return cover(trip, view);
    }
    // A reply comes on the network's thread, which must not stop to search.
    return sent.thenCompose(reply ->
        reply
            .map(Response::now)
            .orElseGet(() ->
                CompletableFuture.supplyAsync(this::latest, helpers)
                    .thenCompose(latest -> cover(trip, latest.within(view.patience())))));
  }

  /** Answers for a region whose services are down, from the rows that its lane lets it fetch. */
  private CompletableFuture<Response> cover(Lookups.Trip trip, MirrorView view) {
    covered.increment();
    return searchers.run(view, (index, run) -> Lookups.answer(trip, index, run));
  }

  /**
   * Sends a lookup to the service that is best for it. Null if that is this one, or is down.
   *
   * @param exactly whether a later run will not do
   * @return its reply, or nothing if it is to be answered here after all
   */
  @Nullable CompletableFuture<Optional<Response>> forward(
      Lookups.Trip trip, RoadIndex index, long run, boolean exactly) {
    Far far = index.far();
    Joined now = joined;
    if (far == null || now == null) {
      return null;
    }
    Peer peer = now.neighbours.serviceOf(ownerOf(trip.to(), far), run);
    if (peer == null) {
      return null;
    }
    forwarded.increment();
    return peer.ask(number ->
            new Talk.Forward(
                number,
                run,
                exactly,
                Optional.ofNullable(trip.origin()),
                trip.from(),
                trip.to(),
                trip.radius(),
                trip.path(),
                trip.geometry()))
        .thenApply(reply ->
            reply instanceof Talk.Answered answered
                ? Optional.of(Response.encodedJson(answered.json()))
                : Optional.empty());
  }

  @Override
  public void close() {
    lister.interrupt();
    network.close();
    helpers.shutdown();
  }
}
