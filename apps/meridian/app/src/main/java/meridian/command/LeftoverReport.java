package meridian.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import meridian.graph.BadInputException;
import meridian.graph.InputFiles;
import meridian.graph.TrafficCsv;
import meridian.graph.TrafficRow;
import meridian.index.Leftovers;
import org.jspecify.annotations.Nullable;

/** Prints what a release did not carry over, and saves all such traffic in a file if asked to. */
final class LeftoverReport implements Leftovers, AutoCloseable {
  private static final int CLOSURES_SHOWN = 1000;
  private static final int WEIGHTS_SHOWN = 20;
  private static final int MEMBERS_SHOWN = 20;

  private final @Nullable Path file;
  private final PrintWriter saved;
  private long closures;
  private long weights;

  /** Makes the file now, since after the switch it would be too late to find that it cannot. */
  LeftoverReport(@Nullable Path file) {
    this.file = file;
    try {
      saved = new PrintWriter(file == null ? Writer.nullWriter() : Files.newBufferedWriter(file));
    } catch (IOException e) {
      throw InputFiles.unreadable(String.valueOf(file), e);
    }
    saved.print("from,to,weight\n");
  }

  @Override
  public void traffic(TrafficRow row) {
    note(row, "the new map lacks the edge");
  }

  @Override
  public void failed(TrafficRow row) {
    note(row, "its task had failed");
  }

  private void note(TrafficRow row, String reason) {
    var text = new StringBuilder();
    TrafficCsv.append(text, row);
    saved.append(text);
    if (row.weight() < 0 ? ++closures <= CLOSURES_SHOWN : ++weights <= WEIGHTS_SHOWN) {
      System.out.print("Not carried over, as " + reason + ": " + text);
    }
  }

  @Override
  public void members(String origin, List<Long> vertices, boolean removed) {
    System.out.printf(
        "The origin %s %s %,d vertices that the new map lacks: %s%s%n",
        origin,
        removed ? "is removed, having only" : "loses",
        vertices.size(),
        vertices.stream()
            .limit(MEMBERS_SHOWN)
            .map(String::valueOf)
            .collect(Collectors.joining(", ")),
        vertices.size() > MEMBERS_SHOWN ? ", ..." : "");
  }

  @Override
  public void close() {
    if (closures + weights > 0) {
      System.out.printf(
          "In all, %,d closures and %,d live weights were not carried over%s%n",
          closures, weights, file == null ? "" : "; " + file + " lists them");
    }
    saved.close();
    if (saved.checkError()) {
      throw new BadInputException("could not write all of " + file);
    }
  }
}
