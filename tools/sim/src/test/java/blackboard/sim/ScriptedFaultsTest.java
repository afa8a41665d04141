package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.Saved;
import blackboard.client.Stats;
import blackboard.sim.TreeSum.Note;
import blackboard.sim.TreeSum.Part;
import blackboard.sim.TreeSum.Subtotal;
import blackboard.wire.Group;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.control.Placement;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Hard cases, each written out fault by fault. */
class ScriptedFaultsTest {
  @Test
  void aSumIsExactAtTheFinishThoughANodeDiesAtEachStepOfACommit() {
    Script script = new Script(3, 8, new TreeSum(false));
    List<Part> leaves = TreeSum.leaves(100_000, 100_000);
    int[] crashes = {0};
    for (int step = 1; step <= 50; step++) {
      SimNode victim = script.cluster.node(step % 3 + 1);
      victim.crashAfter(
          step,
          () -> {
            crashes[0]++;
            victim.dropCache();
            script.world.timeline().after(50 * MILLIS, victim::start);
          });
      script.await(script.space.write(leaves.subList((step - 1) * 2000, step * 2000)));
      script.runFor(100 * MILLIS);
    }
    script.finish();

    assertThat(crashes[0]).isEqualTo(50);
    assertThat(root(script)).isEqualTo(TreeSum.sum(leaves));
    assertThat(script.readAll(Part.class)).isEmpty();
    long fired = fired(script);
    assertThat(fired).isGreaterThanOrEqualTo(leaves.size());
    // With the rules paused, work that the restart had lost could not be made good unseen.
    for (Stats.RuleStats rule : script.await(script.space.stats()).getFirst().rules()) {
      script.await(script.clients.pause(script.spec, rule.rule(), true));
    }
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    script.finish();
    assertThat(fired(script)).isEqualTo(fired);
    assertThat(root(script)).isEqualTo(TreeSum.sum(leaves));
  }

  private static long fired(Script script) {
    return script.await(script.space.stats()).stream()
        .flatMap(partition -> partition.rules().stream())
        .mapToLong(Stats.RuleStats::fired)
        .sum();
  }

  @Test
  void everyPartitionSoonCommitsAgainDuringAndAfterEachOfAHundredIsolations() {
    Script script = new Script(3, 4, new TreeSum(false));
    List<Note> everywhere = script.onePerPartition();
    for (int i = 0; i < 100; i++) {
      SimNode leader = script.leader(script.partition(0));
      SimNode follower = script.cluster.node(leader.id() % 3 + 1);
      Runnable mend = script.isolate(i % 2 == 0 ? leader : follower);
      assertSavedWithin(2 * SECONDS, script, everywhere);
      mend.run();
      assertSavedWithin(2 * SECONDS, script, everywhere);
      script.runFor(5 * SECONDS);
    }
  }

  @Test
  void aMoveLosesNothingThoughItsTargetSourceAndCoordinatorDieAtEachStage() {
    Script script = new Script(3, 12, new TreeSum(false));
    List<Part> leaves = TreeSum.leaves(100_000, 100_000);
    script.await(script.space.write(leaves.subList(0, 90_000)));
    script.finish();

    int kills = 0;
    for (int written = 90_000; written < leaves.size(); written += 250) {
      // Followers hear of the last commit a moment after the client.
      script.runFor(100 * MILLIS);
      if (script.cluster.unrest().isEmpty()) {
        // The cluster goes from three nodes to four and back, so there is always a move to spoil.
        if (script.cluster.staying().size() == 3) {
          script.cluster.add();
        } else {
          script.operator.drain(script.cluster.staying().getFirst());
        }
      }
      script.world.timeline().runUntil(() -> !script.moves().isEmpty(), 3 * SECONDS);
      script.runFor(script.world.dice().spread(MILLIS, 200 * MILLIS));
      for (Placement move : script.moves().stream().limit(1).toList()) {
        SimNode victim =
            switch (kills++ % 3) {
              case 0 -> script.cluster.node(Collections.max(move.replicas()));
              case 1 -> script.cluster.node(move.holders().getLast());
              default -> script.leader(Group.CONTROL);
            };
        victim.dropCache();
        script.world.timeline().after(300 * MILLIS, victim::start);
      }
      script.await(script.space.write(leaves.subList(written, written + 250)));
      script.finish();
      assertThat(root(script)).isEqualTo(TreeSum.sum(leaves.subList(0, written + 250)));
    }

    script.rest();
    assertThat(kills).isGreaterThanOrEqualTo(9);
    assertThat(script.readAll(Subtotal.class).stream().filter(it -> it.vertex() >= 100_000))
        .hasSize(leaves.size())
        .allMatch(it -> it.amount() == it.vertex());
    script.cluster.checkReplicasAgree();
  }

