package blackboard.core.log;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Small named files that are replaced whole. The witness does not cover them, so they may hold only
 * what the cluster can give again; one that is damaged, or that found no room, is simply absent.
 */
final class Blobs {
  private static final String PREFIX = "blob-";
  private static final String UNFINISHED = "unfinished-blob";

  private final Disk disk;
  private final Chores chores;
  private final TreeSet<String> names = new TreeSet<>();

  Blobs(Disk disk, Chores chores) {
    this.disk = disk;
    this.chores = chores;
    for (String file : disk.list()) {
      if (file.startsWith(PREFIX)) {
        names.add(file.substring(PREFIX.length()));
      }
    }
  }

  List<String> names() {
    return List.copyOf(names);
  }

  Optional<byte[]> read(String name) {
    return names.contains(name) ? read(disk, name) : Optional.empty();
  }

  static String fileName(String name) {
    return PREFIX + name;
  }

  static Optional<byte[]> read(Disk disk, String name) {
    try (Disk.File file = disk.open(fileName(name))) {
      if (!Frames.salt(fileName(name), file).equals(OptionalLong.of(salt(name)))) {
        return Optional.empty();
      }
      return Optional.ofNullable(
          new FrameReader(file, salt(name), Frames.PROLOGUE_BYTES, file.size(), 0).next());
    }
  }

  /** Tells {@code done} whether the disk had room. */
  void write(String name, byte[] bytes, Consumer<Boolean> done) {
    if (!name.matches("[A-Za-z0-9._-]{1,200}")) {
      throw new IllegalArgumentException("'" + name + "' cannot be part of a file's name");
    }
    chores.run(
        () -> replace(name, bytes),
        hadRoom -> {
          if (hadRoom) {
            names.add(name);
          }
          done.accept(hadRoom);
        });
  }

  void delete(String name) {
    names.remove(name);
    chores.run(() -> disk.delete(fileName(name)), _ -> names.remove(name));
  }

  private void replace(String name, byte[] bytes) {
    disk.delete(UNFINISHED);
    try (Disk.File file = disk.open(UNFINISHED)) {
      FrameWriter frames = new FrameWriter(file, salt(name), 0, ByteBuffer.allocate(4096));
      frames.add(Frames.NO_BYTES, bytes);
      frames.flush();
      file.sync();
    }
    disk.rename(UNFINISHED, fileName(name));
    disk.syncNames();
  }

  private static long salt(String name) {
    return name.hashCode();
  }
}
