package blackboard.sim;

import blackboard.core.log.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A data folder in memory that knows which of its bytes and names a power cut could take. As on
 * Linux, what a failed sync did not save can still be read, and no later sync saves it.
 */
final class SimDisk {
  private static final long ROOMY_BYTES = 1L << 40;
  private static final int SECTOR_BYTES = 512;

  private static final class Bytes {
    byte[] array = new byte[0];
    int size;

    void write(int position, byte[] from, int offset, int length) {
      if (position + length > array.length) {
        array = Arrays.copyOf(array, Math.max(position + length, 2 * array.length));
      }
      System.arraycopy(from, offset, array, position, length);
      size = Math.max(size, position + length);
    }

    byte[] toArray() {
      return Arrays.copyOf(array, size);
    }
  }

  private record Write(int position, byte[] bytes) {}

  private static final class Content {
    final Bytes cached = new Bytes();
    final Bytes durable = new Bytes();
    final List<Write> unsynced = new ArrayList<>();

    static Content of(byte[] bytes) {
      Content content = new Content();
      content.cached.write(0, bytes, 0, bytes.length);
      content.durable.write(0, bytes, 0, bytes.length);
      return content;
    }
  }

  /** A creation has no old name, and a deletion no new one. */
  private record Naming(@Nullable String from, @Nullable String to, Content content) {
    void applyTo(Map<String, Content> folder) {
      if (from != null) {
        folder.remove(from, content);
      }
      if (to != null) {
        folder.put(to, content);
      }
    }
  }

  private final Dice dice;
  private final Coverage coverage;
  private final TreeMap<String, Content> names = new TreeMap<>();
  private final TreeMap<String, Content> durableNames = new TreeMap<>();
  private final List<Naming> unsyncedNamings = new ArrayList<>();
  private long writtenBytes;
  private byte[] witness = new byte[0];
  private byte[] replacedWitness = new byte[0];
  private long capacityBytes = ROOMY_BYTES;
  private boolean failNextSync;

  SimDisk(Dice dice, Coverage coverage) {
    this.dice = dice;
    this.coverage = coverage;
  }

  /**
   * The disk as one process sees it. {@code step} runs before each change, and {@code waiting}
   * before each question that a real disk might be slow to answer. Both may throw.
   */
  Disk mount(Runnable step, Runnable waiting) {
    return new Mount(step, waiting);
  }

  /** Loses, keeps or tears each unsynced write and change of names. */
  void loseUnsynced() {
    double kept = dice.pick(List.of(0.0, 0.5, 0.9));
    for (Naming naming : unsyncedNamings) {
      if (dice.chance(kept)) {
        naming.applyTo(durableNames);
      } else {
        coverage.count("disk: unsynced name lost");
      }
    }
    Map<String, byte[]> left = new TreeMap<>();
    durableNames.forEach((name, content) -> {
      for (Write write : content.unsynced) {
        survive(write, content.durable, kept);
      }
      left.put(name, content.durable.toArray());
    });
    restore(left);
  }

  private void survive(Write write, Bytes file, double kept) {
    int length = write.bytes.length;
    if (!dice.chance(kept) || length == 0) {
      coverage.count("disk: unsynced write lost");
    } else if (dice.nextBoolean() || isWithinOneSavedSector(write, file)) {
      file.write(write.position, write.bytes, 0, length);
    } else {
      int from = dice.nextBoolean() ? 0 : dice.nextInt(length);
      file.write(write.position + from, write.bytes, from, dice.nextInt(length - from + 1));
      coverage.count("disk: unsynced write torn");
    }
  }

  /** A disk writes a sector whole. Only a file of one sector may count on that. */
  private static boolean isWithinOneSavedSector(Write write, Bytes file) {
    return file.size <= SECTOR_BYTES && write.position + write.bytes.length <= file.size;
  }

  void loseWitness() {
    replacedWitness = new byte[0];
    witness = new byte[0];
  }

  Map<String, byte[]> copy() {
    Map<String, byte[]> files = new TreeMap<>();
    names.forEach((name, content) -> files.put(name, content.cached.toArray()));
    return files;
  }

  void restore(Map<String, byte[]> files) {
    names.clear();
    new TreeMap<>(files).forEach((name, bytes) -> names.put(name, Content.of(bytes)));
    unsyncedNamings.clear();
    durableNames.clear();
    durableNames.putAll(names);
  }

  /** Puts a copy in the folder's place, on a machine that still has the folder's witness. */
  void restoreBesideWitness(Map<String, byte[]> copy) {
    restore(copy);
    replacedWitness = witness;
    witness = new byte[0];
  }

  /** A folder that no node is using, with the witness that it had. */
  record Folder(Map<String, byte[]> files, byte[] witness) {}

  Folder folder() {
    return new Folder(copy(), witness);
  }

  /** Takes another folder in place of this one, which it returns. */
  Folder exchange(Folder other) {
    Folder own = folder();
    restore(other.files);
    witness = other.witness;
    return own;
  }

