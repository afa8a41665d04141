package meridian.osm;

import java.util.List;
import java.util.stream.LongStream;
import meridian.graph.Plane;
import meridian.graph.SpatialGraph;

/**
 * Bans the turns that would skip a roundabout's lap. Roads may join the ring at one node, and an
 * exit there that lies behind the entry is reached only by driving all the way round.
 */
final class RoundaboutLaps {
  private final Network network;
  private final SpatialGraph graph;
  private final Plane plane;

  private RoundaboutLaps(Network network) {
    this.network = network;
    graph = network.graph;
    plane = graph.order().plane();
  }

  static void ban(Network network, Runs runs) {
    var laps = new RoundaboutLaps(network);
    for (int node = 0; node < network.graph.vertexCount(); node++) {
      for (long exit = network.graph.first(node); exit < network.graph.first(node + 1); exit++) {
        if (network.isRing(exit)) {
          laps.banAt(node, runs);
          break;
        }
      }
    }
  }

  private void banAt(int node, Runs runs) {
    long[] entries = network.segmentsTo(node).toArray();
    long[] exits = LongStream.range(graph.first(node), graph.first(node + 1)).toArray();
    long[] behind = LongStream.of(entries).filter(network::isRing).toArray();
    long[] ahead = LongStream.of(exits).filter(network::isRing).toArray();
    if (behind.length != 1 || ahead.length != 1) {
      return;
    }
    double ringBehind = plane.bearing(node, graph.tail(behind[0]));
    double ringAhead = clockwise(ringBehind, node, graph.head(ahead[0]));
    for (long entry : entries) {
      for (long exit : exits) {
        if (entry == behind[0] || exit == ahead[0]) {
          continue;
        }
        double from = clockwise(ringBehind, node, graph.tail(entry));
        double to = clockwise(ringBehind, node, graph.head(exit));
        // A road that crosses the ring has its two parts on different sides.
        if (from < ringAhead ? to < from : to > from) {
          runs.ban(List.of(entry, exit));
        }
      }
    }
  }

  /** The angle at a node from a bearing to a neighbour, from 0 to 360 degrees. */
  private double clockwise(double bearing, int node, int neighbour) {
    return (plane.bearing(node, neighbour) - bearing + 360) % 360;
  }
}
