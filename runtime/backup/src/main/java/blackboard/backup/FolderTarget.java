package blackboard.backup;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A target in a file system that has hard links, since only a link refuses a name that is taken.
 */
public record FolderTarget(Path root) implements Target {
  private static final String PARTIAL = ".partial";

  @Override
  public boolean create(String folder, String name, byte[] bytes) throws IOException {
    Path parent = root.toAbsolutePath().resolve(folder);
    makeFolder(parent);
    // Only its user can read it. If a kill leaves it behind, its name has it deleted in its turn.
    Path partial = Files.createTempFile(parent, name + ".", PARTIAL);
    try {
      try (var file = FileChannel.open(partial, WRITE)) {
        Channels.newOutputStream(file).write(bytes);
        file.force(true);
      }
      Files.createLink(parent.resolve(name), partial);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } finally {
      Files.deleteIfExists(partial);
      sync(parent);
    }
  }

  private static void makeFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = Objects.requireNonNull(folder.getParent());
      makeFolder(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }

  private static void sync(Path folder) throws IOException {
    try (var entries = FileChannel.open(folder)) {
      entries.force(true);
    }
  }

  @Override
  public Optional<byte[]> read(String folder, String name) throws IOException {
    try {
      return Optional.of(Files.readAllBytes(root.resolve(folder).resolve(name)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> list(String folder, String after, String before) throws IOException {
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw new IOException(root + " is a file; a continuous backup needs a folder");
    }
    try (Stream<Path> files = Files.list(root.resolve(folder))) {
      return files
          .map(it -> String.valueOf(it.getFileName()))
          .filter(it -> it.compareTo(after) > 0 && it.compareTo(before) < 0)
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void delete(String folder, String name) throws IOException {
    Files.deleteIfExists(root.resolve(folder).resolve(name));
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
