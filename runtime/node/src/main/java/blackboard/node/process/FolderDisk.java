package blackboard.node.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import blackboard.core.log.Disk;
import blackboard.core.log.Identity;
import blackboard.net.TimelineFile;
import blackboard.net.UsersFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real data folder, locked against other nodes for as long as this is open. */
public final class FolderDisk implements Disk, AutoCloseable {
  private static final int SYNCS_PER_NOTE = 16;
  private static final String LOCK_FILE = "lock";

  /** The JDK copies a heap buffer whole to native memory, which each thread then keeps. */
  private static final int TRANSFER_BYTES = 256 << 10;

  /**
   * Closing any channel to a file drops the process's lock on it, so none may try a second time.
   */
  private static final Set<Path> OPEN_HERE = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private final FileChannel lock;
  private final FileStore store;
  private final Optional<WitnessFile> witness;
  private @Nullable IOException namesFailure;

  private FolderDisk(Path folder, FileChannel lock) throws IOException {
    this.folder = folder;
    this.lock = lock;
    this.store = Files.getFileStore(folder);
    this.witness = WitnessFile.open(folder.resolve(LOCK_FILE));
  }

  /** Opens a folder, creating it if need be. */
  public static FolderDisk lock(Path path) throws IOException {
    createDurably(path.toAbsolutePath());
    Path folder = path.toRealPath();
    UsersFiles.keepPrivate(folder);
    String inUse = "another node is using " + path + "; stop it, or name another data folder";
    if (!OPEN_HERE.add(folder)) {
      throw new IOException(inUse);
    }
    FileChannel lock = null;
    try {
      lock = UsersFiles.openPrivate(folder.resolve(LOCK_FILE), WRITE);
      if (lock.tryLock() == null) {
        throw new IOException(inUse);
      }
      keepFilesPrivate(folder);
      return new FolderDisk(folder, lock);
    } catch (IOException e) {
      if (lock != null) {
        lock.close();
      }
      OPEN_HERE.remove(folder);
      throw e;
    }
  }

  /** An earlier release or a copy may have left them open, in a folder that is another user's. */
  private static void keepFilesPrivate(Path folder) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
          UsersFiles.keepPrivate(file);
        }
      }
    }
  }

  /** Deletes a data folder that no node is using, and its witness. */
  public static void erase(Path path) throws IOException {
    try (FolderDisk disk = lock(path)) {
      if (disk.witness.isPresent()) {
        disk.witness.get().delete();
      }
      disk.list().forEach(disk::delete);
    }
    Files.delete(path);
  }

  /** Says which node now runs on this folder. */
  public void claim(Identity identity) {
    witness.ifPresent(file -> file.claim(identity));
  }

  /** Whether a node is the last that has served on any folder in this one's place. */
  boolean wasClaimedBy(Identity identity) {
    return witness.filter(file -> file.isClaimedBy(identity)).isPresent();
  }

  /** Makes sure that no other folder of a node on this machine is trusted again. */
  public void voidOthers(Identity identity) {
    WitnessFile.voidOthers(witness, identity);
  }

  /** Whether a restart can be told from a restore. If not, each is treated as a restore. */
  public boolean hasWitness() {
    return witness.isPresent();
  }

  @Override
  public List<String> list() {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (IOException e) {
      throw failure("list", folder, e);
    }
  }

  @Override
  public File open(String name) {
    Path path = folder.resolve(name);
    try {
      return new OpenFile(path, UsersFiles.openPrivate(path, READ, WRITE));
    } catch (IOException e) {
      throw fullOrFailure("open", path, e);
    }
  }

  @Override
  public void rename(String from, String to) {
    try {
      Files.move(folder.resolve(from), folder.resolve(to), ATOMIC_MOVE);
    } catch (IOException e) {
      throw fullOrFailure("rename", folder.resolve(from), e);
    }
  }

  @Override
  public void delete(String name) {
    try {
      Files.deleteIfExists(folder.resolve(name));
    } catch (IOException e) {
      throw failure("delete", folder.resolve(name), e);
    }
  }

  @Override
  public synchronized void syncNames() {
    try {
      syncFolder(folder);
    } catch (IOException e) {
      namesFailure = e;
    }
    if (namesFailure != null) {
      throw failure("sync", folder, namesFailure);
    }
  }

  @Override
  public long freeBytes() {
    try {
      return store.getUsableSpace();
    } catch (IOException e) {
      throw failure("find the free space of", folder, e);
    }
  }

  @Override
  public byte[] readReplacedWitness() {
    return witness.map(WitnessFile::readReplaced).orElse(new byte[0]);
  }

  @Override
  public byte[] readWitness() {
    return witness.map(WitnessFile::read).orElse(new byte[0]);
  }

  @Override
  public void writeWitness(byte[] bytes) {
    witness.ifPresent(file -> file.write(bytes));
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (witness.isPresent()) {
        witness.get().close();
      }
    } finally {
      OPEN_HERE.remove(folder);
    }
  }

  /** A new folder's own name is in its parent, which a power cut could otherwise take back. */
  private static void createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent);
      Files.createDirectories(folder);
      syncFolder(parent);
    }
  }

  private static void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  /** Java gives no error number, only the system's message, which may be in any language. */
  private RuntimeException fullOrFailure(String verb, Path path, IOException e) {
    String message = String.valueOf(e.getMessage());
    boolean full =
        message.contains("No space left")
            || message.contains("quota exceeded")
            || freeBytes() < TRANSFER_BYTES;
    return full ? new FullException(path + ": " + message) : failure(verb, path, e);
  }

  private static UncheckedIOException failure(String verb, Path path, IOException e) {
    return new UncheckedIOException(new IOException("cannot " + verb + " " + path + ": " + e, e));
  }

  private final class OpenFile implements File {
    private final Path path;
    private final FileChannel channel;

    OpenFile(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    @Override
    public long size() {
      try {
        return channel.size();
      } catch (IOException e) {
        throw failure("read", path, e);
      }
    }

    @Override
    public void read(long position, ByteBuffer into) {
      long start = position - into.position();
      try {
        while (into.hasRemaining()) {
          int count = channel.read(nextTransfer(into), start + into.position());
          if (count < 0) {
            return;
          }
          into.position(into.position() + count);
        }
      } catch (IOException e) {
        throw failure("read", path, e);
      }
    }

    @Override
    public void write(long position, ByteBuffer from) {
      long start = position - from.position();
      try {
        while (from.hasRemaining()) {
          int count = channel.write(nextTransfer(from), start + from.position());
          from.position(from.position() + count);
        }
      } catch (IOException e) {
        throw fullOrFailure("write", path, e);
      }
    }

    /** This is fdatasync, which covers the size but not the times. */
    @Override
    public void sync() {
      try {
        long startNanos = System.nanoTime();
        channel.force(false);
        if (TimelineFile.OWN.isKept() && ThreadLocalRandom.current().nextInt(SYNCS_PER_NOTE) == 0) {
          TimelineFile.OWN.note("sync", (System.nanoTime() - startNanos) / 1000);
        }
      } catch (IOException e) {
        throw failure("sync", path, e);
      }
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException e) {
        throw failure("close", path, e);
      }
    }

    private static ByteBuffer nextTransfer(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), TRANSFER_BYTES));
    }
  }
}
