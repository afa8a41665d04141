package meridian.generate;

import java.util.List;

/** What a workload must know of a graph. Vertices are ids, and any thread may use it. */
interface Terrain {
  int LONGEST_STRETCH = 16;

  /**
   * Of the stretches, this share is on motorways, and up to the next on the towns' main streets.
   */
  double MOTORWAY_SHARE = 0.15;

  double MAIN_SHARE = 0.85;

  /** An edge as it was loaded. {@code edge} is its name in a history. */
  record Road(long edge, long from, long to, int weight) {}

  static int townSize(int vertices) {
    return Math.clamp(vertices / 16, 1, 20_000);
  }

  static int regionSize(int vertices) {
    return Math.clamp(vertices / 4, 1, 500_000);
  }

  int vertexCount();

  /** The weight that stands for a minute. */
  long minute();

  long anywhere(Dice dice);

  /** A vertex of a town chosen with a lean to the busy ones. */
  long busyVertex(Dice dice);

  long inTownOf(long vertex, Dice dice);

  long inRegionOf(long vertex, Dice dice);

  /** Edges that follow one another along one kind of road. */
  List<Road> stretch(Dice dice);

  /** Where an edge comes among all, from 0 to 1. Edges that follow one another are mostly close. */
  double place(Road road);

  /** An edge into or out of the vertex that has the most. */
  Road atHub(Dice dice);
}