  @Test
  void aThousandPartitionsEndTheirRunsExactlyWhileTheyAreRebalanced() {
    Script script = new Script(8, 1000, new TreeSum(true));
    for (int i = 0; i < 4; i++) {
      script.cluster.add();
    }
    script.operator.drain(script.cluster.node(2));
    script
        .world
        .timeline()
        .runUntil(() -> script.cluster.map().orElseThrow().members().size() == 12, 5 * SECONDS);
    script.runFor(4 * SECONDS);

    long sum = 0;
    for (int run = 0, amidMoves = 0; amidMoves < 4; run++) {
      assertThat(run).as("runs until four have ended amid moves").isLessThan(8);
      // Balancing pauses after a death, and the drain alone makes fewer moves than this.
      for (int waits = 0; script.moves().size() < 6; waits++) {
        assertThat(waits).as("waits for balancing to go on").isLessThan(400);
        script.runFor(20 * MILLIS);
      }
      SimNode planner = script.leader(Group.CONTROL);
      boolean plannerDied = false;
      List<Part> leaves = TreeSum.leaves(10_000 + amidMoves * 2000, 2000);
      sum += TreeSum.sum(leaves);
      script.await(script.space.write(leaves));
      if (amidMoves % 2 == 1) {
        SimNode victim = script.leader(script.partition(amidMoves / 2));
        plannerDied = victim.equals(planner);
        victim.dropCache();
        script.world.timeline().after(300 * MILLIS, victim::start);
      }
      script.finish();
      // The planner's successor begins no move until every node has reported to it.
      assertThat(plannerDied || !script.moves().isEmpty()).as("moves at the finish").isTrue();
      amidMoves += script.moves().isEmpty() ? 0 : 1;
      assertThat(root(script)).isEqualTo(sum);
    }
  }

  @Test
  void bookkeepingLevelsOffAtAConstantLiveSize() {
    Script script = new Script(3, 2, new TreeSum(false));
    SpaceSpec spec = script.spec;
    long[] words = new long[2000];
    List<Long> diskBytes = new ArrayList<>();
    List<Long> stateBytes = new ArrayList<>();
    for (int minute = 0; minute < 45; minute++) {
      spec = script.await(script.clients.upgrade(spec, new TreeSum(false)));
      SimClients passing = new SimClients("client" + minute, script.world, script.cluster);
      AsyncSpace space = script.await(passing.operator().space("test"));
      for (int i = 0; i < 30; i++) {
        Arrays.setAll(words, _ -> script.world.dice().nextLong());
        script.await(space.write(new Note(1, words), new Part(10 + i % 10, 1)));
        script.await(space.once(minute + ":" + i).write(new Part(10, 1)));
        script.runFor(2 * SECONDS);
      }
      passing.process.die(false);
      SimNode node = script.cluster.node(1);
      diskBytes.add(node.disk.usedBytes());
      stateBytes.add(
          node.status().orElseThrow().replicas().stream()
              .mapToLong(NodeStatus.Replica::sizeBytes)
              .sum());
    }

    // A request's id is kept for eleven minutes, so the first fifteen are growth.
    assertThat(Collections.max(stateBytes.subList(30, 45)))
        .isLessThan(Collections.max(stateBytes.subList(15, 30)) * 21 / 20);
    assertThat(Collections.max(diskBytes.subList(30, 45)))
        .isLessThan(Collections.max(diskBytes.subList(15, 30)) * 5 / 4);
  }

  @Test
  void onlyThePartitionsThatLackAMajorityStopAndTheyNameTheMissingNodes() {
    Script script = new Script(6, 6, new TreeSum(false));
    List<Note> notes = script.onePerPartition();
    List<Integer> down = script.placement(script.partition(0)).replicas().subList(0, 2);
    down.forEach(id -> script.cluster.node(id).kill());
    script.runFor(3 * SECONDS);

    AsyncSpace hasty = script.space.within(Duration.ofSeconds(3));
    int served = 0;
    for (int partition = 0; partition < 6; partition++) {
      Note note = notes.get(partition);
      CompletableFuture<Saved> write = hasty.write(note);
      script.await(write.handle((_, _) -> true));
      if (script.placement(script.partition(partition)).replicas().containsAll(down)) {
        assertThat(write.exceptionNow())
            .hasMessageContainingAll("node " + down.get(0), "node " + down.get(1));
      } else {
        assertThat(write).isCompleted();
        assertThat(script.await(hasty.read(Match.of(Note.class).where(Note::key, note.key()))))
            .isPresent();
        served++;
      }
    }
    assertThat(served).isPositive();
    boolean finished =
        script.await(hasty.await(Duration.ZERO).handle((it, _) -> it != null && it.finished()));
    assertThat(finished).isFalse();
  }

