package meridian.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.AsyncSpace;
import blackboard.client.Blackboard;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.graph.Numbers;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.profile.SideMover;
import meridian.index.traffic.TrafficBatch;
import meridian.osm.Profile;
import meridian.rules.Catalog;
import meridian.rules.ProfileRow;
import meridian.rules.Steer;

/**
 * The service's hold on the profiles beside the car. Each has a space and a {@link SpaceLink} of
 * its own, and the car's space lists them.
 */
final class Profiles implements AutoCloseable {
  static final String PARAMETER = "profile";

  private static final Duration OPENING = Duration.ofSeconds(10);
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(20);

  /** What other routers' clients call the profiles that are shipped. */
  private static final Map<String, String> ALIASES =
      Map.ofEntries(
          Map.entry("driving", Profile.CAR),
          Map.entry("hgv", "truck"),
          Map.entry("lorry", "truck"),
          Map.entry("cycling", "bike"),
          Map.entry("bicycle", "bike"),
          Map.entry("walking", Profile.FOOT),
          Map.entry("walk", Profile.FOOT),
          Map.entry("pedestrian", Profile.FOOT));

  /** A profile whose space is open. */
  record Member(ProfileRow row, SpaceLink link) {
    /** Asks its map about a request. An empty write settles which map, for any repeat too. */
    <T> CompletableFuture<T> judge(HttpCall call, Function<RoadIndex, T> question) {
      List<T> answers = new CopyOnWriteArrayList<>();
      Writer.Translator judging =
          (index, left) -> {
            answers.add(question.apply(index));
            return TrafficBatch.ofTuples(1, left, _ -> Steer.NOTHING);
          };
      return link.write(call, Traffic.isLarge(call), judging, AsyncSpace::write)
          .thenApply(_ -> answers.getLast());
    }
  }

  private final Blackboard cluster;
  private final String carSpace;
  private final SpaceLink car;
  final FamilyWatch family;
  private final Map<String, SpaceLink> links = new ConcurrentHashMap<>();

  /** By name, the rows that were listed when their spaces were found to have been dropped. */
  private final Map<String, ProfileRow> dropped = new ConcurrentHashMap<>();

  private CompletableFuture<?> moving = completedFuture(true);
  private volatile boolean mayHaveSideRoads = true;
  private CompletableFuture<?> watching = completedFuture(true);
  private boolean closed;

  /** Of all the maps that the cache was last divided among. */
  private volatile long edgeCount;

  Profiles(Blackboard cluster, String carSpace, SpaceLink car) {
    this.cluster = cluster;
    this.carSpace = carSpace;
    this.car = car;
    family = new FamilyWatch(cluster, carSpace);
  }

  /** Those that have a map, or had one. */
  private static List<ProfileRow> listed(MirrorView view) {
    List<ProfileRow> rows = new ArrayList<>();
    for (ProfileRow row : view.at(ProfileRow.class, Catalog.KEY).range(0, Long.MAX_VALUE)) {
      if (row.served() || row.isFed()) rows.add(row);
    }
    return rows;
  }

