package meridian.osm;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.Locale;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.graph.ChecksumFile;
import meridian.graph.Columns;
import meridian.graph.Graph;
import meridian.graph.HeapMaps;
import meridian.graph.Pace;
import meridian.graph.SpatialGraph;
import meridian.graph.StoredMap;
import meridian.graph.StoredParts;
import meridian.graph.StoredSplit;

/** Reads the roads that a profile may use from a PBF or XML file. */
public final class OpenStreetMap {
  private OpenStreetMap() {}

  /** Whether a file is named as a map. */
  public static boolean isMap(Path file) {
    return isPbf(file) || name(file).matches(".*\\.(osm|osc|osh|xml)(\\.gz|\\.bz2)?");
  }

  private static boolean isPbf(Path file) {
    return name(file).endsWith(".pbf");
  }

  private static String name(Path file) {
    return file.toString().toLowerCase(Locale.ROOT);
  }

  public static Graph read(Path file) {
    return read(file, _ -> {});
  }

  /**
   * Reads a map for the car into the heap, and gives a line for each kind of thing that it left
   * out.
   */
  public static Graph read(Path file, Consumer<String> notes) {
    return HeapMaps.of(
        store(
            file,
            ProfileFile.car().profile(),
            StoredParts.BLOCK_SIZE,
            Columns.TEMPORARY,
            notes,
            _ -> {}));
  }

  /**
   * Reads a map into columns, so that it may be larger than memory.
   *
   * @param notes given a line for each kind of thing that is left out
   * @param progress told every few seconds what is being done
   */
  public static StoredMap store(
      Path file,
      Profile profile,
      int blockSize,
      Columns columns,
      Consumer<String> notes,
      Consumer<String> progress) {
    var report = new Report();
    var pace = new Pace(progress, "", 0);
    // A file with the right checksum is whole, whatever its end looks like.
    Report doubts = ChecksumFile.vouchesFor(file) ? new Report() : report;
    Consumer<Elements> scan =
        isPbf(file) ? out -> PbfFile.scan(file, out, doubts) : out -> XmlFile.scan(file, out);
    var extract = new Extract(file, profile, scan, columns, report, pace);
    pace.mention("ordering the nodes by position");
    var roads = new NumberedRoads(extract, blockSize, columns, report);
    pace.mention("making the segments");

    var network = new Network(roads, columns);
    roads.passGates(PrivateGates.open(network, roads.privateGates, columns));
    SpatialGraph graph = network.graph;
    pace.mention("working out turns");
    Runs bans =
        Bans.of(
            PlacedRestriction.byDistrict(extract, roads, columns, report),
            network,
            columns,
            report);
    RoundaboutLaps.ban(network, bans);
    roads.discard();
    report.lines().forEach(notes);
    if (graph.edgeCount() == 0) {
      throw new BadInputException(
          roads.ways.size() == 0
              ? file + ": the map has no roads that " + profile.all() + " may use"
              : file + ": the file has roads but not their nodes; extract it again with them");
    }
    if (graph.order().idAt(graph.vertexCount() - 1) > RoadNodes.NEW_IDS) {
      notes.accept("Each node with a negative id -N is vertex %d + N".formatted(RoadNodes.NEW_IDS));
    }
    BitSet guarded = profile.drives() ? GuardedJunctions.of(network, bans) : new BitSet();
    StoredSplit split =
        Splitter.split(network, Turns.of(network, bans, guarded, columns), columns, pace);
    network.discard();
    return new StoredMap(graph, split, network.streets);
  }
}
