package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.client.Page;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scan goes on in its own snapshot while the replicas that it began at restart. */
class LastingScansTest {
  private static final int ROWS = 300;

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

  /** Small rows leave the version to be replayed. Large ones make checkpoints and images. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 1500", "true, 1500"})
  void aScanOutlastsARollingRestart(boolean inRuns, int fillerBytes) {
    List<Item> first = begin(inRuns, fillerBytes);
    for (SimNode node : script.cluster.nodes()) {
      node.kill();
      overwrite(fillerBytes);
      node.start();
      script.rest();
      overwrite(fillerBytes);
      turnPage(1);
    }
    assertScanGives(first);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 1500", "true, 1500"})
  void aReaderThatPausesMissesTwoRestartsOfAllNodes(boolean inRuns, int fillerBytes) {
    List<Item> first = begin(inRuns, fillerBytes);
    for (int i = 0; i < 2; i++) {
      overwrite(fillerBytes);
      script.cluster.nodes().forEach(SimNode::cutPower);
      script.cluster.nodes().forEach(SimNode::start);
      script.rest();
    }
    overwrite(fillerBytes);
    assertScanGives(first);
  }

  @Test
  void aScanWaitsForTheReplicasThatKeepItsSnapshot() {
    script = new Script(3, 2, new Items(false));
    List<SimNode> nodes = script.cluster.nodes();
    nodes.get(0).kill();
    List<Item> first = beginScan(0);
    overwrite(0);
    // The client goes on telling it of the pin for a while.
    script.runFor(10 * SECONDS);
    nodes.get(0).start();
    script.rest();
    overwrite(0);
    nodes.get(1).kill();
    nodes.get(2).kill();
    var impatient = script.space.within(Duration.ofSeconds(3));
    assertThatThrownBy(() -> script.await(impatient.page(Match.of(Item.class), ROWS, cursor)))
        .hasMessageContaining("is not available");
    nodes.get(1).start();
    assertScanGives(first);
  }

  @Test
  void anAbandonedScanStillExpiresAndFreesItsMemory() {
    var _ = begin(false, 1500);
    overwrite(1500);
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    overwrite(1500);
    assertThat(script.cluster.nodes())
        .allMatch(node -> node.memory().heldBytes(Use.PINS) > ROWS * 1000);
    script.runFor(75 * SECONDS);
    assertThat(script.cluster.nodes()).allMatch(node -> node.memory().heldBytes(Use.PINS) == 0);
    script.cluster.nodes().getFirst().kill();
    assertThatThrownBy(() -> turnPage(ROWS)).hasMessageContaining("no longer kept");
  }

  private List<Item> begin(boolean inRuns, int fillerBytes) {
    script = new Script(3, 2, new Items(inRuns));
    return beginScan(fillerBytes);
  }

  private List<Item> beginScan(int fillerBytes) {
    List<Item> first = write(fillerBytes);
    turnPage(1);
    return first;
  }

  /** Other readers make newer versions, which push out all that are not pinned. */
  private void overwrite(int fillerBytes) {
    for (int i = 0; i < 6; i++) {
      var _ = write(fillerBytes);
      script.await(script.space.remove(Match.of(Item.class).at((long) round), 0));
      script.await(script.space.count(Match.of(Item.class)));
      script.runFor(600 * MILLIS);
    }
  }

  /** Each round replaces most rows and adds some. */
  private List<Item> write(int fillerBytes) {
    List<Item> items =
        LongStream.range(3L * round, 3L * round + ROWS)
            .mapToObj(id -> new Item(id, round, Integer.toString(round % 10).repeat(fillerBytes)))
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
