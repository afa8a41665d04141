package meridian.transit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** A feed's files, as a test writes them. */
public final class FeedText {
  private final Map<String, StringBuilder> files = new LinkedHashMap<>();

  /** Four stops far apart, with a slow line through all, and a fast one from B to D. */
  public static FeedText small() {
    return new FeedText()
        .add("agency.txt", "agency_name,agency_timezone", "Town,Europe/Berlin")
        .add("routes.txt", "route_id,route_short_name,route_type", "slow,1,3", "fast,X,2")
        .add(
            "stops.txt",
            "stop_id,stop_name,stop_lat,stop_lon,location_type,parent_station",
            "A,Abbey,52.00,13",
            "B,Bridge,52.01,13",
            "C,Castle,52.04,13",
            "D,Docks,52.05,13")
        .add(
            "calendar.txt",
            "service_id,monday,tuesday,wednesday,thursday,friday,saturday,sunday,start_date,end_date",
            "daily,1,1,1,1,1,1,1,20260101,20261231")
        .add("trips.txt", "route_id,service_id,trip_id", "slow,daily,bus", "fast,daily,train")
        .add(
            "stop_times.txt",
            "trip_id,arrival_time,departure_time,stop_id,stop_sequence",
            "bus,8:00:00,8:00:00,A,1",
            "bus,8:10:00,8:10:00,B,2",
            "bus,,,C,3",
            "bus,8:50:00,8:50:00,D,4",
            "train,8:15:00,8:15:00,B,10",
            "train,8:25:00,8:25:00,D,20");
  }

  public FeedText add(String file, String... lines) {
    files
        .computeIfAbsent(file, _ -> new StringBuilder())
        .append(String.join("\n", lines))
        .append('\n');
    return this;
  }

  public FeedText replace(String file, String old, String text) {
    files.compute(file, (_, it) -> new StringBuilder(it.toString().replace(old, text)));
    return this;
  }

  public FeedText without(String file) {
    files.remove(file);
    return this;
  }

  public Path zip(Path file) {
    return zip(file, "");
  }

  public Path zip(Path file, String folder) {
    try (var out = new ZipOutputStream(Files.newOutputStream(file))) {
      for (var each : files.entrySet()) {
        out.putNextEntry(new ZipEntry(folder + each.getKey()));
        out.write(each.getValue().toString().getBytes(StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return file;
  }
}
