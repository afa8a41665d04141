package blackboard.node.access;

import static blackboard.node.access.SecureCluster.OWNER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.client.Space;
import blackboard.client.streams.Appender;
import blackboard.client.streams.Drainer;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.node.access.Payments.Draft;
import blackboard.node.access.Payments.Drastic;
import blackboard.node.access.Payments.Memo;
import blackboard.node.access.Payments.Order;
import blackboard.node.access.Payments.Payment;
import blackboard.node.access.Payments.Plain;
import blackboard.node.access.Payments.Rate;
import blackboard.node.access.Payments.Wish;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a program guards stays guarded for each credential, at each way in. */
@Timeout(180)
class DoorsTest {
  private static final String KEYLESS = "keyless";
  private static final int TASKS = 8;
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Map<String, Blackboard> clients = new LinkedHashMap<>();
  private static final Map<String, String> tokens = new LinkedHashMap<>();

  @TempDir private static Path folder;
  private static SecureCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new SecureCluster(folder);
    for (String role : List.of("read", "write", "admin")) {
      tokens.put(role, cluster.add(role, "--role " + role + " --all-spaces"));
    }
    Files.createDirectory(folder.resolve(KEYLESS));
    for (String file : List.of("ca.pem", "token")) {
      Files.copy(folder.resolve(OWNER).resolve(file), folder.resolve(KEYLESS).resolve(file));
    }
    List.of(OWNER, KEYLESS).forEach(it -> tokens.put(it, cluster.credentials.token()));
    tokens.keySet().forEach(holder -> clients.put(holder, cluster.connect(holder)));
  }

  @AfterAll
  static void stop() throws IOException {
    clients.values().forEach(Blackboard::close);
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nobodyDiscardsAGuardedTaskUnlessAnAdminInsists(boolean isLeftOut) {
    String name = "guarded-" + isLeftOut;
    deploy(name, Payments.Loose.class);
    Space space = deploy(name, Payments.Guarded.class);
    park(space, Memo::new);
    park(space, Payment::new);
    if (isLeftOut) deploy(name, Payments.OnlyMemos.class);
    String id = firstOf(space, "Payment");
    var list = new Request.ListParked(2 * TASKS);
    Reply.ParkedTask raw =
        onPartitions(space, it -> it.ask(0, list, Reply.ParkedTasks.class, 0, LONG.toMillis()))
            .tasks()
            .getLast();

    for (String holder : List.of("write", "admin", OWNER)) {
      Blackboard client = clients.get(holder);
      for (Space copy :
          List.of(
              client.space(name, new Payments.Loose()),
              client.space(name, new Payments.OnlyMemos()),
              client.space(name))) {
        assertRefused(() -> copy.discard(id), Reason.INVALID, "money would vanish");
        assertRefused(copy::discardAll, Reason.INVALID, "money would vanish");
      }
      for (String task : List.of(id, "all")) {
        assertThat(status(holder, "POST", name + "/parked/" + task + "/discard")).isEqualTo(400);
      }
      assertThat(cluster.run(holder, "parked --discard all --space " + name).err())
          .contains("money would vanish");
      List<Function<RequestId, Request.Change>> requests =
          List.of(
              it -> new Request.Unpark(it, raw.type(), Optional.empty(), true, Optional.empty()),
              it -> Request.Unpark.dropIfAllowed(it, raw.type(), raw.trigger().position()));
      for (var request : requests) {
        assertRefused(() -> send(client.space(name), request), Reason.INVALID, "Payment");
      }
    }
    assertForbidden(() -> clients.get("write").space(name).discardAnyway(id));
    assertThat(space.parked(1).total()).isEqualTo(2 * TASKS);

    assertThat(clients.get("admin").space(name).discardAnyway(id)).isTrue();
    assertThat(space.parked(1).total()).isEqualTo(2 * TASKS - 1);
  }

  @Test
  void aLeftOutTypeIsJudgedByTheLastProgramThatHadIt() {
    deploy("relaxed", Payments.Guarded.class);
    park(deploy("relaxed", Payments.Loose.class), Payment::new);
    deploy("relaxed", Payments.OnlyMemos.class);
    Space space = clients.get("write").space("relaxed");

    assertThat(space.discard(firstOf(space, "Payment"))).isTrue();
    assertThat(space.discardAll()).isEqualTo(TASKS - 1);
  }

  @Test
  void aWriterChangesOnlyWhatTheProgramOpens() {
    Space owners = deploy("limited", Payments.Limited.class);
    owners.write(new Rate(1));
    Space space = clients.get("write").space("limited");
    Match<Rate> rate = Match.of(Rate.class).at(1L);
    park(space, Memo::new);
    String task = firstOf(space, "Memo");

    for (int drasticAt = 0; drasticAt < 8; drasticAt++) {
      int bits = drasticAt;
      LongFunction<Wish> wish = bit -> (bits & bit) == 0 ? new Plain() : new Drastic();
      var order =
          new Order(
              1, wish.apply(1), List.of(Optional.of(wish.apply(2))), Map.of("a", wish.apply(4)));
      String json =
          "{'id':1,'one':{'@type':'%s'},'many':[{'@type':'%s'}],'named':{'a':{'@type':'%s'}}}"
              .replace('\'', '"')
              .formatted(
                  LongStream.of(1, 2, 4)
                      .mapToObj(wish)
                      .map(it -> it.getClass().getSimpleName())
                      .toArray());
      assertThat(status("write", "POST", "limited/tuples/Order " + json))
          .isEqualTo(bits == 0 ? 200 : 403);
      if (bits == 0) space.write(order);
      else assertForbidden(() -> space.write(order));
    }
    assertForbidden(() -> space.write(new Rate(2)));
    assertForbidden(() ->
        space.write(
            LongStream.range(0, 20)
                .<Record>mapToObj(id -> id == 2 ? new Rate(id) : new Draft(id))
                .toList()));
    assertForbidden(() -> space.once("key").write(new Rate(2)));
    assertForbidden(() -> space.remove(rate));
    assertForbidden(() -> space.take(rate));
    assertForbidden(() -> space.take(Match.of(Draft.class)));
    assertForbidden(() -> space.once("none").take(Match.of(Draft.class)));
    assertForbidden(() -> space.lease(Match.of(Order.class), LONG, Duration.ZERO));
    assertForbidden(() -> space.discard(task));
    assertForbidden(space::discardAll);
    assertForbidden(
        () -> Futures.await(new Drainer(space.async(), "Order", "out", 1, 1000).after(0, 0)));
    assertForbidden(() -> {
      Appender.Batch batch = Futures.await(Appender.open(space.async(), "in")).batch(0, 1);
      batch.add(0, _ -> new Rate(2));
      Futures.await(batch.save());
    });
    for (String call :
        List.of(
            "tuples/Rate {\"id\":2}",
            "tuples/Rate/take",
            "tuples/Order/lease",
            "parked/all/discard",
            "in-doubt/all/return",
            "in-doubt/all/discard",
            "leases/complete {\"lease\":\"x\",\"outputs\":{\"Rate\":[{\"id\":2}]}}",
            "leases/x/complete {\"Rate\":[{\"id\":2}]}")) {
      assertThat(status("write", "POST", "limited/" + call)).as(call).isEqualTo(403);
    }
    assertThat(status("write", "DELETE", "limited/tuples/Rate?id=1")).isEqualTo(403);
    assertThat(space.readAll(Match.of(Rate.class))).containsExactly(new Rate(1));
    assertThat(space.count(Match.of(Order.class))).isEqualTo(2);
    assertThat(space.count(Match.of(Draft.class))).isZero();

    space.once("drafts").write(new Draft(1), new Draft(2));
    space.remove(Match.of(Draft.class).at(1L));
    assertThat(status("write", "DELETE", "limited/tuples/Draft?id=2")).isEqualTo(200);
    assertThat(space.retryAll()).isEqualTo(TASKS);
    assertThat(status("admin", "POST", "limited/tuples/Rate {\"id\":2}")).isEqualTo(200);
    assertThat(clients.get("admin").space("limited").take(rate)).isPresent();
  }

  @Test
  void aWriterSettlesWhatItTookBeforeTheLimit() {
    deploy("settled", Payments.Unlimited.class)
        .write(new Rate(1), new Order(1, new Plain(), List.of(), Map.of()));
    Space before = clients.get("write").space("settled");
    String lease = before.lease(Match.of(Order.class), LONG, LONG).orElseThrow().lease();
    assertThat(before.once("rate").take(Match.of(Rate.class))).contains(new Rate(1));
    Space owners = deploy("settled", Payments.Limited.class);

    Space after = clients.get("write").space("settled");
    assertThat(after.once("rate").take(Match.of(Rate.class))).contains(new Rate(1));
    String completion = "settled/leases/" + lease + "/complete ";
    String order =
        "{\"Order\":[{\"id\":2,\"one\":{\"@type\":\"Plain\"},\"many\":[],\"named\":{}}]}";
    assertThat(status("write", "POST", completion + order.replace("Plain", "Drastic")))
        .isEqualTo(403);
    assertThat(status("write", "POST", completion + order)).isEqualTo(200);
    assertThat(owners.readAll(Match.of(Order.class))).map(Order::id).containsExactly(2L);
  }

  @Test
  void aLimitThatIsLiftedBindsNoClientThatStillHasIt() {
    deploy("lifted", Payments.Limited.class);
    Space following = clients.get("write").space("lifted");
    Space ownCopy = clients.get("write").space("lifted", new Payments.Limited());
    deploy("lifted", Payments.Unlimited.class).write(new Rate(1));

    assertThat(following.take(Match.of(Rate.class))).contains(new Rate(1));
    ownCopy.write(new Rate(2));
    assertThat(ownCopy.take(Match.of(Rate.class))).contains(new Rate(2));
  }

  @Test
  void aReaderIsRefusedATakeThoughNothingMatches() {
    deploy("empty", Payments.Loose.class);
    Space space = clients.get("read").space("empty");
    Match<Memo> any = Match.of(Memo.class);
    assertRefused(() -> space.take(any), Reason.FORBIDDEN, "role write");
    assertRefused(() -> space.lease(any, LONG, Duration.ZERO), Reason.FORBIDDEN, "role write");
  }

  @Test
  void theOwnersTokenNeedsNoKey() {
    assertThat(cluster.run(KEYLESS, "access list").out()).contains("admin for all spaces");
    assertThat(
            cluster
                .run(
                    KEYLESS,
                    "access add new --role read --all-spaces --out " + folder.resolve("new"))
                .exit())
        .isZero();
    assertThat(cluster.run(KEYLESS, "access revoke new").exit()).isZero();
  }

  private static Space deploy(String name, Class<? extends Program> program) {
    cluster.owner.deploy(name, program, Deployment.withPartitions(2));
    return cluster.owner.space(name);
  }

  private static void park(Space space, LongFunction<Record> tuple) {
    space.write(LongStream.range(0, TASKS).mapToObj(tuple).toList());
    space.await(LONG);
  }

  private static String firstOf(Space space, String type) {
    return space.parked(2 * TASKS).tasks().stream()
        .filter(task -> task.type().equals(type))
        .map(Parked.Task::id)
        .findFirst()
        .orElseThrow();
  }

  private static int status(String holder, String method, String rest) {
    return cluster.send(tokens.get(holder), method + " /v1/spaces/" + rest).join().statusCode();
  }

  private static void send(Space space, Function<RequestId, Request.Change> change) {
    onPartitions(space, it -> it.change(0, change, Reply.class, LONG.toMillis()));
  }

  private static <T> T onPartitions(Space space, Function<Partitions, CompletableFuture<T>> call) {
    var open = space.async().open;
    return Futures.await(open.client.onLoop(() -> call.apply(open.partitions)));
  }

  private static void assertForbidden(ThrowingCallable call) {
    assertRefused(call, Reason.FORBIDDEN, "role admin");
  }

  private static void assertRefused(ThrowingCallable call, Reason reason, String words) {
    assertThatThrownBy(call)
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(Refused.class, it -> assertThat(it.reason()).isEqualTo(reason));
  }
}
