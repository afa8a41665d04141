package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Backup;
import blackboard.client.Match;
import blackboard.client.Page;
import blackboard.wire.FormatLevel;
import blackboard.wire.memory.Use;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan goes on in its own snapshot while the replicas that it began at restart. */
class LastingScansTest {
  /** So few that no checkpoint passes the scan's version, which would end it. */
  private static final int ROWS = 20;

  record Item(long id, int round, String filler) {}

  record Items(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      rules.table(Item.class, rules.hashed(Long.class), Item::id);
    }
  }

  private final List<Item> seen = new ArrayList<>();
  private Script script;
  private Optional<String> cursor = Optional.empty();
  private int round;
  private String filler = "";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanOutlastsARollingRestart(boolean inRuns) {
    List<Item> first = begin(inRuns);
    for (SimNode node : script.cluster.nodes()) {
      node.kill();
      overwrite();
      node.start();
      script.rest();
      overwrite();
      turnPage(1);
    }
    assertScanGives(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderThatPausesMissesTwoRestartsOfAllNodes(boolean inRuns) {
    List<Item> first = begin(inRuns);
    for (int i = 0; i < 2; i++) {
      overwrite();
      script.cluster.nodes().forEach(SimNode::cutPower);
      script.cluster.nodes().forEach(SimNode::start);
      script.rest();
    }
    overwrite();
    assertScanGives(first);
  }

  @Test
  void anAbandonedScanStillExpiresAndFreesItsMemory() {
    var _ = begin(false);
    overwrite();
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    overwrite();
    assertThat(script.cluster.nodes()).allMatch(node -> node.memory().heldBytes(Use.PINS) > 0);
    script.runFor(75 * SECONDS);
    assertThat(script.cluster.nodes()).allMatch(node -> node.memory().heldBytes(Use.PINS) == 0);
    script.cluster.nodes().getFirst().kill();
    assertThatThrownBy(() -> turnPage(ROWS)).hasMessageContaining("no longer kept");
  }

  /** At level 5 no pin outlives its process. */
  @Test
  void aBackupThatLosesItsSnapshotBeginsAgain() {
    script = new Script(3, 20, new Items(false), FormatLevel.V5);
    filler = "x".repeat(200_000);
    var _ = write();
    filler = "";
    List<ByteArrayOutputStream> files = new ArrayList<>();
    var command = new SimClients("backup", script.world, script.cluster);
    var backup =
        Backup.saveAnewIfLost(
            command.operator(),
            "test",
            () -> {
              files.add(new ByteArrayOutputStream());
              return files.getLast();
            });
    script
        .world
        .timeline()
        .runUntil(() -> files.stream().anyMatch(it -> it.size() > 0), 9 * SECONDS);
    command.process.pause();
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    overwrite();
    command.process.resume();
    assertThat(script.await(backup).tuples())
        .isEqualTo(script.await(script.space.count(Match.of(Item.class))));
    assertThat(files).hasSize(2);
  }

  private List<Item> begin(boolean inRuns) {
    script = new Script(3, 2, new Items(inRuns));
    List<Item> first = write();
    turnPage(1);
    return first;
  }

  /** Other readers make newer versions, which push out all that are not pinned. */
  private void overwrite() {
    for (int i = 0; i < 6; i++) {
      var _ = write();
      script.await(script.space.remove(Match.of(Item.class).at((long) round), 0));
      script.await(script.space.count(Match.of(Item.class)));
      script.runFor(600 * MILLIS);
    }
  }

  /** Each round replaces most rows and adds some. */
  private List<Item> write() {
    List<Item> items =
        LongStream.range(3L * round, 3L * round + ROWS)
            .mapToObj(id -> new Item(id, round, filler))
            .toList();
    round++;
    script.await(script.space.write(items));
    return items;
  }

  private void turnPage(int size) {
    Page<Item> page = script.await(script.space.page(Match.of(Item.class), size, cursor));
    seen.addAll(page.tuples());
    cursor = page.next();
  }

  private void assertScanGives(List<Item> expected) {
    while (cursor.isPresent()) {
      turnPage(100);
    }
    assertThat(seen).containsExactlyInAnyOrderElementsOf(expected);
  }
}
