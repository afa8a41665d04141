package meridian.transit.store;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import meridian.graph.BadInputException;
import meridian.index.Family;
import meridian.index.MeridianSpace;
import meridian.rules.transit.Edition;
import meridian.rules.transit.Entry;
import meridian.rules.transit.Page;
import meridian.rules.transit.Shelf;
import meridian.rules.transit.Shelving;
import meridian.rules.transit.Transit;
import meridian.transit.Signs;
import meridian.transit.gtfs.GtfsFeed;

/** Writes timetables beside those that are served, and then has one task switch to them. */
public final class TimetableLoader {
  /** Storing a report is so little work that more would only add to the cost of each run. */
  public static final int USUAL_PARTITIONS = 4;

  private static final int PAGE_WEIGHT = 50_000;
  private static final int PAGES_PER_WRITE = 8;

  private final Blackboard cluster;
  private final Family family;
  private final String name;
  private final Consumer<String> progress;

  public TimetableLoader(Blackboard cluster, String mapSpace, Consumer<String> progress) {
    this.cluster = cluster;
    this.family = new Family(cluster, mapSpace);
    this.name = TransitSpace.beside(mapSpace);
    this.progress = progress;
  }

  /** Refuses feeds that {@link #load} would refuse, and changes nothing. */
  public void check(List<GtfsFeed> feeds, boolean replace) {
    cluster
        .find(name)
        .ifPresentOrElse(
            spec -> {
              Space space = TransitSpace.open(cluster, spec);
              boolean hasLost = TransitHealth.needsRebuild(space, space.freshVersion().version());
              var _ = toLoad(feeds, replace, shelf(space), hasLost);
            },
            this::requireFinalized);
  }

  private void requireFinalized() {
    MeridianSpace.requireFinalized(cluster, "a first timetable");
  }

  /**
   * Returns once they are served.
   *
   * @param deployment for the space, if it is new
   * @param replace whether they take the place of all that are loaded
   */
  public void load(List<GtfsFeed> feeds, boolean replace, Deployment deployment) {
    if (cluster.find(name).isEmpty()) requireFinalized();
    SpaceInfo spec = family.ensure(name, Transit.class, deployment);
    TransitSpace.upgrade(cluster, spec);
    Space space = TransitSpace.open(cluster, spec);
    long start = space.freshVersion().version();
    Shelf before = shelf(space);
    boolean hasLost = TransitHealth.needsRebuild(space, start);
    if (hasLost && before.served().isEmpty()) space.write(TransitHealth.startAt(start));
    Map<Edition, List<List<Entry>>> contents = new LinkedHashMap<>();
    for (GtfsFeed feed : toLoad(feeds, replace, before, hasLost)) {
      List<List<Entry>> pages = pages(feed.timetable().entries());
      long id = new SecureRandom().nextLong(Long.MAX_VALUE / 2);
      // With a new lineage, no report from before a loss applies.
      Optional<Edition> parent =
          replace && !hasLost ? predecessor(feed, feeds, before) : Optional.empty();
      contents.put(
          new Edition(
              id,
              parent.map(Edition::lineage).orElse(id),
              feed.timetable().name(),
              feed.timetable().zone().getId(),
              pages.size(),
              feed.digest()),
          pages);
    }
    List<Edition> editions = List.copyOf(contents.keySet());
    space.write(new Shelving(Shelving.Step.BEGIN, editions));
    contents.forEach((edition, pages) -> write(edition, pages, space));
    space.write(new Shelving(replace ? Shelving.Step.REPLACE : Shelving.Step.ADD, editions));
    List<Edition> served = shelf(space).served();
    // A rival may have loaded the very same feed.
    if (!editions.stream().allMatch(own -> served.stream().anyMatch(it -> isLike(it, own)))) {
      throw new BadInputException(
          "another load has changed the timetables meanwhile; to have these, load them with --replace");
    }
    boolean losesMeanwhile = spec.mayHaveLostData(start, space.freshVersion().version());
    if (replace && (hasLost || losesMeanwhile)) space.write(TransitHealth.startAt(start));
    if (losesMeanwhile) throw new BadInputException(TransitHealth.REBUILD);
    space.freshVersion();
    family.shareProtection(name);
    before.served().stream()
        .filter(old -> served.stream().noneMatch(it -> it.name().equals(old.name())))
        .forEach(old -> progress.accept("Removed the timetable " + old.name()));
  }

