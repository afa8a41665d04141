package meridian.index.load;

import blackboard.client.Blackboard;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.wire.Digests;
import blackboard.wire.access.Need;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.index.Family;
import meridian.index.MeridianSpace;
import meridian.index.Nodes;
import meridian.index.RoadIndex;
import meridian.index.profile.FeedCopier;
import meridian.index.profile.SideMover;
import meridian.index.profile.SideReviewer;
import meridian.index.release.Adoption;
import meridian.index.release.Release;
import meridian.osm.Profile;
import meridian.rules.Catalog;
import meridian.rules.FeedTime;
import meridian.rules.ProfileRow;
import meridian.rules.SideMove;
import meridian.rules.Steer;

/**
 * A loader's view of the profiles that go with a car's space. It takes a new one through its steps:
 * listed, built, fed, given the car's traffic, and served (journal/profiles.md).
 */
public final class ProfileList {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Services look five times a second. */
  private static final Duration SERVICES_SAY = Duration.ofSeconds(3);

  private static final long CACHE_BYTES = 64 << 20;

  /**
   * A profile, as far as the cluster knows it.
   *
   * @param text its file, or empty if it is one that is shipped
   */
  public record Entry(String name, String text, boolean drives, double topSpeed) {
    private ProfileRow row(long edgeCount) {
      byte[] hash = Digests.sha256().digest(name.getBytes(StandardCharsets.UTF_8));
      long id = ByteBuffer.wrap(hash).getLong() >>> 2;
      return new ProfileRow(id, name, text, edgeCount, topSpeed, ProfileRow.NEVER, "", false);
    }
  }

  private final Blackboard cluster;
  private final String carSpace;
  private final Family family;
  private final Consumer<String> progress;
  private Optional<SideReviewer> reviewer = Optional.empty();
  private boolean releases;

  public ProfileList(Blackboard cluster, String carSpace, Consumer<String> progress) {
    this.cluster = cluster;
    this.carSpace = carSpace;
    family = new Family(cluster, carSpace);
    this.progress = progress;
  }

  /** The car's map, if one is loaded. */
  public Optional<Catalog> carMap() {
    return open(carSpace).flatMap(ProfileList::mapIn);
  }

  private static Optional<Catalog> mapIn(Space space) {
    return space.read(Match.of(Catalog.class).at(Catalog.KEY));
  }

  private Optional<Space> open(String name) {
    return cluster.find(name).map(spec -> MeridianSpace.open(cluster, spec).within(PATIENCE));
  }

  private Space require(String name) {
    return open(name)
        .orElseThrow(() -> new BadInputException("the space " + name + " was dropped"));
  }

  private List<ProfileRow> rows() {
    return open(carSpace)
        .filter(space -> MeridianSpace.has(space, ProfileRow.class))
        .map(space -> space.readAll(Match.of(ProfileRow.class).at(Catalog.KEY)))
        .orElse(List.of());
  }

  /** It is listed even if its space has been dropped. */
  public Optional<ProfileRow> find(String name) {
    return rows().stream().filter(row -> row.name().equals(name)).findAny();
  }

  /** Those that have spaces of their own, and are served. */
  public List<ProfileRow> served() {
    return rows().stream()
        .filter(row -> row.served() && cluster.find(spaceOf(row.name())).isPresent())
        .toList();
  }

  public String spaceOf(String profile) {
    return MeridianSpace.ofProfile(carSpace, profile);
  }

  /** Refuses what {@link #begin} would, before anything has changed. */
  public void check(Entry entry, boolean replace) {
    String name = entry.name();
    cluster.requireRole(Need.ADMIN, carSpace);
    cluster.requireRole(Need.ADMIN, spaceOf(name));
    requireListing();
    requireSameTraffic(entry);
    if (cluster.find(spaceOf(name)).isPresent() && find(name).isEmpty()) {
      throw new BadInputException(
          "the profile %s needs the space %s, which exists and is no profile of %s; drop it, or give the profile another name"
              .formatted(name, spaceOf(name), carSpace));
    }
    if (!replace && isServed(name)) {
      throw new BadInputException(
          "the profile " + name + " is loaded already; add --replace to switch it to this map");
    }
  }

