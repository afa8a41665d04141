package blackboard.net;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** What must be minded in files that a user names: links, devices, and other users. */
public final class UsersFiles {
  private static final int MOST_LINKS = 40;
  private static final FileAttribute<Set<PosixFilePermission>> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private UsersFiles() {}

  /**
   * The file that a name leads to, which need not exist yet. A rename would replace a link, a pipe
   * or a device itself, and leave what it stands for as it was.
   */
  public static Path toReplace(Path name) throws IOException {
    if (Files.exists(name) && !Files.isRegularFile(name)) {
      String what = Files.isDirectory(name) ? "a folder" : "a pipe or a device";
      throw new IOException("%s is %s; name a file".formatted(name, what));
    }
    Path file = name.toAbsolutePath();
    for (int links = 0; Files.isSymbolicLink(file); links++) {
      if (links == MOST_LINKS) {
        throw new IOException(name + " is a link that leads to no file");
      }
      file = file.resolveSibling(Files.readSymbolicLink(file));
    }
    Path folder = Objects.requireNonNull(file.getParent());
    if (!Files.isDirectory(folder)) {
      throw new IOException("there is no folder " + folder);
    }
    return file;
  }

  /**
   * Opens a file. If it must create it, only the owner may use it, whatever the folder and the
   * umask allow.
   */
  public static FileChannel openPrivate(Path file, OpenOption... options) throws IOException {
    Set<OpenOption> all = new HashSet<>(List.of(options));
    all.add(StandardOpenOption.CREATE);
    return FileChannel.open(file, all, OWNER_ONLY);
  }

  /** Makes an empty file for its owner alone, unless it exists, for something else to write to. */
  public static void createPrivate(Path file) throws IOException {
    if (!Files.exists(file)) {
      openPrivate(file, StandardOpenOption.WRITE).close();
    }
  }

  /**
   * Shuts other users out of a folder or a plain file. One that is another's, or on a file system
   * without modes, stays as its owner has set it up.
   */
  public static void keepPrivate(Path path) throws IOException {
    if (Files.isDirectory(path) || Files.isRegularFile(path)) {
      Set<PosixFilePermission> mode = Files.getPosixFilePermissions(path);
      try {
        if (mode.retainAll(PosixFilePermissions.fromString("rwx------"))) {
          Files.setPosixFilePermissions(path, mode);
        }
      } catch (FileSystemException _) {
        // The node can use it all the same.
      }
    }
  }
}
