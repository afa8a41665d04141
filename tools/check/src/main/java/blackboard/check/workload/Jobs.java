package blackboard.check.workload;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.check.Promise.ONCE;
import static blackboard.check.workload.JobsProgram.SHELVES;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.History.Item;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.check.workload.JobsProgram.Done;
import blackboard.check.workload.JobsProgram.Job;
import blackboard.check.workload.JobsProgram.Order;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Clients race to take and lease jobs, with and without their key, while a watch follows them. Each
 * job must be taken at most once, and watched exactly once.
 */
public final class Jobs implements Workload {
  private static final int LONGEST_LEASE_MILLIS = 600;

  private record Identity(String kind, long id) {}

  private final int mostJobsPerWrite;
  private final Set<Long> watched = new TreeSet<>();
  private String cursor = "";
  private long jobCount;

  public Jobs(int mostJobsPerWrite) {
    this.mostJobsPerWrite = mostJobsPerWrite;
  }

  @Override
  public List<Program> revisions() {
    return List.of(new JobsProgram());
  }

  @Override
  public CompletableFuture<?> prepare(Session session) {
    return session.insist(space -> space.watch(Match.of(Job.class))).thenAccept(it -> cursor = it);
  }

  @Override
  public List<Actor> actors() {
    return List.of(
        this::order,
        this::order,
        session -> session.take(Match.of(Job.class), Job.class::isInstance, anyWait(session)),
        this::takeFromAShelf,
        this::work,
        this::work,
        session ->
            session.random.nextBoolean() ? session.readAll(Job.class) : session.readAll(Done.class),
        session -> follow(session, anyWait(session)));
  }

  private static Duration anyWait(Session session) {
    return Duration.ofMillis(session.random.nextBoolean() ? 0 : session.random.nextLong(400));
  }

  private CompletableFuture<?> order(Session session) {
    List<Record> orders = new ArrayList<>();
    for (int i = session.random.nextInt(mostJobsPerWrite); i >= 0; i--) {
      long id = jobCount++;
      orders.add(session.random.nextBoolean() ? new Order(id) : new Job(id % SHELVES, id));
    }
    return session.write(orders);
  }

  private CompletableFuture<?> takeFromAShelf(Session session) {
    long shelf = session.random.nextInt(SHELVES);
    return session.take(
        Match.of(Job.class).where(Job::shelf, shelf),
        tuple -> tuple instanceof Job job && job.shelf() == shelf,
        anyWait(session));
  }

  /** The work takes about as long as the lease, so that its end often races the completion. */
  private CompletableFuture<?> work(Session session) {
    long millis = session.random.nextLong(10, LONGEST_LEASE_MILLIS);
    return session
        .lease(Match.of(Job.class), Duration.ofMillis(millis), anyWait(session))
        .thenCompose(leased ->
            leased.isEmpty()
                ? completedFuture(false)
                : session
                    .sleep(session.random.nextLong(millis * 5 / 4))
                    .thenCompose(_ -> maybeRenew(session, leased.get().lease()))
                    .thenCompose(_ ->
                        session.complete(
                            leased.get(), List.of(new Done(leased.get().tuple().id())))));
  }

  /**
   * Now and then extends a lease or gives it back. Whatever comes of that, a completion follows.
   */
  private CompletableFuture<Boolean> maybeRenew(Session session, String lease) {
    Duration more = Duration.ofMillis(session.random.nextInt(2) * 200L);
    return session.random.nextInt(4) == 0
        ? session.any().renew(lease, more).handle((_, _) -> true)
        : completedFuture(false);
  }

  /** Tells whether there were any events. */
  private CompletableFuture<Boolean> follow(Session session, Duration wait) {
    return session
        .insist(space -> space.poll(cursor, Job.class, wait))
        .thenApply(events -> {
          cursor = events.cursor();
          for (Job job : events.tuples()) {
            session.verdict.check(ONCE, watched.add(job.id()), () -> job + " was watched twice");
          }
          return !events.tuples().isEmpty();
        });
  }

  @Override
  public Optional<Item> itemOf(Record tuple) {
    return switch (tuple) {
      case Order it -> Optional.of(new Item(new Identity("job", it.id()), 0, false));
      case Job it -> Optional.of(new Item(new Identity("job", it.id()), 1, true));
      case Done it -> Optional.of(new Item(new Identity("done", it.id()), 0, true));
      default -> Optional.empty();
    };
  }

  @Override
  public CompletableFuture<?> conclude(Session session, List<Record> tuples) {
    return follow(session, Duration.ZERO)
        .thenCompose(more -> {
          if (more) {
            return conclude(session, tuples).thenApply(_ -> true);
          }
          List<Job> jobs = new ArrayList<>(Workload.only(Job.class, tuples));
          session.history.takes.forEach(take -> jobs.add((Job) take.tuple()));
          for (Job job : jobs) {
            session.verdict.check(
                ATOMIC, watched.contains(job.id()), () -> "the watch missed " + job);
          }
          return completedFuture(true);
        });
  }
}
