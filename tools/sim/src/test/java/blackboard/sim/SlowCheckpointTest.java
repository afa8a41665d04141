package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.Limits;
import blackboard.core.machine.Image;
import blackboard.core.machine.Machine;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.memory.Use;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowCheckpointTest {
  private static final int ROWS = 200;
  private static final int ROW_WORDS = 4096;
  private static final long ROOM_BYTES = 1 << 20;

  private boolean isSlow;
  private long mostReplacedBytes;

  @Test
  void aFollowerReplacesNoMoreOfACheckpointsStateThanItHasRoomFor() {
    Script script = withStalledFollowers();
    assertThat(mostReplacedBytes).isBetween(ROOM_BYTES / 2, 2 * ROOM_BYTES);

    isSlow = false;
    script.rest();
    script.cluster.checkReplicasAgree();
  }

  @Test
  void aFollowerThatComesToLeadDoesNotWaitForItsCheckpoint() {
    Script script = withStalledFollowers();
    script.leader(script.partition(0)).kill();
    script.runFor(SECONDS);
    assertThat(script.cluster.leader(script.partition(0))).isPresent();
  }

  private Script withStalledFollowers() {
    var script =
        new Script(3, 1, new TreeSum(false), Limits.forHeap(64 << 20), (_, it) -> watched(it));
    write(script, 1);
    script.runFor(3 * SECONDS);
    SimNode leader = script.leader(script.partition(0));
    for (SimNode node : script.cluster.nodes()) {
      if (!node.equals(leader)) {
        node.memory().open(Use.ENTRIES).set(node.memory().freeOldStateBytes() - ROOM_BYTES);
      }
    }

    isSlow = true;
    for (int round = 2; round < 5; round++) {
      write(script, round);
    }
    return script;
  }

  private static void write(Script script, long seed) {
    for (int key = 0; key < ROWS; key++) {
      long[] words = new long[ROW_WORDS];
      Arrays.setAll(words, i -> ((seed * ROW_WORDS + i) * 0x9E3779B97F4A7C15L) >> ((i + seed) % 8));
      script.await(script.space.write(new Note(key, words)));
    }
  }

  private Machine watched(Machine machine) {
    Image[] held = {null};
    return (Machine)
        Proxy.newProxyInstance(
            Machine.class.getClassLoader(),
            new Class<?>[] {Machine.class},
            (_, method, arguments) -> {
              Object result = method.invoke(machine, arguments);
              if (result instanceof Image image && isSlow) {
                held[0] = image;
                return new Endless(image);
              } else if (method.getName().equals("apply") && held[0] != null && isSlow) {
                mostReplacedBytes = Math.max(mostReplacedBytes, held[0].replacedBytes());
              }
              return result;
            });
  }

  /** Its checkpoint does not end while the test wants it slow. Nothing reads that back. */
  private final class Endless implements Image {
    private final Image image;

    Endless(Image image) {
      this.image = image;
    }

    @Override
    public Iterator<byte[]> pieces() {
      return Stream.generate(() -> new byte[1]).takeWhile(_ -> isSlow).iterator();
    }

    @Override
    public long sizeBytes() {
      return image.sizeBytes();
    }

    @Override
    public long replacedBytes() {
      return image.replacedBytes();
    }
  }
}
