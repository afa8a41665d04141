package blackboard.node.cluster;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import blackboard.node.command.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds ports for a new cluster. A port that is free now may belong to a node that is starting or
 * stopped, so one user's clusters take their ranges in turn, from a position kept in a file.
 */
public final class FreePorts {
  private static final int RANGE = 10_000;

  /** A port that an outgoing connection may get is no place for a node that is yet to start. */
  private static final int END = Math.max(firstOutgoingPort(), 2048 + RANGE);

  private static final int FIRST = END - RANGE;

  private static final int TRIES = 100;

  private FreePorts() {}

  /** The first of so many ports in a row. A file lock shuts out other processes only. */
  public static synchronized int take(int count) {
    Path path =
        Path.of(
            System.getProperty("java.io.tmpdir"),
            "blackboard-ports-" + System.getProperty("user.name"));
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS);
        var _ = file.lock()) {
      ByteBuffer position = ByteBuffer.allocate(Integer.BYTES);
      boolean known = file.read(position, 0) == Integer.BYTES;
      int first =
          search(
              known ? position.getInt(0) : ThreadLocalRandom.current().nextInt(FIRST, END), count);
      file.write(position.clear().putInt(0, first + count), 0);
      return first;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static int firstOutgoingPort() {
    // Files.readString reads one byte first, after which a file of /proc/sys gives no more.
    try (Stream<String> range = Files.lines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))) {
      return new Scanner(range.findFirst().orElseThrow()).nextInt();
    } catch (IOException _) {
      return 32_768;
    }
  }

  private static int search(int first, int count) {
    for (int i = 0; i < TRIES; i++, first += count) {
      if (first < FIRST || first > END - count) {
        first = FIRST;
      }
      if (IntStream.range(first, first + count).allMatch(Processes::isFree)) {
        return first;
      }
    }
    throw new CommandException("no " + count + " free ports in a row were found");
  }
}
