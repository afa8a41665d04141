package blackboard.core.log;

import java.util.Optional;

/**
 * Files that spare the heap bytes which the log and its checkpoints hold too. None outlasts the
 * process. Every call blocks, and so is for any thread but the loop.
 */
public final class Shelf {
  private static final String PREFIX = "shelved-";

  private final Disk disk;

  /** Deletes what an earlier process has left. */
  public Shelf(Disk disk) {
    this.disk = disk;
    disk.list().stream().filter(name -> name.startsWith(PREFIX)).forEach(disk::delete);
  }

  /** Returns false if the disk has no room. */
  public boolean put(String name, byte[] bytes) {
    try {
      Blobs.writeFile(disk, PREFIX + name, name.hashCode(), bytes);
      return true;
    } catch (Disk.FullException _) {
      remove(name);
      return false;
    }
  }

  /** Throws {@link DamagedException} if the file is damaged or missing. */
  public byte[] get(String name) {
    String file = PREFIX + name;
    Optional<byte[]> bytes =
        disk.list().contains(file) ? Blobs.readFile(disk, file, name.hashCode()) : Optional.empty();
    return bytes.orElseThrow(() -> new DamagedException(file, 0));
  }

  public void remove(String name) {
    disk.delete(PREFIX + name);
  }
}
