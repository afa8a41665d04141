package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Events;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A watch gets the rows that a run's tasks have changed as that run has left them. */
class WatchesInRunsTest {
  private static final int ROWS = 6;

  record Gauge(long partition, long row, long left, boolean isOdd) {}

  /** Goes to and fro between the partitions, and sets the gauges of each that it comes to. */
  record Hop(long partition, long left, long last) {}

  record Hops() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var keys = rules.ranged(2);
      var gauges = rules.table(Gauge.class, keys, Gauge::partition, Gauge::row);
      var hops = rules.bag(Hop.class, keys, Hop::partition);
      rules
          .rule("hop", hops)
          .with(gauges.rows())
          .fire((hop, rows, out) -> {
            for (long row = 0; row < ROWS; row++) {
              rows.put(new Gauge(hop.partition, row, hop.left, (row + hop.left / 2) % 2 == 1));
            }
            if (hop.left == hop.last) rows.remove(0);
            else out.emit(hops, new Hop(1 - hop.partition, hop.left - 1, hop.last));
          });
    }
  }

  private static final class Follower {
    private final Script script;
    private String cursor;

    Follower(Script script, Match<Gauge> match) {
      this.script = script;
      cursor = script.await(script.space.watch(match));
    }

    List<Gauge> news() {
      List<Gauge> seen = new ArrayList<>();
      Events<Gauge> events;
      do {
        events = script.await(script.space.poll(cursor, Gauge.class, Duration.ZERO));
        cursor = events.cursor();
      } while (seen.addAll(events.tuples()));
      return seen;
    }
  }

  @Test
  void theEventsOfARunAreThereAsSoonAsItHasFinished() {
    Script script = new Script(3, 2, new Hops());
    var follower = new Follower(script, Match.of(Gauge.class));
    for (long last = 0; last < 200; last += 5) {
      script.await(script.space.write(new Hop(1, last + 4, last)));
      script.finish();
      assertThat(follower.news()).containsExactlyInAnyOrderElementsOf(script.readAll(Gauge.class));
    }
  }

  record Page(long id, String text) {}

  record Fill(long id) {}

  @Test
  void aRunMayChangeMoreThanAWatchMayLag() {
    Program filling =
        rules -> {
          rules.inRuns();
          var ids = rules.hashed(Long.class);
          var pages = rules.table(Page.class, ids, Page::id);
          var fills = rules.bag(Fill.class, ids, Fill::id);
          rules
              .rule("fill", fills)
              .with(pages.slot())
              .fire((fill, page, out) -> {
                page.set(new Page(fill.id, "x".repeat(100_000)));
                if (fill.id > 1) out.emit(fills, new Fill(fill.id - 1));
              });
        };
    Script script = new Script(1, 1, filling, 2L << 30);
    String cursor = script.await(script.space.watch(Match.of(Page.class)));
    script.await(script.space.write(new Fill(600)));
    script.finish();

    var seen = new ArrayList<Long>();
    Events<Page> events;
    do {
      events = script.await(script.space.poll(cursor, Page.class, Duration.ZERO));
      cursor = events.cursor();
    } while (seen.addAll(events.tuples().stream().map(Page::id).toList()));
    assertThat(seen).hasSize(600).doesNotHaveDuplicates();
  }

  @Test
  void noFailoverLetsOutAHalfDoneRowOrLosesAFinishedOne() {
    Script script = new Script(3, 2, new Hops());
    var all = new Follower(script, Match.of(Gauge.class));
    var odd = new Follower(script, Match.of(Gauge.class).where(Gauge::isOdd, true));
    script.await(script.space.write(new Hop(1, 2000, 0)));
    for (int partition = 0; partition < 2; partition++) {
      script.runFor(100 * MILLIS);
      assertThat(all.news()).isEmpty();
      SimNode leader = script.leader(script.partition(partition));
      leader.kill();
      leader.start();
      assertThat(odd.news()).isEmpty();
    }
    var late = new Follower(script, Match.of(Gauge.class));
    script.finish();

    List<Gauge> rows = script.readAll(Gauge.class);
    assertThat(rows).hasSize(2 * ROWS - 1);
    assertThat(all.news()).containsExactlyInAnyOrderElementsOf(rows);
    assertThat(late.news()).containsExactlyInAnyOrderElementsOf(rows);
    assertThat(odd.news())
        .containsExactlyInAnyOrderElementsOf(rows.stream().filter(Gauge::isOdd).toList());
  }

  @Test
  void eachValueThatAClientWritesIsAnEvent() {
    Script script = new Script(3, 2, new Hops());
    var follower = new Follower(script, Match.of(Gauge.class));
    List<Gauge> values = LongStream.range(0, 5).mapToObj(it -> new Gauge(1, 0, it, false)).toList();
    script.await(script.space.write(values));
    script.finish();
    assertThat(follower.news()).isEqualTo(values);
  }

  /** Expected to fail: only partition 0 can say that the run has not ended. */
  @Test
  void knownIssueAnEmptyPollDuringARunNeedsPartitionZero() {

    assertThat(pollsWithoutPartitionZero()).isFalse();
  }

  /** Whether a watch of partition 1 alone, which keeps its majority, can be read to its end. */
  private static boolean pollsWithoutPartitionZero() {
    Script script = new Script(6, 2, new Hops());
    var follower = new Follower(script, Match.of(Gauge.class).at(1L));
    script.await(script.space.write(new Hop(1, 2000, 0)));
    script.runFor(100 * MILLIS);
    var _ = follower.news();
    var spared = script.placement(script.partition(1)).holders();
    var lost = new ArrayList<>(script.placement(script.partition(0)).holders());
    lost.removeAll(spared);
    assertThat(lost).hasSizeGreaterThan(1);
    script.cluster.nodes().stream().filter(it -> lost.contains(it.id())).forEach(SimNode::kill);
    try {
      var _ = follower.news();
      return true;
    } catch (SimulationFailure e) {
      assertThat(e).hasMessageContaining("has not heard whether its run has ended");
      return false;
    }
  }
}
