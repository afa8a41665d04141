package blackboard.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** The files that a user names, and that a command replaces by renaming a new one. */
public final class UsersFiles {
  private static final int MOST_LINKS = 40;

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
}
