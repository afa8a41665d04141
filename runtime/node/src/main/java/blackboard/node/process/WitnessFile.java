package blackboard.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import blackboard.core.log.Identity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongPredicate;

/**
 * A data folder's witness, in Linux's shared memory. The file is named after the folder's path, and
 * its content is tied to the folder's lock file, which a copy or a restore makes anew. A hash of
 * the node's identity follows.
 */
final class WitnessFile implements AutoCloseable {
  private static final Path MEMORY = Path.of("/dev/shm");

  /** One small write within one page, which a kill cannot cut in two. */
  private static final int BYTES = 64;

  /** 0.5.0 reads only a witness of this length, so the rest follows with a length of its own. */
  private static final int FIRST_PART_BYTES = 20;

  private final Path path;
  private final FileChannel channel;
  private final long folderKey;

  private WitnessFile(Path path, FileChannel channel, long folderKey) {
    this.path = path;
    this.channel = channel;
    this.folderKey = folderKey;
  }

  /** Empty where there is no such memory, none that is this user's own, or none left. */
  static Optional<WitnessFile> open(Path lockFile) throws IOException {
    Optional<Path> folder = usersFolder();
    if (folder.isEmpty()) {
      return Optional.empty();
    }
    BasicFileAttributes lock = Files.readAttributes(lockFile, BasicFileAttributes.class);
    Path path = folder.get().resolve(HexFormat.of().toHexDigits(hash(lockFile.toString())));
    return open(path, hash(lock.fileKey() + " " + lock.creationTime()));
  }

  private static Optional<Path> usersFolder() throws IOException {
    if (!Files.isWritable(MEMORY) || !Files.getFileStore(MEMORY).type().equals("tmpfs")) {
      return Optional.empty();
    }
    UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
    Path folder = MEMORY.resolve("blackboard-" + user.getName());
    try {
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (IOException _) {
      return Optional.empty();
    }
    return Files.getOwner(folder, NOFOLLOW_LINKS).equals(user)
        ? Optional.of(folder)
        : Optional.empty();
  }

  /**
   * A new file takes its one page at once, so that no later write can find the memory full. If it
   * gets none, there is no old witness that the node would leave behind by going on without one.
   */
  static Optional<WitnessFile> open(Path path, long folderKey) throws IOException {
    if (Files.notExists(path) || Files.size(path) == 0) {
      try {
        Files.write(path, new byte[1]);
      } catch (IOException _) {
        return Optional.empty();
      }
    }
    return Optional.of(new WitnessFile(path, FileChannel.open(path, READ, WRITE), folderKey));
  }

  byte[] read() {
    return read(key -> key == folderKey);
  }

  /** What an earlier folder at this path has left. */
  byte[] readReplaced() {
    return read(key -> key != folderKey);
  }

  private byte[] read(LongPredicate isWanted) {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    try {
      if (channel.read(bytes, 0) < BYTES || !isWanted.test(bytes.flip().getLong())) {
        return new byte[0];
      }
    } catch (IOException e) {
      throw new UncheckedIOException(new IOException("cannot read the witness: " + e, e));
    }
    byte[] first = readPart(bytes);
    byte[] rest = readPart(bytes);
    return ByteBuffer.allocate(first.length + rest.length).put(first).put(rest).array();
  }

  private static byte[] readPart(ByteBuffer bytes) {
    byte[] part = new byte[Byte.toUnsignedInt(bytes.get())];
    bytes.get(part);
    return part;
  }

  void write(byte[] witness) {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    int first = Math.min(witness.length, FIRST_PART_BYTES);
    int rest = witness.length - first;
    bytes.putLong(folderKey).put((byte) first).put(witness, 0, first);
    bytes.put((byte) rest).put(witness, first, rest).clear();
    try {
      if (channel.write(bytes, 0) != BYTES) {
        throw new IOException("the write was cut short");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException("cannot write the witness in " + MEMORY + ": " + e.getMessage(), e));
    }
  }

  /** Notes whose folder this is. */
  void claim(Identity identity) {
    try {
      channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, ownerOf(identity)), BYTES);
    } catch (IOException e) {
      throw cannotWrite(e);
    }
  }

  /** Whether a node is the last that has served at this path. */
  boolean isClaimedBy(Identity identity) {
    try {
      return isOwnedBy(channel, ownerOf(identity));
    } catch (IOException e) {
      throw new UncheckedIOException(new IOException("cannot read the witness: " + e, e));
    }
  }

  private static boolean isOwnedBy(FileChannel file, long owner) throws IOException {
    ByteBuffer found = ByteBuffer.allocate(Long.BYTES);
    return file.read(found, BYTES) == Long.BYTES && found.getLong(0) == owner;
  }

  /**
   * Voids the witness of any other folder that has been a node's on this machine, even if this one
   * has none. From now on such a folder lacks what the node acknowledges.
   */
  static void voidOthers(Optional<WitnessFile> own, Identity identity) {
    try {
      Optional<Path> folder = usersFolder();
      if (folder.isEmpty()) {
        return;
      }
      try (DirectoryStream<Path> all = Files.newDirectoryStream(folder.get())) {
        for (Path other : all) {
          if (own.filter(it -> it.path.equals(other)).isEmpty()) {
            voidIfOwnedBy(other, ownerOf(identity));
          }
        }
      }
    } catch (IOException e) {
      throw cannotWrite(e);
    }
  }

  private static long ownerOf(Identity identity) {
    return hash(identity.cluster() + " " + identity.node());
  }

  private static UncheckedIOException cannotWrite(IOException e) {
    return new UncheckedIOException(
        new IOException("cannot write the witness in " + MEMORY + ": " + e.getMessage(), e));
  }

  private static void voidIfOwnedBy(Path witness, long owner) throws IOException {
    try (FileChannel file = FileChannel.open(witness, READ, WRITE)) {
      if (isOwnedBy(file, owner)) {
        file.write(ByteBuffer.allocate(BYTES), 0);
      }
    } catch (NoSuchFileException _) {
      // Its folder has just been erased.
    }
  }

  void delete() throws IOException {
    Files.deleteIfExists(path);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static long hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits();
  }
}
