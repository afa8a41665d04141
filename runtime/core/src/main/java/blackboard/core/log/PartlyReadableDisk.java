package blackboard.core.log;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Shows a folder as if each file ended where the disk fails to read it. It changes nothing, unless
 * it is told to make that true.
 */
public final class PartlyReadableDisk implements Disk {
  private static final String ASIDE_PREFIX = "unreadable-";
  private static final int BUFFER_BYTES = 64 << 10;

  private final Disk disk;
  private final Map<String, String> failures = new TreeMap<>();

  public PartlyReadableDisk(Disk disk) {
    this.disk = disk;
  }

  /** Why each file that has failed so far could not be read, in words for a user. */
  public List<String> failures() {
    return List.copyOf(failures.values());
  }

  /**
   * Puts the readable start of each such file in its place, so that it counts as damaged. The file
   * itself is kept under another name, and those names are returned.
   */
  public List<String> setAside() {
    return List.copyOf(failures.keySet()).stream().map(this::setAside).toList();
  }

  private String setAside(String name) {
    // A part of a checkpoint is of no use, and may be large.
    boolean keepsStart = !CheckpointReader.isName(name) && copyStart(name);
    String aside = ASIDE_PREFIX + name;
    while (disk.list().contains(aside)) {
      aside += "-again";
    }
    disk.rename(name, aside);
    if (keepsStart) {
      disk.rename(Blobs.UNFINISHED, name);
    }
    disk.syncNames();
    return aside;
  }

  /** Returns whether any of the file could be read. */
  private boolean copyStart(String name) {
    disk.delete(Blobs.UNFINISHED);
    try (File source = open(name);
        File copy = disk.open(Blobs.UNFINISHED)) {
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
      do {
        source.read(copy.size(), buffer.clear());
        copy.write(copy.size(), buffer.flip());
      } while (buffer.limit() == BUFFER_BYTES);
      copy.sync();
      return copy.size() > 0;
    }
  }

  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public File open(String name) {
    return new ReadablePart(name);
  }

  /** A file that cannot even be opened has no bytes. */
  private final class ReadablePart implements File {
    private final String name;
    private @Nullable File file;
    private long size;

    ReadablePart(String name) {
      this.name = name;
      try {
        file = disk.open(name);
        size = file.size();
      } catch (UncheckedIOException failure) {
        note(failure);
      }
    }

    private void note(UncheckedIOException failure) {
      failures.put(name, String.valueOf(Objects.requireNonNull(failure.getCause()).getMessage()));
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void read(long position, ByteBuffer into) {
      try {
        if (file != null) {
          file.read(position, into);
        }
      } catch (UncheckedIOException failure) {
        note(failure);
      }
    }

    @Override
    public void write(long position, ByteBuffer from) {
      throw readOnly();
    }

    @Override
    public void sync() {
      throw readOnly();
    }

    @Override
    public void close() {
      if (file != null) {
        file.close();
      }
    }
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  @Override
  public byte[] readReplacedWitness() {
    return disk.readReplacedWitness();
  }

  @Override
  public byte[] readWitness() {
    return disk.readWitness();
  }

  @Override
  public void rename(String from, String to) {
    throw readOnly();
  }

  @Override
  public void delete(String name) {
    throw readOnly();
  }

  @Override
  public void syncNames() {
    throw readOnly();
  }

  @Override
  public void writeWitness(byte[] witness) {
    throw readOnly();
  }

  private static UnsupportedOperationException readOnly() {
    return new UnsupportedOperationException("a node cannot run on a folder that it cannot read");
  }
}
