package blackboard.backup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * Where a continuous backup lies: files that never change, each in one of a few folders. Its
 * methods block, and any thread may call them. Its {@code toString} is its address.
 */
public interface Target extends Closeable {
  /** A kind of address, from a jar that no node has. */
  interface Provider {
    /** Empty if the address is of another kind. */
    Optional<Target> open(String address) throws IOException;
  }

  static Target open(String address) throws IOException {
    if (!isRemote(address)) return new FolderTarget(Path.of(address));
    for (Provider provider : ServiceLoader.load(Provider.class)) {
      Optional<Target> target = provider.open(address);
      if (target.isPresent()) return target.get();
    }
    throw new IOException(address + " is neither a folder nor an s3:// address");
  }

  static boolean isRemote(String address) {
    return address.matches("(?s)(\\p{Alpha}\\p{Alnum}*://|(?i:s3):).*");
  }

  /** Saves a whole file for good. If one has this name already, it stays, and this gives false. */
  boolean create(String folder, String name, byte[] bytes) throws IOException;

  Optional<byte[]> read(String folder, String name) throws IOException;

  /** The names in a folder that sort after one text and before another, in order. */
  List<String> list(String folder, String after, String before) throws IOException;

  /** Does nothing if there is no such file. */
  void delete(String folder, String name) throws IOException;

  @Override
  default void close() throws IOException {}
}
