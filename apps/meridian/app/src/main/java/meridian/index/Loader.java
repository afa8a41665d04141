package meridian.index;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.program.ProgramJar;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import meridian.cut.Dissection;
import meridian.graph.BadInputException;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.rules.Catalog;
import meridian.rules.Meridian;

/**
 * Deploys Meridian's rules and loads a graph. The catalog is written only once all else is in a
 * finished run, so a first load that is cut short leaves a space that answers nothing, and the next
 * load starts that space afresh. A later one is a {@link Release}.
 */
public final class Loader {
  /** A loading cluster is busy, and a load is long enough to be worth riding out a failover. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Smaller graphs load too quickly to need percentages. */
  private static final int LARGE_GRAPH = 1_000_000;

  /** A smaller graph is someone trying things out, who would rather not wait. */
  private static final int LEAST_EDGES_TO_TRY = 200_000;

  private static final int TRIAL_RUNS = 300;

  private static final String CUTTING = "cutting the graph into cells";
  static final String BUILDING = "building and saving cells";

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
   * @param replace whether it may take the place of a graph that is loaded
   */
  public void load(Graph graph, List<Origin> origins, boolean replace) {
    load(graph, origins, replace, Leftovers.IGNORED);
  }

  /** The same, telling of the traffic and origins that do not fit the new graph. */
  public void load(Graph graph, List<Origin> origins, boolean replace, Leftovers leftovers) {
    load(graph, origins, replace, leftovers, CellTree.Sizes.USUAL);
  }

  void load(
      Graph graph,
      List<Origin> origins,
      boolean replace,
      Leftovers leftovers,
      CellTree.Sizes sizes) {
    var _ = loadedSpace(replace);
    Builder.check(graph, origins);
    progress.accept(CUTTING);
    var dissection = new Dissection(sizes.leaf(), percentages(CUTTING, graph));
    CellTree cells = CellTree.of(dissection.of(graph), sizes);

    Optional<Space> loaded = loadedSpace(replace);
    Space space = loaded.orElseGet(this::freshSpace).within(PATIENCE);
    CellTree dealt = Dealer.deal(cells, space.spec().partitions());
    if (loaded.isPresent()) {
      MeridianSpace.deployRules(cluster, space.spec());
      var plan = new Release.Plan(graph, origins, dealt, sizes.widestBoundary());
      Release.run(
          space,
          new Headroom(cluster.client(), space.spec()),
          plan,
          progress,
          percentages(BUILDING, graph),
          leftovers);
    } else {
      loadFirst(space, graph, new Builder(graph, origins, dealt, sizes.widestBoundary()));
    }
  }

  private void loadFirst(Space space, Graph graph, Builder builder) {
    progress.accept(BUILDING);
    Upload upload = new Upload(space.async()::write);
    Catalog catalog = builder.build(upload::add, percentages(BUILDING, graph));
    upload.finish();
    space.freshVersion();
    if (graph.edgeCount() >= LEAST_EDGES_TO_TRY) {
      progress.accept("trying out the rules");
      new TrialRuns(graph, rows -> TrafficBatch.of(rows, builder), space).run(TRIAL_RUNS);
    }
    space.write(catalog);
    space.freshVersion();
  }

  private Space freshSpace() {
    if (cluster.find(name).isPresent()) {
      progress.accept("dropping an unfinished load");
      cluster.drop(name);
    }
    cluster.deploy(name, ProgramJar.of(Meridian.class), deployment);
    return cluster.space(name, new Meridian());
  }

  /** The space, if it holds a whole graph and that may be replaced as asked. */
  private Optional<Space> loadedSpace(boolean replace) {
    Optional<Space> loaded =
        cluster
            .find(name)
            .map(spec -> MeridianSpace.open(cluster, spec))
            .filter(space -> space.within(PATIENCE).count(Match.of(Catalog.class)) > 0);
    if (loaded.isEmpty()) {
      return loaded;
    }
    if (!replace) {
      throw new BadInputException(
          "the space " + name + " already holds a graph; add --replace to switch it to this one");
    }
    int partitions = loaded.get().spec().partitions();
    if (deployment.partitions().orElse(partitions) != partitions) {
      throw new BadInputException(
          "the space %s has %d partitions, and a release keeps them; leave out --partitions, or first back it up and restore it with another count"
              .formatted(name, partitions));
    }
    return loaded;
  }

  private IntConsumer percentages(String step, Graph graph) {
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
