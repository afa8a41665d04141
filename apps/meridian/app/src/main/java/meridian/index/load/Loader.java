package meridian.index.load;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.wire.access.Need;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import meridian.cut.Fingerprint;
import meridian.cut.Overview;
import meridian.graph.BadInputException;
import meridian.graph.Columns;
import meridian.graph.Graph;
import meridian.graph.GraphParts;
import meridian.graph.Origin;
import meridian.graph.Pace;
import meridian.graph.StoredMap;
import meridian.graph.StoredParts;
import meridian.index.MeridianSpace;
import meridian.index.ProgramMaker;
import meridian.index.Standings;
import meridian.index.build.Assembly;
import meridian.index.build.CellTree;
import meridian.index.build.Register;
import meridian.index.build.Share;
import meridian.index.release.Leftovers;
import meridian.index.release.Release;
import meridian.index.release.ServedGraph;
import meridian.index.release.Settings;
import meridian.rules.Blueprint;
import meridian.rules.Catalog;
import meridian.rules.Meridian;
import meridian.rules.Standing;
import meridian.rules.Steer;
import org.jspecify.annotations.Nullable;

/**
 * Deploys Meridian's rules and loads a graph: as a {@link FirstLoad} or, into a space that serves
 * one already, as a {@link Release}.
 */
public final class Loader {
  /** A loading cluster is busy, and a load is long enough to be worth riding out a failover. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration LOOK_INTERVAL = Duration.ofSeconds(1);

  /**
   * What to load.
   *
   * @param replace whether it may take the place of a graph that is loaded
   * @param leftovers told of the traffic and origins that do not fit the new graph
   * @param tiers whether the space is to work in tiers; if empty, a new one does what suits the
   *     cluster and a loaded one stays as it is
   * @param source set if the graph was read back from the space
   */
  public record Job(
      GraphParts graph,
      List<Origin> origins,
      boolean replace,
      Leftovers leftovers,
      Share share,
      Columns columns,
      Optional<Boolean> tiers,
      Optional<ServedGraph.Source> source) {
    public Job(
        GraphParts graph,
        List<Origin> origins,
        boolean replace,
        Leftovers leftovers,
        Share share,
        Columns columns,
        Optional<Boolean> tiers) {
      this(graph, origins, replace, leftovers, share, columns, tiers, Optional.empty());
    }
  }

  /** The space and its run when a load started. Either is {@code NONE} if there was none. */
  private record Turn(int space, long run) {
    static final int NONE = -1;
  }

  private final Blackboard cluster;
  private final String name;
  private final Deployment deployment;
  private final Consumer<String> progress;
  private @Nullable Turn taken;
  private Optional<Blueprint> given = Optional.empty();

  public Loader(
      Blackboard cluster, String space, Deployment deployment, Consumer<String> progress) {
    this.cluster = cluster;
    this.name = space;
    this.deployment = deployment;
    this.progress = progress;
    if (cluster.find(space).filter(MeridianSpace::hasRecentRules).isEmpty()) {
      MeridianSpace.requireFinalized(cluster, "this load");
    }
    // A release that keeps the rules is only writes to the nodes, so they would not refuse it.
    cluster.requireRole(Need.ADMIN, space);
  }

  /** Has a new space laid out so, whatever its graph. */
  public Loader layingOut(Blueprint blueprint) {
    given = Optional.of(blueprint);
    return this;
  }

  /** Fixes the next load's place among rival releases, before its graph takes minutes to read. */
  public void takeTurn() {
    taken = turnNow();
  }

  private Turn turnNow() {
    return new Turn(
        cluster.find(name).map(SpaceInfo::id).orElse(Turn.NONE),
        loadedSpace(true)
            .map(space -> space.within(PATIENCE).write(Steer.NOTHING).version())
            .orElse((long) Turn.NONE));
  }

  /** Returns when lookups can be answered. */
  public void load(Graph graph, List<Origin> origins, boolean replace) {
    load(graph, origins, replace, Leftovers.IGNORED);
  }

