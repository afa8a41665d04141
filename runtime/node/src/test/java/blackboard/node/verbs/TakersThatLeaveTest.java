package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Main;
import blackboard.node.cluster.FreePorts;
import blackboard.wire.space.Timings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * However a real client, node or command ends a take, each tuple is with a caller or still there.
 */
class TakersThatLeaveTest extends OnCluster {
  record Job(long box, long id) {}

  record Block(List<Row> rows) {}

  record Row(List<Cell> cells) {}

  record Cell(List<Block> blocks) {}

  record Document(long box, Block body) {}

  record Flag(boolean aNameThatIsFarLongerThanTheOneByteWhichIsStoredForIt) {}

  record Flags(long box, List<Flag> flags) {}

  record Odd(long box, long value) {
    @Override
    public long value() {
      if (value < 0) throw new IllegalStateException("it cannot be shown");
      return value;
    }
  }

  public static final class Depot implements Program {
    @Override
    public void define(Rules rules) {
      var boxes = rules.hashed(Long.class);
      rules.bag(Job.class, boxes, Job::box);
      rules.bag(Document.class, boxes, Document::box);
      rules.bag(Flags.class, boxes, Flags::box);
      rules.bag(Odd.class, boxes, Odd::box);
    }
  }

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Match<Job> JOBS = Match.of(Job.class);
  private static final int BOXES = 16;
  private static final int TOTAL = 20_000;

  private final Space space = deploy(new Depot());

  @Test
  void aClientThatClosesGivesBackWhatReachedNobody() {
    space.write(jobs());
    long received = 0;
    for (int shift = 0; shift < 10; shift++) {
      var takes = new ArrayList<CompletableFuture<Optional<Job>>>();
      try (Blackboard worker = connect()) {
        Space own = worker.space(space.spec().name(), new Depot());
        for (long box = 0; box < 20 * BOXES; box++) {
          takes.add(own.async().take(JOBS.at(box % BOXES)));
        }
        takes.getFirst().join();
        if (shift % 2 == 0) takes.forEach(take -> take.cancel(false));
      }
      received += takes.stream().filter(take -> !take.isCompletedExceptionally()).count();
    }
    assertThat(space.count(JOBS)).isEqualTo(TOTAL - received);
  }

