package blackboard.node.access;

import static blackboard.node.access.SecureCluster.OWNER;
import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import blackboard.api.OpenToWriters;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Access;
import blackboard.client.AsyncSpace;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import blackboard.client.streams.Appender;
import blackboard.client.streams.Drainer;
import blackboard.client.transport.Futures;
import blackboard.core.mesh.Handshake;
import blackboard.core.mesh.Peers;
import blackboard.net.Address;
import blackboard.node.Ran;
import blackboard.node.verbs.Workshop;
import blackboard.node.verbs.Workshop.Divide;
import blackboard.node.verbs.Workshop.Note;
import blackboard.node.verbs.Workshop.Stock;
import blackboard.node.verbs.Workshop.Total;
import blackboard.wire.Envelope;
import blackboard.wire.Speaks;
import blackboard.wire.access.Token;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Named tokens, through each kind of client. */
@Timeout(120)
class AccessTest {
  /** Each may do all that those before it may. The first is an admin, but of another space. */
  private static final List<String> HOLDERS =
      List.of("other", "monitor", "read", "write", "admin", "all");

  private static final Duration LONG = Duration.ofMinutes(10);
  private static final Match<Note> NOTES = Match.of(Note.class);
  private static final Map<String, String> tokens = new LinkedHashMap<>();
  private static final Map<String, Blackboard> clients = new LinkedHashMap<>();

