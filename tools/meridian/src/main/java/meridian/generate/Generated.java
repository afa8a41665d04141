package meridian.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.graph.BadInputException;
import meridian.graph.GraphParts;
import meridian.graph.GraphSource;
import meridian.graph.Numbers;

/** The graph that {@code meridian generate} would write, by a name such as generated:50000000:7. */
public final class Generated implements GraphSource {
  private static final String PREFIX = "generated:";

  @Override
  public Optional<GraphParts> open(String name) {
    return plan(name).map(Country::parts);
  }

  public static Optional<Country.Plan> plan(String name) {
    if (!name.startsWith(PREFIX)) {
      return Optional.empty();
    }
    var words = new ArrayList<>(List.of(name.substring(PREFIX.length()).split(":", -1)));
    boolean shuffled = words.remove("shuffle");
    boolean farHubs = words.remove("far-hubs");
    if (words.isEmpty() || words.size() > 2) {
      throw new BadInputException(
          "expected generated:EDGES[:SEED][:shuffle][:far-hubs], but found " + name);
    }
    long edges =
        Numbers.whole(words.get(0), "count of edges", Country.MIN_EDGES, Country.MAX_EDGES);
    long seed = words.size() == 1 ? 1 : Numbers.whole(words.get(1), "seed", 0, Long.MAX_VALUE);
    return Optional.of(
        new Country.Plan(
            edges, seed, 1, Country.Plan.usualHubEdges(edges), farHubs, false, shuffled));
  }
}