  /** The rules of 0.6.0 list no profiles. */
  public void requireListing() {
    if (cluster.find(carSpace).filter(it -> MeridianSpace.has(it, ProfileRow.class)).isEmpty()) {
      MeridianSpace.requireFinalized(cluster, "a profile");
    }
  }

  /** A release carries traffic over, and the car's would then pass for a cyclist's own. */
  private void requireSameTraffic(Entry entry) {
    if (served().stream()
        .anyMatch(it -> it.name().equals(entry.name()) && it.isFed() != entry.drives())) {
      throw new BadInputException(
          "a release cannot change the travel of the profile %s to or from driving, since only those that drive share the car's traffic; give it another name, or first drop the space %s"
              .formatted(entry.name(), spaceOf(entry.name())));
    }
  }

  private boolean isServed(String name) {
    return served().stream().anyMatch(row -> row.name().equals(name));
  }

  /** Comes before the profile's map is loaded. The car's must be. */
  public void begin(Entry entry) {
    if (carMap().filter(Nodes::isMap).isEmpty()) {
      throw new BadInputException(
          "a profile goes with an OpenStreetMap map, and the space %s holds another graph; choose another with --space"
              .formatted(carSpace));
    }
    requireSameTraffic(entry);
    if (isServed(entry.name())) {
      return;
    }
    listForServices(entry.row(0));
    family.keepTokens(spaceOf(entry.name()));
    open(spaceOf(entry.name()))
        .filter(space -> mapIn(space).isPresent())
        .ifPresent(space -> {
          progress.accept("dropping an unfinished load");
          cluster.dropIfUnchanged(space.spec());
        });
  }

  /**
   * A service that cannot open a profile's space cannot judge traffic either. Its token looks like
   * a caller's, which needs only the car's name, so only the service can say.
   */
  private void listForServices(ProfileRow row) {
    Space car = listing();
    String member = spaceOf(row.name());
    List<String> suspects = family.writersWithout(member);
    Match<FeedTime> notes = Match.of(FeedTime.class).at(Catalog.KEY);
    long kind = FeedTime.shutOutOf(row);
    car.remove(notes, kind);
    car.write(row);
    if (!suspects.isEmpty()
        && car.read(notes.where(FeedTime::kind, kind), SERVICES_SAY).isPresent()) {
      throw new BadInputException(
          "a running service's token does not name the space %s, so this profile would stop its traffic; restart it with a token that names both spaces. These lack it: %s"
              .formatted(member, String.join(", ", suspects)));
    }
  }

  /** Comes after it, and returns when services answer for the profile. */
  public void finish(Entry entry, long edgeCount) {
    Space car = listing();
    ProfileRow row = entry.row(edgeCount);
    if (entry.drives()) {
      car.write(SideMove.BEGINNING);
      Optional<ProfileRow> fed = find(entry.name()).filter(it -> it.served() && it.isFed());
      if (fed.isPresent()) {
        row = row.fedAfter(fed.get().fedAfter(), fed.get().fedIn()).asServed();
        car.write(row);
      } else {
        row = announce(car, row);
      }
      copyTraffic(car, entry.name());
    }
    car.write(row.asServed());
    car.freshVersion();
    family.shareProtection(spaceOf(entry.name()));
  }

