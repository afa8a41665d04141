package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that have gone leave the disk, and never keep a node from starting. */
class ShrunkenStatesTest {
  private static final long HEAP_BYTES = 8 << 20;

  record Row(long id, byte[] text) {}

  record Clear(long id) {}

  private static final Program ROWS =
      rules -> {
        var ids = rules.hashed(Long.class);
        var rows = rules.table(Row.class, ids, Row::id);
        rules
            .rule("clear", rules.bag(Clear.class, ids, Clear::id))
            .with(rows.slot())
            .fire((_, slot, _) -> slot.remove());
      };

  /** Spaces fill and are emptied in turn, wholly or in part, while the first stays small. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aNodeStartsWithinItsAccountWhateverItsSpacesOnceHeld(int seed) {
    var random = new Random(seed);
    Script script = Script.ofSeed(seed, ROWS, HEAP_BYTES);
    int rowBytes = 5_000 + random.nextInt(15_000);
    List<AsyncSpace> spaces = new ArrayList<>();
    List<Long> counts = new ArrayList<>();
    long keptBytes = 0;
    for (int i = 0; i < 4; i++) {
      AsyncSpace space = create(script, "s" + i, 1 + random.nextInt(6));
      int rows = (int) ((HEAP_BYTES * 45 / 100 - keptBytes) / rowBytes);
      int kept = i == 3 ? rows : random.nextInt(rows / 4);
      fill(script, space, rows, rowBytes);
      clear(script, space, kept, rows);
      keptBytes += (long) kept * rowBytes;
      spaces.add(space);
      counts.add((long) kept);
    }
    script.runFor(5 * SECONDS);
    for (SimNode node : script.cluster.nodes()) {
      assertThat(checkpointBytes(node)).isLessThan(2 * keptBytes);
    }

    restartAll(script);
    for (int i = 0; i < spaces.size(); i++) {
      assertThat(script.await(spaces.get(i).count(Match.of(Row.class)))).isEqualTo(counts.get(i));
    }
  }

  /** The node misses the removals, so that its checkpoints are as stale as 0.7.0 left them. */
  @ParameterizedTest
  @ValueSource(ints = {8, 200, 20_000})
  void checkpointsThatDoNotFitTogetherAreLoadedInTurn(int rowBytes) {
    Script script = Script.ofSeed(1, ROWS, 4 * HEAP_BYTES);
    AsyncSpace space = create(script, "emptied", 8);
    int rows = (int) (HEAP_BYTES / 2 / (rowBytes + 40));
    fill(script, space, rows, rowBytes);
    SimNode node = script.cluster.node(3);
    node.kill();
    clear(script, space, 10, rows);

    node.setHeapBytes(HEAP_BYTES / 3);
    node.start();
    assertStaysWithinAccount(script, List.of(node));
    script.cluster.node(1).kill();
    assertThat(script.await(space.count(Match.of(Row.class)))).isEqualTo(10);
  }

  private static void restartAll(Script script) {
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    assertStaysWithinAccount(script, script.cluster.nodes());
  }

  private static void assertStaysWithinAccount(Script script, List<SimNode> nodes) {
    boolean overflows =
        script
            .world
            .timeline()
            .runUntil(
                () ->
                    nodes.stream()
                        .map(SimNode::memory)
                        .anyMatch(it -> it.heldBytes(Use.TUPLES) > it.limitBytes()),
                15 * SECONDS);
    assertThat(overflows).isFalse();
    script.rest();
  }

  private static AsyncSpace create(Script script, String name, int partitions) {
    var _ = script.await(script.clients.create(name, ROWS, partitions, false));
    return script.await(script.clients.operator().space(name)).within(Duration.ofSeconds(50));
  }

  /** Writes the first space's one row until checkpoints hold nearly all of these. */
  private static void fill(Script script, AsyncSpace space, int rows, int rowBytes) {
    int step = Math.max(1, 30_000 / (rowBytes + 40));
    for (int first = 0; first < rows; first += step) {
      script.await(
          space.write(
              LongStream.range(first, Math.min(rows, first + step))
                  .mapToObj(id -> new Row(id, new byte[rowBytes]))
                  .toList()));
    }
    for (int i = 0; i < 200; i++) {
      script.await(script.space.write(new Row(0, new byte[20_000 + i % 2])));
      script.runFor(SECONDS / 50);
    }
  }

  private static void clear(Script script, AsyncSpace space, int from, int to) {
    for (int first = from; first < to; first += 500) {
      script.await(
          space.write(
              LongStream.range(first, Math.min(to, first + 500)).mapToObj(Clear::new).toList()));
      assertThat(script.await(space.await(Duration.ofSeconds(50))).finished()).isTrue();
    }
  }

  private static long checkpointBytes(SimNode node) {
    return node.disk.copy().entrySet().stream()
        .filter(file -> file.getKey().startsWith("checkpoint-"))
        .map(Map.Entry::getValue)
        .mapToLong(bytes -> bytes.length)
        .sum();
  }
}
