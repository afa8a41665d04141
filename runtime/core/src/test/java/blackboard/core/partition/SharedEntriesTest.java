package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How many entries the batches of a long stage become. */
class SharedEntriesTest {
  private static final long MILLIS = 1_000_000;
  private static final int HOPS = 2000;

  record Token(long left) {}

  private static final Program COUNTDOWN =
      rules -> {
        rules.inRuns();
        var tokens = rules.bag(Token.class, rules.hashed(Long.class), Token::left);
        rules
            .rule("count down", tokens)
            .fire((token, out) -> {
              if (token.left() > 0) {
                out.emit(tokens, new Token(token.left() - 1));
              }
            });
      };

  private final Alone alone = new Alone(COUNTDOWN);
  private final Partition partition = new Partition(new Group(1, 0), Alone.SPEC, alone);
  private int calls;
  private int committed;

  @Test
  void batchesShareEntriesOnceRunsAreLongAndNoEntryWaitsForLong() {
    alone.tickNanos = MILLIS / 2;
    partition.lead(alone);
    run();
    run();
    int before = alone.entries.size();
    long startNanos = alone.nanos();
    int steps = run();
    int entries = alone.entries.size() - before;
    assertThat(entries).isLessThan(steps / 2);
    assertThat((alone.nanos() - startNanos) / entries).isLessThan(64 * MILLIS);
    assertThat(partition.load().backlog()).isZero();
  }

  @Test
  void aWriteEndsTheEntryThatIsOpen() {
    alone.tickNanos = MILLIS / 2;
    partition.lead(alone);
    run();
    run();
    write();
    int entries;
    do {
      commit();
      entries = alone.entries.size();
      partition.step();
    } while (alone.entries.size() > entries);

    int answers = alone.answers.size();
    write();
    partition.step();
    assertThat(alone.entries).hasSize(entries + 1);
    assertThat(alone.answers).hasSize(answers + 1);
  }

  private void write() {
    var token = new Tuple(0, alone.schema.types().getFirst().codec().encode(new Token(HOPS)));
    var write = new Request.Write(new RequestId(new Key(1, 1), calls++, 0, 0), List.of(token));
    partition.call(alone.answers::add, Codec.of(Request.class).encode(write));
  }

  private void commit() {
    for (; committed < alone.entries.size(); committed++) {
      partition.committed();
    }
  }

  /** Returns the number of batches. */
  private int run() {
    write();
    int steps = 0;
    long waitMillis;
    do {
      steps++;
      waitMillis = partition.step();
      waitMillis = committed < alone.entries.size() ? 0 : waitMillis;
      commit();
    } while (waitMillis == 0);
    return steps;
  }
}