  @TempDir private static Path folder;
  private static SecureCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new SecureCluster(folder);
    cluster.owner.deploy("shop", Workshop.class, Deployment.withPartitions(2));
    for (String holder : HOLDERS) {
      String options =
          switch (holder) {
            case "other" -> "--role admin --space other";
            case "all" -> "--role admin --all-spaces";
            default -> "--role " + holder + " --space shop,spare,copy";
          };
      tokens.put(holder, cluster.add(holder, options));
      clients.put(holder, cluster.connect(holder));
    }
  }

  @AfterAll
  static void stop() throws IOException {
    clients.values().forEach(Blackboard::close);
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          write   | 200 | POST ~/tuples/Note {"id":1,"text":"a"}
          read    | 200 | GET ~/tuples/Note
          write   | 200 | DELETE ~/tuples/Stock?id=1
          write   | 200 | POST ~/tuples/Note/take
          read    | 200 | GET ~/tuples/Note/count
          read    | 200 | GET ~/tuples/Note/explain
          write   | 200 | POST ~/tuples/Note/lease?id=-1
          write   | 400 | POST ~/leases/complete 0
          write   | 400 | POST ~/leases/renew 0
          write   | 400 | POST ~/leases/release 0
          write   | 400 | POST ~/leases/x/complete
          write   | 400 | POST ~/leases/x/renew
          write   | 400 | POST ~/leases/x/release
          read    | 200 | POST ~/tuples/Note/watch
          read    | 400 | GET ~/watches/x
          read    | 400 | DELETE ~/watches/x
          read    | 200 | POST ~/await?wait_ms=0
          read    | 200 | POST ~/queries/Total {"from":0,"to":1}
          read    | 200 | GET ~/parked
          write   | 400 | POST ~/parked/x/retry
          write   | 400 | POST ~/parked/x/discard
          read    | 200 | GET ~/in-doubt
          write   | 400 | POST ~/in-doubt/x/return
          write   | 400 | POST ~/in-doubt/x/discard
          monitor | 200 | GET ~
          monitor | 200 | GET ~/stats
          admin   | 400 | PUT ~ nonsense
          admin   | 404 | DELETE /v1/spaces/spare
          admin   | 404 | POST ~/rollback?revision=999
          admin   | 200 | POST ~/rules/hop/pause
          admin   | 200 | POST ~/rules/hop/resume
          other   | 200 | GET /v1/spaces
          other   | 200 | GET /v1/cluster
          other   | 200 | GET /v1/cluster/map
          other   | 200 | GET /metrics
          other   | 200 | GET /
          """)
  void eachEndpointRefusesEveryLesserToken(String least, int status, String line) {
    String request = line.replace("~", "/v1/spaces/shop");
    assertThat(cluster.send("", request).join().statusCode()).isEqualTo(401);
    for (String holder : lesserThan(least)) {
      var reply = cluster.send(tokens.get(holder), request).join();
      assertThat(reply.statusCode()).as(holder).isEqualTo(403);
      assertThat(reply.body()).contains("this needs the role " + least, "the token " + holder);
    }
    var reply = cluster.send(tokens.get(least), request).join();
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(status);
  }

  @Test
  void probesNeedNoTokenButMaySendNoBody() {
    assertThat(cluster.send("", "GET /health").join().statusCode()).isIn(200, 503);
    assertThat(cluster.send("", "GET /ready").join().statusCode()).isIn(200, 503);
    assertThat(cluster.send("", "GET /ready body").join().statusCode()).isEqualTo(401);
  }

  @Test
  void theNodesRefuseEachVerbOfAJavaClientToEveryLesserToken() {
    Space shop = cluster.owner.space("shop");
    shop.write(
        new Note(10, "a"),
        new Note(11, "b"),
        new Note(12, "c"),
        new Note(13, "d"),
        new Note(14, "e"),
        new Divide(1, 0));
    shop.await(LONG);
    String lease = shop.lease(NOTES.where(Note::id, 10L), LONG, ZERO).orElseThrow().lease();
    String cursor = shop.watch(NOTES);

    inShop("monitor", Space::stats);
    inShop("read", it -> it.read(NOTES.where(Note::id, 11L)));
    inShop("read", it -> it.readAll(NOTES));
    inShop("read", it -> it.count(NOTES));
    inShop("read", it -> it.explain(NOTES, 1));
    inShop("read", it -> it.parked(1));
    inShop("write", it -> Futures.await(Appender.open(it.async(), "log")));
    inShop(
        "write", it -> Futures.await(new Drainer(it.async(), "Note", "sink", 1, 1).finish(0, 0)));
    inShop("read", it -> it.await(ZERO));
    inShop("read", it -> it.query(new Total(0, 1), Long.class));
    inShop("read", it -> it.once("watch").watch(NOTES));
    inShop("read", it -> it.poll(cursor, Note.class, ZERO));
    inShop("read", it -> it.unwatch(cursor));
    inShop("read", it -> it.mirror(1 << 20, List.of(Stock.class)).close());
    inShop("write", it -> it.write(new Stock(1, 1), new Stock(2, 1), new Stock(3, 1)));
    inShop(
        "write", it -> it.once("write").write(new Stock(1, 1), new Stock(2, 1), new Stock(3, 1)));
    inShop("write", it -> it.remove(Match.of(Stock.class).where(Stock::id, 1L)));
    inShop("write", it -> it.once("remove").remove(Match.of(Stock.class).where(Stock::id, 2L)));
    inShop("write", it -> it.take(NOTES.where(Note::id, 11L), LONG));
    inShop("write", it -> it.take(NOTES.where(Note::text, "d")));
    inShop("write", it -> it.once("take").take(NOTES.where(Note::id, 12L)));
    inShop("write", it -> it.lease(NOTES.where(Note::id, 14L), LONG, ZERO));
    inShop("write", it -> it.renew(lease, LONG));
    inShop("write", it -> it.complete(lease, List.of()));
    inShop("write", Space::retryAll);
    shop.await(LONG);
    inShop("write", Space::discardAll);

    needs("monitor", it -> it.history("shop"));
    needs("admin", it -> it.deploy("spare", Workshop.class, Deployment.withPartitions(1)));
    needs("admin", it -> it.deploy("spare", Refitted.class, Deployment.withPartitions(1)));
    needs("admin", it -> it.rollback("spare", OptionalInt.empty()));
    needs("admin", it -> it.pauseRule("spare", "hop", true));
    needs("admin", it -> it.fence(it.find("spare").orElseThrow()));
    needs("admin", it -> it.drop("spare"));
  }

  /** The same rules in another jar. */
  public static class Refitted extends Workshop {}

  @Test
  void eachCommandRefusesEveryLesserToken() {
    command("other", "cluster status", "");
    command("other", "spaces", "");
    command("other", "access list", "");
    command("read", "backup --space shop " + folder.resolve("backup"), "");
    command("admin", "restore --paused --space copy " + folder.resolve("backup"), "");
    command("read", "count Note --space copy", "");
    command("admin", "protect --space copy", "");
    command("admin", "drop --force --space copy", "is protected");
    command("admin", "unprotect --space copy", "");
    command("admin", "resume --all --space copy", "");
    command("admin", "drop --space copy", "");
    command("all", "cluster drain --cancel 2", "");
    command("all", "cluster remove 2", "is running");
    command("all", "access add made --role read --space shop", "");
    command("all", "access revoke made", "");
  }

  @Test
  void noTokenMayDoWhatOnlyANodeDoesNorFetchAnotherSpacesProgram() {
    var report = new NodeRequest.Forward(0, new ControlRequest.DropSpace(1, 1));
    assertForbidden(
        catchThrowable(() -> clients.get("all").client().node(cluster.address(1), report).join()));

    for (NodeRequest request : List.of(new NodeRequest.GetWaiting(), new NodeRequest.Create(1))) {
      assertForbidden(
          catchThrowable(
              () -> clients.get("all").client().node(cluster.address(1), request).join()));
    }

    var other = clients.get("other").client();
    String program = other.currentMap().join().space("shop").orElseThrow().spec().program();
    assertThat(other.node(cluster.address(1), new NodeRequest.GetJar(program)).join())
        .isInstanceOf(NodeReply.Refused.class);
    assertForbidden(catchThrowable(() -> other.control(new ControlRequest.GetJar(program)).join()));
  }

  @Test
  void aCallerWithNeitherKeyNorTokenGetsNoAnswer() throws IOException {
    byte[] question = Codec.of(NodeRequest.class).encode(new NodeRequest.GetMap(0));
    var peer = cluster.nodes.get(1).diagnosis().join().orElseThrow().status().self();
    for (byte[] frame :
        List.of(
            Codec.of(Envelope.class).encode(new Envelope.ToNode(Speaks.CALL, 0, question)),
            // It names another cluster, so a member gets a refusal and disturbs no link.
            new Handshake.Hello(1, peer, 1, Peers.UNKNOWN, 1).frame())) {
      assertThat(isAnswered(OWNER, frame)).isTrue();
      assertThat(isAnswered("all", frame)).isFalse();
    }
  }

  private static boolean isAnswered(String holder, byte[] frame) throws IOException {
    try (Socket socket =
        cluster.credentialsOf(holder).sslContext().getSocketFactory().createSocket()) {
      socket.connect(Address.parse(cluster.address(1)).resolve());
      byte[] greeting = socket.getInputStream().readNBytes(8);
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(12 + frame.length)
                  .put(greeting)
                  .putInt(frame.length)
                  .put(frame)
                  .array());
      return socket.getInputStream().read() >= 0;
    }
  }

  @Test
  void aRevocationEndsEveryWaitAndTheWaitersTakeNothing() {
    String token = cluster.add("leaver", "--role write --space shop");
    Match<Note> late = NOTES.where(Note::id, 99L);
    try (Blackboard leaver = cluster.connect("leaver");
        Mirror mirror = leaver.space("shop").mirror(1 << 20, List.of(Stock.class))) {
      Space shop = leaver.space("shop");
      List<CompletableFuture<?>> waits =
          List.of(
              shop.async().take(late, 1, LONG),
              shop.async().take(NOTES.where(Note::text, "late"), 1, LONG),
              shop.once("late").async().take(late, 1, LONG),
              shop.async().lease(late, 1, LONG, LONG),
              CompletableFuture.supplyAsync(
                  () -> shop.read(late, LONG), Thread::startVirtualThread),
              shop.async().poll(shop.watch(late), Note.class, LONG),
              mirror.atLeast(Long.MAX_VALUE / 2, LONG));
      var overHttp =
          cluster.send(token, "POST /v1/spaces/shop/tuples/Note/take?id=99&wait_ms=300000");
      assertThat(cluster.send(token, "GET /v1/spaces/shop").join().statusCode()).isEqualTo(200);
      assertThat(waits).noneMatch(CompletableFuture::isDone);

      Ran revoked = cluster.run(OWNER, "access revoke leaver");
      assertThat(revoked.out()).contains("revoked leaver");

      for (var wait : waits) {
        assertThat(Futures.cause(catchThrowable(() -> wait.get(1, TimeUnit.MINUTES))))
            .hasMessageContaining("revoked");
      }
      assertThat(overHttp.handle((reply, _) -> reply == null ? 401 : reply.statusCode()).join())
          .isEqualTo(401);
      assertForbidden(catchThrowable(() -> shop.write(new Note(98, ""))));
    }
    assertForbidden(catchThrowable(() -> cluster.connect("leaver")));
    assertThat(cluster.send(token, "GET /metrics").join().body()).contains("revoked");
    cluster.owner.space("shop").write(new Note(99, "late"));
    assertThat(cluster.owner.space("shop").take(late)).isPresent();
    assertThat(cluster.run(OWNER, "access list").out())
        .contains("read: read for copy, shop, spare")
        .doesNotContain("leaver");
    assertThat(cluster.run("leaver", "cluster status").err()).contains("no node answers");
  }

  @Test
  void aRevocationNamesASilentServiceUntilThatHasHeardOrEnded() {
    var access = new Access(cluster.owner.client());
    cluster.add("stale", "--role read --all-spaces");
    try (Blackboard ending = cluster.connect("read");
        Blackboard late = cluster.connect("read")) {
      lease(late, 1, 600_000);
      assertThat(catchThrowable(() -> access.revoke("stale", Duration.ofSeconds(2))))
          .isInstanceOf(BlackboardException.Unknown.class)
          .hasMessageContaining("have not confirmed it");

      late.client()
          .node(cluster.address(2), new NodeRequest.ServiceBeat(1, Long.MAX_VALUE, 600_000))
          .join();
      assertThat(access.revoke("stale", LONG)).isFalse();
      lease(ending, 2, 1000);
    }
    cluster.add("later", "--role read --all-spaces");
    assertThat(access.revoke("later", LONG)).isTrue();
  }

  /** Has node 1 list a service that has the present map, and will hear of no other. */
  private static void lease(Blackboard service, long id, long millis) {
    long version = service.client().currentMap().join().version();
    var beat = new NodeRequest.ServiceBeat(id, version, millis);
    service.client().node(cluster.address(1), beat).join();
  }

  /** A node that is cut off from the control group treats every new token like this one. */
  @Test
  void aNodeThatHasNotHeardOfATokenIsStillSeenToRun() throws IOException {
    Token known = Token.parse(cluster.add("early", "--role admin --all-spaces")).orElseThrow();
    var unheardOf =
        new Token(
            known.cluster(),
            known.mapVersion() + 1_000_000,
            new StringBuilder(known.secret()).reverse().toString());
    Files.writeString(folder.resolve("early/token"), unheardOf.text());

    assertThat(cluster.run("early", "cluster status").err())
        .contains("is running, but", "this token");
  }

  @Test
  void aDroppedSpacesTokensDoNotHoldForANewOneOfItsName() {
    remake("team", cluster.owner);
    String only = cluster.add("only", "--role write --space team");
    String both = cluster.add("both", "--role write --space team,shop");
    try (Blackboard client = cluster.connect("both")) {
      cluster.owner.drop("team");
      String next = cluster.add("next", "--role write --space team");
      remake("team", cluster.owner);

      assertThat(Stream.of(only, both, next).map(it -> takeFrom("team", it)))
          .containsExactly(401, 403, 200);
      assertThat(takeFrom("shop", both)).isEqualTo(200);
      assertForbidden(catchThrowable(() -> client.space("team", new Workshop()).take(NOTES)));
      assertThat(client.space("shop").take(NOTES.where(Note::id, -1L))).isEmpty();
    }
    assertThat(cluster.log).anyMatch(it -> it.contains("the token only was for a dropped space"));
  }

  @Test
  void tokensOutlastADropForARestoreAReplacementOrTheirOwnAdminsDeploy() {
    remake("kept", cluster.owner);
    String writer = cluster.add("writer", "--role write --space kept");
    cluster.add("keeper", "--role admin --space kept");
    Path backup = folder.resolve("kept.backup");
    assertThat(cluster.run(OWNER, "backup --space kept " + backup).exit()).isZero();
    cluster.owner.drop("kept");
    assertThat(cluster.run(OWNER, "restore --space kept " + backup).exit()).isZero();
    cluster.owner.dropIfUnchanged(cluster.owner.find("kept").orElseThrow());
    remake("kept", cluster.owner);
    try (Blackboard keeper = cluster.connect("keeper")) {
      keeper.drop("kept");
      remake("kept", keeper);
    }
    assertThat(takeFrom("kept", writer)).isEqualTo(200);
  }

  @Test
  void aDroppedSpacesTokensHoldForAnotherSpacesBackupOnlyIfOneOfThemRestoresIt() {
    remake("donor", cluster.owner);
    remake("host", cluster.owner);
    String writer = cluster.add("lodger", "--role write --space host");
    cluster.add("landlord", "--role admin --space host");
    Path backup = folder.resolve("donor.backup");
    assertThat(cluster.run(OWNER, "backup --space donor " + backup).exit()).isZero();
    ToIntFunction<String> takeAfterRestoreBy =
        who -> {
          cluster.owner.drop("host");
          assertThat(cluster.run(who, "restore --space host " + backup).exit()).isZero();
          new Access(cluster.owner.client()).revoke("nobody", LONG);
          return takeFrom("host", writer);
        };
    assertThat(takeAfterRestoreBy.applyAsInt("landlord")).isEqualTo(200);
    assertThat(takeAfterRestoreBy.applyAsInt(OWNER)).isEqualTo(401);
    assertThat(cluster.log).anyMatch(it -> it.contains("the token lodger was for a dropped space"));
  }

  @Test
  void aRestoreAsksWhetherAnEarlierNamesakesBackupIsForTheLastOnesTokens() {
    remake("shared", cluster.owner);
    Path backup = folder.resolve("shared.backup");
    assertThat(cluster.run(OWNER, "backup --space shared " + backup).exit()).isZero();
    cluster.owner.drop("shared");
    remake("shared", cluster.owner);
    String second = cluster.add("second", "--role write --space shared");
    cluster.owner.drop("shared");

    assertThat(cluster.run(OWNER, "restore " + backup).err()).contains("(second)", "--keep-tokens");
    assertThat(cluster.owner.find("shared")).isEmpty();

    assertThat(cluster.run(OWNER, "restore --keep-tokens " + backup).exit()).isZero();
    new Access(cluster.owner.client()).revoke("nobody", LONG);
    assertThat(takeFrom("shared", second)).isEqualTo(200);

    cluster.owner.drop("shared");
    assertThat(cluster.run(OWNER, "restore --no-keep-tokens " + backup).exit()).isZero();
    new Access(cluster.owner.client()).revoke("nobody", LONG);
    assertThat(takeFrom("shared", second)).isEqualTo(401);
  }

  @Test
  void theFlagShutsTokensOutAlsoIfOneOfTheirHoldersRestores() {
    remake("sandbox", cluster.owner);
    Path backup = folder.resolve("sandbox.backup");
    assertThat(cluster.run(OWNER, "backup --space sandbox " + backup).exit()).isZero();
    String keeper = cluster.add("tender", "--role admin --space sandbox");
    String guest = cluster.add("guest", "--role write --space sandbox");
    cluster.owner.drop("sandbox");

    Ran restore = cluster.run("tender", "restore --no-keep-tokens " + backup);
    assertThat(restore.exit()).as(restore.err()).isZero();
    new Access(cluster.owner.client()).revoke("nobody", LONG);
    assertThat(takeFrom("sandbox", guest)).isEqualTo(401);
    assertThat(takeFrom("sandbox", keeper)).isEqualTo(200);
  }

  @Test
  void theFlagShutsThemOutBeforeTheRestoredSpaceIsFilled() throws IOException {
    remake("depot", cluster.owner);
    Path backup = folder.resolve("depot.backup");
    assertThat(cluster.run(OWNER, "backup --space depot " + backup).exit()).isZero();
    var _ = cluster.add("ousted", "--role admin --space depot");
    cluster.owner.drop("depot");
    byte[] whole = Files.readAllBytes(backup);
    Files.write(backup, Arrays.copyOf(whole, whole.length - 1));

    assertThat(cluster.run(OWNER, "restore --no-keep-tokens " + backup).exit()).isNotZero();
    assertThat(cluster.run(OWNER, "access list").out()).doesNotContain("ousted");
  }

  @Test
  void aSpaceThatWasDroppedToBeReplacedLeavesNoTokensToAnotherCallersDeploy() {
    remake("left", cluster.owner);
    String former = cluster.add("former", "--role write --space left");
    try (Blackboard replacer = cluster.connect(OWNER)) {
      replacer.dropIfUnchanged(replacer.find("left").orElseThrow());
    }
    remake("left", cluster.owner);

    assertThat(takeFrom("left", former)).isEqualTo(401);
  }

  /** Lets the role write write notes, and take nothing. */
  @OpenToWriters(Note.class)
  public static final class Letterbox implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Note.class, rules.hashed(Long.class), Note::id);
    }
  }

  /** A node that has missed the deploy would not refuse such a call itself. */
  @Test
  void aLeaderHoldsANodesCallForAWriterToItsOwnProgram() {
    cluster.owner.deploy("box", Letterbox.class, Deployment.withPartitions(1));
    AsyncSpace forWriter = cluster.owner.client().spaceForWriters("box").join();

    forWriter.write(new Note(1, "in")).join();
    assertForbidden(
        Futures.cause(catchThrowable(() -> forWriter.take(NOTES, 1, Duration.ZERO).join())));
    assertThat(cluster.owner.space("box").take(NOTES)).isPresent();
  }

  /** Returns once every node knows the new space. */
  private static void remake(String space, Blackboard as) {
    as.deploy(space, Workshop.class, Deployment.withPartitions(1));
    new Access(cluster.owner.client()).revoke("nobody", LONG);
  }

  private static int takeFrom(String space, String token) {
    String take = "POST /v1/spaces/%s/tuples/Note/take?id=-1".formatted(space);
    return cluster.sendOnNewConnection(token, take).statusCode();
  }

  @Test
  void aChangeIsConfirmedOnlyOnceItsAuditLinesAreSynced() throws Exception {
    var asked = new CompletableFuture<Runnable>();
    cluster.nodes.forEach(node ->
        node.syncLogWith(then -> {
          if (!asked.complete(then)) then.run();
        }));
    var adding =
        CompletableFuture.runAsync(
            () -> cluster.add("slow", "--role read --all-spaces"), Thread::startVirtualThread);
    CompletableFuture.anyOf(asked, adding).get();

    assertThat(adding).isNotDone();
    assertThat(cluster.log).anyMatch(it -> it.contains("adds the token slow"));
    asked.get().run();
    adding.get();
  }

  @Test
  void changesAreLoggedWithWhoMadeThemAndNoSecretIs() {
    clients.get("other").deploy("other", Workshop.class, Deployment.withPartitions(1));
    clients.get("other").deploy("other", Refitted.class, Deployment.withPartitions(1));
    clients.get("all").rollback("other", OptionalInt.empty());
    assertThat(cluster.send(tokens.get("all"), "DELETE /v1/spaces/other").join().statusCode())
        .isEqualTo(200);

    assertThat(String.join("\n", cluster.log))
        .containsPattern(
            "audit: the cluster's owner at \\S+ adds the token other, with admin for other")
        .containsPattern("audit: the token other at \\S+ creates the space other")
        .containsPattern("audit: the token all at \\S+ asks over HTTP: DELETE /v1/spaces/other")
        .containsPattern("audit: node 1 at \\S+ creates the cluster")
        .containsPattern("audit: the token other at \\S+ deploys to the space other")
        .containsPattern("all at \\S+ rolls the space other back to the program of revision 1")
        .containsPattern("audit: the token all at \\S+ drops the space other")
        .doesNotContain(tokens.values());
  }

  @ParameterizedTest
  @CsvSource({
    "access add read --role read --all-spaces, exists",
    "access add x --role read, either --space or --all-spaces",
    "access add x/y --role read --all-spaces, a token's name",
    "access add x --role read --space *, a space's name",
    "access revoke nobody, no node has a token nobody",
    "access revoke all, use other credentials"
  })
  void mistakesAreNamed(String command, String complaint) {
    Ran ran = cluster.run("all", command);
    assertThat(ran.exit()).isEqualTo(1);
    assertThat(ran.err()).contains(complaint);
  }

  @Test
  void metricsAndNodesTellOfCertificates() throws IOException {
    assertThat(cluster.send(tokens.get("monitor"), "GET /metrics").join().body())
        .contains("blackboard_certificate_expiry_timestamp_seconds{file=\"https.p12\"}");
    Path key = folder.resolve(OWNER).resolve("https.p12");
    byte[] good = Files.readAllBytes(key);
    try {
      Files.write(key, new byte[9]);
      cluster.credentials.reload();
      var told =
          (NodeReply.Security)
              cluster.owner.client().node(cluster.address(1), new NodeRequest.GetSecurity()).join();
      assertThat(told.warnings())
          .singleElement()
          .asString()
          .contains("the earlier certificates stay");
    } finally {
      Files.write(key, good);
    }
  }

  private static List<String> lesserThan(String holder) {
    return HOLDERS.subList(0, HOLDERS.indexOf(holder));
  }

  /** With its own copy of the program, a client gets as far as the verb itself. */
  private static void inShop(String least, Consumer<Space> verb) {
    needs(least, client -> verb.accept(client.space("shop", new Workshop())));
  }

  private static void needs(String least, Consumer<Blackboard> verb) {
    for (String holder : lesserThan(least)) {
      assertForbidden(catchThrowable(() -> verb.accept(clients.get(holder))));
    }
    verb.accept(clients.get(least));
  }

  private static void command(String least, String command, String complaint) {
    for (String holder : lesserThan(least)) {
      Ran ran = cluster.run(holder, command);
      assertThat(ran.exit()).as("%s: %s", holder, command).isEqualTo(1);
      assertThat(ran.err()).as("%s: %s", holder, command).contains("this needs the role");
    }
    Ran ran = cluster.run(least, command);
    assertThat(ran.exit()).as("%s: %s", command, ran.err()).isEqualTo(complaint.isEmpty() ? 0 : 1);
    assertThat(ran.err()).contains(complaint);
  }

  private static void assertForbidden(Throwable failure) {
    assertThat(failure).isNotNull();
    assertThat(Futures.cause(failure))
        .isInstanceOfSatisfying(
            BlackboardException.Refused.class,
            refused ->
                assertThat(refused.reason()).as(refused.getMessage()).isEqualTo(Reason.FORBIDDEN));
  }
}
