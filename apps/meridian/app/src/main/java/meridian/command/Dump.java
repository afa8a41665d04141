package meridian.command;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.graph.TrafficCsv.Speed;
import meridian.service.Sectors;
import meridian.service.ServiceClient;
import tools.jackson.databind.JsonNode;

/**
 * Sends a file of speeds. It reads all of it first, so that a malformed one changes nothing, and
 * sorts it by {@link Sectors}, so that its order does not decide its cost (journal/dumps.md). All
 * rows of an edge or a way lie in one sector, which one connection sends in order.
 */
final class Dump {
  /** Reads the file from its start, and hands over each row with its line. */
  interface Source {
    void read(ObjLongConsumer<Speed> rows);
  }

  /**
   * @param blockRows how many rows are sorted together; a file with fewer is sent as it is
   * @param heapBytes how much is held before a temporary file is made in {@code scratch}
   */
  record Limits(int connections, int requestRows, int blockRows, long heapBytes, Path scratch) {}

  /** Without the service's help, so many neighbouring ids share a sector. */
  private static final int IDS_TOGETHER = 4096;

  /** The service has no sectors, as in 0.4.0, or its map has changed since it gave the first. */
  private static final class NoSectorsException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final ServiceClient client;
  private final TrafficSender sender;
  private final boolean byWay;
  private final Limits limits;
  private final Set<String> mapsSeen = ConcurrentHashMap.newKeySet();
  private final AtomicInteger nextSector = new AtomicInteger();
  private volatile String header = "";
  private volatile boolean hasFailed;

  Dump(ServiceClient client, TrafficSender sender, boolean byWay, Limits limits) {
    this.client = client;
    this.sender = sender;
    this.byWay = byWay;
    this.limits = limits;
  }

  void send(Source source) {
    try {
      send(source, this::askForSectors);
    } catch (NoSectorsException _) {
      send(source, Dump::sectorsByIds);
    }
  }

  private void send(Source source, Function<List<Speed>, int[]> sectors) {
    try (var sorted = new SortedDump(limits.scratch(), limits.heapBytes());
        var threads = Executors.newFixedThreadPool(limits.connections())) {
      var sorting = new Sorting(sorted, threads, sectors);
      source.read(sorting::add);
      sorting.finish();
      CompletableFuture.allOf(
              Stream.generate(() -> CompletableFuture.runAsync(() -> sendSectors(sorted), threads))
                  .limit(limits.connections())
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException known ? known : e;
    }
  }

  private int[] askForSectors(List<Speed> rows) {
    var ids = new StringBuilder();
    rows.forEach(row -> ids.append(row.from()).append('\n'));
    JsonNode reply;
    try {
      reply = client.post(Sectors.PATH + (byWay ? "?by=way" : ""), ids.toString());
    } catch (BadInputException _) {
      // If it is more than a missing route, the first write meets the same trouble and reports it.
      throw new NoSectorsException();
    }
    mapsSeen.add(reply.path("map").asString());
    if (mapsSeen.size() > 1) {
      throw new NoSectorsException();
    }
    return reply.path("sectors").valueStream().mapToInt(JsonNode::asInt).toArray();
  }

  private static int[] sectorsByIds(List<Speed> rows) {
    return rows.stream()
        .mapToInt(row -> (int) (row.from() / IDS_TOGETHER % Sectors.COUNT))
        .toArray();
  }

  /** Hands blocks of rows to other threads, since reading the file takes all of one. */
  private final class Sorting {
    private final SortedDump sorted;
    private final ExecutorService threads;
    private final Function<List<Speed>, int[]> sectors;
    private final Queue<CompletableFuture<Void>> underWay = new ArrayDeque<>();
    private List<Speed> rows = new ArrayList<>();
    private LongArrayList lines = new LongArrayList();
    private int blockCount;

    Sorting(SortedDump sorted, ExecutorService threads, Function<List<Speed>, int[]> sectors) {
      this.sorted = sorted;
      this.threads = threads;
      this.sectors = sectors;
    }

    void add(Speed row, long line) {
      rows.add(row);
      lines.add(line);
      if (rows.size() == limits.blockRows()) {
        handOver(sectors);
      }
    }

    void finish() {
      handOver(blockCount == 0 || rows.isEmpty() ? few -> new int[few.size()] : sectors);
      underWay.forEach(CompletableFuture::join);
    }

    private void handOver(Function<List<Speed>, int[]> finder) {
      if (underWay.size() > limits.connections()) {
        underWay.remove().join();
      }
      int number = blockCount++;
      List<Speed> block = rows;
      LongArrayList itsLines = lines;
      underWay.add(
          CompletableFuture.runAsync(
              () -> sorted.add(number, asText(block, itsLines), finder.apply(block)), threads));
      rows = new ArrayList<>(block.size());
      lines = new LongArrayList(block.size());
    }
  }

  private TrafficPart asText(List<Speed> rows, LongArrayList lines) {
    if (rows.stream().anyMatch(row -> row.observedMillis() != 0)) {
      header = Speed.timedHeader(byWay);
    }
    var part = new TrafficPart();
    for (int i = 0; i < rows.size(); i++) {
      part.add(lines.get(i), "", rows.get(i)::appendTo);
    }
    return part;
  }

  private void sendSectors(SortedDump sorted) {
    var connection = new Connection();
    try {
      int sector;
      while (!hasFailed && (sector = nextSector.getAndIncrement()) < Sectors.COUNT) {
        sorted.read(sector, connection::add);
      }
      connection.flush();
    } catch (RuntimeException e) {
      hasFailed = true;
      throw e;
    }
  }

  private final class Connection {
    private TrafficPart part = new TrafficPart();

    void add(String row, long line) {
      part.add(line, header, text -> text.append(row));
      if (part.size() == limits.requestRows()) {
        flush();
      }
    }

    void flush() {
      if (part.size() > 0 && !hasFailed) {
        sender.send(part);
      }
      part = new TrafficPart();
    }
  }
}
