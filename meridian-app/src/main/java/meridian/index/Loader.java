package meridian.index;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.wire.program.ProgramJar;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import meridian.cut.Dissection;
import meridian.graph.BadInputException;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Meridian;
import meridian.rules.Shape;

/**
 * Deploys Meridian's rules and loads a graph. The catalog is written only once all else is in a
 * finished run, so a load that is cut short leaves a space that answers nothing, and the next load
 * starts that space afresh.
 */
public final class Loader {
  /** A loading cluster is busy, and a load is long enough to be worth riding out a failover. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Smaller graphs load too quickly to need percentages. */
  private static final int LARGE_GRAPH = 1_000_000;

  /** A smaller graph is someone trying things out, who would rather not wait. */
  private static final int LEAST_EDGES_TO_TRY = 200_000;

  private static final int TRIAL_RUNS = 300;

  private enum State {
    ABSENT,
    UNFINISHED,
    LOADED
  }

  private final Blackboard cluster;
  private final String name;
  private final Deployment deployment;
  private final Consumer<String> progress;

  public Loader(
      Blackboard cluster, String space, Deployment deployment, Consumer<String> progress) {
    this.cluster = cluster;
    this.name = space;
    this.deployment = deployment;
    this.progress = progress;
  }

  /**
   * Returns when lookups can be answered.
   *
   * @param replace whether a graph that is already loaded may be dropped, with its traffic
   */
  public void load(Graph graph, List<Origin> origins, boolean replace) {
    load(graph, origins, replace, CellTree.Sizes.USUAL);
  }

  void load(Graph graph, List<Origin> origins, boolean replace, CellTree.Sizes sizes) {
    refuseIfLoaded(state(), replace);
    Builder.check(graph, origins);
    var dissection =
        new Dissection(sizes.leaf(), percentages("cutting the graph into cells", graph));
    CellTree cells = CellTree.of(dissection.of(graph), sizes);

    Space space = freshSpace(replace);
    var builder =
        new Builder(
            graph, origins, Dealer.deal(cells, space.spec().partitions()), sizes.widestBoundary());
    Upload upload = new Upload(space.async()::write);
    Catalog catalog = builder.build(upload::add, percentages("building and saving cells", graph));
    upload.finish();
    space.freshVersion();
    if (graph.edgeCount() >= LEAST_EDGES_TO_TRY) {
      progress.accept("trying out the rules");
      new TrialRuns(graph, rows -> TrafficBatch.of(rows, builder), space).run(TRIAL_RUNS);
    }
    space.write(catalog);
    space.freshVersion();
  }

  private Space freshSpace(boolean replace) {
    State state = state();
    refuseIfLoaded(state, replace);
    if (state != State.ABSENT) {
      progress.accept(
          state == State.LOADED ? "dropping the loaded graph" : "dropping an unfinished load");
      cluster.drop(name);
    }
    cluster.deploy(name, ProgramJar.of(Meridian.class), deployment);
    return cluster.space(name, new Meridian()).within(PATIENCE);
  }

  private void refuseIfLoaded(State state, boolean replace) {
    if (state == State.LOADED && !replace) {
      throw new BadInputException(
          "the space " + name + " already holds a graph; add --replace to drop it and its traffic");
    }
  }

  private State state() {
    if (cluster.find(name).isEmpty()) {
      return State.ABSENT;
    }
    Space space = cluster.space(name);
    if (Stream.of(Catalog.class, Shape.class, Change.class)
        .anyMatch(type -> space.async().schema().type(type.getSimpleName()) == null)) {
      throw new BadInputException(
          "the space " + name + " runs another program; choose another with --space");
    }
    return space.count(Match.of(Catalog.class.getSimpleName())) > 0
        ? State.LOADED
        : State.UNFINISHED;
  }

  private IntConsumer percentages(String step, Graph graph) {
    progress.accept(step);
    long total = graph.vertexCount();
    AtomicLong done = new AtomicLong();
    return count -> {
      long after = done.addAndGet(count);
      if (total >= LARGE_GRAPH && after * 5 / total > (after - count) * 5 / total) {
        progress.accept(step + ": " + after * 5 / total * 20 + "%");
      }
    };
  }
}
