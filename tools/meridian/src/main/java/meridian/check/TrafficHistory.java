package meridian.check;

import java.util.List;

/**
 * Every acknowledged row by its run, from which any run's graph can be rebuilt to check answers.
 */
public interface TrafficHistory {
  /** Its name for the edge between two ids, or -1 if the graph was loaded without it. */
  long edge(long from, long to);

  /** Rows for one edge must be added in the order in which they were applied. */
  void add(long run, long edge, int weight);

  /** Describes each answer that is wrong for its run. */
  List<String> faults(List<Answer> answers);
}
