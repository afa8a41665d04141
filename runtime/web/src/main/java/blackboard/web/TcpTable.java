package blackboard.web;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Linux's list of TCP connections, the only place where Java can learn of lost packets. */
final class TcpTable {
  /** Each wait is twice the last, so the fourth repeat comes at least 3 s after the original. */
  private static final int REPEATS = 4;

  /** TCP sends these, in place of data, to a peer that has stopped reading. */
  private static final int PROBES = 3;

  record Ends(SocketAddress local, SocketAddress remote) {}

  private TcpTable() {}

  /** The connections whose other end acknowledges nothing. Other systems give none. */
  static Set<Ends> unanswered() {
    Set<Ends> all = new HashSet<>();
    for (String table : List.of("tcp", "tcp6")) {
      try (Stream<String> lines = Files.lines(Path.of("/proc/self/net", table))) {
        all.addAll(unanswered(lines.skip(1)));
      } catch (IOException | UncheckedIOException _) {
        // The system has no such table.
      }
    }
    return all;
  }

  static List<Ends> unanswered(Stream<String> lines) {
    return lines
        .map(line -> line.strip().split(" +", -1))
        .filter(it -> Long.parseLong(it[6], 16) >= REPEATS || Long.parseLong(it[8]) >= PROBES)
        .map(it -> new Ends(address(it[1]), address(it[2])))
        .toList();
  }

  /** The address is given as words in the machine's own order. */
  private static InetSocketAddress address(String text) {
    int colon = text.indexOf(':');
    var bytes = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    for (int at = 0; at < colon; at += 8) bytes.putInt(HexFormat.fromHexDigits(text, at, at + 8));
    try {
      return new InetSocketAddress(
          InetAddress.getByAddress(bytes.array()), Integer.parseInt(text.substring(colon + 1), 16));
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }
}