  @Test
  void aDiskFromWhenTheClusterHadOneNodeStartsNoSecondHistory() {
    Script script = new Script(1, 1, new TreeSum(false));
    SimNode first = script.cluster.node(1);
    script.await(script.space.write(new Part(10, 1)));
    Map<String, byte[]> copy = first.disk.copy();
    script.cluster.add();
    script.cluster.add();
    script.rest();
    script.await(script.space.write(new Part(10, 2)));

    first.cutPower();
    first.disk.restore(copy);
    Runnable mend = script.isolate(first);
    first.start();
    script.runFor(20 * SECONDS);
    assertThat(first.status().orElseThrow().replicas()).noneMatch(NodeStatus.Replica::sure);
    assertThat(first.status().orElseThrow().problems()).anyMatch(it -> it.contains("--join"));

    mend.run();
    script.rest();
    script.cluster.checkReplicasAgree();
    assertThat(root(script)).isEqualTo(3);
  }

  @Test
  void suchADiskLeadsNothingThoughItIsToldOfNoOtherNode() {
    for (int downMillis = 0; downMillis < 5000; downMillis += 900) {
      Script script = new Script(1, 1, new TreeSum(false));
      SimNode first = script.cluster.node(1);
      script.await(script.space.write(new Part(10, 1)));
      Map<String, byte[]> copy = first.disk.copy();
      script.cluster.add();
      script.cluster.add();
      script.rest();
      script.await(script.space.write(new Part(10, 2)));

      first.cutPower();
      first.disk.restore(copy);
      script.runFor(downMillis * MILLIS);
      first.lacksJoin = true;
      first.start();
      for (int step = 0; step < 300; step++) {
        script.runFor(10 * MILLIS);
        first
            .status()
            .ifPresent(status ->
                assertThat(status.replicas())
                    .noneMatch(it -> it.sure() && it.voters().size() == 1));
      }
      script.rest();
      script.cluster.checkReplicasAgree();
      assertThat(root(script)).isEqualTo(3);
    }
  }

  @Test
  void aNodeWhoseDiskHangsSaysSoAndKeepsNobodyFromTheControlGroup() {
    Script script = new Script(4, 4, new TreeSum(false));
    SimNode hung = script.cluster.node(script.placement(Group.CONTROL).leader());
    hung.hangDisk();
    script.await(script.space.write(script.onePerPartition()));
    // It hears of a new term that it cannot save, and then loses sight of the leader.
    for (int i = 0; i < 2; i++) {
      Runnable mend = script.isolate(hung);
      script.runFor(3 * SECONDS);
      mend.run();
      script.await(
          script.clients.upgrade(
              script.cluster.map().orElseThrow().spaces().getFirst().spec(), new TreeSum(false)));
    }
    script.runFor(15 * SECONDS);
    assertThat(hung.status().orElseThrow().problems()).anyMatch(it -> it.contains("no write"));

    SimNode newcomer = script.cluster.add();
    script.runFor(5 * SECONDS);
    assertThat(script.cluster.map().orElseThrow().isUp(newcomer.id())).isTrue();
    hung.mendDisk();
    script.rest();
  }

  @Test
  void twoUnsureVotersElectThoughTheirLearnerNeverOpenedAReplica() {
    Script script = new Script(3, 24, new TreeSum(false));
    SimNode third = script.cluster.node(3);
    script.await(script.clients.change(new ControlRequest.Drain(1, List.of(3), true)));
    script.world.timeline().runUntil(() -> replicas(third).size() < 25, 10 * SECONDS);
    third.hangDisk();
    script.await(script.clients.change(new ControlRequest.Drain(2, List.of(3), false)));
    script.runFor(5 * SECONDS);
    List<Group> opened = replicas(third).stream().map(NodeStatus.Replica::group).toList();
    List<Group> growing =
        replicas(script.cluster.node(1)).stream()
            .filter(it -> it.learners().contains(3) && !opened.contains(it.group()))
            .map(NodeStatus.Replica::group)
            .toList();
    assertThat(growing).isNotEmpty();

    script.cluster.nodes().subList(0, 2).forEach(SimNode::cutPower);
    script.cluster.nodes().forEach(SimNode::start);
    growing.forEach(script::leader);
    third.mendDisk();
    script.rest();
  }

