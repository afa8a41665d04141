package meridian.service;

import blackboard.client.BlackboardException;
import blackboard.client.MirrorView;
import blackboard.web.HttpError;
import blackboard.wire.Network;
import blackboard.wire.codec.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the other regions' services. It belongs to the network's thread. */
final class Answering implements Network.Receiver {
  /** So many are answered on the network's thread in one turn, which saves waking another. */
  private static final int AT_ONCE = 8;

  /** A lookup that has waited so long for a thread is refused, which ends the queue quickly. */
  private static final long LONGEST_QUEUE_NANOS = 200_000_000;

  private static final int MOST_WAITING = 20_000;
  private static final int MOST_UNREAD_BYTES = 32 << 20;

  private final Network network;
  private final Searchers searchers;
  private final Executor helpers;
  private final Predicate<Talk.Hello> isWelcome;
  private final Supplier<@Nullable Agreement<MirrorView>> runs;
  private final Set<Network.Connection> welcome = new LinkedHashSet<>();
  private final List<Runnable> arrived = new ArrayList<>();
  private final AtomicInteger waiting = new AtomicInteger();

  Answering(
      Network network,
      Searchers searchers,
      Executor helpers,
      Predicate<Talk.Hello> isWelcome,
      Supplier<@Nullable Agreement<MirrorView>> runs) {
    this.network = network;
    this.searchers = searchers;
    this.helpers = helpers;
    this.isWelcome = isWelcome;
    this.runs = runs;
  }

  void announce(long run) {
    byte[] frame = Talk.CODEC.encode(new Talk.Shown(run));
    for (Network.Connection each : List.copyOf(welcome)) {
      send(each, frame);
    }
  }

  void dismissAll() {
    List.copyOf(welcome).forEach(this::dismiss);
  }

  @Override
  public void frame(Network.Connection from, ByteBuffer frame) {
    Agreement<MirrorView> held = runs.get();
    try {
      switch (Talk.CODEC.decode(frame)) {
        case Talk.Hello hello when held != null && isWelcome.test(hello) -> {
          welcome.add(from);
          send(from, Talk.CODEC.encode(new Talk.Shown(held.newestRun())));
        }
        case Talk.Ask ask when held != null && welcome.contains(from) ->
            enqueue(from, ask.number(), () -> find(held, ask));
        case Talk.Forward lookup when held != null && welcome.contains(from) -> {
          long arrivedNanos = network.nanos();
          enqueue(from, lookup.number(), () -> answer(held, lookup, arrivedNanos));
        }
        case Talk.Hello _, Talk.Ask _, Talk.Forward _, Talk.Shown _, Talk.Reply _ -> dismiss(from);
      }
    } catch (MalformedException _) {
      dismiss(from);
    }
  }

  private void enqueue(
      Network.Connection from, long number, Supplier<CompletableFuture<Talk.Reply>> work) {
    if (waiting.get() >= MOST_WAITING) {
      send(from, Talk.CODEC.encode(new Talk.Busy(number)));
      return;
    }
    waiting.incrementAndGet();
    if (arrived.isEmpty()) {
      network.atEndOfTurn(this::start);
    }
    arrived.add(() -> {
      var _ =
          work.get()
              .exceptionally(
                  failure -> isBusy(failure) ? new Talk.Busy(number) : new Talk.Declined(number))
              .thenAccept(reply -> {
                waiting.decrementAndGet();
                byte[] frame = Talk.CODEC.encode(reply);
                network.execute(() -> send(from, frame));
              });
    });
  }

  private static boolean isBusy(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return (cause instanceof HttpError error && error.code().equals("busy"))
        || (cause instanceof BlackboardException refusal
            && refusal.reason() == BlackboardException.Reason.BUSY);
  }

  private void start() {
    List<Runnable> all = List.copyOf(arrived);
    arrived.clear();
    for (int first = AT_ONCE; first < all.size(); first += AT_ONCE) {
      List<Runnable> some = all.subList(first, Math.min(all.size(), first + AT_ONCE));
      helpers.execute(() -> some.forEach(Runnable::run));
    }
    all.subList(0, Math.min(all.size(), AT_ONCE)).forEach(Runnable::run);
  }

  private CompletableFuture<Talk.Reply> find(Agreement<MirrorView> held, Talk.Ask ask) {
    return at(
        held,
        ask.run(),
        (index, run) ->
            ask.run() < 0 || run == ask.run()
                ? new Talk.Found(ask.number(), index.run(ask.errand()))
                : new Talk.Missed(ask.number(), run));
  }

  private CompletableFuture<Talk.Reply> answer(
      Agreement<MirrorView> held, Talk.Forward asked, long arrivedNanos) {
    if (network.nanos() - arrivedNanos > LONGEST_QUEUE_NANOS) {
      return CompletableFuture.completedFuture(new Talk.Busy(asked.number()));
    }
    var trip =
        new Lookups.Trip(
            asked.origin().orElse(null),
            asked.from(),
            asked.to(),
            asked.radius(),
            asked.path(),
            asked.geometry());
    return at(
        held,
        asked.run(),
        (index, run) ->
            run == asked.run() || !asked.exactly()
                ? new Talk.Answered(asked.number(), Lookups.answer(trip, index, run).body())
                : new Talk.Missed(asked.number(), run));
  }

  private CompletableFuture<Talk.Reply> at(
      Agreement<MirrorView> held, long run, Searchers.Lookup<Talk.Reply> lookup) {
    CompletableFuture<MirrorView> view = held.held(run < 0 ? held.newestRun() : run);
    return view.isDone()
        ? view.thenCompose(now -> searchers.run(now, lookup))
        : view.thenComposeAsync(later -> searchers.run(later, lookup), helpers);
  }

  private void send(Network.Connection to, byte[] frame) {
    if (to.queuedBytes() > MOST_UNREAD_BYTES) {
      dismiss(to);
    } else if (welcome.contains(to)) {
      to.send(frame);
    }
  }

  private void dismiss(Network.Connection connection) {
    welcome.remove(connection);
    connection.close();
  }

  @Override
  public void closed(Network.Connection connection, String reason) {
    welcome.remove(connection);
  }
}
