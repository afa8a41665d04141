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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan goes on in its own snapshot while the replicas that it began at restart. */
class LastingScansTest {
  private static final int ROWS = 300;

  /** With rows this large, checkpoints pass the scan's version. */
  private static final String LARGE_FILLER = "x".repeat(1500);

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
  private int rows = ROWS;
  private String filler = "";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanOutlastsARollingRestart(boolean inRuns) {
    List<Item> first = begin(inRuns);
    restartEachBetweenPages();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownIssueARollingRestartEndsAScanThatCheckpointsHavePassed(boolean inRuns) {
    filler = LARGE_FILLER;
    var _ = begin(inRuns);
    while (!script.cluster.nodes().stream().allMatch(LastingScansTest::hasCheckpoint)) {
      overwrite();
    }
    overwrite();
    assertThatThrownBy(this::restartEachBetweenPages).hasMessageContaining("no longer kept");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownIssueSoDoesARestartOfAllNodes(boolean inRuns) {
    filler = LARGE_FILLER;
    assertThatThrownBy(() -> aReaderThatPausesMissesTwoRestartsOfAllNodes(inRuns))
        .hasMessageContaining("no longer kept");
  }

  /** The page should be "not available" while the replicas that keep its snapshot are down. */
  @Test
  void knownIssueAScanIsCalledExpiredThoughItCanGoOnLater() {
    script = new Script(3, 2, new Items(false));
    List<SimNode> nodes = script.cluster.nodes();
    nodes.get(0).kill();
    List<Item> first = write();
    turnPage(1);
    overwrite();
    // The client goes on telling it of the pin for a while.
    script.runFor(10 * SECONDS);
    nodes.get(0).start();
    script.rest();
    overwrite();
    nodes.get(1).kill();
    nodes.get(2).kill();
    var impatient = script.space.within(Duration.ofSeconds(3));
    assertThatThrownBy(() -> script.await(impatient.page(Match.of(Item.class), ROWS, cursor)))
        .hasMessageContaining("no longer kept");
    nodes.get(1).start();
    script.runFor(5 * SECONDS);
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
    script = new Script(3, 20, new Items(false), FormatLevel.FLOOR);
    rows = 20;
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

  private static boolean hasCheckpoint(SimNode node) {
    return node.disk.copy().keySet().stream().anyMatch(name -> name.startsWith("checkpoint-1-0-"));
  }

  private void restartEachBetweenPages() {
    for (SimNode node : script.cluster.nodes()) {
      node.kill();
      overwrite();
      node.start();
      script.rest();
      overwrite();
      turnPage(1);
    }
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
        LongStream.range(3L * round, 3L * round + rows)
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
