package blackboard.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ProbeTest {
  /** A frozen node's port still takes connections. */
  @Test
  void hundredsOfSilentNodesAreWaitedForTogether() throws IOException {
    List<ServerSocket> frozen = new ArrayList<>();
    try {
      while (frozen.size() < 500) {
        frozen.add(new ServerSocket(0, 8, InetAddress.getLoopbackAddress()));
      }
      List<String> addresses =
          frozen.stream().map(socket -> "127.0.0.1:" + socket.getLocalPort()).toList();
      try (var probe = new Probe(() -> addresses, Optional.empty())) {
        long began = System.nanoTime();
        assertThat(probe.statuses(addresses)).isEmpty();
        assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(5));
      }
    } finally {
      for (ServerSocket socket : frozen) socket.close();
    }
  }
}