  private void copyTraffic(Space car, String profile) {
    progress.accept("copying the car's traffic");
    Space own = require(spaceOf(profile));
    String home = MeridianSpace.lastingName(cluster, car.spec());
    try (Mirror cars = car.mirror(CACHE_BYTES, RoadIndex.TABLES);
        Mirror owns = own.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      var copier = new FeedCopier(profile, home, cars, owns, copy -> own.write(copy));
      long run = Release.read(cars, MirrorView::version);
      while (!Release.read(owns, view -> FeedCopier.covers(view, home, run))) {
        if (find(profile).filter(ProfileRow::isFed).isEmpty()) {
          throw new BadInputException("another load of the profile " + profile + " has begun");
        }
        if (!copier.copy() && !settleSideRoads()) {
          throw new BadInputException(
              "a task of the car's has failed; 'blackboard parked' says why");
        }
      }
    }
  }

  /**
   * Comes after a release of the car's map, and does nothing without profiles. It returns false if
   * a failed task holds the traffic up.
   */
  public boolean settleSideRoads() {
    if (!hasSideRoads() || carMap().isEmpty()) {
      return true;
    }
    Space car = require(carSpace);
    return SideMover.settle(car, this::fedSpaces, part -> car.write(part));
  }

  /** Those that were carried over come before their profiles. */
  private boolean hasSideRoads() {
    List<ProfileRow> rows = rows();
    return rows.stream().anyMatch(ProfileRow::isFed)
        || (!rows.isEmpty() && require(carSpace).count(Match.of(SideMove.SideState.class)) > 0);
  }

  /**
   * Comes before the first of a command's loads.
   *
   * @param spaces those whose maps it loads
   */
  public void beginRound(List<String> spaces) {
    releases =
        spaces.contains(carSpace)
            || served().stream().anyMatch(it -> spaces.contains(spaceOf(it.name())));
    settleSideRoads();
    reviewer = newReviewer();
    reviewer.ifPresent(it -> it.begin(releases ? spaces : List.of()));
  }

  /** Comes after the last. */
  public void endRound() {
    if (releases) {
      settleSideRoads();
      reviewer.ifPresent(SideReviewer::end);
    }
  }

  /** Empty if no profile shares the car's traffic. */
  private Optional<SideReviewer> newReviewer() {
    return rows().stream().noneMatch(ProfileRow::isFed) || carMap().isEmpty()
        ? Optional.empty()
        : Optional.of(new SideReviewer(listing(), this::fedSpaces));
  }

  /** Lets the car's space hold side roads before it has a profile. */
  public void expectProfiles() {
    Space car = listing();
    if (rows().isEmpty()) {
      car.write(new Entry(Profile.CAR, "", true, 0).row(0));
    }
    car.write(SideMove.BEGINNING);
  }

  private List<Space> fedSpaces() {
    return rows().stream()
        .filter(ProfileRow::isFed)
        .flatMap(row -> open(spaceOf(row.name())).stream())
        .toList();
  }

  /** Returns once every service accepts rows for the profile's own roads. */
  private ProfileRow announce(Space car, ProfileRow row) {
    progress.accept("joining the traffic feed");
    String name = MeridianSpace.lastingName(cluster, car.spec());
    for (long lead = ProfileRow.NOTICE_RUNS + 8; ; lead *= 2) {
      long after = car.write(Steer.NOTHING).version() + lead;
      ProfileRow fed = row.fedAfter(after, name);
      if (car.write(fed).version() + ProfileRow.NOTICE_RUNS <= after) {
        while (car.freshVersion().version() < after) {
          car.write(Steer.NOTHING);
        }
        return fed;
      }
    }
  }

  /** Notes the car's own file, for the next release of its map. */
  public void noteCar(Entry car) {
    if (!car.text().isEmpty() || find(car.name()).isPresent()) {
      listing().write(car.row(0));
    }
  }

  private Space listing() {
    requireListing();
    MeridianSpace.upgrade(cluster, require(carSpace).spec());
    Space car = require(carSpace);
    if (MeridianSpace.isFinalized(cluster) && Adoption.run(car)) {
      progress.accept("brought the car's map up to date");
    }
    return car;
  }
}