  @Test
  void aLostNodeIsRemovedAtEveryStageOfAMoveAndOfASpacesFounding() {
    for (long delayMillis = 0; delayMillis < 200; delayMillis += 8) {
      Script script = new Script(4, 4, new TreeSum(false));
      script.await(script.space.write(new Part(10, 7)));
      script.cluster.add();
      script.world.timeline().runUntil(() -> !script.moves().isEmpty(), 10 * SECONDS);
      SimNode lost = script.cluster.node(script.moves().getFirst().holders().getLast());
      var created = script.clients.create("forming", new TreeSum(false), 5, false);
      script.runFor(delayMillis * MILLIS);

      lost.destroy();
      SimNode rebooted = script.cluster.node(delayMillis % 16 == 0 ? 5 : lost.id() % 4 + 1);
      rebooted.cutPower();
      rebooted.start();
      script.operator.remove(lost);
      script.await(created);
      script.rest();
      script.finish();
      assertThat(root(script)).isEqualTo(7);
    }
  }

  @Test
  void aNodeThatHearsOfItsDrainAndItsEndTogetherLeavesForGood() {
    Script script = new Script(5, 1, new TreeSum(false));
    SimNode idle = script.cluster.node(5);
    assertThat(replicas(idle)).isEmpty();
    Runnable mend = script.isolate(idle);
    script.runFor(2 * SECONDS);
    script.operator.drain(idle);
    script.runFor(SECONDS);
    mend.run();
    script.runFor(10 * SECONDS);

    assertThat(idle.hasLeft()).isTrue();
    assertThat(script.cluster.map().orElseThrow().member(5)).isEmpty();
  }

  @Test
  void aNodeThatHasLostItsMapSoonFindsTheOneSeedThatAnswers() {
    Script script = new Script(8, 1, new TreeSum(false));
    SimNode lost = script.cluster.node(8);
    script.cluster.nodes().subList(1, 7).forEach(SimNode::cutPower);
    for (int i = 0; i < 5; i++) {
      lost.cutPower();
      Map<String, byte[]> files = lost.disk.copy();
      assertThat(files.remove("blob-map")).isNotNull();
      lost.disk.restore(files);
      lost.start();
      script.runFor(5 * SECONDS);
      assertThat(lost.map()).isPresent();
    }
  }

  private static List<NodeStatus.Replica> replicas(SimNode node) {
    return node.status().orElseThrow().replicas();
  }

  /** Pays each bill once its account, on another partition, can cover it. */
  private record Bills() implements Program {
    record Funds(long account, long amount) {}

    record Bill(long id, long account, long amount) {}

    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(2);
      var funds = rules.table(Funds.class, keys, Funds::account);
      rules
          .rule("pay", rules.bag(Bill.class, keys, Bill::id))
          .with(funds.existing(Bill::account))
          .when((bill, slot) -> slot.get().amount >= bill.amount)
          .fire((bill, slot, _) ->
              slot.set(new Funds(bill.account, slot.get().amount - bill.amount)));
    }
  }

  @Test
  void aDepositWakesATaskThatAGuardOnARemoteBalanceHeldBackWhicheverLeaderDied() {
    Script script = new Script(3, 2, new Bills());
    for (int partition = 0; partition < 2; partition++) {
      script.await(script.space.write(new Bills.Funds(1, 5), new Bills.Bill(0, 1, 10)));
      script.finish();
      assertThat(script.readAll(Bills.Bill.class)).hasSize(1);
      SimNode leader = script.leader(script.partition(partition));
      leader.kill();

      script.await(script.space.write(new Bills.Funds(1, 12)));
      script.finish();

      assertThat(script.readAll(Bills.Funds.class)).containsExactly(new Bills.Funds(1, 2));
      leader.start();
      script.rest();
    }
  }

  private static long root(Script script) {
    var root = Match.of(Subtotal.class).where(Subtotal::vertex, TreeSum.ROOT);
    return script.await(script.space.read(root)).orElseThrow().amount();
  }

  private static void assertSavedWithin(long nanos, Script script, List<Note> notes) {
    long began = script.world.timeline().nanos();
    script.await(script.space.write(notes));
    assertThat(script.world.timeline().nanos() - began).isLessThan(nanos);
  }
}