  private static boolean isLike(Edition one, Edition other) {
    return one.name().equals(other.name()) && one.digest().equals(other.digest());
  }

  /** The edition of the same name, or else the one that goes, if just one goes and one comes. */
  private static Optional<Edition> predecessor(GtfsFeed feed, List<GtfsFeed> all, Shelf shelf) {
    List<String> names = all.stream().map(it -> it.timetable().name()).toList();
    List<Edition> gone = shelf.served().stream().filter(it -> !names.contains(it.name())).toList();
    boolean isRenamed = gone.size() == 1 && shelf.served().size() == all.size();
    return shelf.served().stream()
        .filter(it -> it.name().equals(feed.timetable().name()))
        .findFirst()
        .or(() -> isRenamed ? Optional.of(gone.getFirst()) : Optional.empty());
  }

  private static Shelf shelf(Space space) {
    return space.read(Match.of(Shelf.class).at(Shelf.KEY)).orElse(Shelf.EMPTY);
  }

  /** A load that is run again, as after a crash, succeeds. */
  private static List<GtfsFeed> toLoad(
      List<GtfsFeed> feeds, boolean replace, Shelf shelf, boolean hasLost) {
    if (hasLost && !replace && !shelf.served().isEmpty()) {
      throw new BadInputException(TransitHealth.REBUILD);
    }
    List<GtfsFeed> fresh = new ArrayList<>(feeds);
    for (Edition old : replace ? List.<Edition>of() : shelf.served()) {
      for (GtfsFeed feed : feeds) {
        if (!feed.timetable().name().equals(old.name())) continue;
        if (!feed.digest().equals(old.digest())) {
          throw new BadInputException(
              "another timetable named %s is loaded; give --replace with all the feeds to serve, or --gtfs NAME=FILE to add this one"
                  .formatted(old.name()));
        }
        fresh.removeIf(it -> it == feed);
      }
    }
    return fresh;
  }

  private void write(Edition edition, List<List<Entry>> contents, Space space) {
    progress.accept("Saving the timetable " + edition.name());
    List<Page> pages = new ArrayList<>();
    contents.forEach(entries -> pages.add(new Page(edition.id() + pages.size(), entries)));
    pages.stream().gather(Gatherers.windowFixed(PAGES_PER_WRITE)).forEach(space::write);
  }

  private static List<List<Entry>> pages(List<Entry> entries) {
    List<List<Entry>> pages = new ArrayList<>();
    int weight = PAGE_WEIGHT;
    for (Entry entry : entries) {
      if (weight >= PAGE_WEIGHT) {
        pages.add(new ArrayList<>());
        weight = 0;
      }
      pages.getLast().add(entry);
      weight += weight(entry);
    }
    return pages;
  }

  /** Roughly how many numbers it has. */
  private static int weight(Entry entry) {
    return 16
        + switch (entry) {
          case Entry.Pattern pattern ->
              2 * pattern.stops().length + Signs.bytesIn(pattern) / Integer.BYTES;
          case Entry.Timing timing -> timing.times().length;
          case Entry.Trip trip -> trip.starts().length + longText(trip.id(), trip.headsign());
          case Entry.Calendar days -> days.added().length + days.removed().length;
          case Entry.Stop stop -> longText(stop.id(), stop.name());
          case Entry.Route route -> longText(route.id(), route.name());
          case Entry.Transfer _ -> 0;
        };
  }

  /** The weight of an entry covers text of the usual length. */
  private static int longText(String id, String name) {
    return Math.max(0, (id.length() + name.length()) / Integer.BYTES - 32);
  }
}