  public void load(Graph graph, List<Origin> origins, boolean replace, Leftovers leftovers) {
    GraphParts parts = StoredParts.of(graph, StoredParts.BLOCK_SIZE, Columns.TEMPORARY);
    load(
        new Job(
            parts, origins, replace, leftovers, Share.ALL, Columns.TEMPORARY, Optional.empty()));
  }

  /**
   * Returns when lookups can be answered or, for a share but the first, when that is saved.
   *
   * @return the count of the graph's edges
   */
  public long load(Job job) {
    return load(job, CellTree.Sizes.USUAL);
  }

  public long load(Job job, CellTree.Sizes sizes) {
    if (job.replace() && job.share().count() > 1) {
      throw new BadInputException("one loader makes a release; leave out --part or --replace");
    }
    Turn turn = taken != null || !job.replace() ? taken : turnNow();
    taken = null;
    loadedSpace(job.replace()).ifPresent(space -> settings(space, job));
    Register.check(job.graph(), job.origins());
    var overview =
        new Overview(
            job.graph(), new Pace(progress, "surveying the graph", job.graph().vertexCount()));
    Optional<Space> loaded = loadedSpace(job.replace());
    if (loaded.isEmpty()) {
      MeridianSpace.requireFinalized(cluster, "a first load");
      long[] fingerprint = fingerprint(overview, job);
      Space space = spaceFor(fingerprint, job, sizes, overview.edgeCount()).within(PATIENCE);
      var plan = plan(overview, sizes, MeridianSpace.blueprint(space.spec()), space, job);
      new FirstLoad(space, new LoadRight(cluster, space, job.share(), fingerprint))
          .run(plan, job.origins(), job.columns(), progress);
    } else {
      Space space = loaded.get().within(PATIENCE);
      if (turn == null || space.spec().id() != turn.space()) {
        throw Release.superseded();
      }
      Settings settings = settings(space, job);
      var plan = plan(overview, sizes, settings.blueprint(), space, job);
      Release.run(cluster, space, settings, plan, job, turn.run(), progress);
    }
    return overview.edgeCount();
  }

  /**
   * Releases the served graph again. If a loader that started earlier switches meanwhile, this one
   * keeps its turn and starts over with that graph.
   */
  public long reload(Function<ServedGraph, Job> jobs) {
    Turn turn = taken != null ? taken : turnNow();
    while (true) {
      taken = turn;
      try {
        return load(jobs.apply(readBack()));
      } catch (Release.SourceReplaced _) {
        progress.accept("an earlier release has replaced the map");
      }
    }
  }

  /** The served graph, for a release that needs no file. */
  public ServedGraph readBack() {
    Space space =
        loadedSpace(true)
            .orElseThrow(
                () -> new BadInputException("the space " + name + " holds no graph; name a file"));
    return ServedGraph.read(space.within(PATIENCE), progress);
  }

  /** Of the served map alone: a rival's map, or a retired one, may have origins too. */
  public long originCount() {
    Space space = loadedSpace(true).orElseThrow().within(PATIENCE);
    long map = space.read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow().map();
    return space.scan(Match.of(Standing.class)).filter(one -> Standings.isOf(map, one)).count();
  }

  private Settings settings(Space space, Job job) {
    return new Settings(cluster, space.spec(), deployment.replicas(), job.tiers());
  }

  /** Loads agree in this only if they make the same tuples. Another version may cut otherwise. */
  private static long[] fingerprint(Overview overview, Job job) {
    StoredMap map = job.graph().map();
    var rest = new Fingerprint();
    if (map != null) {
      map.forEachChunk(rest::add);
    }
    for (Origin one : job.origins()) {
      rest.add(one.name().chars().toArray()).add(one.vertices()).add(one.limit().orElse(-1));
    }
    return new long[] {
      overview.fingerprint(), rest.finish(), checksum(Loader.class), checksum(Meridian.class)
    };
  }

