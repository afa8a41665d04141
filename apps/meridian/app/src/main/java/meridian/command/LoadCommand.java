package meridian.command;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.wire.control.ControlRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import meridian.graph.BadInputException;
import meridian.graph.Columns;
import meridian.graph.GraphParts;
import meridian.graph.Origin;
import meridian.graph.OriginsCsv;
import meridian.graph.StoredParts;
import meridian.index.MeridianSpace;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.load.ProfileList;
import meridian.index.release.ServedGraph;
import meridian.osm.ProfileFile;
import meridian.transit.Timetable;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads every file whole before it changes anything in the cluster. */
@Command(name = "load", description = "Deploy the rules and load a graph or timetables.")
public final class LoadCommand implements Runnable {
  @Parameters(
      paramLabel = "GRAPH",
      arity = "0..1",
      description = {GraphOptions.DESCRIPTION, "Default with --replace: the graph that is served."})
  private @Nullable Path file;

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private GraphOptions graphs = new GraphOptions();
  @Mixin private ProfileOptions profiles = new ProfileOptions();
  @Mixin private FeedOptions feeds = new FeedOptions();

  @Option(
      names = "--origins",
      paramLabel = "origins.csv",
      description = "Rows of origin,vertex,limit.")
  private @Nullable Path originsFile;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: to suit the cluster.")
  private @Nullable Integer partitions;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "3, or 5 to outlive any two nodes. Default: 3, or 5 on 50 hosts or more.")
  private @Nullable Integer replicas;

  @Option(
      names = "--tiers",
      negatable = true,
      description = "Let runs overlap. Default: in a new space, unless it has under 12 partitions.")
  private Optional<Boolean> tiers = Optional.empty();

  @Option(
      names = "--replace",
      description =
          "Build beside the loaded graph, carry its traffic and origins over, and switch.")
  private boolean replace;

  @Option(
      names = "--leftovers",
      paramLabel = "FILE.csv",
      description =
          "Where to list the traffic that does not fit the new graph. Default: SPACE-leftovers.csv.")
  private @Nullable Path leftoversFile;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Be the I-th of N loaders of one graph. The first ends last.")
  private String part = "1/1";

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "For temporary files, 50 to 70 bytes an edge. Default: ${DEFAULT-VALUE}.")
  private Path scratch = Columns.TEMPORARY.folder();

  private int vertices;

  @Override
  public void run() {
    Deployment deployment =
        partitions == null
            ? Deployment.DEFAULT
            : Deployment.withPartitions(
                Flags.within("--partitions", partitions, 1, ControlRequest.MAX_PARTITIONS));
    if (replicas != null) {
      if (replicas != 3 && replicas != 5) {
        throw new BadInputException("--replicas must be 3 or 5, and not " + replicas);
      }
      deployment = deployment.withReplicas(replicas);
    }
    if (!feeds.isGiven()) {
      loadGraph(deployment);
      return;
    }
    if (file == null
        && (graphs.hasCoordinates()
            || originsFile != null
            || profiles.isGiven()
            || !part.equals("1/1"))) {
      throw new BadInputException("--coords, --origins, --profile and --part need a GRAPH");
    }
    var progress = new StepPrinter();
    try (Blackboard connected = cluster.connect()) {
      List<GtfsFeed> read = feeds.read(progress);
      var loader = new TimetableLoader(connected, cluster.space, progress);
      if (file != null) {
        loader.check(read, replace);
        loadGraph(deployment);
      }
      int count =
          file == null && partitions != null ? partitions : TimetableLoader.USUAL_PARTITIONS;
      loader.load(
          read, replace, new Deployment(OptionalInt.of(count), false, deployment.replicas()));
      for (GtfsFeed feed : read) {
        Timetable loaded = feed.timetable();
        System.out.printf(
            "Loaded the timetable %s, with %,d stops and %,d trips, in %.1f s%n",
            loaded.name(), loaded.stops().size(), loaded.trips().size(), progress.seconds());
      }
    }
  }

  private void loadGraph(Deployment deployment) {
    Share share = Share.parse(part);
    if (file == null && (!replace || graphs.hasCoordinates())) {
      throw new BadInputException(
          "name the GRAPH to load, or a timetable with --gtfs; only --replace, without --coords, can do without");
    }
    if (!Files.isDirectory(scratch)) {
      throw new BadInputException("--scratch must name a folder, and " + scratch + " is none");
    }
    List<ProfileFile> named = profiles.read();
    var progress = new StepPrinter();
    try (Blackboard connected = cluster.connect()) {
      var list = new ProfileList(connected, cluster.space, progress);
      List<ProfileFile> all = ProfileOptions.complete(named, file, replace, list);
      // Each takes its turn among rival releases now, so that the same loader wins for all.
      List<Loader> loaders = new ArrayList<>();
      for (ProfileFile one : all) {
        if (!ProfileOptions.isCar(one)) {
          list.check(ProfileOptions.entry(one), replace);
        } else if (!ProfileOptions.entry(one).text().isEmpty()) {
          list.requireListing();
        }
        loaders.add(new Loader(connected, spaceOf(one), deployment, progress));
        if (replace) {
          loaders.getLast().takeTurn();
        }
      }
      if (replace || !all.stream().allMatch(ProfileOptions::isCar)) {
        list.beginRound(replace ? all.stream().map(this::spaceOf).toList() : List.of());
      }
      for (int i = 0; i < all.size(); i++) {
        ProfileFile one = all.get(i);
        boolean isCar = ProfileOptions.isCar(one);
        if (!isCar && share.isFirst()) {
          list.begin(ProfileOptions.entry(one));
        }

        boolean hasOrigins = named.isEmpty() ? isCar : named.contains(one);
        long edges = load(one, loaders.get(i), hasOrigins, progress);
        String whose = all.size() == 1 && isCar ? "" : " for " + one.profile().name();
        if (!share.isFirst()) {
          System.out.printf("Loaded part %s%s in %.1f s%n", part, whose, progress.seconds());
          continue;
        }
        if (isCar) {
          list.noteCar(ProfileOptions.entry(one));
        } else {
          list.finish(ProfileOptions.entry(one), edges);
        }
        System.out.printf(
            "Loaded %,d vertices, %,d edges and %,d origins%s in %.1f s%n",
            vertices, edges, loaders.get(i).originCount(), whose, progress.seconds());
      }
      list.endRound();
    }
  }

  private String spaceOf(ProfileFile one) {
    return ProfileOptions.isCar(one)
        ? cluster.space
        : MeridianSpace.ofProfile(cluster.space, one.profile().name());
  }

  /** Returns the count of the edges. */
  private long load(ProfileFile one, Loader loader, boolean hasOrigins, StepPrinter progress) {
    var columns = new Columns(scratch);
    Path report =
        leftoversFile == null || ProfileOptions.isCar(one)
            ? leftoversFile
            : leftoversFile.resolveSibling(
                one.profile().name() + "-" + leftoversFile.getFileName());
    try (var leftovers = new LeftoverReport(report, spaceOf(one))) {
      BiFunction<GraphParts, Optional<ServedGraph.Source>, Loader.Job> jobs =
          (graph, source) -> {
            vertices = graph.vertexCount();
            return new Loader.Job(
                graph,
                hasOrigins ? origins(graph, progress) : List.of(),
                replace,
                leftovers,
                Share.parse(part),
                columns,
                tiers,
                source);
          };
      if (file == null) {
        return loader.reload(served ->
            jobs.apply(
                StoredParts.of(served.graph(), StoredParts.BLOCK_SIZE, columns),
                Optional.of(served.source())));
      }

      GraphParts graph = graphs.parts(file, one.profile(), columns, progress);
      return loader.load(jobs.apply(graph, Optional.empty()));
    }
  }

  private List<Origin> origins(GraphParts graph, StepPrinter progress) {
    List<Origin> origins =
        originsFile == null
            ? List.of()
            : OriginsCsv.read(originsFile, id -> graph.vertexOf(id) >= 0);
    OriginsCsv.warnings(origins).forEach(progress);
    return origins;
  }
}
