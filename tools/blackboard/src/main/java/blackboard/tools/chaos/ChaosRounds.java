package blackboard.tools.chaos;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.check.History;
import blackboard.check.Session;
import blackboard.check.Trial;
import blackboard.check.Verdict;
import blackboard.check.Workload;
import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.context.ClientSettings;
import blackboard.net.NioNetwork;
import blackboard.node.command.CommandException;
import blackboard.program.Programs;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs workloads one after another while the faults go on. Each round has a space of its own, which
 * is checked and then dropped, so that a long run needs no more memory than a short one.
 */
final class ChaosRounds implements AutoCloseable {
  /** How long each of a workload's clients rests between calls, on average. */
  static final long PAUSE_MILLIS = 40;

  private static final int CLIENT_COUNT = 3;
  private static final long PATIENCE_SECONDS = 300;

  private final CompletableFuture<Boolean> loopFailed = new CompletableFuture<>();
  private final NioNetwork loop =
      NioNetwork.start("chaos-clients", Optional.empty(), loopFailed::completeExceptionally);
  private final List<Client> clients = new ArrayList<>();
  private final SplittableRandom random;
  private final Saboteur saboteur;
  private final Consumer<String> progress;
  private int count;

  ChaosRounds(List<String> addresses, Saboteur saboteur, long seed, Consumer<String> progress) {
    this.saboteur = saboteur;
    this.progress = progress;
    random = new SplittableRandom(seed);
    for (int i = 0; i < CLIENT_COUNT; i++) {
      // The loop is their background too, so that every callback is on the one thread.
      clients.add(
          new Client(
              loop, addresses, random.split(), loop, Programs::load, ClientSettings.DEFAULT));
    }
  }

  Verdict run(String kind, Workload workload, byte[] jar, int partitions, Duration length) {
    String name = "chaos-" + ++count;
    int space = create(name, jar, partitions, workload.traced());
    List<AsyncSpace> opened = new ArrayList<>();
    for (Client client : clients) {
      opened.add(insist(() -> client.space(name, workload.revisions().getFirst())));
    }
    Session session = new Session(opened, loop, System::nanoTime, random.split());
    Trial trial = new Trial(workload, session, PAUSE_MILLIS);
    loop.execute(() -> loop.schedule(length.toMillis(), trial::stop));
    await(onLoop(trial::start), length.toSeconds(), trial::state);
    Supplier<Verdict> judge = await(onLoop(trial::finish), 0, trial::state);
    session.history.outages.addAll(saboteur.outages());
    Verdict verdict = judge.get();
    progress.accept(describe(kind, session.history, verdict));
    if (verdict.passed()) {
      var drop = new ControlRequest.DropSpace(random.nextLong(), space);
      insist(() -> clients.getFirst().control(drop));
    }
    return verdict;
  }

  private int create(String name, byte[] jar, int partitions, boolean traced) {
    byte[] layout = Programs.load(jar, null).layout().encode();
    var create =
        new ControlRequest.CreateSpace(
            random.nextLong(), name, partitions, traced, 0, jar, layout, List.of());
    return ((ControlReply.Deployed) insist(() -> clients.getFirst().control(create))).spec().id();
  }

  private String describe(String kind, History history, Verdict verdict) {
    var saved =
        history.writes.stream()
            .filter(write -> write.result() == History.Result.SAVED)
            .mapToLong(write -> write.span().ended() - write.span().began())
            .summaryStatistics();
    return "round %d (%s) %s: %,d tuples saved, the slowest in %,d ms; %,d reads; %,d takes"
        .formatted(
            count,
            kind,
            verdict.passed() ? "passed" : "FAILED",
            saved.getCount(),
            Math.max(0, saved.getMax()) / 1_000_000,
            history.reads.size(),
            history.takes.size());
  }

  private <T> CompletableFuture<T> onLoop(Supplier<? extends CompletableFuture<T>> call) {
    return completedFuture(call).thenComposeAsync(Supplier::get, loop);
  }

  private <T> T insist(Supplier<CompletableFuture<T>> call) {
    long began = System.nanoTime();
    while (true) {
      try {
        return await(call.get(), 0, () -> "calling the control group");
      } catch (CompletionException e) {
        if (!Session.isPassing(e) || System.nanoTime() - began > PATIENCE_SECONDS * 1_000_000_000) {
          throw e;
        }
      }
    }
  }

  private <T> T await(CompletableFuture<T> call, long expectedSeconds, Supplier<String> doing) {
    try {
      CompletableFuture.anyOf(call, saboteur.ended(), loopFailed)
          .orTimeout(expectedSeconds + PATIENCE_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new CommandException(
            "round %d made no progress for %d s while %s"
                .formatted(count, PATIENCE_SECONDS, doing.get()),
            e);
      }
      throw e;
    }
    if (!call.isDone()) {
      throw new CommandException("stopped in round " + count);
    }
    return call.join();
  }

  @Override
  public void close() {
    clients.forEach(Client::close);
    loop.close();
  }
}
