package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Match;
import blackboard.client.streams.Appender;
import blackboard.client.streams.Drainer;
import blackboard.wire.FormatLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the connectors stand on: appending a source, and draining a bag. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class StreamsTest {
  private static final long HALF_AN_HOUR = 1800 * SECONDS;

  record Entry(long key, long position) {}

  /** A shift moves only a few entries, or a deploy would notice it on its made-up tuples. */
  record Ledger(long shift, boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      rules.bag(
          Entry.class,
          rules.ranged(2),
          entry ->
              (entry.key()
                      + (entry.position() / 4 == 1 && entry.position() % 2 == entry.key()
                          ? shift
                          : 0))
                  % 2);
    }
  }

  private static List<Entry> entries(long from, long end) {
    return LongStream.range(from, end).mapToObj(it -> new Entry(it % 2, it)).toList();
  }

  private static CompletableFuture<Void> append(
      Appender appender, long from, long end, List<Entry> entries) {
    Appender.Batch batch = appender.batch(from, end);
    entries.forEach(it -> batch.add(it.position(), _ -> it));
    return batch.save();
  }

  /** Leaves the space as a crash does that let the first ten records reach only key 0. */
  private static Appender appendHalf(Script script) {
    Appender first = script.await(Appender.open(script.space, "log"));
    script.await(append(first, 0, 0, entries(0, 10).stream().filter(it -> it.key() == 0).toList()));
    return first;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsApplyOnceAndInOrderHoweverLateTheyAreRepeated(boolean inRuns) {
    Script script = new Script(3, 2, new Ledger(0, inRuns));
    Appender sleeper = appendHalf(script);
    script.leader(script.partition(0)).kill();
    script.runFor(HALF_AN_HOUR);

    Appender successor = script.await(Appender.open(script.space, "log"));
    script.await(append(successor, 0, 4, entries(0, 4)));
    script.await(append(successor, 4, 20, entries(4, 20)));
    script.await(append(sleeper, 0, 10, entries(0, 10)));

    assertThat(script.readAll(Entry.class))
        .isEqualTo(entries(0, 20).stream().sorted(Comparator.comparingLong(Entry::key)).toList());
    assertThat(script.await(Appender.open(script.space, "log")).savedBelow()).isEqualTo(20);
    assertThat(script.await(Appender.open(script.space, "other")).savedBelow()).isZero();
  }

  record Tipped() implements Program {
    record Entry(long key, long position, long tip) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Tipped.Entry.class, rules.ranged(2), it -> it.key() % 2);
    }
  }

  @Test
  void anOpenBatchKeepsItsNewerFieldsThroughARollback() {
    Script script = new Script(3, 1, new Ledger(0, false));
    AsyncSpace tipped = script.deploy(new Tipped());
    List<Record> open = List.of(new Tipped.Entry(0, 0, 0), new Tipped.Entry(0, 1, 5));
    script.await(tipped.write(open));
    assertThat(script.await(new Drainer(tipped, "Entry", "sink", 9, 1000).after(0, 0)).tuples())
        .isEqualTo(open);
    AsyncSpace back = script.deploy(new Ledger(0, false));
    script.await(back.write(entries(2, 4)));

    var successor = new Drainer(back, "Entry", "sink", 9, 1000);
    assertThat(script.await(successor.after(0, 0)).tuples()).isEqualTo(open);
    assertThat(script.await(successor.after(0, 1)).tuples()).isEqualTo(entries(2, 4));
  }

  @Test
  void aRecordThatWasLeftOutStaysOutAfterADeploy() {
    Script script = new Script(3, 2, new Ledger(0, false));
    Appender.Batch batch = script.await(Appender.open(script.space, "log")).batch(0, 0);
    batch.leaveOut(0);
    batch.add(2, _ -> new Entry(0, 2));
    script.await(batch.save());
    var got =
        new ArrayList<>(script.await(script.space.take(Match.of(Entry.class), 9, Duration.ZERO)));
    AsyncSpace moved = script.deploy(new Ledger(1, false));

    script.await(append(script.await(Appender.open(moved, "log")), 0, 4, entries(0, 4)));
    got.addAll(script.readAll(Entry.class));
    assertThat(got).containsExactlyInAnyOrderElementsOf(entries(1, 4));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void aDeployThatMovesKeysInTheMiddleOfABatchLosesAndDoublesNothing(int level) {
    Script script = new Script(3, 2, new Ledger(0, false), new FormatLevel(level));
    Appender old = appendHalf(script);
    var got =
        new ArrayList<>(script.await(script.space.take(Match.of(Entry.class), 9, Duration.ZERO)));
    AsyncSpace moved = script.deploy(new Ledger(1, false));

    script.await(append(script.await(Appender.open(moved, "log")), 0, 12, entries(0, 12)));
    assertThat(Depot.failureOf(script, append(old, 0, 10, entries(0, 10))).reason())
        .isEqualTo(Reason.BUSY);

    got.addAll(script.readAll(Entry.class));
    assertThat(got).containsExactlyInAnyOrderElementsOf(entries(0, 12));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchStaysTheSameUntilItsNumberIsDone(boolean inRuns) {
    Script script = new Script(3, 1, new Ledger(0, inRuns));
    script.await(script.space.write(entries(0, 6)));
    script.finish();
    var drainer = new Drainer(script.space, "Entry", "sink", 2, 1000);
    List<Record> first = script.await(drainer.after(0, 0)).tuples();
    assertThat(first).containsExactly(new Entry(0, 0), new Entry(0, 2));
    script.leader(script.partition(0)).kill();
    script.runFor(HALF_AN_HOUR);

    var successor = new Drainer(script.space, "Entry", "sink", 3, 1000);
    assertThat(script.await(successor.after(0, 0)).tuples()).isEqualTo(first);
    Drainer.Batch second = script.await(successor.after(0, 1));
    assertThat(second.tuples())
        .as("the next key's turn")
        .containsExactly(new Entry(1, 1), new Entry(1, 3), new Entry(1, 5));
    assertThat(script.await(drainer.after(0, 0))).isEqualTo(second);
    assertThat(script.await(drainer.after(0, 1))).isEqualTo(second);

    assertThat(script.await(successor.finish(0, 2)).tuples()).isEmpty();
    assertThat(script.await(drainer.after(0, 1)).tuples()).isEmpty();
    assertThat(script.await(script.space.take(Match.of(Entry.class), 9, Duration.ZERO)))
        .containsExactly(new Entry(0, 4));
  }
}