  /** Flips a bit in one file, cuts it short or deletes it, and says which. */
  String damage() {
    Map<String, byte[]> files = copy();
    List<String> filled =
        files.entrySet().stream()
            .filter(it -> it.getValue().length > 0)
            .map(Map.Entry::getKey)
            .toList();
    if (filled.isEmpty()) {
      return "nothing to damage";
    }
    String name = dice.pick(filled);
    byte[] bytes = Objects.requireNonNull(files.remove(name));
    int position = dice.nextInt(bytes.length);
    int kind = dice.nextInt(5);
    if (kind < 2) {
      bytes[position] ^= (byte) (1 << dice.nextInt(8));
      files.put(name, bytes);
    } else if (kind < 4) {
      files.put(name, Arrays.copyOf(bytes, position));
    }
    restore(files);
    return name + (kind == 4 ? " deleted" : (kind < 2 ? " flipped at " : " cut at ") + position);
  }

  long writtenBytes() {
    return writtenBytes;
  }

  long usedBytes() {
    return names.values().stream().mapToLong(content -> content.cached.size).sum();
  }

  /** Something else takes all the room but this much. */
  void fill(long freeBytes) {
    capacityBytes = usedBytes() + freeBytes;
  }

  void makeRoom() {
    capacityBytes = ROOMY_BYTES;
  }

  void failNextSync(boolean fail) {
    failNextSync = fail;
  }

  private long freeBytes() {
    return capacityBytes == ROOMY_BYTES ? ROOMY_BYTES : Math.max(0, capacityBytes - usedBytes());
  }

  private void name(Naming naming) {
    naming.applyTo(names);
    unsyncedNamings.add(naming);
  }

  /** Saves the changes and forgets them, or only some of them if this sync is to fail. */
  private <T> void sync(List<T> changes, Consumer<T> save) {
    boolean fails = failNextSync;
    failNextSync = false;
    changes.stream().filter(_ -> !fails || dice.chance(0.3)).forEach(save);
    changes.clear();
    if (fails) {
      throw new UncheckedIOException(new InjectedException());
    }
  }

  /** The cause of every I/O error that the simulator injects. */
  static final class InjectedException extends IOException {
    InjectedException() {
      super("the simulated disk failed to sync");
    }
  }

  private final class Mount implements Disk {
    private final Runnable step;
    private final Runnable waiting;
    private boolean namesFailed;

    Mount(Runnable step, Runnable waiting) {
      this.step = step;
      this.waiting = waiting;
    }

    @Override
    public List<String> list() {
      return new ArrayList<>(names.keySet());
    }

    @Override
    public File open(String name) {
      Content content = names.get(name);
      if (content == null) {
        step.run();
        if (freeBytes() == 0) {
          throw full();
        }
        content = new Content();
        name(new Naming(null, name, content));
      }
      return new Handle(content, step, waiting);
    }

    @Override
    public void rename(String from, String to) {
      step.run();
      Content content = names.get(from);
      if (content == null) {
        throw new UncheckedIOException(new IOException("no file named " + from));
      }
      name(new Naming(from, to, content));
    }

    @Override
    public void delete(String name) {
      step.run();
      Content content = names.get(name);
      if (content != null) {
        name(new Naming(name, null, content));
      }
    }

    @Override
    public void syncNames() {
      step.run();
      failNextSync |= namesFailed;
      namesFailed = failNextSync;
      sync(unsyncedNamings, naming -> naming.applyTo(durableNames));
    }

    @Override
    public long freeBytes() {
      waiting.run();
      return SimDisk.this.freeBytes();
    }

    @Override
    public byte[] readReplacedWitness() {
      return replacedWitness.clone();
    }

    @Override
    public byte[] readWitness() {
      return witness.clone();
    }

    @Override
    public void writeWitness(byte[] bytes) {
      step.run();
      witness = bytes.clone();
      replacedWitness = new byte[0];
    }
  }

  private Disk.FullException full() {
    coverage.count("disk: no room for a write");
    return new Disk.FullException("the simulated disk is full");
  }

  private final class Handle implements Disk.File {
    private final Content content;
    private final Runnable step;
    private final Runnable waiting;

    Handle(Content content, Runnable step, Runnable waiting) {
      this.waiting = waiting;
      this.content = content;
      this.step = step;
    }

    @Override
    public long size() {
      return content.cached.size;
    }

    @Override
    public void read(long position, ByteBuffer into) {
      waiting.run();
      int length = (int) Math.min(into.remaining(), size() - position);
      if (length > 0) {
        into.put(content.cached.array, (int) position, length);
      }
    }

    @Override
    public void write(long position, ByteBuffer from) {
      writtenBytes += from.remaining();
      step.run();
      byte[] bytes = new byte[Math.clamp(size() + freeBytes() - position, 0, from.remaining())];
      from.get(bytes);
      if (bytes.length > 0) {
        content.cached.write((int) position, bytes, 0, bytes.length);
        content.unsynced.add(new Write((int) position, bytes));
      }
      if (from.hasRemaining()) {
        throw full();
      }
    }

    @Override
    public void sync() {
      waiting.run();
      step.run();
      SimDisk.this.sync(
          content.unsynced,
          write -> content.durable.write(write.position, write.bytes, 0, write.bytes.length));
    }

    @Override
    public void close() {}
  }
}
