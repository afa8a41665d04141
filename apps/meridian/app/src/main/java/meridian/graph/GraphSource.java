package meridian.graph;

import java.util.Optional;

/** Makes graphs that are in no file. Implementations are found by {@code ServiceLoader}. */
public interface GraphSource {
  /** The graph that a command line names in place of a file, if the name is of this source. */
  Optional<GraphParts> open(String name);
}
