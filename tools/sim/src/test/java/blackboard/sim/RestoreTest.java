package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Backup;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Client;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.Saved;
import blackboard.client.backup.BackupFile;
import blackboard.client.deploy.Dropping;
import blackboard.wire.Group;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore gives just what was backed up, or nothing. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class RestoreTest {
  record Order(long key, long cents) {}

  record Billed(long key) {}

  record Sum(long key, long cents) {}

  record Alarm(long key) {}

  record Note(String key, long number) {}

  record Shop(boolean inRuns, boolean withNotes) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.ranged(1000);
      var billed = rules.bag(Billed.class, keys, Billed::key);
      rules
          .rule("bill", rules.bag(Order.class, keys, Order::key))
          .fire((order, out) -> out.emit(billed, new Billed(order.key() + 1 / order.cents())));
      rules
          .bag(Sum.class, keys, Sum::key)
          .merge((waiting, arrived) -> {
            if (arrived.cents() < 0) throw new IllegalArgumentException("negative");
            return new Sum(waiting.key(), waiting.cents() + arrived.cents());
          });
      rules.bag(Alarm.class, keys, Alarm::key).expireAfter(Duration.ofSeconds(100));
      if (withNotes) rules.bag(Note.class, rules.hashed(String.class), Note::key);
    }
  }

  record Strict() implements Program {
    record Note(String key, long number) {
      Note {
        if (number == 0) throw new IllegalArgumentException("no number");
      }
    }

    @Override
    public void define(Rules rules) {
      rules.bag(Note.class, rules.hashed(String.class), Note::key);
    }
  }

  private static final List<Note> NOTES =
      LongStream.range(0, 100).mapToObj(number -> new Note("key " + number % 7, number)).toList();

  private Script script;

  @Test
  void aBackupThatLacksAPartitionSaysSoAndSpeaksOfNoDeploy() {
    script = new Script(3, 2, new Shop(false, false));
    var backup = Backup.save(script.clients.operator(), "test", new ByteArrayOutputStream());
    script.cluster.nodes().stream().skip(1).forEach(SimNode::kill);

    assertThat(Depot.failureOf(script, backup))
        .hasMessageContaining("not available")
        .hasMessageNotContaining("is saved");
  }

  private Client client;

  private void start(boolean inRuns) {
    script = new Script(3, 3, new Shop(inRuns, true));
    client = script.clients.operator();
  }

  @Test
  void aBackupNeedsNoControlGroup() {
    Script six = new Script(6, 1, new TreeSum(false));
    six.await(six.space.write(six.onePerPartition()));
    List<Integer> holders = six.placement(six.partition(0)).replicas();
    List<Integer> lost =
        six.placement(Group.CONTROL).replicas().stream()
            .sorted(Comparator.comparing(holders::contains))
            .limit(2)
            .toList();
    assertThat(holders.containsAll(lost)).isFalse();
    lost.forEach(node -> six.cluster.node(node).kill());

    var file = new ByteArrayOutputStream();
    assertThat(six.await(Backup.save(six.clients.operator(), "test", file)).tuples()).isOne();
  }

  private byte[] backUp() {
    var file = new ByteArrayOutputStream();
    script.await(Backup.save(client, "test", file));
    return file.toByteArray();
  }

  private static CompletableFuture<Backup.Summary> restoring(Client by, byte[] backup) {
    return Restore.from(
        by, new ByteArrayInputStream(backup), Optional.of("copy"), OptionalInt.of(5));
  }

  private AsyncSpace restore(byte[] backup) {
    script.await(restoring(client, backup));
    return script.await(client.space("copy"));
  }

  private void deploy(AsyncSpace space, Program program) {
    SpaceSpec now = script.await(client.currentMap()).space(space.spec().id()).orElseThrow().spec();
    script.await(script.clients.upgrade(now, program).thenCompose(client::awaitRevision));
    script.await(client.space(now.name()));
  }

  private Throwable failureOf(CompletableFuture<?> call) {
    assertThat(script.world.timeline().runUntil(call::isDone, 200 * SECONDS)).isTrue();
    return call.exceptionNow();
  }

  private List<String> namesInMap() {
    return script.cluster.map().orElseThrow().spaces().stream()
        .map(space -> space.spec().name())
        .toList();
  }

  /** Partitions end a run at different moments, so their inboxes are of no one state. */
  @Test
  void aBackupInRunsHoldsJustItsRunWhateverIsCompletedOrWrittenMeanwhile() {
    start(true);
    AsyncSpace space = script.space;
    script.await(space.write(NOTES));
    var leases = new ArrayDeque<Leased<Note>>();
    for (Note _ : NOTES) {
      leases.addAll(
          script.await(space.lease(Match.of(Note.class), 1, Duration.ofHours(1), Duration.ZERO)));
    }
    var file = new ByteArrayOutputStream();
    var backup = Backup.save(client, "test", file);
    var completions = new ArrayList<CompletableFuture<?>>();
    var writes = new ArrayList<CompletableFuture<Saved>>();
    while (!backup.isDone() && !leases.isEmpty()) {
      Leased<Note> job = leases.remove();
      completions.add(space.complete(job.lease(), List.of(new Billed(job.tuple().number()))));
      writes.add(space.write(new Alarm(10L * writes.size())));
      script.runFor(SECONDS / 500);
    }
    Backup.Summary summary = script.await(backup);
    completions.forEach(script::await);
    long inItsRun =
        writes.stream().filter(it -> script.await(it).version() <= summary.version()).count();
    assertThat(inItsRun).isLessThan(writes.size());
    assertThat(summary.waiting()).isZero();

    AsyncSpace copy = restore(file.toByteArray());
    assertThat(script.await(copy.count(Match.of(Alarm.class)))).isEqualTo(inItsRun);
    assertThat(
            Stream.concat(
                script.await(copy.readAll(Match.of(Note.class))).stream().map(Note::number),
                script.await(copy.readAll(Match.of(Billed.class))).stream().map(Billed::key)))
        .containsExactlyInAnyOrderElementsOf(NOTES.stream().map(Note::number).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasParkedStaysParkedAndIsNotMergedAgain(boolean inRuns) {
    start(inRuns);
    script.await(
        script.space.write(new Sum(1, 100), new Sum(1, -9), new Sum(1, 50), new Order(900, 0)));
    script.finish();
    AsyncSpace copy = restore(backUp());

    assertThat(script.await(copy.readAll(Match.of(Sum.class))))
        .containsExactlyInAnyOrder(new Sum(1, 150), new Sum(1, -9));
    assertThat(parked(copy)).hasSize(2).containsExactlyInAnyOrderElementsOf(parked(script.space));
    assertThat(script.await(copy.await(Duration.ofSeconds(10))).parked()).isEqualTo(2);
  }

  private List<String> parked(AsyncSpace space) {
    return script.await(space.parked(10)).tasks().stream()
        .map(task -> task.rule() + task.trigger() + task.error())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyWaitsForItsPausedRulesEvenIfAllAre(boolean inRuns) {
    start(inRuns);
    script.await(script.clients.pause(script.spec, "bill", true));
    script.await(script.clients.pause(script.spec, "expire Alarm", true));
    AsyncSpace copy = restore(backUp());
    script.await(copy.write(new Order(1, 5)));
    assertThat(script.await(copy.await(Duration.ofSeconds(5))).finished()).isFalse();

    script.await(
        script.clients.pause(copy.storedSpec(), "bill", false).thenCompose(client::awaitRevision));
    assertThat(script.await(copy.await(Duration.ofSeconds(5))).finished()).isTrue();
    assertThat(script.await(copy.readAll(Match.of(Billed.class)))).containsExactly(new Billed(1));
  }

  @Test
  void tuplesThatTheProgramLeavesOutOrRefusesComeBackInTheirOrder() {
    for (Program later : List.of(new Shop(false, false), new Strict())) {
      start(false);
      script.await(script.space.write(NOTES));
      deploy(script.space, later);
      AsyncSpace copy = restore(backUp());
      deploy(copy, new Shop(false, true));

      assertThat(script.await(copy.count(Match.of(Note.class)))).isEqualTo(NOTES.size());
      assertThat(script.await(copy.readAll(Match.of(Note.class).at("key 0"))))
          .isEqualTo(NOTES.stream().filter(note -> note.key().equals("key 0")).toList());
    }
  }

  @Test
  void aTimerGoesOnFromWhereItWas() {
    start(false);
    script.await(script.space.write(new Alarm(1)));
    script.runFor(60 * SECONDS);
    AsyncSpace copy = restore(backUp());
    script.runFor(30 * SECONDS);
    assertThat(script.await(copy.count(Match.of(Alarm.class)))).isEqualTo(1);
    script.runFor(15 * SECONDS);
    assertThat(script.await(copy.count(Match.of(Alarm.class)))).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPausedCopyCanBeReadLongAfterItsTimersFellDue(boolean inRuns) {
    start(inRuns);
    script.await(script.space.write(new Alarm(1)));
    script.runFor(95 * SECONDS);
    var file = new BackupFile.Reader(new ByteArrayInputStream(backUp()), "the backup");
    var wishes = new Restore.Wishes(Optional.of("copy"), OptionalInt.empty(), OptionalInt.empty());
    script.await(Restore.from(client, file, wishes.paused()));
    AsyncSpace copy = script.await(client.space("copy"));
    script.runFor(20 * SECONDS);
    script.leader(new Group(copy.spec().id(), 0)).kill();
    assertThat(script.await(script.clients.insist(() -> copy.count(Match.of(Alarm.class)))))
        .isOne();

    for (String rule : copy.spec().pausedRules()) {
      script.await(
          script.clients.pause(copy.storedSpec(), rule, false).thenCompose(client::awaitRevision));
    }
    script.runFor(10 * SECONDS);
    assertThat(script.await(copy.count(Match.of(Alarm.class)))).isZero();
    assertThat(script.await(client.spec("copy")).passesPausedTimers()).isFalse();
  }

  @Test
  void aProtectedSpaceOutlivesEveryKindOfDropAlsoAfterADeployAndARestart() {
    start(false);
    int id = script.spec.id();
    script.await(script.clients.change(new ControlRequest.Protect(1, id, true)));
    deploy(script.space, new Shop(false, false));
    script.cluster.nodes().stream().limit(3).forEach(SimNode::kill);
    script.cluster.nodes().stream().limit(3).forEach(SimNode::start);
    script.rest();

    assertThat(failureOf(Dropping.of(client, "test", true))).hasMessageContaining("is protected");
    assertThat(failureOf(script.clients.change(new ControlRequest.DropSpace(2, id))))
        .hasMessageContaining("is protected");
    assertThat(namesInMap()).containsExactly("test");

    script.await(script.clients.change(new ControlRequest.Protect(3, id, false)));
    assertThat(script.await(Dropping.of(client, "test", false)).spaces()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whoeverFindsTheSpaceFindsItWholeThroughAFailover(boolean inRuns) {
    start(inRuns);
    script.await(script.space.write(NOTES));
    CompletableFuture<Backup.Summary> restoring = restoring(client, backUp());
    script.world.timeline().runUntil(() -> namesInMap().size() == 2, 10 * SECONDS);
    assertThat(namesInMap()).containsExactly("test", "copy (being restored)");
    script.isolate(script.cluster.node(2));

    CompletableFuture<AsyncSpace> opened;
    do {
      opened = client.space("copy");
      script.world.timeline().runUntil(opened::isDone, 10 * SECONDS);
    } while (opened.isCompletedExceptionally() && !restoring.isCompletedExceptionally());
    AsyncSpace copy = opened.resultNow();
    assertThat(script.await(script.clients.insist(() -> copy.readAll(Match.of(Note.class)))))
        .containsExactlyInAnyOrderElementsOf(NOTES);
    assertThat(script.await(restoring).tuples()).isEqualTo(NOTES.size());
  }

  @Test
  void aRestoreWhoseClientDiesLeavesNothingAndCanBeRepeatedAtOnce() {
    start(false);
    script.await(script.space.write(NOTES));
    byte[] backup = backUp();
    killARestoreOf(backup, "first");
    assertThat(failureOf(client.space("copy")))
        .isInstanceOfSatisfying(
            Refused.class, refused -> assertThat(refused.reason()).isEqualTo(Reason.NOT_FOUND));
    script.runFor(35 * SECONDS);
    assertThat(namesInMap()).containsExactly("test");

    killARestoreOf(backup, "second");
    assertThat(script.await(restore(backup).count(Match.of(Note.class)))).isEqualTo(NOTES.size());
    assertThat(namesInMap()).containsExactly("test", "copy");
  }

  private void killARestoreOf(byte[] backup, String process) {
    Client doomed = new SimClients(process, script.world, script.cluster).operator();
    var _ = restoring(doomed, backup);
    assertThat(script.world.timeline().runUntil(() -> namesInMap().size() == 2, 10 * SECONDS))
        .isTrue();
    doomed.close();
  }

  @Test
  void aRestoreThatLosesItsMajorityIsRefusedAndLeavesNothing() {
    start(false);
    CompletableFuture<Backup.Summary> restoring = restoring(client, backUp());
    script.world.timeline().runUntil(() -> namesInMap().size() == 2, 10 * SECONDS);
    List<Runnable> heal =
        List.of(script.isolate(script.cluster.node(2)), script.isolate(script.cluster.node(3)));
    assertThat(failureOf(restoring)).isInstanceOf(Refused.class);

    heal.forEach(Runnable::run);
    script.runFor(40 * SECONDS);
    assertThat(namesInMap()).containsExactly("test");
  }

  @Test
  void aFileThatIsCutShortLeavesNothing() {
    start(false);
    script.await(script.space.write(NOTES));
    byte[] backup = backUp();
    assertThat(failureOf(restoring(client, Arrays.copyOf(backup, backup.length - 1))))
        .hasMessageContaining("cut short");
    assertThat(script.await(client.currentMap()).spaces()).hasSize(1);
  }
}
