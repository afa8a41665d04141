package meridian.command;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.graph.InputFiles;
import meridian.graph.TrafficCsv;
import meridian.graph.TrafficRow;
import meridian.index.release.Leftovers;
import org.jspecify.annotations.Nullable;

/**
 * Prints the start of what a release did not carry over, and saves all such traffic in a file. That
 * takes its name only once it is whole, and a file with earlier leftovers is moved aside for it.
 */
final class LeftoverReport implements Leftovers, AutoCloseable {
  private static final String HEADER = "from,to,weight\n";

  /** Posting such a file warns that its rows will not end, so only one that needs this has it. */
  private static final String HEADER_WITH_ENDS = "from,to,weight,ends_at\n";

  private static final int CLOSURES_SHOWN = 1000;
  private static final int WEIGHTS_SHOWN = 20;
  private static final int MEMBERS_SHOWN = 20;

  private final boolean named;
  private final Path file;

  /** Null if the file is a pipe or the like, or if there is nowhere to write but the output. */
  private final @Nullable Path draft;

  private final @Nullable Writer rows;
  private boolean placed;
  private boolean hasEnds;
  private long closures;
  private long weights;
  private long savedRows = -1;

  /** Opens the file now, to find before the switch that it cannot. */
  LeftoverReport(@Nullable Path given, String space) {
    named = given != null;
    Path target = given != null ? given : Path.of(space + "-leftovers.csv");
    Path beside = null;
    Writer writer = null;
    try {
      if (Files.isSymbolicLink(target) && Files.isRegularFile(target)) {
        target = target.toRealPath();
      }
      if (Files.isRegularFile(target) || !Files.exists(target)) {
        Path folder = target.toAbsolutePath().resolveSibling(".");
        if (!Files.isWritable(folder)) {
          throw new AccessDeniedException(folder.toString());
        }
        beside = Files.createTempFile("leftovers", ".csv");
        beside.toFile().deleteOnExit();
      }
      writer = Files.newBufferedWriter(beside != null ? beside : target);
      if (beside == null) {
        writer.write(HEADER_WITH_ENDS);
      }
    } catch (IOException e) {
      if (named) {
        throw InputFiles.unreadable(target.toString(), e);
      }
    }
    file = target;
    draft = beside;
    rows = writer;
  }

  @Override
  public void traffic(Left left) {
    TrafficRow row = left.row();
    String reason =
        switch (left.reason()) {
          case EDGE_GONE -> "the new map lacks the edge";
          case LENGTH_CHANGED -> "the edge has another length";
          case ID_IN_DOUBT -> "its ids may mean another road now";
          case TASK_FAILED -> "its task had failed";
        };
    var text = new StringBuilder();
    TrafficCsv.append(text, row);
    if (left.endMillis() != 0) {
      hasEnds = true;
      text.insert(text.length() - 1, "," + Instant.ofEpochMilli(left.endMillis()));
    }
    boolean shown = row.weight() < 0 ? ++closures <= CLOSURES_SHOWN : ++weights <= WEIGHTS_SHOWN;
    if (shown || rows == null) {
      System.out.print("Not carried over, as " + reason + ": " + text);
    }
    try {
      if (rows != null) {
        rows.append(text);
      }
    } catch (IOException e) {
      throw unsaved(e);
    }
  }

  @Override
  public void members(String origin, List<Long> vertices, boolean removed) {
    System.out.printf(
        "The origin %s %s %,d vertices that the new map lacks, or may have elsewhere: %s%n",
        origin, removed ? "is removed, having only" : "loses", vertices.size(), shown(vertices));
  }

  @Override
  public void failedOrigin(String origin, List<Long> vertices) {
    System.out.printf(
        "The origin %s was not %s, as its task had failed%n",
        origin, vertices.isEmpty() ? "removed" : "set to " + shown(vertices));
  }

  @Override
  public void failedIncident(String incident, boolean wasEnd) {
    System.out.printf(
        "The incident %s was not %s, as its task had failed%n", incident, wasEnd ? "ended" : "put");
  }

  private static String shown(List<Long> vertices) {
    return vertices.stream()
        .limit(MEMBERS_SHOWN)
        .map(String::valueOf)
        .collect(Collectors.joining(", ", "", vertices.size() > MEMBERS_SHOWN ? ", ..." : ""));
  }

  @Override
  public void save() {
    long count = closures + weights;
    if (count == savedRows || (count == 0 && !named)) {
      return;
    }
    try {
      if (rows == null) {
        if (System.out.checkError()) {
          throw new IOException("the output failed too");
        }
      } else {
        rows.flush();
      }
      if (draft != null) {
        publish(draft);
      }
    } catch (IOException e) {
      throw unsaved(e);
    }
    savedRows = count;
  }

  private void publish(Path whole) throws IOException {
    Path copy = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID());
    try (var out = FileChannel.open(copy, CREATE_NEW, WRITE)) {
      OutputStream bytes = Channels.newOutputStream(out);
      bytes.write((hasEnds ? HEADER_WITH_ENDS : HEADER).getBytes(StandardCharsets.UTF_8));
      Files.copy(whole, bytes);
      out.force(true);
      if (!placed && Files.exists(file) && Files.size(file) > HEADER.length()) {
        System.out.println("The earlier " + file + " is now " + Files.move(file, spareName()));
      }
      Files.move(copy, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(copy);
    }
    placed = true;
  }

  private Path spareName() {
    return Stream.iterate(1, number -> number + 1)
        .map(number -> file.resolveSibling(file.getFileName() + "." + number))
        .filter(name -> !Files.exists(name))
        .findFirst()
        .orElseThrow();
  }

  private BadInputException unsaved(IOException cause) {
    return new BadInputException(
        "could not write %s (%s); the space keeps the leftovers for the next 'load --replace'"
            .formatted(file, cause.getMessage()));
  }

  @Override
  public void close() {
    if (savedRows > 0) {
      System.out.printf(
          "In all, %,d closures and %,d live weights were not carried over%s%n",
          closures, weights, rows == null ? "" : "; " + file + " lists them");
    }
    try {
      if (rows != null) {
        rows.close();
      }
    } catch (IOException e) {
      throw unsaved(e);
    }
  }
}
