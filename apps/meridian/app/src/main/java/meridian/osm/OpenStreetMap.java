package meridian.osm;

import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.graph.Graph;

/** Reads the roads that cars may use from a PBF or XML file. */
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

  /** Also gives a line for each kind of thing that it left out. */
  public static Graph read(Path file, Consumer<String> notes) {
    var report = new Report();
    var extract =
        new Extract(
            file,
            isPbf(file) ? out -> PbfFile.scan(file, out) : out -> XmlFile.scan(file, out),
            report);
    Network network = Network.of(extract, report);
    States turns = Turns.of(network, Bans.of(extract, network, report));
    report.lines().forEach(notes);
    Graph graph = network.graph();
    if (graph.edgeCount() == 0) {
      throw new BadInputException(
          extract.ways.isEmpty()
              ? file + ": the map has no roads that cars may use"
              : file + ": the file has roads but not their nodes; extract it again with them");
    }
    if (graph.ids()[graph.vertexCount() - 1] > Network.NEW_IDS) {
      notes.accept("Each node with a negative id -N is vertex %d + N".formatted(Network.NEW_IDS));
    }
    return graph.withSplit(Splitter.split(network, turns)).withStreets(network.streets());
  }
}
