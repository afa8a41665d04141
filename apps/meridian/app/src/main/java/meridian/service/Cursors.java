package meridian.service;

import blackboard.client.Client;
import blackboard.client.MirrorView;
import blackboard.client.SpaceInfo;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import meridian.index.RoadIndex;
import meridian.rules.Releases;

/**
 * Ties the later pages of one space's lists to the map of their first. Pages follow the order of a
 * map's cells, so a cursor means nothing in any other map. Any thread may use it.
 */
final class Cursors {
  /** The parameter in which a cursor names its map. */
  static final String MAP = "map";

  /** Runs that are so far apart have an accepted loss between them, or weeks. */
  private static final long RUNS_OF_ANOTHER_LIFE = 1L << 27;

  /** A run at which a map was served. */
  private record Sighting(long map, long run) {}

  private final long cluster;
  private final SpaceInfo space;

  private final AtomicReference<Sighting> earliest;

  private Cursors(long cluster, SpaceInfo space) {
    this.cluster = cluster;
    this.space = space;

    earliest = new AtomicReference<>(new Sighting(0, space.firstVersion()));
  }

  static Cursors of(Client client, SpaceInfo space) {
    return new Cursors(client.map().join().cluster(), space);
  }

  /** What a cursor says of this view's map. */
  String mapOf(MirrorView view) {
    return identity(note(view));
  }

  /** The end of a next page's URL. */
  static String parameter(String map) {
    return "&" + MAP + "=" + map;
  }

  /**
   * Refuses a cursor unless it was made on this view's map.
   *
   * @param madeAt the run of the page before, by which a cursor is judged that names no map
   */
  void requireSameMap(HttpCall call, OptionalLong madeAt, MirrorView view) {
    long map = note(view);
    boolean same =
        call.query(MAP)
            .map(identity(map)::equals)
            .orElseGet(() -> madeAt.stream().allMatch(run -> wasServed(map, run, view)));
    if (!same) {
      throw new HttpError(
          404,
          "expired",
          "the earlier pages may be of another map than is served now; start again from the first");
    }
  }

  /** Remembers since when a view's map has been served, and returns its number. */
  long note(MirrorView view) {
    long map = RoadIndex.of(view).catalog().map();
    var retired = RoadIndex.releases(view).retired();
    long since =
        map == 0
            ? space.firstVersion()
            : retired.isEmpty() ? view.version() : retired.getLast().lastRun();
    earliest.updateAndGet(
        known -> known.map() == map && known.run() <= since ? known : new Sighting(map, since));
    return map;
  }

  /** A service that started after the run may be unable to tell, and then says no. */
  private boolean wasServed(long map, long run, MirrorView view) {
    Sighting known = earliest.get();
    Releases releases = RoadIndex.releases(view);
    return known.map() == map
        && run >= known.run()
        && run < releases.safeUntil(view.version())
        && view.version() - run < RUNS_OF_ANOTHER_LIFE;
  }

  /** A cluster never uses a space's id twice, nor a space a map's number. */
  private String identity(long map) {
    return "%x-%d-%d".formatted(cluster, space.id(), map);
  }
}
