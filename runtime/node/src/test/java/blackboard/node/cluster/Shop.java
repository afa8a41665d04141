package blackboard.node.cluster;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Space;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** A space with something for each kind of change to act on. */
record Shop(Space space, List<String> leases, List<String> parked) {
  static final Duration LONG = Duration.ofMinutes(5);

  public static final class Trade implements Program {
    record Row(long id) {}

    record Job(long id, long customer) {}

    record Done(long id) {}

    record Fault(long id) {}

    /** Its constructor takes seconds over a long line. */
    record Price(long id, String line) {
      Price {
        if (!line.matches(".*,.*,.*,.*;")) throw new IllegalArgumentException("four columns");
      }
    }

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Row.class, ids, Row::id);
      rules.table(Price.class, ids, Price::id);
      rules.bag(Job.class, ids, Job::customer).leasedInOrder();
      rules.bag(Done.class, ids, Done::id);
      rules
          .rule("fail", rules.bag(Fault.class, ids, Fault::id))
          .fire((_, _) -> {
            throw new IllegalStateException("not yet");
          });
    }
  }

  /** It has the rows 1 to 3, three parked tasks, and three jobs of which two are leased. */
  static Shop open(Blackboard cluster, String name) {
    cluster.deploy(name, Trade.class, Deployment.withPartitions(1));
    Space space = cluster.space(name, new Trade());
    LongStream.rangeClosed(1, 3)
        .forEach(id -> space.write(new Trade.Row(id), new Trade.Job(id, id), new Trade.Fault(id)));
    while (space.parked(3).tasks().size() < 3) space.await(LONG);
    return new Shop(
        space,
        space.lease(Match.of(Trade.Job.class), 2, LONG, LONG).stream().map(Leased::lease).toList(),
        space.parked(3).tasks().stream().map(task -> task.id()).toList());
  }

  /** Any change to its tuples, or to which are leased, shows here. */
  Map<String, Object> state() {
    return Map.of(
        "rows", space.scan(Match.of(Trade.Row.class)).map(Trade.Row::id).sorted().toList(),
        "jobs", space.readAll(Match.of(Trade.Job.class)),
        "lapsed", space.renew(leases, LONG),
        "done", space.readAll(Match.of(Trade.Done.class)),
        "parked", space.parked(3));
  }
}
