package meridian.service;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.wire.access.Need;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import meridian.graph.Numbers;
import meridian.index.RoadIndex;
import meridian.index.street.Ways;
import meridian.index.traffic.TrafficRows;

/**
 * Says in which part of the index each of some nodes or ways lies. A feed that sorts a dump by that
 * has each cell repaired once, and not in every run (journal/dumps.md).
 */
public final class Sectors {
  public static final String PATH = "/v1/sectors";
  public static final int COUNT = 1024;

  private static final int MOST_IDS = 200_000;

  /**
   * @param map the same for all replies whose sectors can be compared
   */
  private record Reply(String map, int[] sectors) {}

  private Sectors() {}

  static void addTo(Routes routes, SpaceLink link) {
    routes.post(PATH, Need.WRITE, RouteInput.BODY.and("by"), call -> find(call, link));
  }

  private static CompletableFuture<Response> find(HttpCall call, SpaceLink link) {
    boolean byWay = Traffic.isByWay(call);
    int space = link.space().spec().id();
    return link.prepareWrites(
        call,
        view -> {
          RoadIndex index = RoadIndex.of(view);
          long[] nodes = byWay ? firstNodes(ids(call), index.ways()) : ids(call);
          TrafficRows rows = index.rows(_ -> true);
          int[] sectors = Arrays.stream(nodes).mapToInt(id -> rows.sector(id, COUNT)).toArray();
          return Response.json(new Reply(space + "-" + index.catalog().map(), sectors));
        });
  }

  private static long[] ids(HttpCall call) {
    long[] ids =
        new String(call.body(), ISO_8859_1)
            .lines()
            .limit(MOST_IDS + 1)
            .mapToLong(line -> Numbers.whole(line, "id on each line", 0, Long.MAX_VALUE))
            .toArray();
    if (ids.length > MOST_IDS) {
      throw HttpError.tooLarge("a request has at most " + MOST_IDS + " ids; send it in parts");
    }
    return ids;
  }

  private static long[] firstNodes(long[] ids, Ways ways) {
    ways.prefetch(ids);
    return Arrays.stream(ids).map(way -> ways.firstNode(way).orElse(Long.MAX_VALUE)).toArray();
  }
}
