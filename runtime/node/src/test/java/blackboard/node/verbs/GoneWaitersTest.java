package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.client.Space;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoublePredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that waits holds its node's room only for as long as its client is there. */
class GoneWaitersTest extends OnCluster {
  private static final int CALLERS = 50;
  private static final int OPEN_BYTES = 2 << 10;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET %s/watches/%s",
        "POST %s/await",
        "GET %s/tuples/Note",
        "POST %s/tuples/Note/take",
        "POST %s/tuples/Note/lease"
      })
  void itsRoomIsFreedWhenItsClientHangsUp(String request) throws Exception {
    Space space = deploy(new Workshop());
    // It never ends, so an await waits.
    space.write(new Workshop.Hop(0, 0, Long.MAX_VALUE));
    String cursor = space.watch(Match.of(Workshop.Note.class));
    String line = request.formatted("/v1/spaces/" + space.spec().name(), cursor);
    URI node = URI.create(nodes.http(1).orElseThrow());
    List<Socket> callers = new ArrayList<>();
    try {
      while (callers.size() < CALLERS) {
        callers.add(new Socket(node.getHost(), node.getPort()));
        String head = line + "?wait_ms=600000 HTTP/1.1\r\nHost: localhost\r\n\r\n";
        callers.getLast().getOutputStream().write(head.getBytes(UTF_8));
      }
      awaitCharge(node, bytes -> bytes >= CALLERS * OPEN_BYTES);
    } finally {
      for (Socket caller : callers) caller.close();
    }
    awaitCharge(node, bytes -> bytes < OPEN_BYTES);
    cluster.drop(space.spec().name());
  }

  private static void awaitCharge(URI node, DoublePredicate wanted) throws Exception {
    for (int i = 0; i < 600 && !wanted.test(charge(node)); i++) Thread.sleep(50);
    assertThat(charge(node)).matches(wanted::test);
  }

  private static double charge(URI node) throws IOException {
    try (var metrics = node.resolve("/metrics").toURL().openStream()) {
      return new String(metrics.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("blackboard_memory_bytes") && line.contains("replies"))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    }
  }
}
