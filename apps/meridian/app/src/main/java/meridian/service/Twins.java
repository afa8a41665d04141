package meridian.service;

import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.StreamSupport;
import meridian.index.MeridianSpace;
import meridian.rules.HelpCall;

/**
 * Tells a service of the whole map whether it lags while another does not. Such services do not
 * know each other. So one that lags leaves a call in the space, and any that keeps up removes it.
 * Nothing is written while all is well.
 */
final class Twins {
  /** A service lags once it has lacked a finished run for this long. */
  static final Duration LAG = Duration.ofSeconds(3);

  private static final Duration ROUND = Duration.ofMillis(500);
  private static final Duration KEEPING_UP = Duration.ofMillis(1500);
  private static final int ROUNDS_PER_CALL = 6;

  /** A twin's answer counts for so long, if the cluster does not take the next call. */
  private static final Duration ANSWER_COUNTS = Duration.ofSeconds(20);

  private static final Match<HelpCall> CALLS = Match.of(HelpCall.class).at(HelpCall.KEY);

  private final Space space;
  private final Mirror mirror;
  private final Currency currency;
  private final HelpCall call = new HelpCall(new SecureRandom().nextLong());
  private CompletableFuture<?> work = CompletableFuture.completedFuture(true);

  /** When the last call that was answered was made. */
  private volatile long answeredNanos = System.nanoTime() - ANSWER_COUNTS.toNanos();

  Twins(Space space, Mirror mirror, Currency currency) {
    this.space = space;
    this.mirror = mirror;
    this.currency = currency;
  }

  /** The answer must have come since it fell behind, or two could each count on the other. */
  boolean isLeftBehind() {
    Duration answerAge = Duration.ofNanos(System.nanoTime() - answeredNanos);
    return lags()
        && answerAge.compareTo(ANSWER_COUNTS) < 0
        && answerAge.compareTo(currency.age()) < 0;
  }

  private boolean lags() {
    return currency.age().compareTo(LAG.plus(ROUND)) > 0;
  }

  /** Call it a few times a second, once the service is warm. It never waits. */
  void review() {
    currency.renewAfter(ROUND);
    if (!work.isDone() || !MeridianSpace.has(space, HelpCall.class)) {
      return;
    }
    if (lags()) {
      work = CompletableFuture.runAsync(this::call, Thread::startVirtualThread);
    } else if (currency.age().compareTo(KEEPING_UP) < 0) {
      work = mirror.latest().compute(Twins::calls).thenCompose(this::answer);
    }
  }

  private static List<HelpCall> calls(MirrorView view) {
    return StreamSupport.stream(view.at(HelpCall.class, HelpCall.KEY).spliterator(), false)
        .toList();
  }

  private CompletableFuture<Void> answer(List<HelpCall> calls) {
    return CompletableFuture.allOf(
        calls.stream()
            .map(each -> space.async().remove(CALLS, each.id()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void call() {
    try {
      // While the cluster is away, all lag alike.
      long last = space.async().latestVersion(0, Duration.ZERO).join().version();
      Thread.sleep(ROUND);
      if (mirror.latest().version() >= last) {
        return;
      }
      long calledNanos = System.nanoTime();
      space.write(call);
      for (int round = 0; round < ROUNDS_PER_CALL; round++) {
        Thread.sleep(ROUND);
        if (space.readAll(CALLS).stream().noneMatch(call::equals)) {
          answeredNanos = calledNanos;
          return;
        }
      }
      answeredNanos = calledNanos - ANSWER_COUNTS.toNanos();
    } catch (BlackboardException | CompletionException | InterruptedException _) {
      // The next round tries again.
    }
  }
}
