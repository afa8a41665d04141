package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.BlackboardException;
import blackboard.client.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A program for scripts about takes and leases, with the steps that they share. */
record Depot(boolean inRuns) implements Program {
  record Job(long queue, long number) {}

  record Done(long number) {}

  /** Becomes a job. */
  record Request(long id, long queue) {}

  /** Is added to the total at another key. */
  record Payment(long id, long account, long cents) {}

  record Total(long account, long cents) {}

  record Rate(long id, long cents) {}

  record Chore(long id) {}

  static final Match<Job> JOBS = Match.of(Job.class).at(1L);

  @Override
  public void define(Rules rules) {
    if (inRuns) {
      rules.inRuns();
    }
    var keys = rules.hashed(Long.class);
    var jobs = rules.bag(Job.class, keys, Job::queue);
    var totals =
        rules
            .bag(Total.class, keys, Total::account)
            .merge((a, b) -> new Total(a.account(), a.cents() + b.cents()));
    rules.bag(Done.class, keys, Done::number);
    rules.table(Rate.class, keys, Rate::id);
    rules
        .rule("queue", rules.bag(Request.class, keys, Request::id))
        .fire((request, out) -> out.emit(jobs, new Job(request.queue(), request.id())));
    rules
        .rule("pay", rules.bag(Payment.class, keys, Payment::id))
        .fire((payment, out) -> out.emit(totals, new Total(payment.account(), payment.cents())));
    rules.rule("chore", rules.bag(Chore.class, keys, Chore::id)).fire((_, _) -> {});
  }

  /** A paused rule that holds a trigger keeps its run from ending. */
  static void beginLongRun(Script script, Record... with) {
    script.await(script.clients.pause(script.spec, "chore", true));
    script.runFor(SECONDS);
    var tuples = new ArrayList<Record>(List.of(with));
    tuples.add(new Chore(1));
    script.await(script.space.write(tuples));
    script.runFor(SECONDS);
  }

  static void endLongRun(Script script) {
    script.await(script.clients.pause(script.spec, "chore", false));
    script.finish();
  }

  static void keepBusy(Script script, int minutes) {
    for (int second = 0; second < 60 * minutes; second++) {
      script.await(script.space.write(new Rate(-1, second)));
      script.runFor(SECONDS);
    }
  }

  static BlackboardException failureOf(Script script, CompletableFuture<?> call) {
    script.await(call.handle((_, _) -> true));
    return (BlackboardException) call.exceptionNow();
  }
}
