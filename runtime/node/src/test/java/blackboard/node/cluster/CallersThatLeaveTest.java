package blackboard.node.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import blackboard.client.Blackboard;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each kind of change is held up in each way at a real node, and its caller hangs up meanwhile. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallersThatLeaveTest {
  enum Delay {
    PAUSE,
    FULL_PORT,
    DEEP_PIPELINE,
    BUSY_THREAD
  }

  private static final String EMPTY_PROGRAM =
      """
      import blackboard.api.*;
      public class Empty implements Program {
        record Item(long id) {}
        public void define(Rules r) { r.bag(Item.class, r.hashed(Long.class), Item::id); }
      }
      """;

  /** More connections than fit the node's heap. */
  private static final int CROWD = 2100;

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static Blackboard client;
  private static URI node;
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void start() {
    // With two cores it has one thread for HTTP.
    cluster = LocalCluster.create(folder, new LocalCluster.Options(1, 0, 256L << 20, 2), _ -> {});
    cluster.up();
    client = Blackboard.connect(folder.toString());
    node = URI.create(cluster.http(1).orElseThrow());
  }

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : sockets) socket.close();
  }

  @AfterAll
  static void stop() {
    cluster.kill(cluster.nodes());
    client.close();
    cluster.close();
  }

  private static String request(String method, String path, String body) {
    return "%s /v1/spaces/%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, path, body.length(), body);
  }

  private static String keyed(String request) {
    return request.replace("Host:", "Idempotency-Key: k" + request.hashCode() + "\r\nHost:");
  }

  private static List<String> changes(String space, Shop shop) {
    String rows = space + "/tuples/Row";
    return List.of(
        request("POST", rows, "{\"id\":4}"),
        keyed(request("POST", rows, "{\"id\":5}")),
        request("POST", rows, "{\"id\":6}" + " ".repeat(50_000)),
        request("DELETE", rows + "?id=1", ""),
        request("POST", rows + "/take?id=2", ""),
        keyed(request("POST", rows + "/take?id=3", "")),
        request("POST", space + "/tuples/Job/lease", ""),
        request("POST", space + "/leases/" + shop.leases().get(0) + "/complete", ""),
        request("POST", space + "/leases/" + shop.leases().get(1) + "/release", ""),
        request("POST", space + "/parked/" + shop.parked().get(0) + "/retry", ""),
        request("POST", space + "/parked/all/discard", ""),
        request("POST", space + "/rules/fail/pause", ""),
        request("PUT", space + "-new?partitions=1&source=Empty.java", EMPTY_PROGRAM),
        request("DELETE", space, ""));
  }

  private Socket send(String requests) throws IOException {
    var socket = new Socket(node.getHost(), node.getPort());
    sockets.add(socket);
    socket.setSendBufferSize(200_000);
    socket.getOutputStream().write(requests.getBytes(US_ASCII));
    return socket;
  }

  private static String status(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), US_ASCII).substring(9);
  }

  private static List<Object> state(Shop shop) {
    var spaces = client.client().currentMap().join().specs();
    return List.of(
        spaces.stream().map(it -> it.name() + " " + it.revision()).toList(), shop.state());
  }

  @ParameterizedTest
  @EnumSource
  void nothingChanges(Delay delay) throws Exception {
    String space = delay.name().toLowerCase(Locale.ROOT).replace('_', '-');
    Shop shop = Shop.open(client, space);
    List<Object> before = state(shop);
    String count = request("GET", space + "/tuples/Row/count", "");
    String poll = request("GET", space + "/tuples/Price?id=1&wait_ms=200000", "");
    assertThat(status(send(count))).isEqualTo("200");

    switch (delay) {
      case PAUSE -> cluster.pause(1);
      case FULL_PORT -> {
        for (int i = 0; i < CROWD; i++) send(poll);
      }
      case BUSY_THREAD -> {
        String price = "{\"id\":2,\"line\":\"%s\"}".formatted("a,".repeat(3500));
        send(request("POST", space + "/tuples/Price", price));
        awaitSilence(count);
      }
      case DEEP_PIPELINE -> {}
    }
    var leavers = new ArrayList<Socket>();
    for (String change : changes(space, shop)) {
      leavers.add(send(delay == Delay.DEEP_PIPELINE ? poll + change + count.repeat(1000) : change));
    }
    Socket stayer = send(request("DELETE", space + "/tuples/Row?id=99", ""));
    Thread.sleep(300);
    for (Socket leaver : leavers) leaver.close();
    Thread.sleep(300);
    if (delay == Delay.BUSY_THREAD) {
      assumeTrue(stayer.getInputStream().available() == 0, "this test outlasted the constructor");
    }
    if (delay == Delay.PAUSE) cluster.resume(1);
    shop.space().write(new Shop.Trade.Price(1, "a,b,c,d;"));

    assertThat(status(stayer)).isEqualTo("200");
    Thread.sleep(500);
    assertThat(state(shop)).isEqualTo(before);
  }

  private void awaitSilence(String question) throws IOException {
    try {
      while (true) {
        Socket probe = send(question);
        probe.setSoTimeout(1000);
        status(probe);
      }
    } catch (SocketTimeoutException _) {
      // The thread is busy now.
    }
  }

  @Test
  void eachAppliesForACallerThatStays() throws IOException {
    for (String change : changes("stay", Shop.open(client, "stay"))) {
      assertThat(status(send(change))).as(change).isEqualTo("200");
    }
  }
}
