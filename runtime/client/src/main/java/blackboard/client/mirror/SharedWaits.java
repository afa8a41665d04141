package blackboard.client.mirror;

import blackboard.client.transport.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets callers who come close together share one wait for something fresh. The wait begins only
 * once they have all come, so it covers what each has seen, and ends early for none. Any thread may
 * call it.
 *
 * @param <V> what is waited for
 */
public final class SharedWaits<V> {
  /** While fewer waits are out, a caller gathers nobody and loses no time. */
  private static final int FEW_WAITS = 2;

  /** Callers gather for this part of what the last wait took. */
  private static final int GATHERING_PART = 32;

  private static final long LONGEST_GATHERING_MILLIS = 8;

  private final Function<Duration, CompletableFuture<V>> beginWait;
  private final LongFunction<CompletableFuture<?>> pauseMillis;
  private final LongSupplier nanos;

  /** By how long they will wait. */
  private Map<Duration, Party> gathering = new LinkedHashMap<>();

  private int waitCount;
  private long lastWaitMillis;
  private int lastPartySize;

  public SharedWaits(
      Function<Duration, CompletableFuture<V>> beginWait,
      LongFunction<CompletableFuture<?>> pauseMillis,
      LongSupplier nanos) {
    this.beginWait = beginWait;
    this.pauseMillis = pauseMillis;
    this.nanos = nanos;
  }

  /**
   * The result is completed by that executor, or fails with its rejection. A wait ends once all of
   * its callers have cancelled.
   */
  public CompletableFuture<V> await(Duration limit, Executor waking) {
    Caller caller;
    long millis;
    synchronized (this) {
      boolean isFirst = gathering.isEmpty();
      caller = gathering.computeIfAbsent(limit, _ -> new Party()).add(waking);
      if (!isFirst) return caller;
      boolean isQuiet = waitCount < FEW_WAITS && lastPartySize <= FEW_WAITS;
      millis =
          isQuiet ? 0 : Math.clamp(lastWaitMillis / GATHERING_PART, 1, LONGEST_GATHERING_MILLIS);
    }
    if (millis == 0) {
      setOut();
    } else {
      var _ = pauseMillis.apply(millis).whenComplete((_, _) -> setOut());
    }
    return caller;
  }

  private void setOut() {
    Map<Duration, Party> parties;
    synchronized (this) {
      parties = gathering;
      gathering = new LinkedHashMap<>();
      waitCount += parties.size();
      lastPartySize = parties.values().stream().mapToInt(party -> party.callers.size()).sum();
    }
    parties.forEach((limit, party) -> party.begin(limit));
  }

  private final class Party {
    private final List<Caller> callers = new ArrayList<>();
    private int leftCount;
    private @Nullable CompletableFuture<V> wait;

    Caller add(Executor waking) {
      callers.add(new Caller(this, waking));
      return callers.getLast();
    }

    void begin(Duration limit) {
      long beganNanos = nanos.getAsLong();
      CompletableFuture<V> begun = Futures.guarded(() -> beginWait.apply(limit));
      synchronized (this) {
        wait = begun;
      }
      var _ = begun.whenComplete((value, failure) -> end(beganNanos, value, failure));
      noteLeavers(0);
    }

    void noteLeavers(int count) {
      CompletableFuture<V> unwanted;
      synchronized (this) {
        leftCount += count;
        unwanted = wait != null && leftCount == callers.size() ? wait : null;
      }
      if (unwanted != null) unwanted.cancel(false);
    }

    private void end(long beganNanos, V value, @Nullable Throwable failure) {
      synchronized (SharedWaits.this) {
        waitCount--;
        lastWaitMillis = (nanos.getAsLong() - beganNanos) / 1_000_000;
      }
      for (Caller caller : callers) {
        try {
          caller.waking.execute(() -> {
            if (failure == null) caller.complete(value);
            else caller.completeExceptionally(failure);
          });
        } catch (RuntimeException rejection) {
          caller.completeExceptionally(rejection);
        }
      }
    }
  }

  private final class Caller extends CompletableFuture<V> {
    private final Party party;
    private final Executor waking;

    Caller(Party party, Executor waking) {
      this.party = party;
      this.waking = waking;
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      if (completeExceptionally(new CancellationException())) party.noteLeavers(1);
      return isCancelled();
    }
  }
}
