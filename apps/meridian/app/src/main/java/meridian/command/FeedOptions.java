package meridian.command;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.graph.BadInputException;
import meridian.transit.gtfs.GtfsFeed;
import picocli.CommandLine.Option;

/** Which timetables to load. */
final class FeedOptions {
  @Option(
      names = "--gtfs",
      paramLabel = "[NAME=]FEED",
      description =
          "A GTFS timetable, as a zip or a folder; give it once for each. With --replace, they take"
              + " the place of all loaded ones. Default NAME: the file's.")
  private List<String> feeds = new ArrayList<>();

  boolean isGiven() {
    return !feeds.isEmpty();
  }

  List<GtfsFeed> read(StepPrinter progress) {
    Map<String, Path> files = new LinkedHashMap<>();
    for (String feed : feeds) {
      int mark = Files.exists(Path.of(feed)) ? -1 : feed.indexOf('=');
      Path file = Path.of(feed.substring(mark + 1));
      String name =
          mark > 0
              ? feed.substring(0, mark)
              : String.valueOf(file.toAbsolutePath().normalize().getFileName())
                  .replaceFirst("(?i)\\.zip$", "");
      if (files.put(name, file) != null) {
        throw new BadInputException(
            "two feeds are named " + name + "; name each, as in --gtfs NAME=FILE");
      }
    }
    List<GtfsFeed> read = new ArrayList<>();
    files.forEach((name, file) -> {
      progress.accept("Reading " + file);
      read.add(GtfsFeed.read(name, file));
      read.getLast().remarks().forEach(remark -> progress.accept("Warning: " + remark));
    });
    return read;
  }
}
