package meridian.top;

import blackboard.wire.codec.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import meridian.graph.BadInputException;
import meridian.rules.Blueprint;
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.Shape;

/**
 * The top of an index, or a part of it, and all that reached it in some runs.
 *
 * @param graph the name of what was loaded
 * @param blueprint that to which its cells were dealt
 * @param cells the cells above the regions; only their sites, edges and children's names count
 * @param regions what each region's root offered its parent before any traffic
 */
public record Recording(
    String graph,
    Blueprint blueprint,
    List<Shape> cells,
    List<Edit.Reshaped> regions,
    List<Run> runs) {
  private static final Codec<Recording> CODEC = Codec.of(Recording.class);

  /** What reached the top in a run that had so many updates in the whole graph. */
  public record Run(int updates, List<Change> changes) {}

  /** Reads and joins the parts of one capture. */
  public static Recording read(List<Path> files) {
    List<Recording> parts = files.parallelStream().map(Recording::read).toList();
    if (parts.stream().map(part -> List.of(part.graph, part.sizes())).distinct().count() != 1) {
      throw new BadInputException("the parts must be of one graph, with the same runs");
    }
    List<Integer> sizes = parts.getFirst().sizes();
    return new Recording(
        parts.getFirst().graph,
        parts.getFirst().blueprint,
        all(parts, Recording::cells),
        all(parts, Recording::regions),
        IntStream.range(0, sizes.size())
            .mapToObj(i -> new Run(sizes.get(i), all(parts, part -> part.runs.get(i).changes())))
            .toList());
  }

  private static <T> List<T> all(List<Recording> parts, Function<Recording, List<T>> items) {
    return parts.stream().flatMap(part -> items.apply(part).stream()).toList();
  }

  /** Its runs, in stretches of one size. */
  public List<List<Run>> series() {
    List<List<Run>> series = new ArrayList<>();
    for (Run run : runs) {
      if (series.isEmpty() || series.getLast().getLast().updates() != run.updates()) {
        series.add(new ArrayList<>());
      }
      series.getLast().add(run);
    }
    return series;
  }

  private List<Integer> sizes() {
    return runs.stream().map(Run::updates).toList();
  }

  private static Recording read(Path file) {
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      return CODEC.decode(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }

  public void write(Path file) throws IOException {
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(CODEC.encode(this));
    }
  }
}
