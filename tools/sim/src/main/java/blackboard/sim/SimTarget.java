package blackboard.sim;

import blackboard.backup.Target;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * A continuous backup's target in memory, as one process sees it.
 *
 * @param fails asked before each call, and again after one that has made a file
 * @param quotaBytes how much its files may take
 * @param refusesDeletes whether it is locked
 */
record SimTarget(
    NavigableMap<String, byte[]> files,
    BooleanSupplier fails,
    AtomicLong quotaBytes,
    AtomicBoolean refusesDeletes)
    implements Target {
  SimTarget() {
    this(new TreeMap<>(), () -> false, new AtomicLong(Long.MAX_VALUE), new AtomicBoolean());
  }

  SimTarget failing(BooleanSupplier when) {
    return new SimTarget(files, when, quotaBytes, refusesDeletes);
  }

  long bytes() {
    return files.values().stream().mapToLong(it -> it.length).sum();
  }

  private void mayFail() throws IOException {
    if (fails.getAsBoolean()) throw new IOException("the target does not answer");
  }

  @Override
  public boolean create(String folder, String name, byte[] bytes) throws IOException {
    mayFail();
    if (quotaBytes.get() < Long.MAX_VALUE && bytes() + bytes.length > quotaBytes.get()) {
      throw new IOException("the target is full");
    }
    boolean isNew = files.putIfAbsent(folder + "/" + name, bytes) == null;
    mayFail();
    return isNew;
  }

  @Override
  public Optional<byte[]> read(String folder, String name) throws IOException {
    mayFail();
    return Optional.ofNullable(files.get(folder + "/" + name));
  }

  @Override
  public List<String> list(String folder, String after, String before) throws IOException {
    mayFail();
    return files.subMap(folder + "/" + after, false, folder + "/" + before, false).keySet().stream()
        .map(it -> it.substring(folder.length() + 1))
        .toList();
  }

  @Override
  public void delete(String folder, String name) throws IOException {
    mayFail();
    if (refusesDeletes.get()) throw new IOException("the target is locked");
    files.remove(folder + "/" + name);
  }

  @Override
  public String toString() {
    return "target";
  }
}