  static boolean isCar(String name) {
    return name.equals("driving") || name.equals(Profile.CAR);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isCar(SpaceLink link) {
    return link == car;
  }

  /** What a reply's link to its next page must end with. */
  static String parameterOf(HttpCall call) {
    return call.query(PARAMETER).map(name -> "&" + PARAMETER + "=" + name).orElse("");
  }

  /** Does some work for the profile that a request's parameter names. */
  <T> CompletableFuture<T> on(HttpCall call, Function<SpaceLink, CompletableFuture<T>> work) {
    String name = call.query(PARAMETER).orElse(Profile.CAR);
    return isCar(name) ? work.apply(car) : named(call, name, member -> work.apply(member.link));
  }

  /** Runs a large read of that profile. */
  <T> CompletableFuture<T> longJob(HttpCall call, Function<MirrorView, T> body) {
    return on(call, link -> link.longJob(call, body));
  }

  /** As {@link #on}, for one that is not the car. */
  <T> CompletableFuture<T> named(
      HttpCall call, String name, Function<Member, CompletableFuture<T>> work) {
    return find(
        call,
        name,
        found ->
            work.apply(
                found.orElseThrow(() ->
                    new HttpError(
                        404,
                        "unknown_profile",
                        "the profile %s is not loaded; /v1/status lists those that are, and 'meridian load --profile' adds one"
                            .formatted(Numbers.shown(name))))));
  }

  /** A name that is not known here is sought again, in a run as fresh as the request asks for. */
  <T> CompletableFuture<T> find(
      HttpCall call, String name, Function<Optional<Member>, CompletableFuture<T>> work) {
    CompletableFuture<Optional<Member>> found =
        car.mirror()
            .latest()
            .compute(view -> rowFor(name, view).filter(ProfileRow::served))
            .thenCompose(row ->
                row.isPresent()
                    ? completedFuture(row)
                    : car.admit(
                        call,
                        () -> car.view(call).thenCompose(it -> it.compute(v -> rowFor(name, v)))))
            .thenCompose(row -> row.map(this::served).orElse(completedFuture(Optional.empty())));
    return found.isDone() ? found.thenCompose(work) : found.thenComposeAsync(work, call.executor());
  }

  private static Optional<ProfileRow> rowFor(String asked, MirrorView view) {
    String name = asked.toLowerCase(Locale.ROOT);
    Map<String, ProfileRow> rows = new TreeMap<>();
    for (ProfileRow row : view.at(ProfileRow.class, Catalog.KEY).range(0, Long.MAX_VALUE)) {
      if (!isCar(row.name())) rows.put(row.name(), row);
    }
    return Optional.ofNullable(rows.getOrDefault(name, rows.get(ALIASES.getOrDefault(name, name))));
  }

  private CompletableFuture<Optional<Member>> served(ProfileRow row) {
    if (!row.served()) {
      throw new HttpError(
          503, "not_loaded", "the load of the profile " + row.name() + " has not finished");
    }
    return opened(row);
  }

  /** Empty if its space has been dropped. Only the cluster can say so, since a link may lag. */
  private CompletableFuture<Optional<Member>> opened(ProfileRow row) {
    SpaceLink link = link(row);
    if (link.trouble().isEmpty()) return completedFuture(Optional.of(new Member(row, link)));
    if (row.equals(dropped.get(row.name()))) return completedFuture(Optional.empty());
    return CompletableFuture.supplyAsync(() -> awaitOpen(row, link), Thread::startVirtualThread);
  }

  private Optional<Member> awaitOpen(ProfileRow row, SpaceLink link) {
    if (cluster.find(MeridianSpace.ofProfile(carSpace, row.name())).isEmpty()) {
      dropped.put(row.name(), row);
      return Optional.empty();
    }
    long start = System.nanoTime();
    while (link.trouble().isPresent()) {
      if (link.refusal().isPresent() || System.nanoTime() - start > OPENING.toNanos()) {
        throw HttpError.unavailable(unreachable(row.name(), link.trouble().orElse("")));
      }
      LockSupport.parkNanos(LOOK_INTERVAL.toNanos());
    }
    return Optional.of(new Member(row, link));
  }

  private SpaceLink link(ProfileRow row) {
    SpaceLink known = links.get(row.name());
    SpaceLink link = known != null ? known : newLink(row);
    if (row.isFed() != link.isFollower()) link.follow(car, row);
    return link;
  }

  private synchronized SpaceLink newLink(ProfileRow row) {
    if (closed) throw HttpError.unavailable("this service is stopping");
    return links.computeIfAbsent(
        row.name(),
        name ->
            car.beside(
                MeridianSpace.ofProfile(carSpace, name),
                name,
                (double) row.edgeCount() / (double) (row.edgeCount() + edgeCount)));
  }

  /**
   * Those whose roads count for a request that the car has saved for this run. A repeat gets its
   * first attempt's run, so rows that were rejected then do not land on top of later ones.
   */
  CompletableFuture<List<Member>> fedAt(long run) {
    return car.mirror()
        .atLeast(run - ProfileRow.NOTICE_RUNS, Writer.PATIENCE)
        .thenCompose(view -> view.compute(Profiles::listed))
        .thenCompose(rows ->
            allOpened(rows.stream().filter(it -> it.isFed() && !cameAfter(run, it)).toList()));
  }

  /** Those that share the car's traffic, as far as is known here. */
  CompletableFuture<List<Member>> fed() {
    return car.mirror()
        .latest()
        .compute(Profiles::listed)
        .thenCompose(rows -> allOpened(rows.stream().filter(ProfileRow::isFed).toList()));
  }

  private boolean cameAfter(long run, ProfileRow row) {
    return run <= row.fedAfter() && row.fedIn().equals(car.opened().name());
  }

  private CompletableFuture<List<Member>> allOpened(List<ProfileRow> rows) {
    return rows.isEmpty()
        ? completedFuture(List.of())
        : all(rows.stream().map(this::opened).toList())
            .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
  }

  /** Ends only when all have, even if one fails. */
  static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> parts) {
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
  }