  @Test
  void aNodeThatIsStoppedAnswersOrGivesBack(@TempDir Path folder) throws Exception {
    int port = FreePorts.take(2);
    String address = "127.0.0.1:" + port;
    String data = folder.toString();
    Process node =
        start(
            "node",
            "--data",
            data,
            "--create",
            "--listen",
            address,
            "--http",
            "127.0.0.1:" + (port + 1));
    try {
      assertThat(node.inputReader().lines().anyMatch(line -> line.contains("serving"))).isTrue();
      try (Blackboard lone = Blackboard.connect(address)) {
        lone.deploy("s", Depot.class, Deployment.withPartitions(2));
        lone.space("s", new Depot()).write(jobs());
      }
      var received = new AtomicLong();
      var busy = new CountDownLatch(500);
      String take = "http://127.0.0.1:%d/v1/spaces/s/tuples/Job/take?box=".formatted(port + 1);
      List<CompletableFuture<Long>> workers =
          LongStream.range(0, 8 * BOXES)
              .mapToObj(box ->
                  inBackground(() -> {
                    while (post(take + box % BOXES)
                        .filter(it -> it.body().contains("\"id\""))
                        .isPresent()) {
                      received.incrementAndGet();
                      busy.countDown();
                    }
                    return box;
                  }))
              .toList();
      busy.await();
      node.toHandle().destroy();
      node.waitFor();
      workers.forEach(CompletableFuture::join);

      node = start("node", "--data", data, "--listen", address);
      assertThat(node.inputReader().lines().anyMatch(line -> line.contains("serving"))).isTrue();
      try (Blackboard lone = Blackboard.connect(address)) {
        assertThat(lone.space("s").count(JOBS)).isEqualTo(TOTAL - received.get());
      }
    } finally {
      node.destroyForcibly().onExit().join();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommandThatIsStoppedPrintsOrGivesBack(boolean readerIsStuck) throws Exception {
    space.write(LongStream.range(0, TOTAL).mapToObj(id -> new Job(1, id)).toList());
    Process take = command(words("take", "Job", "box=1", "--limit", "" + TOTAL)).start();
    // Its output is far more than a pipe holds, so the signal comes before its end.
    int first = take.getInputStream().read();
    take.toHandle().destroy();
    if (readerIsStuck) take.waitFor();
    String shown =
        (char) first
            + new String(take.getInputStream().readAllBytes(), UTF_8)
            + new String(take.getErrorStream().readAllBytes(), UTF_8);

    long received =
        Pattern.compile("\"id\":\\d+}")
            .matcher(shown)
            .results()
            .map(MatchResult::group)
            .distinct()
            .count();
    assertThat(space.count(JOBS)).isEqualTo(TOTAL - received);
  }

  @Test
  void aCommandWithASlowReaderLeavesTheRestInTheSpaceUntilItsTurn() throws Exception {
    space.write(LongStream.range(0, TOTAL).mapToObj(id -> new Job(1, id)).toList());
    Process take = command(words("take", "Job", "box=1", "--limit", "" + TOTAL)).start();
    try {
      int first = take.getInputStream().read();
      assertThat(space.read(JOBS.at(1L).where(Job::id, TOTAL - 1L), Duration.ofSeconds(20)))
          .isPresent();

      String shown = (char) first + new String(take.getInputStream().readAllBytes(), UTF_8);
      assertThat(shown.lines()).hasSize(TOTAL).doesNotHaveDuplicates();
      assertThat(take.waitFor()).isZero();
      assertThat(space.count(JOBS)).isZero();
    } finally {
      take.destroyForcibly();
    }
  }

  @Test
  void aCommandThatCanWriteNothingFailsAndTakesNothing() {
    space.write(new Job(1, 1));

    assertThat(runUnheard(words("take", "Job"))).isOne();
    assertThat(space.count(JOBS)).isOne();
    assertThat(runUnheard(words("explain", "Job"))).isOne();
  }

  @Test
  void aReplyHoldsTheTuplesThatFitItAndTheOthersStay() {
    int count = 400;
    space.write(
        Collections.nCopies(count, new Flags(1, Collections.nCopies(2000, new Flag(true)))));

    int received = boxesIn(take("Flags").body());
    assertThat(received).isPositive().isLessThan(count);
    assertThat(space.count(Match.of(Flags.class))).isEqualTo(count - received);
  }

  @Test
  void tuplesThatAreNotInAReplyDoNotWaitForItsReader() throws Exception {
    space.write(hugeAndSmall());
    try (Socket _ = takeUnread(1)) {
      // Once the reply has been broken off, the huge one is first again.
      assertThat(space.take(Match.of(Flags.class).at(1L), LONG)).contains(new Flags(1, List.of()));
    }
  }

  @Test
  void noReadMissesTheTuplesOfAReplyThatBreaksOffLate() throws Exception {
    space.write(hugeAndSmall());
    CompletableFuture<Long> counted;
    try (Socket _ = takeUnread(1)) {
      counted = space.async().count(Match.of(Flags.class));
      Thread.sleep(2 * Timings.HANDOVER_MILLIS);
    }
    assertThat(counted.get()).isEqualTo(2);
  }

  @Test
  void aSlowReaderHoldsUpNoCountAndStillGetsItsTuple() throws Exception {
    space.write(hugeAndSmall());
    try (Socket reader = takeUnread(1)) {
      var reply = reader.getInputStream();
      CompletableFuture<Long> counted = space.async().count(Match.of(Flags.class));
      while (!counted.isDone()) {
        reply.skipNBytes(10_000);
        Thread.sleep(100);
      }
      assertThat(counted.get()).isEqualTo(2);

      assertThat(new String(reply.readAllBytes(), UTF_8).strip()).endsWith("true}]}]}");
    }
    assertThat(space.count(Match.of(Flags.class))).isOne();
  }

  @Test
  void aNodeThatIsStoppedGivesBackWhatItsReaderIsTooSlowFor() throws Exception {
    space.write(hugeAndSmall());
    try (Socket _ = takeUnread(2)) {
      ProcessHandle node = ProcessHandle.of(nodes.pid(2).orElseThrow()).orElseThrow();
      node.destroy();
      node.onExit().join();
      assertThat(space.count(Match.of(Flags.class))).isEqualTo(2);
    } finally {
      nodes.start(2);
      nodes.awaitHealthy(LONG);
    }
  }

  /** The first one's JSON is more than sockets hold, and fills a reply alone. */
  private static List<Flags> hugeAndSmall() {
    return List.of(
        new Flags(1, Collections.nCopies(150_000, new Flag(true))), new Flags(1, List.of()));
  }

  /** Returns once the reply has begun. */
  private Socket takeUnread(int node) throws IOException {
    URI server = URI.create(nodes.http(node).orElseThrow());
    var socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(server.getHost(), server.getPort()));
    String request =
        "POST /v1/spaces/%s/tuples/Flags/take?box=1&max_tuples=2 HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n"
            .formatted(space.spec().name());
    socket.getOutputStream().write(request.getBytes(UTF_8));
    assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
    return socket;
  }

  @Test
  void aTupleThatCannotBeWrittenStays() {
    space.write(new Odd(1, 1), new Odd(1, -1), new Odd(1, 2));

    int received = boxesIn(take("Odd").body()) + boxesIn(take("Odd").body());
    assertThat(received).isPositive();
    assertThat(space.count(Match.of(Odd.class))).isEqualTo(3 - received);
  }

  @Test
  void theDeepestTupleCanBeWritten() {
    var body = new Block(List.of());
    for (int i = 0; i < 90; i++) {
      body = new Block(List.of(new Row(List.of(new Cell(List.of(body))))));
    }
    space.write(new Document(1, body));

    assertThat(take("Document").body().split("cells", -1)).hasSize(91);
  }

  private static int boxesIn(String reply) {
    return reply.split("\"box\":", -1).length - 1;
  }

  private static List<Job> jobs() {
    return LongStream.range(0, TOTAL).mapToObj(id -> new Job(id % BOXES, id)).toList();
  }

  private HttpResponse<String> take(String type) {
    String url = nodes.http(1).orElseThrow() + "/v1/spaces/" + space.spec().name();
    return post(url + "/tuples/" + type + "/take?box=1&max_tuples=1000").orElseThrow();
  }

  private static Optional<HttpResponse<String>> post(String url) {
    var request = HttpRequest.newBuilder(URI.create(url)).timeout(Duration.ofMinutes(1));
    return HTTP.sendAsync(
            request.POST(HttpRequest.BodyPublishers.noBody()).build(),
            HttpResponse.BodyHandlers.ofString())
        .handle((reply, _) -> Optional.ofNullable(reply))
        .join();
  }

  private String[] words(String... command) {
    var where = Stream.of("--cluster", nodes.path().toString(), "--space", space.spec().name());
    return Stream.concat(Stream.of(command), where).toArray(String[]::new);
  }

  private static int runUnheard(String[] words) {
    var closed = new PrintWriter(Writer.nullWriter(), true);
    closed.close();
    return Main.commandLine(words).setOut(closed).setErr(closed).execute(words);
  }

  private static Process start(String... words) throws IOException {
    return command(words).redirectErrorStream(true).start();
  }

  private static ProcessBuilder command(String... words) {
    String java = ProcessHandle.current().info().command().orElseThrow();
    var command =
        new ArrayList<>(
            List.of(
                java,
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(words));
    return new ProcessBuilder(command);
  }
}
