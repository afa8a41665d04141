package meridian.index;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import java.util.List;
import java.util.function.Consumer;
import meridian.graph.Graph;
import meridian.graph.Origin;

/** Signatures only, so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class Loader {
  public Loader(
      Blackboard cluster, String space, Deployment deployment, Consumer<String> progress) {}

  public void load(Graph graph, List<Origin> origins, boolean replace) {
    throw new UnsupportedOperationException();
  }
}