  /** The map for walkers, if it is loaded. */
  CompletableFuture<Optional<Member>> foot(MirrorView view) {
    return view.compute(it -> rowFor(Profile.FOOT, it).filter(ProfileRow::served))
        .thenCompose(row -> row.map(this::opened).orElse(completedFuture(Optional.empty())));
  }

  /** Opens new profiles ahead of need. One thread calls it again and again, and it never waits. */
  synchronized CompletableFuture<?> watch() {
    family.look(car.space(), car.mirror().latest());
    if (watching.isDone()) {
      watching = car.mirror().latest().compute(this::divideCache);
    }
    return watching;
  }

  /** Each map gets a share of the cache by its edges. */
  private boolean divideCache(MirrorView view) {
    Catalog map = view.get(Catalog.class, Catalog.KEY);
    long cars = map == null ? 1 : Math.max(1, map.edgeCount());
    List<ProfileRow> rows = listed(view);
    edgeCount =
        cars + rows.stream().filter(this::mayHaveSpace).mapToLong(ProfileRow::edgeCount).sum();
    car.useShareOfCache((double) cars / edgeCount);
    rows.forEach(row -> link(row).useShareOfCache((double) row.edgeCount() / edgeCount));
    List<ProfileRow> fed = rows.stream().filter(ProfileRow::isFed).toList();
    boolean hasState = SideMover.stateIn(view) != null;
    mayHaveSideRoads = hasState || !fed.isEmpty();
    if (hasState ? !SideMover.hasTaken(view) : !fed.isEmpty()) moveSideRoads(fed);
    return true;
  }

  /** False once the car's space is known never to have shared its traffic. */
  boolean mayHaveSideRoads() {
    return mayHaveSideRoads;
  }

  /**
   * Writers wait for this after a release, whose loader may have died. A failure is tried again.
   */
  private synchronized void moveSideRoads(List<ProfileRow> fed) {
    if (moving.isDone() && !closed) {
      Space space = car.space();
      Supplier<List<Space>> others =
          () -> allOpened(fed).join().stream().map(it -> it.link().space()).toList();
      moving =
          CompletableFuture.runAsync(
              () -> SideMover.settle(space, others, part -> space.write(part)),
              Thread::startVirtualThread);
    }
  }

  /** Whether any but the car is known here to be loaded. */
  boolean hasOthers() {
    return links.values().stream().anyMatch(link -> !link.hasNoSpace());
  }

  private boolean mayHaveSpace(ProfileRow row) {
    SpaceLink link = links.get(row.name());
    return link == null || !link.hasNoSpace();
  }

  /** Returns when they are warm, or have had their time to try. */
  void awaitWarmth(Duration patience) throws InterruptedException {
    long end = System.nanoTime() + patience.toNanos();
    for (SpaceLink link : links.values()) {
      link.awaitFirstWarming(Duration.ofNanos(end - System.nanoTime()));
    }
  }

  /** What {@code /v1/status} says of each but the car. */
  Map<String, Object> status(MirrorView view) {
    Map<String, Object> all = new TreeMap<>();
    for (ProfileRow row : listed(view)) {
      SpaceLink link = link(row);
      if (row.served() && !link.hasNoSpace()) {
        Optional<MirrorView> own =
            link.trouble().isEmpty() ? Optional.of(link.latest()) : Optional.empty();
        Map<String, Object> one = new LinkedHashMap<>();
        one.put("run", own.map(MirrorView::version).orElse(0L));
        one.put("failed_tasks", own.map(MirrorView::parked).orElse(0L));
        one.put("needs_rebuild", link.needsRebuild());
        one.put("edges", row.edgeCount());
        one.put("shares_traffic", row.isFed());
        one.put("warm", link.isWarm());
        link.trouble().or(link::warning).ifPresent(warning -> one.put("warning", warning));
        all.put(row.name(), one);
      }
    }
    return all;
  }

  /** In all the maps' spaces. */
  long failedTasks() {
    return allLinks().mapToLong(SpaceLink::failedTasks).sum();
  }

  /** Why this service cannot judge traffic, which every profile that drives has a say in. */
  Optional<String> refusalOfFeed() {
    return links.entrySet().stream()
        .filter(it -> it.getValue().isFollower() && family.takesTraffic())
        .flatMap(it -> it.getValue().refusal().map(why -> unreachable(it.getKey(), why)).stream())
        .findFirst();
  }

  private static String unreachable(String profile, String why) {
    return "the profile " + profile + " cannot be reached: " + why;
  }

  /** The car's link, and those of all the profiles. */
  Stream<SpaceLink> allLinks() {
    return Stream.concat(Stream.of(car), links.values().stream());
  }

  @Override
  public synchronized void close() {
    closed = true;
    links.values().forEach(SpaceLink::leave);
  }
}
