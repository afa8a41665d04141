package meridian.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import meridian.graph.BadInputException;
import meridian.graph.TrafficCsv;
import meridian.graph.TrafficCsv.Speed;
import meridian.service.Sectors;
import meridian.service.ServiceClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends dumps to a stand-in for the service, which notes the rows in the order of their arrival.
 */
class DumpTest {
  private static final List<Speed> ROWS =
      IntStream.range(0, 950)
          .mapToObj(i ->
              new Speed(
                  i * 37 % 101 * 5001L,
                  1,
                  i,
                  false,
                  i % 3 == 0 ? 0 : (1 + i % 3) * 500_000_000_000L))
          .toList();

  @TempDir Path scratch;
  private final List<Speed> saved = new CopyOnWriteArrayList<>();
  private final HttpServer service =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  DumpTest() throws IOException {
    service.createContext(
        "/v1/speeds",
        call -> {
          List<Speed> rows = new ArrayList<>();
          TrafficCsv.readSpeeds(
              call.getRequestBody(), "", false, _ -> {}, (row, _) -> rows.add(row));
          saved.addAll(rows);
          reply(call, Map.of("runs", new int[rows.size()]));
        });
    service.start();
  }

  @AfterEach
  void stop() {
    service.stop(0);
  }

  @Test
  void rowsGoOutByTheirSectors() {
    offerSectors(() -> 0);
    send(1, scratch, DumpTest::readAll);
    assertThat(saved).map(row -> sector(row.from(), 0)).isSorted();
    assertEachEdgeHasItsRowsInOrder();
  }

  @Test
  void aReleaseWhileTheFileIsReadSwapsNoRows() {
    var asked = new AtomicInteger();
    offerSectors(() -> asked.getAndIncrement() / 5);
    send(3, scratch, DumpTest::readAll);
    assertEachEdgeHasItsRowsInOrder();
  }

  @Test
  void aServiceWithoutSectorsGetsAllRows() {
    send(3, scratch, DumpTest::readAll);
    assertEachEdgeHasItsRowsInOrder();
  }

  @Test
  void aMalformedLastLineOrAMissingFolderChangesNothing() {
    offerSectors(() -> 0);
    Dump.Source malformed =
        rows -> {
          readAll(rows);
          throw new BadInputException("malformed");
        };
    assertThatThrownBy(() -> send(3, scratch, malformed)).hasMessage("malformed");
    assertThatThrownBy(() -> send(3, scratch.resolve("missing"), DumpTest::readAll))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--scratch");
    assertThat(saved).isEmpty();
    assertThat(scratch).isEmptyDirectory();
  }

  private void assertEachEdgeHasItsRowsInOrder() {
    assertThat(saved.stream().collect(groupingBy(Speed::from)))
        .isEqualTo(ROWS.stream().collect(groupingBy(Speed::from)));
  }

  private static void readAll(ObjLongConsumer<Speed> rows) {
    IntStream.range(0, ROWS.size()).forEach(i -> rows.accept(ROWS.get(i), i + 1));
  }

  private void send(int connections, Path folder, Dump.Source source) {
    var url = URI.create("http://localhost:" + service.getAddress().getPort());
    var client = new ServiceClient(url, Optional.empty());
    var sender = new TrafficSender(client, "/v1/speeds", "dump.csv", false);
    new Dump(client, sender, false, new Dump.Limits(connections, 128, 100, 10_000, folder))
        .send(source);
  }

  private static long sector(long id, int map) {
    return (id + 500L * map) % Sectors.COUNT;
  }

  private void offerSectors(IntSupplier maps) {
    service.createContext(
        Sectors.PATH,
        call -> {
          int map = maps.getAsInt();
          var ids = new String(call.getRequestBody().readAllBytes(), UTF_8).lines();
          reply(
              call,
              Map.of(
                  "map",
                  "m" + map,
                  "sectors",
                  ids.map(id -> sector(Long.parseLong(id), map)).toList()));
        });
  }

  private static void reply(HttpExchange call, Object value) throws IOException {
    byte[] body = JsonMapper.shared().writeValueAsBytes(value);
    call.sendResponseHeaders(200, body.length);
    try (var out = call.getResponseBody()) {
      out.write(body);
    }
  }
}
