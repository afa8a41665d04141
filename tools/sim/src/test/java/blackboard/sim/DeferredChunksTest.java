package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.core.progress.Signal;
import blackboard.wire.Group;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chunks for a later stage or tier travel beside the reports, and its opening names them. */
class DeferredChunksTest {
  private static final int PARTITIONS = 8;
  private static final int KEYS = 64;
  private static final int VOTERS = 40;
  private static final long DESK = KEYS - 1;

  record Poll(long key, int votesEach) {}

  record Vote(long voter) {}

  record Ballot(long desk, long voter) {}

  record Result(long desk, int ballots) {}

  /** The desk is in the last partition, and counts in the next stage or the next tier. */
  record Election(boolean tiered) implements Program {
    @Override
    public void define(Rules rules) {
      if (!tiered) {
        rules.inRuns();
      }
      var keys = tiered ? rules.inTiers(3, 1).across(KEYS) : rules.ranged(KEYS);
      var ballots = rules.bag(Ballot.class, keys, Ballot::desk);
      var results = rules.bag(Result.class, keys, Result::desk);
      var votes = rules.bag(Vote.class, keys, Vote::voter);
      rules
          .rule("poll", rules.bag(Poll.class, keys, Poll::key))
          .fire((poll, out) -> {
            for (int i = 0; i < VOTERS * poll.votesEach; i++) {
              out.emit(votes, new Vote(i % VOTERS));
            }
          });
      rules
          .rule("vote", votes)
          .fire((vote, out) -> out.emit(ballots, new Ballot(DESK, vote.voter)));
      rules
          .rule("count", ballots)
          .stage(_ -> tiered ? 0 : 1)
          .with(ballots.gather())
          .fire((_, all, out) -> out.emit(results, new Result(DESK, all.size())));
    }
  }

  /** The chunks of partition 1 are lost while this is set. */
  private boolean losing;

  private boolean opensWithNothingOwed;

  private Script script(boolean tiered) {
    BiFunction<World, Machine, Machine> tamper =
        (_, machine) ->
            PlantedBugsTest.replace(
                Machine.class,
                machine,
                "receive",
                post -> receive(machine, (Group) post[0], (byte[]) post[1]));
    var script = new Script(5, PARTITIONS, new Election(tiered), Limits.forHeap(1L << 30), tamper);
    script.finish();
    return script;
  }

  private void receive(Machine machine, Group from, byte[] body) {
    Message.Mail mail = Outgoing.MAIL.decode(body);
    if (opensWithNothingOwed && mail.message() instanceof Message.Progress(Signal.Probe probe)) {
      var empty =
          new Signal.Probe(
              probe.question(),
              probe.again(),
              Optional.of(List.of()),
              Signal.NO_TERM,
              probe.passed());
      machine.receive(
          from,
          Outgoing.MAIL.encode(new Message.Mail(0, mail.phase(), new Message.Progress(empty))));
    } else if (!(losing && from.partition() == 1 && mail.message() instanceof Message.Data)) {
      machine.receive(from, body);
    }
  }

  private List<Result> resultsAfterLosses(boolean tiered, Consumer<Script> meanwhile) {
    Script script = script(tiered);
    losing = true;
    script.await(script.space.write(new Poll(0, 1)));
    script.runFor(500 * MILLIS);
    meanwhile.accept(script);
    script.runFor(3 * SECONDS);
    losing = false;
    script.finish();
    return script.readAll(Result.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOpeningThatOvertakesAChunkWaitsForIt(boolean tiered) {
    assertThat(resultsAfterLosses(tiered, _ -> {})).containsExactly(new Result(DESK, VOTERS));

    opensWithNothingOwed = true;
    assertThat(resultsAfterLosses(tiered, _ -> {})).doesNotContain(new Result(DESK, VOTERS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsOwedOutlivesTheCoordinatorTheSenderAndTheReceiver(boolean tiered) {
    for (int partition : List.of(0, 1, PARTITIONS - 1)) {
      Consumer<Script> failOver = script -> script.leader(script.partition(partition)).cutPower();

      assertThat(resultsAfterLosses(tiered, failOver)).containsExactly(new Result(DESK, VOTERS));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStageMayDeferMoreThanItsChannelsHold(boolean tiered) {
    int votesEach = 5000;
    Script script = script(tiered);
    script.await(script.space.write(new Poll(0, votesEach)));
    script.finish();

    assertThat(script.readAll(Result.class)).containsExactly(new Result(DESK, VOTERS * votesEach));
  }

  @Test
  void aStageCostsOneEntryWhereItRuns() {
    int stages = 40;
    var script = new Script(5, PARTITIONS, new Walk(true, stages));
    script.finish();
    long before = entries(script);
    script.await(script.space.write(new Walk.Walker(1, 0)));
    script.finish();

    // Two runs, for the write and for the await, cost each partition at most two entries each.
    assertThat(entries(script) - before).isBetween((long) stages, stages + 5L * PARTITIONS);
  }

  private static long entries(Script script) {
    return IntStream.range(0, PARTITIONS)
        .mapToObj(script::partition)
        .mapToLong(group -> script.leader(group).replica(group).orElseThrow().committedCount())
        .sum();
  }
}