  /** Of the contents of a class's jar, which are the same wherever it was built. */
  private static long checksum(Class<?> member) {
    try {
      var jar = new File(member.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (jar.isDirectory()) {
        return 0;
      }
      try (var zip = new ZipFile(jar)) {
        return zip.stream()
            .filter(entry -> entry.getName().endsWith(".class"))
            .mapToLong(ZipEntry::getCrc)
            .sum();
      }
    } catch (IOException | URISyntaxException e) {
      throw new IllegalStateException("cannot read the loader's own jar", e);
    }
  }

  private Space spaceFor(long[] fingerprint, Job job, CellTree.Sizes sizes, long edgeCount) {
    if (!job.share().isFirst()) {
      return awaitSpace(fingerprint);
    }
    Optional<Space> begun =
        begunSpace(fingerprint)
            .filter(space ->
                job.tiers().stream()
                    .allMatch(wish -> wish == MeridianSpace.hasTiers(space.spec())));
    if (begun.isPresent()) {
      progress.accept("going on with an unfinished load");
      SpaceInfo spec = begun.get().spec();
      MeridianSpace.deploy(cluster, spec, MeridianSpace::blueprint);
      deployment
          .replicas()
          .ifPresent(
              count -> MeridianSpace.replicate(cluster, spec, count, () -> loadedSpace(false)));
      return begun.get();
    }
    Optional<SpaceInfo> unfinished = cluster.find(name);
    if (unfinished.isPresent()) {
      // A loader that finishes it after this look makes a revision, and so keeps it.
      var _ = loadedSpace(false);
      progress.accept("dropping an unfinished load");
      cluster.dropIfUnchanged(unfinished.get());
    }
    Space space = MeridianSpace.open(cluster, create(job, sizes, edgeCount));
    LoadRight.label(cluster, space.within(PATIENCE), fingerprint);
    return space;
  }

  private SpaceInfo create(Job job, CellTree.Sizes sizes, long edgeCount) {
    var architect = new Architect(job.graph().vertexCount(), sizes);
    var members = cluster.client().map().join().members();
    int partitions =
        deployment
            .partitions()
            .orElseGet(() -> architect.partitionsOn(members, edgeCount, this::leastCapacityBytes));
    boolean inTiers = job.tiers().orElse(partitions >= MeridianSpace.LEAST_PARTITIONS_FOR_DOORS);
    Blueprint blueprint =
        given.orElseGet(() ->
            inTiers ? architect.blueprint(partitions, members.size()) : Blueprint.WITHOUT_TIERS);
    return cluster.deploy(
        name,
        ProgramMaker.of(blueprint).getClass(),
        new Deployment(OptionalInt.of(partitions), deployment.traced(), deployment.replicas()));
  }

  /** It is 0 if no node has reported yet, as under a new leader of the control group. */
  private long leastCapacityBytes() {
    var loads = (ControlReply.Loads) cluster.client().control(new ControlRequest.GetLoads()).join();
    return loads.nodes().stream().mapToLong(it -> it.holdings().capacityBytes()).min().orElse(0);
  }

  private static Assembly.Plan plan(
      Overview overview, CellTree.Sizes sizes, Blueprint blueprint, Space space, Job job) {
    return new Assembly.Plan(overview, sizes, blueprint, space.spec().partitions(), job.share());
  }

  private Space awaitSpace(long[] fingerprint) {
    var pace = new Pace(progress, "", 0);
    while (true) {
      String trouble = "";
      try {
        var _ = loadedSpace(false);
        Optional<Space> begun = begunSpace(fingerprint);
        if (begun.isPresent()) {
          return begun.get();
        }
      } catch (BlackboardException e) {
        // The first loader may be dropping the space, or making it.
        trouble = " (" + e.getMessage() + ")";
      }
      pace.mention(
          "waiting for part 1 to begin, with the same graph, origins and version" + trouble);
      LockSupport.parkNanos(LOOK_INTERVAL.toNanos());
    }
  }

  private Optional<Space> begunSpace(long[] fingerprint) {
    return cluster
        .find(name)
        .filter(spec -> deployment.partitions().orElse(spec.partitions()) == spec.partitions())
        .map(spec -> MeridianSpace.open(cluster, spec))
        .filter(space -> LoadRight.isLabelled(space.within(PATIENCE), fingerprint))
        .filter(space -> !FirstLoad.hasLostData(space.within(PATIENCE)));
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
}
