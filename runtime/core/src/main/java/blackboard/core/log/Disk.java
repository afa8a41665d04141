package blackboard.core.log;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A node's data folder, as a flat set of files. Any thread may use it. A power cut may lose any
 * part of a file's writes since its last {@link File#sync}, and any change of names since the last
 * {@link #syncNames}. Failures are {@link java.io.UncheckedIOException}s, except {@link
 * FullException}. What a failed sync did not save may still be read, and no later sync saves it.
 */
public interface Disk {
  /** The files' names, sorted. */
  List<String> list();

  /** Opens a file, creating it if need be. The handle outlives a rename or a delete. */
  File open(String name);

  /** Renames atomically, replacing any file of the new name. */
  void rename(String from, String to);

  /** Deletes a file if it exists. */
  void delete(String name);

  /**
   * Makes every creation, rename and delete so far durable. Once it has failed it always does,
   * since the failure may have cost another thread its names.
   */
  void syncNames();

  long freeBytes();

  /** The last witness written, or no bytes if there is none. */
  byte[] readWitness();

  /** The last witness of another folder whose place this one has taken, or no bytes. */
  byte[] readReplacedWitness();

  /**
   * Atomically replaces a few bytes that are kept in memory outside the folder. They outlive the
   * process but not a reboot, and are not copied, restored or wiped with the folder.
   */
  void writeWitness(byte[] witness);

  /** An open file. Buffers may be direct. */
  interface File extends AutoCloseable {
    long size();

    /** Fills the buffer, or as much of it as the file holds from that position. */
    void read(long position, ByteBuffer into);

    /** Writes all that remains in the buffer, growing the file if need be. */
    void write(long position, ByteBuffer from);

    /** Makes the file's bytes and size durable. */
    void sync();

    @Override
    void close();
  }

  /** There was no room to create, rename or write. Part of a write may have happened. */
  final class FullException extends RuntimeException {
    public FullException(String message) {
      super(message);
    }
  }
}
