package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Completion;
import blackboard.client.Match;
import blackboard.client.streams.Appender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A call that changes several partitions is refused only if it has changed none. */
class RefusedCallsTest {
  private static final int KEYS = 24;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  record Job(long key) {}

  record Bad(long key) {}

  record Jobs() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      rules.bag(Job.class, keys, Job::key);
      rules
          .rule("fail", rules.bag(Bad.class, keys, Bad::key))
          .fire((_, _) -> {
            throw new IllegalStateException("bad");
          });
    }
  }

  enum Verb {
    WRITE,
    KEYED_WRITE,
    APPEND,
    COMPLETE,
    RELEASE,
    DISCARD_PARKED,
    RETURN_DOUBTS,
    DISCARD_DOUBTS
  }

  private final Script script = new Script(5, 6, new Jobs());

  /** Each pair of nodes that fails takes other partitions with it. */
  @ParameterizedTest
  @EnumSource
  void whicheverPartitionsAreDown(Verb verb) {
    List<SimNode> nodes = script.cluster.nodes();
    int savedInPart = 0;
    for (int i = 0; i < nodes.size(); i++) {
      var call = prepare(verb, i);
      List<Long> before = state();
      List<SimNode> down = List.of(nodes.get(i), nodes.get((i + 1 + i % 2) % nodes.size()));
      down.forEach(SimNode::kill);
      script.runFor(3 * SECONDS);
      CompletableFuture<?> outcome = call.apply(script.space.within(TIMEOUT));
      script.await(outcome.handle((_, _) -> true));
      down.forEach(SimNode::start);
      script.rest();

      if (outcome.isCompletedExceptionally() && !state().equals(before)) {
        assertThat(outcome.exceptionNow()).isInstanceOf(Unknown.class);
        savedInPart++;
      } else if (outcome.isCompletedExceptionally()) {
        assertThat(outcome.exceptionNow()).isInstanceOfAny(Refused.class, Unknown.class);
      }
    }
    // That one first asks all partitions for their program.
    if (verb != Verb.DISCARD_PARKED) assertThat(savedInPart).isPositive();
  }

  private Function<AsyncSpace, CompletableFuture<?>> prepare(Verb verb, int round) {
    List<Job> jobs = LongStream.range(0, KEYS).mapToObj(Job::new).toList();
    return switch (verb) {
      case WRITE -> space -> space.write(jobs);
      case KEYED_WRITE -> space -> space.once("write " + round).write(jobs);
      case APPEND -> {
        AsyncSpace hasty = script.space.within(TIMEOUT);
        Appender.Batch batch = script.await(Appender.open(hasty, "log " + round)).batch(0, KEYS);
        jobs.forEach(it -> batch.add(it.key(), _ -> it));
        yield _ -> batch.save();
      }
      case COMPLETE -> {
        var all = lease(jobs).stream().map(it -> new Completion(it, List.of())).toList();
        yield space -> space.complete(all);
      }
      case RELEASE -> {
        List<String> all = lease(jobs);
        yield space -> space.renew(all, Duration.ZERO);
      }
      case DISCARD_PARKED -> {
        script.await(script.space.write(LongStream.range(0, KEYS).mapToObj(Bad::new).toList()));
        script.finish();
        yield space -> space.unpark(Optional.empty(), true);
      }
      case RETURN_DOUBTS, DISCARD_DOUBTS -> {
        script.await(script.space.write(jobs));
        jobs.forEach(it ->
            script
                .await(script.space.takeFor(at(it), 1, Optional.empty(), Duration.ZERO))
                .leaveInDoubt());
        script.runFor(10 * SECONDS);
        yield space -> space.resolveInDoubt(Optional.empty(), verb == Verb.DISCARD_DOUBTS);
      }
    };
  }

  private List<String> lease(List<Job> jobs) {
    script.await(script.space.write(jobs));
    var leases = new ArrayList<String>();
    for (Job job : jobs) {
      var leased = script.await(script.space.lease(at(job), Duration.ofDays(1), Duration.ZERO));
      leases.add(leased.orElseThrow().lease());
    }
    return leases;
  }

  private static Match<Job> at(Job job) {
    return Match.of(Job.class).at(job.key());
  }

  private List<Long> state() {
    return List.of(
        (long) script.readAll(Job.class).size(),
        script.await(script.space.parked(1)).total(),
        script.await(script.space.inDoubt(1)).total(),
        script.await(script.space.explain(Match.of(Job.class), AsyncSpace.MAX_PAGE)).stream()
            .filter(it -> it.toString().contains("leased"))
            .count());
  }
}
