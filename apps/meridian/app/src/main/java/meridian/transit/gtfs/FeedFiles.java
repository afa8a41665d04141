package meridian.transit.gtfs;

import blackboard.wire.Digests;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import meridian.graph.BadInputException;
import meridian.graph.InputFiles;
import org.jspecify.annotations.Nullable;

/** A feed's tables, in a zip or a folder. */
final class FeedFiles implements AutoCloseable {
  private static final String KNOWN_FILE = "stop_times.txt";

  private record Remark(String first, int count) {}

  private final Path path;
  private final @Nullable ZipFile zip;

  /** Many feeds are zipped together with their folder. */
  private final String folder;

  private final MessageDigest digest = Digests.sha256();
  private final Map<String, Remark> remarks = new LinkedHashMap<>();

  FeedFiles(Path path) {
    this.path = path;
    try {
      zip =
          Files.isDirectory(path) ? null : new ZipFile(path.toFile(), StandardCharsets.ISO_8859_1);
    } catch (ZipException _) {
      throw new BadInputException(
          path + " is not a whole zip file; a GTFS feed is a zip or a folder");
    } catch (IOException e) {
      throw InputFiles.unreadable(path, e);
    }
    List<String> folders =
        (zip == null ? Stream.<ZipEntry>empty() : zip.stream())
            .map(ZipEntry::getName)
            .filter(name -> ("/" + name).endsWith("/" + KNOWN_FILE))
            .map(name -> name.substring(0, name.length() - KNOWN_FILE.length()))
            .toList();
    if (folders.size() > 1 && !folders.contains("")) {
      close();
      throw new BadInputException(
          "%s holds several feeds, in %s; unpack it, and name each".formatted(path, folders));
    }
    folder = folders.size() == 1 ? folders.getFirst() : "";
  }

  boolean has(String file) {
    return zip == null ? Files.exists(path.resolve(file)) : zip.getEntry(folder + file) != null;
  }

  /** Reads a file that the feed must have. The action's complaints get the file and line. */
  void read(String file, List<String> columns, Consumer<Row> action) {
    if (!has(file)) throw bad("it has no " + file + ", which every GTFS feed needs");
    readIfThere(file, columns, action);
  }

  void readIfThere(String file, List<String> columns, Consumer<Row> action) {
    if (!has(file)) return;
    ZipEntry entry = zip == null ? null : zip.getEntry(folder + file);
    var checksum = new CRC32();
    try (InputStream bytes =
        zip == null ? Files.newInputStream(path.resolve(file)) : zip.getInputStream(entry)) {
      readRows(
          file,
          new Lines(
              new DigestInputStream(new CheckedInputStream(bytes, checksum), digest),
              (kind, line) -> remark(file, line, kind)),
          columns,
          action);
    } catch (IOException e) {
      throw InputFiles.unreadable(path + ": " + file, e);
    } catch (UncheckedIOException e) {
      throw bad(
          file + " cannot be read: " + Objects.requireNonNullElse(e.getCause(), e).getMessage());
    }
    if (entry != null && entry.getCrc() != checksum.getValue()) {
      throw bad(file + " is damaged, since its checksum is wrong; download the feed again");
    }
  }

  private void readRows(String file, Lines lines, List<String> columns, Consumer<Row> action) {
    Map<String, Integer> header = new HashMap<>();
    try {
      for (List<String> cells = lines.next(); cells != null; cells = lines.next()) {
        var row = new Row(header, cells, file, lines.number());
        if (header.isEmpty()) {
          row.nameColumns(columns);
        } else {
          row.requireFit();
          action.accept(row);
        }
      }
    } catch (BadInputException e) {
      throw bad(file, lines.number(), e.reason());
    } catch (UncheckedIOException | CsvParseException e) {
      throw bad(
          file, lines.number() + 1, Objects.requireNonNullElse(e.getCause(), e).getMessage() + "");
    }
  }

  BadInputException bad(String problem) {
    return new BadInputException(path + ": " + problem);
  }

  BadInputException bad(String file, long line, String problem) {
    return new BadInputException(path + ": " + file, line, problem);
  }

  /** Notes something that is passed over. Each kind is told once, with its first line. */
  void remark(String file, long line, String kind) {
    remarks.merge(
        file + kind,
        new Remark("%s: %s, line %d: %s".formatted(path, file, line, kind), 1),
        (old, _) -> new Remark(old.first(), old.count() + 1));
  }

  void remarkRepeat(String file, long line) {
    remark(file, line, "a line that repeats an earlier one is left out");
  }

  List<String> remarks() {
    return remarks.values().stream()
        .map(it -> it.first() + (it.count() == 1 ? "" : " (%,d in all)".formatted(it.count())))
        .toList();
  }

  /** Of all that has been read. */
  String digest() {
    return HexFormat.of().formatHex(digest.digest());
  }

  @Override
  public void close() {
    try {
      if (zip != null) zip.close();
    } catch (IOException e) {
      throw InputFiles.unreadable(path, e);
    }
  }
}
