package blackboard.core.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * A disk that can stop at any of its operations, lose power, fill up and be tampered with. As on
 * Linux, what a failed sync did not save can still be read, and no later sync saves it.
 */
public final class MemoryDisk implements Disk {
  /** The process was killed. */
  static final class Killed extends Error {}

  private static final int SECTOR_BYTES = 64;

  static final class Content {
    byte[] bytes = {};
    byte[] synced = {};

    /** The bytes that the next sync will save. */
    final BitSet dirty = new BitSet();
  }

  TreeMap<String, Content> files = new TreeMap<>();
  private TreeMap<String, Content> syncedNames = new TreeMap<>();
  private final Set<String> dirtyNames = new TreeSet<>();
  byte[] witness = {};
  long capacityBytes = 1L << 40;
  long operationsLeft = Long.MAX_VALUE;

  /** This many syncs of files or names succeed, and the next one fails. */
  long goodSyncsLeft = Long.MAX_VALUE;

  /** Whether this process has seen a sync of the names fail. */
  boolean namesFailed;

  int syncs;
  int reads;

  /** Keeps a random half of the unsynced sectors and names, and forgets the witness. */
  void cutPower(RandomGenerator random) {
    for (Map.Entry<String, Content> file : files.entrySet()) {
      if (dirtyNames.contains(file.getKey()) && random.nextBoolean()) {
        syncedNames.values().remove(file.getValue());
        syncedNames.put(file.getKey(), file.getValue());
      }
    }
    files = new TreeMap<>(syncedNames);
    for (Content content : files.values()) {
      int length = random.nextInt(content.synced.length, content.bytes.length + 1);
      byte[] left = Arrays.copyOf(content.synced, length);
      for (int at = 0; at < length; at += SECTOR_BYTES) {
        if (random.nextBoolean()) {
          saveDirty(content, left, at, Math.min(length, at + SECTOR_BYTES));
        }
      }
      content.dirty.clear();
      content.bytes = left;
      content.synced = left.clone();
    }
    dirtyNames.clear();
    witness = new byte[0];
  }

  private static void saveDirty(Content content, byte[] into, int from, int to) {
    int start = content.dirty.nextSetBit(from);
    while (start >= 0 && start < to) {
      int end = Math.min(to, content.dirty.nextClearBit(start));
      System.arraycopy(content.bytes, start, into, start, end - start);
      start = content.dirty.nextSetBit(end);
    }
  }

  Map<String, byte[]> copy() {
    Map<String, byte[]> copy = new TreeMap<>();
    files.forEach((name, content) -> copy.put(name, content.bytes.clone()));
    return copy;
  }

  /** Replaces the folder, leaving the witness as it is. */
  void restore(Map<String, byte[]> copy) {
    files = new TreeMap<>();
    copy.forEach((name, bytes) -> {
      Content content = new Content();
      content.bytes = bytes.clone();
      content.synced = bytes.clone();
      files.put(name, content);
    });
    syncedNames = new TreeMap<>(files);
    dirtyNames.clear();
  }

  /** Replaces the folder as {@code cp} does, which syncs nothing. */
  void restoreUnsynced(Map<String, byte[]> copy) {
    restore(Map.of());
    copy.forEach((name, bytes) -> open(name).write(0, ByteBuffer.wrap(bytes)));
  }

  long usedBytes() {
    return files.values().stream().mapToLong(content -> content.bytes.length).sum();
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File open(String name) {
    operate();
    if (!files.containsKey(name)) {
      dirtyNames.add(name);
    }
    return new Handle(files.computeIfAbsent(name, _ -> new Content()));
  }

  @Override
  public void rename(String from, String to) {
    operate();
    files.put(to, files.remove(from));
    dirtyNames.addAll(List.of(from, to));
  }

  @Override
  public void delete(String name) {
    operate();
    if (files.remove(name) != null) {
      dirtyNames.add(name);
    }
  }

  @Override
  public void syncNames() {
    operate();
    List<String> changed = List.copyOf(dirtyNames);
    dirtyNames.clear();
    namesFailed |= goodSyncsLeft-- == 0;
    if (namesFailed) {
      throw failedSync();
    }
    changed.forEach(name -> syncedNames.compute(name, (_, _) -> files.get(name)));
  }

  @Override
  public long freeBytes() {
    return Math.max(0, capacityBytes - usedBytes());
  }

  @Override
  public byte[] readReplacedWitness() {
    return new byte[0];
  }

  @Override
  public byte[] readWitness() {
    return witness;
  }

  @Override
  public void writeWitness(byte[] bytes) {
    operate();
    witness = bytes;
  }

  private static UncheckedIOException failedSync() {
    return new UncheckedIOException(new IOException("Input/output error"));
  }

  private void operate() {
    if (operationsLeft-- <= 0) {
      throw new Killed();
    }
  }

  private final class Handle implements File {
    private final Content content;

    Handle(Content content) {
      this.content = content;
    }

    @Override
    public long size() {
      return content.bytes.length;
    }

    @Override
    public void read(long position, ByteBuffer into) {
      reads++;
      if (position < size()) {
        into.put(
            content.bytes, (int) position, (int) Math.min(into.remaining(), size() - position));
      }
    }

    @Override
    public void write(long position, ByteBuffer from) {
      int wanted = operationsLeft == 0 ? from.remaining() / 2 : from.remaining();
      int count = Math.clamp(size() + freeBytes() - position, 0, wanted);
      if (count > 0) {
        if (position + count > size()) {
          content.bytes = Arrays.copyOf(content.bytes, (int) position + count);
        }
        from.get(content.bytes, (int) position, count);
        content.dirty.set((int) position, (int) position + count);
      }
      operate();
      if (from.hasRemaining()) {
        throw new FullException("no space left");
      }
    }

    @Override
    public void sync() {
      operate();
      if (goodSyncsLeft-- == 0) {
        content.dirty.clear();
        throw failedSync();
      }
      syncs++;
      content.synced = Arrays.copyOf(content.synced, content.bytes.length);
      saveDirty(content, content.synced, 0, content.bytes.length);
      content.dirty.clear();
    }

    @Override
    public void close() {}
  }
}
