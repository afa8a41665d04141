package blackboard.sim;

import blackboard.backup.Target;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * A continuous backup's target in memory, as one process sees it.
 *
 * @param fails asked before each call, and again after one that has made a file
 */
record SimTarget(NavigableMap<String, byte[]> files, BooleanSupplier fails) implements Target {
  SimTarget() {
    this(new TreeMap<>(), () -> false);
  }

  SimTarget failing(BooleanSupplier when) {
    return new SimTarget(files, when);
  }

  private void mayFail() throws IOException {
    if (fails.getAsBoolean()) throw new IOException("the target does not answer");
  }

  @Override
  public boolean create(String folder, String name, byte[] bytes) throws IOException {
    mayFail();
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
    files.remove(folder + "/" + name);
  }

  @Override
  public String toString() {
    return "target";
  }
}
