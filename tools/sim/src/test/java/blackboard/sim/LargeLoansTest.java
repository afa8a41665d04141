package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A burst of tasks needs every row of a nearly full space. A node fails the test if its grants take
 * it past its budget.
 */
class LargeLoansTest {
  private static final int ROWS = 800;

  record Entry(long id, byte[] text) {}

  record Purge(long source, long id) {}

  record Gone(long source, long id) {}

  record Purges(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var entries = rules.table(Entry.class, ids, Entry::id);
      var gone = rules.bag(Gone.class, ids, Gone::source);
      rules
          .rule("purge", rules.bag(Purge.class, ids, Purge::source))
          .with(entries.slot(Purge::id))
          .fire((purge, entry, out) -> {
            entry.remove();
            out.emit(gone, new Gone(purge.source, purge.id));
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"3,1,false", "3,800,false", "6,7,false", "6,800,false", "6,1,true", "6,800,true"})
  void theRowsAreLentAFewAtATimeAndTasksKeepTheirOrder(
      int partitions, int sources, boolean inRuns) {
    var script = new Script(3, partitions, new Purges(inRuns), 8 << 20);
    for (long id = 0; id < ROWS; id++) {
      script.await(script.space.write(new Entry(id, new byte[5000])));
    }
    script.await(
        script.space.write(
            LongStream.range(0, ROWS).mapToObj(id -> new Purge(-(id % sources), id)).toList()));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Entry.class)))).isZero();
    assertThat(script.readAll(Gone.class))
        .hasSize(ROWS)
        .filteredOn(it -> it.source == 0)
        .map(Gone::id)
        .isSorted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soAreRowsThatManyTasksName(boolean inTurn) {
    var script = new Script(3, 3, new Purges(false), 8 << 20);
    int rows = 200;
    for (long id = 0; id < rows; id++) {
      script.await(script.space.write(new Entry(id, new byte[20_000])));
    }
    script.await(
        script.space.write(
            LongStream.range(0, 5L * rows)
                .mapToObj(i -> new Purge(0, inTurn ? i % rows : i / 5))
                .toList()));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Entry.class)))).isZero();
    assertThat(script.await(script.space.count(Match.of(Gone.class)))).isEqualTo(5L * rows);
  }

  @ParameterizedTest
  @CsvSource({"24,400,40000", "48,80,200000"})
  void soAreRowsThatEachGetARoundOfTheirOwn(int partitions, int rows, int bytes) {
    var script = new Script(3, partitions, new Purges(false), 32 << 20);
    for (long id = 0; id < rows; id++) {
      script.await(script.space.write(new Entry(id, new byte[bytes])));
    }
    script.await(
        script.space.write(LongStream.range(0, rows).mapToObj(id -> new Purge(-id, id)).toList()));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Entry.class)))).isZero();
  }

  /**
   * A round's size follows what the rule's last rounds were lent, which here was nothing. The
   * rounds try for their keys, queue for them as one lane, or have one task each.
   */
  @ParameterizedTest
  @CsvSource({"6,800,800,5000", "6,800,1,5000", "48,40,40,100000"})
  void soAreRowsThatAreFarLargerThanTheLastOnes(int partitions, int rows, int sources, int bytes) {
    var script = new Script(3, partitions, new Purges(false), 8 << 20);
    List<Purge> purges =
        LongStream.range(0, rows).mapToObj(id -> new Purge(-(id % sources), id)).toList();
    for (int i = 0; i < 10; i++) {
      script.await(script.space.write(purges.subList(0, Math.min(rows, ROWS / 4))));
      script.finish();
    }
    for (long id = 0; id < rows; id++) {
      script.await(script.space.write(new Entry(id, new byte[bytes])));
    }
    script.await(script.space.write(purges));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Entry.class)))).isZero();
  }

  @Test
  void aTaskWhoseRowsNeverFitIsParkedAndItsLikeFiresOnceThereIsRoom() {
    Program program =
        rules -> {
          var ids = rules.ranged(2);
          var entries = rules.bag(Entry.class, ids, Entry::id);
          rules
              .rule("look", rules.bag(Purge.class, ids, Purge::source))
              .with(entries.all(Purge::id))
              .fire((_, all, _) -> all.forEach(_ -> {}));
        };
    var script = new Script(3, 2, program, 8 << 20);
    for (int i = 0; i < ROWS; i++) {
      script.await(script.space.write(new Entry(1, new byte[5000])));
    }
    script.await(script.space.write(new Purge(0, 1)));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Purge.class)))).isOne();
    assertThat(script.await(script.space.parked(1)).toString()).contains("half its room");

    for (int left = ROWS; left > ROWS / 4; ) {
      left -= script.await(script.space.take(Match.of(Entry.class), 10, Duration.ZERO)).size();
    }
    script.await(script.space.write(new Purge(0, 1)));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Purge.class)))).isOne();
  }

  @Test
  void roundsForLostPartitionsLeaveTheRoomToOthers() {
    int partitions = 40;
    int keysEach = 100;
    Program program =
        rules -> {
          var ids = rules.ranged((long) partitions * keysEach);
          var entries = rules.table(Entry.class, ids, Entry::id);
          rules
              .rule("purge", rules.bag(Purge.class, ids, Purge::source))
              .with(entries.slot(Purge::id))
              .fire((_, entry, _) -> entry.remove());
        };
    var script = new Script(4, partitions, program, 8 << 20);
    List<Integer> down = script.placement(script.partition(0)).replicas().subList(0, 2);
    Map<Boolean, List<Integer>> isLost =
        IntStream.range(0, partitions)
            .boxed()
            .collect(
                partitioningBy(
                    it -> script.placement(script.partition(it)).replicas().containsAll(down)));
    List<Integer> living = isLost.get(false);
    var entry = new Entry(living.getLast() * (long) keysEach, new byte[0]);
    script.await(script.space.write(entry));
    down.forEach(id -> script.cluster.node(id).kill());
    var stuck = new ArrayList<Purge>();
    for (long home : living) {
      for (long lost : isLost.get(true)) {
        stuck.add(new Purge(home * keysEach + 1 + lost, lost * keysEach));
      }
    }
    script.await(script.space.write(stuck));
    script.runFor(SECONDS);
    long key = living.getFirst() * (long) keysEach;
    script.await(script.space.write(new Purge(key, entry.id)));
    script.runFor(5 * SECONDS);
    assertThat(script.await(script.space.read(Match.of(Entry.class).at(entry.id)))).isEmpty();

    down.forEach(id -> script.cluster.node(id).start());
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Purge.class)))).isZero();
  }

  @Test
  void aLargeRowThatAllTasksReadDoesNotPartThem() {
    assertThat(nanosBesideRowOf(300_000)).isLessThan(5 * nanosBesideRowOf(100));
  }

  private static long nanosBesideRowOf(int bytes) {
    Program program =
        rules -> {
          var ids = rules.hashed(Long.class);
          var entries = rules.table(Entry.class, ids, Entry::id);
          rules
              .rule("mark", rules.bag(Purge.class, ids, Purge::source))
              .with(entries.existing(_ -> 0L))
              .with(entries.slot(Purge::id))
              .fire((purge, _, own, _) -> own.set(new Entry(purge.id, new byte[1])));
        };
    var script = new Script(3, 6, program, 64 << 20);
    script.await(script.space.write(new Entry(0, new byte[bytes])));
    long startNanos = script.world.timeline().nanos();
    script.await(
        script.space.write(LongStream.range(1, 3000).mapToObj(id -> new Purge(-id, id)).toList()));
    script.finish();
    return script.world.timeline().nanos() - startNanos;
  }

  @Test
  void soAreTheTuplesThatTasksTakeFromOneKey() {
    Program program =
        rules -> {
          var ids = rules.ranged(2);
          var entries = rules.bag(Entry.class, ids, Entry::id);
          rules
              .rule("purge", rules.bag(Purge.class, ids, Purge::source))
              .with(entries.take(Purge::id))
              .fire((_, _, _) -> {});
        };
    var script = new Script(3, 2, program, 8 << 20);
    for (int i = 0; i < ROWS; i++) {
      script.await(script.space.write(new Entry(1, new byte[5000])));
    }
    script.await(script.space.write(Collections.nCopies(ROWS, new Purge(0, 1))));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Entry.class)))).isZero();
  }
}
