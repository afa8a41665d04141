package blackboard.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.core.health.Health;
import blackboard.net.Address;
import blackboard.node.Ran;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The operator's commands, on real processes. */
@Timeout(300)
class ClusterCommandTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Each parcel crosses a few partitions and arrives once. */
  public static class Post implements Program {
    public record Parcel(long id, long at, int hopsLeft) {}

    public record Arrived(long id) {}

    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var parcels = rules.bag(Parcel.class, keys, Parcel::at);
      var arrivals = rules.bag(Arrived.class, keys, Arrived::id);
      rules
          .rule("forward", parcels)
          .fire((parcel, out) -> {
            if (parcel.hopsLeft() == 0) {
              out.emit(arrivals, new Arrived(parcel.id()));
            } else {
              out.emit(parcels, new Parcel(parcel.id(), parcel.at() + 1, parcel.hopsLeft() - 1));
            }
          });
    }
  }

  @TempDir Path folder;
  private LocalCluster cluster;
  private Blackboard client;
  private Space space;
  private long sent;

  @AfterEach
  void stop() {
    if (client != null) {
      client.close();
    }
    if (cluster != null) {
      cluster.kill(cluster.nodes());
      cluster.close();
    }
  }

  private Ran run(String... words) {
    return Ran.on(folder, Stream.concat(Stream.of("cluster"), Stream.of(words)));
  }

  private String succeed(String... words) {
    Ran result = run(words);
    assertThat(result.exit()).as(result.err()).isZero();
    return result.out();
  }

  private String fail(String... words) {
    Ran result = run(words);
    assertThat(result.exit()).as(result.out()).isEqualTo(1);
    return result.err();
  }

  private JsonNode status() {
    return JsonMapper.shared().readTree(succeed("status", "--json"));
  }

  private void start(int nodes) {
    cluster = LocalCluster.create(folder, LocalCluster.Options.small(nodes), _ -> {});
    succeed("up");
    client = Blackboard.connect(folder.toString());
    client.deploy("post", Post.class, Deployment.withPartitions(6));
    space = client.space("post", new Post()).within(PATIENCE);
    send();
  }

  private void send() {
    space.write(
        LongStream.range(sent, sent + 200)
            .mapToObj(id -> new Post.Parcel(id, id * 7, 10))
            .toList());
    sent += 200;
  }

  private void assertEachArrivedOnce() {
    assertThat(space.await(PATIENCE).finished()).isTrue();
    assertThat(
            space.scan(Match.of(Post.Arrived.class)).mapToLong(Post.Arrived::id).sorted().toArray())
        .isEqualTo(LongStream.range(0, sent).toArray());
  }

  private void scaleUnderLoad(int nodes, int killed) {
    var scaling = CompletableFuture.runAsync(() -> succeed("scale", "--nodes", "" + nodes));
    boolean hasKilled = false;
    while (!scaling.isDone()) {
      send();
      if (!hasKilled && status().get("moves").asInt() > 0) {
        hasKilled = true;
        cluster.kill(killed);
        send();
        cluster.start(killed);
      }
    }
    scaling.join();
  }

  /** tools/rolling has the upgrade itself. */
  @Test
  void aSmallNewClusterWarnsOfItsSizeHasNothingToFinalizeAndCannotRoll() {
    start(1);

    assertThat(status().get("level").asInt()).isEqualTo(8);
    assertThat(status().get("upgrade").isNull()).isTrue();
    assertThat(succeed("status")).contains("Warning: space post keeps only 1 of its 3 replicas");
    assertThat(succeed("finalize")).contains("nothing to finalize");
    assertThat(fail("roll", "--back-to", folder.toString())).contains("holds no release");
    assertThat(fail("roll")).contains("fewer than 3 nodes");
  }

  @Test
  void credentialsThatALocalClusterWouldIgnoreAreRefused() {
    Ran up = run("up", "--port=0", "--credentials=keys");
    assertThat(up.err()).contains("set BLACKBOARD_CREDENTIALS");
    assertThat(LocalCluster.existsIn(folder)).isFalse();
  }

  @Test
  void growsFromOneNodeAndShrinksAgainWhileNodesDie() {
    start(1);
    succeed("scale", "--nodes", "3");
    assertThat(status().get("warnings")).isEmpty();
    assertLeadersAreShared(status().get("nodes"), 6);
    scaleUnderLoad(5, 1);
    cluster.awaitHealthy(PATIENCE);
    assertThat(status().get("nodes")).hasSize(5).allMatch(n -> n.get("replicas").asInt() >= 3);
    scaleUnderLoad(3, 2);
    cluster.awaitHealthy(PATIENCE);
    assertThat(status().get("nodes")).hasSize(3).allMatch(n -> n.get("replicas").asInt() == 6);
    assertThat(cluster.data(5)).doesNotExist();
    assertEachArrivedOnce();
  }

  /**
   * A crowded machine can starve a node, which is then called slow and rightly given no leaders.
   */
  private static void assertLeadersAreShared(JsonNode nodes, int leaders) {
    List<JsonNode> sound = nodes.valueStream().filter(it -> it.get("slow").isNull()).toList();
    assertThat(nodes.valueStream().mapToInt(it -> it.get("leaders").asInt()).sum())
        .isEqualTo(leaders);
    assertThat(nodes).hasSize(3);
    assertThat(sound)
        .isNotEmpty()
        .allMatch(it -> it.get("leaders").asInt() >= leaders / nodes.size());
  }

  /** Runs the autoscaler until it has written this many lines to a file. */
  private List<String> autoscaleUntil(Path file, int lines, Runnable then, String... options)
      throws IOException, InterruptedException {
    String[] words =
        Stream.concat(Stream.of("autoscale", "--interval", "1"), Stream.of(options))
            .toArray(String[]::new);
    Files.writeString(file, "");
    Thread autoscaler = Thread.ofPlatform().start(() -> run(words));
    try {
      while (Files.readString(file).chars().filter(c -> c == '\n').count() < lines) {
        assertThat(autoscaler.isAlive()).isTrue();
        Thread.sleep(50);
      }
      then.run();
    } finally {
      autoscaler.interrupt();
      autoscaler.join();
    }
    return Files.readAllLines(file);
  }

  @Test
  void theAutoscalerOrdersNodesOnceAndReleasesThemOnlyWhenDrained(@TempDir Path notes)
      throws IOException, InterruptedException {
    start(1);
    Path calls = notes.resolve("calls");
    String add = "echo $BLACKBOARD_COUNT $BLACKBOARD_JOIN >> '%s'".formatted(calls);
    assertThat(
            autoscaleUntil(
                calls, 1, () -> cluster.scale(2), "--min=2", "--max=2", "--add-command=" + add))
        .containsExactly("1 " + cluster.address(1));

    // The first call fails, and must be made again.
    String remove =
        "echo $BLACKBOARD_NODE $BLACKBOARD_ADDRESS >> '%s'; ! mkdir '%s' 2>/dev/null"
            .formatted(calls, notes.resolve("failed"));
    String second = "2 " + cluster.address(2);
    assertThat(
            autoscaleUntil(calls, 2, () -> {}, "--min=1", "--max=1", "--remove-command=" + remove))
        .containsExactly(second, second);
    assertThat(status().get("nodes")).hasSize(1);
    assertEachArrivedOnce();
  }

  /** Named by its address, the cluster is one of two nodes on the host 127.0.0.1. */
  @Test
  void theAutoscalerReleasesNoMachineOnWhichAMemberRuns(@TempDir Path notes)
      throws InterruptedException {
    start(2);
    Path released = notes.resolve("released");
    var words =
        Stream.of(
            "cluster",
            "autoscale",
            "--interval=1",
            "--min=1",
            "--max=1",
            "--add-command=false",
            "--remove-command=touch '%s'".formatted(released));
    Thread autoscaler = Thread.ofPlatform().start(() -> Ran.on(Path.of(cluster.address(1)), words));
    try {
      while (cluster.probe().currentMap().members().size() > 1) {
        assertThat(autoscaler.isAlive()).isTrue();
        Deadline.sleep(50);
      }
      awaitUp(2, false);
    } finally {
      autoscaler.interrupt();
      autoscaler.join();
    }
    assertThat(released).doesNotExist();
  }

  @Test
  void aReleaseThatHasFailedIsGivenUpOnceANewNodeHasTheMachine(@TempDir Path notes)
      throws IOException, InterruptedException {
    start(2);
    Path tried = notes.resolve("tried");
    // Each call holds the autoscaler up until the test has had its turn, and then fails.
    String remove =
        "--remove-command=cd '%s'; echo >> tried; while [ -e tried ] && ! rmdir turn 2>/dev/null; do sleep 0.1; done; false"
            .formatted(notes);
    Runnable reuse =
        () -> {
          cluster.scale(2);
          assertThat(notes.resolve("turn").toFile().mkdir()).isTrue();
          while (contentOf(tried.toFile()).length() < 2) {
            Deadline.sleep(50);
          }
          int members = cluster.probe().currentMap().members().size();
          assertThat(notes.resolve("turn").toFile().mkdir()).isTrue();
          assertThat(members).as("the next call is for the newcomer, once it has left too").isOne();
        };

    autoscaleUntil(tried, 1, reuse, "--min=1", "--max=1", remove);
  }

  @Test
  void noNodeTellsFinalizeOfItsReleaseInThePlaceOfOneThatHadItsAddress() {
    start(1);
    Member running = cluster.probe().currentMap().members().getFirst();
    var gone = new Member(running.id() + 1, running.profile(), running.slot() + 1, true, false);

    assertThat(cluster.probe().levels(List.of(running, gone), 10_000))
        .containsOnlyKeys(running.id());
  }

  private void awaitUp(int node, boolean up) {
    while (cluster.probe().currentMap().isUp(node) != up) {
      Deadline.sleep(50);
    }
    // The autoscaler gets a few readings of this.
    Deadline.sleep(2500);
  }

  @Test
  void anOrderStandsThoughItsCommandFailsOrAnOldNodeComesBack(@TempDir Path notes)
      throws IOException, InterruptedException {
    start(3);
    cluster.awaitHealthy(PATIENCE);
    cluster.kill(3);
    Path calls = notes.resolve("calls");
    Runnable restart =
        () -> {
          cluster.start(3);
          awaitUp(3, true);
          cluster.kill(3);
          awaitUp(3, false);
        };
    String add = "--add-command=echo $BLACKBOARD_COUNT >> '%s'; false".formatted(calls);
    assertThat(autoscaleUntil(calls, 1, restart, "--max=3", add)).containsExactly("1");
  }

  @Test
  void aNewMachineAtADeadNodesAddressMeetsTheOrder(@TempDir Path notes)
      throws IOException, InterruptedException {
    start(3);
    cluster.awaitHealthy(PATIENCE);
    cluster.wipe(3);
    Path calls = notes.resolve("calls");
    Runnable replaceAndLose =
        () -> {
          cluster.start(3);
          cluster.awaitHealthy(PATIENCE);
          awaitUp(3, true);
          cluster.kill(3);
          awaitUp(3, false);
          Deadline patience = Deadline.inSeconds(PATIENCE.toSeconds());
          while (calls.toFile().length() < 4 && !patience.hasPassed()) Deadline.sleep(50);
        };
    String add = "--add-command=echo $BLACKBOARD_COUNT >> '%s'".formatted(calls);
    assertThat(autoscaleUntil(calls, 1, replaceAndLose, "--max=3", add)).containsExactly("1", "1");
  }

  @Test
  void growthPassesOverAMemberThatIsFrozenOrCannotStart() throws IOException {
    start(3);
    cluster.awaitHealthy(PATIENCE);
    cluster.pause(3);
    awaitUp(3, false);
    assertThat(CompletableFuture.runAsync(() -> cluster.startMore(1))).succeedsWithin(PATIENCE);
    assertThat(cluster.probe().currentMap().isUp(4)).isTrue();

    cluster.kill(3);
    try (var squatter = new ServerSocket()) {
      squatter.bind(Address.parse(cluster.address(3)).resolve());
      assertThatThrownBy(() -> cluster.startMore(1)).hasMessageContaining("node 3 needs");
      cluster.startMore(1);
    }
    assertThat(cluster.probe().currentMap().isUp(5)).isTrue();
  }

  @Test
  void aMachineThatIsInUseAgainIsNotReleased(@TempDir Path notes)
      throws IOException, InterruptedException {
    start(4);
    Path calls = notes.resolve("calls");
    Runnable replace =
        () -> {
          cluster.kill(3);
          awaitUp(3, false);
          cluster.addNodes(5);
          cluster.start(5);
          awaitUp(5, true);
        };
    String add = "--add-command=echo add >> '%s'".formatted(calls);
    String remove = "--remove-command=echo remove >> '%s'; false".formatted(calls);
    assertThat(autoscaleUntil(calls, 1, replace, "--max=3", add, remove)).endsWith("add");
  }

  @Test
  void aWipedFirstNodeRejoinsInsteadOfStartingAnotherCluster() {
    start(3);
    succeed("down");
    assertThat(status().get("nodes")).allMatch(node -> node.get("pid").isNull());
    cluster.wipe(1);
    succeed("up", "--only", "1");
    assertThat(status().get("healthy").asBoolean()).isFalse();
    succeed("up");
    assertThat(status().get("healthy").asBoolean()).isTrue();
    cluster.kill(2);
    send();
    assertEachArrivedOnce();
  }

  @Test
  void statusNamesWhatIsMissingAndRemoveEndsTheWait() {
    start(3);
    cluster.awaitHealthy(PATIENCE);
    cluster.await(health -> health.coldPartnersOf(List.of(2)).isEmpty(), PATIENCE, true);
    succeed("can-stop", "2");
    assertThat(fail("can-stop", "2,3")).contains("partitions 0-5 of post");
    assertThat(fail("remove", "3")).contains("is running");
    assertEachArrivedOnce();
    cluster.awaitHealthy(PATIENCE);
    cluster.wipe(2);
    cluster.wipe(3);
    assertThat(succeed("status")).contains("the control group", "waiting for nodes 2, 3");
    assertThat(fail("remove", "2")).contains("also waits for node 3");
    assertThat(fail("remove", "2,3")).contains("--accept-data-loss", "partitions 0-5 of post");
    succeed("remove", "2,3", "--accept-data-loss");
    cluster.awaitHealthy(PATIENCE);
    assertThat(succeed("status")).contains("one copy of everything", "but not healthy");
    succeed("scale", "--nodes", "3");
    assertThat(succeed("status")).doesNotContain("one copy");
    send();
    assertEachArrivedOnce();
  }

  @Test
  void twoWipedNodesWaitUntilTheLossIsAccepted() {
    start(3);
    assertEachArrivedOnce();
    cluster.awaitHealthy(PATIENCE);
    assertThat(fail("accept-data-loss")).contains("nothing was changed");
    // The survivor has all once its logs are the best.
    cluster.await(
        health ->
            health.groups().stream().mapToLong(it -> it.bestLog().lastIndex()).sum()
                == health.nodes().values().stream()
                    .filter(it -> it.node() == 1)
                    .flatMap(it -> it.replicas().stream())
                    .mapToLong(it -> it.lastIndex())
                    .sum(),
        PATIENCE,
        true);
    List.of(2, 3).forEach(cluster::wipe);
    List.of(2, 3).forEach(cluster::start);
    cluster.await(
        it -> it.groups().stream().allMatch(group -> group.needsLossAccepted()), PATIENCE, true);
    assertThat(succeed("status")).contains("nodes 2, 3 restarted on empty", "accept-data-loss");
    succeed("accept-data-loss");
    send();
    assertEachArrivedOnce();
  }

  @Test
  void afterAPowerCutTheOperatorsWordOnTheDisksEndsTheWait() throws IOException {
    start(3);
    cluster.awaitHealthy(PATIENCE);
    send();
    cluster.kill(List.of(1, 2, 3));
    for (int node : List.of(1, 2)) {
      // A witness is tied to its folder's lock file.
      Files.move(cluster.data(node).resolve("lock"), folder.resolve("old-lock-" + node));
      cluster.start(node);
    }
    Deadline deadline = Deadline.inSeconds(PATIENCE.toSeconds());
    while (cluster.probe().health().filter(it -> it.nodes().size() == 2).isEmpty()) {
      assertThat(deadline.pause(100)).isTrue();
    }
    assertThat(fail("remove", "3")).contains("--no-disk-restored");
    succeed("remove", "3", "--no-disk-restored");
    send();
    assertEachArrivedOnce();
  }

  @Test
  void aRemovedNodesDataStaysEvenWhenItsIdIsUsedAgain() throws IOException {
    start(3);
    cluster.awaitHealthy(PATIENCE);
    cluster.kill(3);
    Files.writeString(cluster.data(3).resolve("mark"), "");
    succeed("remove", "3");
    succeed("scale", "--nodes", "3");
    assertThat(folder.resolve("removed-3/mark")).exists();

    succeed("drain", "3");
    assertThat(cluster.data(3)).doesNotExist();
    assertThat(folder.resolve("removed-3.2")).doesNotExist();
  }

  @Test
  void soDoesThatOfANodeWhoseAdmissionWasLost() throws IOException {
    start(3);
    cluster.awaitHealthy(PATIENCE);
    cluster.kill(3);
    cluster.addNodes(4);
    cluster.start(4);
    Deadline deadline = Deadline.inSeconds(PATIENCE.toSeconds());
    while (!cluster.probe().currentMap().isUp(4)) {
      assertThat(deadline.pause(100)).isTrue();
    }
    cluster.kill(List.of(1, 2, 4));
    Files.writeString(cluster.data(4).resolve("mark"), "");
    cluster.start(3);
    succeed("remove", "1,2", "--accept-data-loss");

    succeed("scale", "--nodes", "1");
    assertThat(folder.resolve("removed-4/mark")).exists();
  }

  @Test
  void aNodeOfAnotherReleaseIsNamedAndIsNotTakenForGone() throws IOException {
    start(3);
    cluster.awaitHealthy(PATIENCE);
    cluster.kill(3);
    try (var old = new ServerSocket()) {
      old.bind(Address.parse(cluster.address(3)).resolve());
      Thread.ofPlatform().daemon().start(() -> greetAsTheFirstRelease(old));
      assertThat(succeed("status")).contains(cluster.address(3) + " is running", "one release");
      assertThat(fail("remove", "3", "--accept-data-loss")).contains("one release");
    }
  }

  private static void greetAsTheFirstRelease(ServerSocket port) {
    while (!port.isClosed()) {
      try (var caller = port.accept()) {
        caller.getOutputStream().write(HexFormat.of().parseHex("b1acb0a200000001"));
      } catch (IOException _) {
        // The caller has hung up, or the test is over.
      }
    }
  }

  @Test
  void aPartitionWithoutASurvivorDoesNotKeepTheRestFromBeingFreed() {
    start(4);
    Health health = cluster.health().orElseThrow();
    int survivor = health.map().control().leader();
    String lost =
        String.join(
            ",", cluster.nodes().stream().filter(n -> n != survivor).map(n -> "" + n).toList());
    cluster.awaitHealthy(PATIENCE);
    cluster.kill(cluster.nodes().stream().filter(n -> n != survivor).toList());
    assertThat(fail("remove", lost)).contains("of post", "--accept-data-loss");

    Ran removal = run("remove", lost, "--accept-data-loss");
    assertThat(removal.exit()).as(removal.err()).isZero();
    assertThat(removal.err()).contains("lost with every replica");
    assertThat(Ran.on(folder, Stream.of("drop", "--space", "post")).exit()).isZero();
    cluster.awaitHealthy(PATIENCE);
  }

  @Test
  void scaleLetsADeadNodeGoBeforeALiveOne() {
    start(4);
    cluster.kill(1);
    awaitUp(1, false);
    CompletableFuture.runAsync(() -> succeed("scale", "--nodes", "3"))
        .orTimeout(90, TimeUnit.SECONDS)
        .join();
    assertThat(cluster.nodes()).containsExactly(2, 3, 4);
    assertEachArrivedOnce();
  }

  @Test
  void scaleGoesByTheMembersAndNotByTheFolder() {
    start(3);
    new Moves(cluster.probe(), _ -> {}).drain(List.of(2, 3));
    succeed("scale", "--nodes", "3");
    assertThat(cluster.probe().currentMap().members()).hasSize(3).allMatch(Member::up);
    assertEachArrivedOnce();
  }

  @Test
  void upClearsAwayNodesThatLeftWhileNoCommandWatched() {
    start(3);
    drainUnwatchedAndStop(3);
    assertThat(succeed("up")).contains("2 nodes are up");
    assertThat(cluster.data(3)).doesNotExist();

    drainUnwatchedAndStop(2);
    assertThat(succeed("up", "--nodes", "2")).contains("2 nodes are up");
    assertThat(cluster.probe().currentMap().members()).hasSize(2);
    assertEachArrivedOnce();
  }

  private void drainUnwatchedAndStop(int node) {
    new Moves(cluster.probe(), _ -> {}).drain(List.of(node));
    while (cluster.pid(node).isPresent()) {
      Deadline.sleep(50);
    }
    succeed("down");
  }

  @Test
  void aDrainThatIsCancelledElsewhereFailsAndIsNotStartedAgain() {
    start(3);
    cluster.awaitHealthy(PATIENCE);
    cluster.kill(3);
    // With node 3 down, the groups cannot spare node 2.
    var drain = CompletableFuture.supplyAsync(() -> run("drain", "2"));
    while (!cluster.probe().currentMap().member(2).orElseThrow().draining()) {
      Deadline.sleep(20);
    }
    succeed("drain", "--cancel", "2");
    assertThat(drain.orTimeout(1, TimeUnit.MINUTES).join().err()).contains("was cancelled");
    assertThat(cluster.probe().currentMap().members()).noneMatch(Member::draining);
  }

  @Test
  void aNodeWhosePidFileIsLostIsStoppedAllTheSame() throws IOException {
    start(1);
    ProcessHandle node = ProcessHandle.of(cluster.pid(1).orElseThrow()).orElseThrow();
    try {
      Files.writeString(folder.resolve("node-1.pid"), "");
      succeed("down");
      assertThat(node.info().commandLine().orElse("")).doesNotContain("blackboard");
    } finally {
      node.destroyForcibly();
    }
  }

  @Test
  void aNodeThatReturnsAfterAnInterruptedRemovalIsTakenBackWithWhatItSaved() {
    start(3);
    cluster.awaitHealthy(PATIENCE);
    cluster.kill(1);
    send();
    assertEachArrivedOnce();
    cluster.kill(List.of(2, 3));
    cluster.start(1);
    Health health = cluster.health().orElseThrow();
    var logs = health.groups().stream().map(Health.GroupHealth::bestLog).toList();
    // Node 1 lacks the last parcels, and node 3 cannot lead without its vote.
    try (var probe = new Probe(cluster::addresses, Optional.empty())) {
      assertThat(
              probe
                  .node(
                      cluster.address(1),
                      new NodeRequest.Abandon(List.of(3), logs, List.of(), List.of()),
                      10_000)
                  .join())
          .isPresent();
    }

    cluster.start(3);
    send();
    assertEachArrivedOnce();
  }

  @Test
  void mistakesAreNamedAndLeaveNothingBehind() throws IOException {
    assertThat(fail("status")).contains("holds no cluster");
    assertThat(fail("up", "--nodes", "0")).contains("at least 1 node");
    assertThat(fail("up", "--nodes", "1000000")).contains("this machine has");
    try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String port = "" + taken.getLocalPort();
      assertThat(fail("up", "--port", port)).contains("port " + port, "in use");
    }
    assertThat(folder).isEmptyDirectory();
  }
}
