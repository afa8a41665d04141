package blackboard.client.transport;

import blackboard.wire.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Time limits on futures, by the network's clock. The network's own timers cannot be cancelled, so
 * one for each future would keep every result until its limit had passed. Any thread may call this.
 */
public final class Deadlines {
  private record Due(long nanos, long number) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      int byTime = Long.compare(nanos, other.nanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }

  private final Network network;
  private final long startNanos;
  private final TreeMap<Due, Runnable> pending = new TreeMap<>();
  private long count;
  private long alarmNanos = Long.MAX_VALUE;

  public Deadlines(Network network) {
    this.network = network;
    this.startNanos = network.nanos();
  }

  /** Runs {@code late} on the loop thread if the future has not ended after so long. */
  public void limit(CompletableFuture<?> future, long millis, Runnable late) {
    Due due = add(millis, late);
    var _ = future.whenComplete((_, _) -> remove(due));
  }

  private synchronized Due add(long millis, Runnable late) {
    var due = new Due(now() + millis * 1_000_000, count++);
    pending.put(due, late);
    setAlarm(due.nanos);
    return due;
  }

  private synchronized void remove(Due due) {
    pending.remove(due);
  }

  private void setAlarm(long nanos) {
    if (nanos >= alarmNanos) return;
    alarmNanos = nanos;
    network.execute(
        () -> network.schedule(Math.ceilDiv(nanos - now(), 1_000_000), () -> ring(nanos)));
  }

  private void ring(long setForNanos) {
    List<Runnable> late = new ArrayList<>();
    synchronized (this) {
      while (!pending.isEmpty() && pending.firstKey().nanos <= now()) {
        late.add(pending.pollFirstEntry().getValue());
      }
      if (alarmNanos == setForNanos) alarmNanos = Long.MAX_VALUE;
      if (!pending.isEmpty()) setAlarm(pending.firstKey().nanos);
    }
    late.forEach(Runnable::run);
  }

  private long now() {
    return network.nanos() - startNanos;
  }
}
