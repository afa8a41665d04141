package blackboard.client.mirror;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.transport.Futures;
import blackboard.wire.Network;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Lets fetches use only what a mirror's pushes leave over. They share its connections and threads,
 * so only a window of keys is on its way at once. That grows while replies are prompt, and shrinks
 * while they queue, whatever it is that they queue for. It belongs to the loop thread.
 */
public final class FetchLine {
  /**
   * How a line behaves.
   *
   * @param queueMillis the delay that it may add to all replies. It gives way to lines that may add
   *     more.
   * @param patienceMillis how long a fetch waits in a long line before it is refused
   */
  public record Manners(long queueMillis, int firstWindow, int widestWindow, long patienceMillis) {}

  /** The shortest round trip of the last minutes, which all of a mirror's lines share. */
  public static final class RoundTrip {
    private static final long PERIOD_MILLIS = 300_000;

    private long period;
    private long shortest = Integer.MAX_VALUE;
    private long shortestBefore = Integer.MAX_VALUE;

    public synchronized void note(long nowMillis, long tookMillis) {
      if (nowMillis / PERIOD_MILLIS != period) {
        period = nowMillis / PERIOD_MILLIS;
        shortestBefore = shortest;
        shortest = tookMillis;
      }
      shortest = Math.min(shortest, tookMillis);
    }

    synchronized long millis() {
      return Math.min(shortest, shortestBefore);
    }
  }

  /** So many keys may always be on their way, if the link carries them within the allowance. */
  private static final int FEW_KEYS = 16;

  private static final int LEAST_PART = 4;
  private static final int PARTS_OF_WINDOW = 8;

  /** A line with no more fetches than one reader may have at once is not long. */
  private static final int FEW_WAITERS = 40;

  private static final long TICK_MILLIS = 50;

  /** What is known of the link is trusted for so long. */
  private static final long MEMORY_MILLIS = 1000;

  private final Network network;
  private final Manners manners;
  private final RoundTrip roundTrip;
  private final BooleanSupplier mustYield;

  /** Readers of older views began earlier, so they finish before new ones are let in. */
  private final TreeSet<Waiter<?>> waiters =
      new TreeSet<>(
          Comparator.<Waiter<?>>comparingLong(it -> it.version).thenComparingLong(it -> it.turn));

  private final Set<Flight> flights = new LinkedHashSet<>();
  private long turns;
  private double window;
  private int openKeys;
  private long lastTookMillis;
  private long activeMillis;
  private double bytesPerKey = 1;

  /** The quickest that a reply has lately come, in bytes a millisecond. The link is no slower. */
  private double rate;

  private long ratedMillis;
  private long repliedMillis;
  private boolean ticking;
  private volatile long crowdedUntilMillis;

  /** It sends nothing while {@code mustYield} holds. */
  public FetchLine(
      Network network, Manners manners, RoundTrip roundTrip, BooleanSupplier mustYield) {
    this.mustYield = mustYield;
    this.network = network;
    this.manners = manners;
    this.roundTrip = roundTrip;
    window = manners.firstWindow;
    activeMillis = now();
    repliedMillis = now() - MEMORY_MILLIS;
    crowdedUntilMillis = now();
  }

  /**
   * Hands the keys in parts to {@code send}, which gives the bytes that came, or to {@code fail}.
   */
  public <K> void add(
      long version,
      List<K> keys,
      long timeoutMillis,
      Function<List<K>, CompletableFuture<Long>> send,
      BiConsumer<List<K>, Throwable> fail) {
    if (flights.isEmpty() && now() - activeMillis > MEMORY_MILLIS) window = manners.firstWindow;
    waiters.add(new Waiter<>(version, keys, timeoutMillis, send, fail));
    advance();
  }

  /** Whether fetches have lately had to wait for long. Any thread may ask. */
  public boolean isCrowded() {
    return now() - crowdedUntilMillis < 0;
  }

  /** Whether it has use for more of the link than it gets. */
  public boolean isHardAtWork() {
    return !waiters.isEmpty() && now() - repliedMillis < MEMORY_MILLIS;
  }

  public static Refused tooMany() {
    return new Refused(
        Reason.BUSY, "a tuple is not cached, and too many others are being fetched; retry soon");
  }

  private void noteCrowding() {
    crowdedUntilMillis = now() + 4 * TICK_MILLIS;
  }

  private long now() {
    return Math.floorDiv(network.nanos(), 1_000_000);
  }

  private void advance() {
    activeMillis = now();
    while (!waiters.isEmpty() && openKeys < (int) window && !mustYield.getAsBoolean()) {
      int part = Math.max(LEAST_PART, (int) window / PARTS_OF_WINDOW);
      waiters.removeFirst().sendPart(Math.min(part, (int) window - openKeys));
    }
    if (waiters.size() > FEW_WAITERS) noteCrowding();
    if (!waiters.isEmpty() && !ticking) {
      ticking = true;
      network.schedule(TICK_MILLIS, this::tick);
    }
  }

  /** A round trip of prompt replies widens the window by half, and one of late ones halves it. */
  private void learn(Flight flight, long bytes) {
    long now = now();
    repliedMillis = now;
    lastTookMillis = now - flight.sentMillis;
    roundTrip.note(now, lastTookMillis);
    bytesPerKey += (Math.max(1.0, (double) bytes / flight.keyCount) - bytesPerKey) / FEW_KEYS;
    double ownRate = (double) bytes / (lastTookMillis + 1);
    if (ownRate >= rate || now - ratedMillis > MEMORY_MILLIS) {
      rate = ownRate;
      ratedMillis = now;
    }
    boolean isLate = lastTookMillis > 2 * roundTrip.millis() + manners.queueMillis;
    double change = isLate ? -flight.keyCount / 2.0 : waiters.isEmpty() ? 0 : flight.keyCount / 2.0;
    // Replies are also late on a busy machine, where it would not help to ask for less.
    double harmless = Math.clamp(rate * manners.queueMillis / bytesPerKey, 1, FEW_KEYS);
    window = Math.clamp(window + change, harmless, manners.widestWindow);
  }

  private void tick() {
    ticking = false;
    long now = now();
    // A partition that does not answer must not take up the window.
    for (Flight flight : List.copyOf(flights)) {
      if (now - flight.sentMillis > MEMORY_MILLIS + 2 * lastTookMillis) flight.land();
    }
    int ahead = 0;
    for (Waiter<?> waiter : List.copyOf(waiters)) {
      long waited = now - waiter.cameMillis;
      if (waited > TICK_MILLIS) noteCrowding();
      if (waited > waiter.timeoutMillis) {
        waiter.refuse(
            new Refused(
                Reason.UNAVAILABLE, "a tuple is not cached, and could not be fetched in time"));
      } else if (ahead >= FEW_WAITERS && waited > manners.patienceMillis) {
        waiter.refuse(tooMany());
      } else {
        ahead++;
      }
    }
    advance();
  }

  private final class Waiter<K> {
    final long version;
    final long timeoutMillis;
    final long cameMillis = now();
    long turn = turns++;
    private final Function<List<K>, CompletableFuture<Long>> send;
    private final BiConsumer<List<K>, Throwable> fail;
    private final List<K> keys;
    private int sentCount;

    Waiter(
        long version,
        List<K> keys,
        long timeoutMillis,
        Function<List<K>, CompletableFuture<Long>> send,
        BiConsumer<List<K>, Throwable> fail) {
      this.version = version;
      this.keys = keys;
      this.timeoutMillis = timeoutMillis;
      this.send = send;
      this.fail = fail;
    }

    void sendPart(int most) {
      List<K> part = keys.subList(sentCount, Math.min(keys.size(), sentCount + most));
      sentCount += part.size();
      if (sentCount < keys.size()) {
        turn = turns++;
        waiters.add(this);
      }
      var flight = new Flight(part.size());
      var _ =
          Futures.guarded(() -> send.apply(part))
              .whenCompleteAsync(
                  (bytes, failure) -> {
                    flight.land();
                    if (failure == null) learn(flight, bytes);
                    advance();
                  },
                  network);
    }

    void refuse(Refused why) {
      if (waiters.remove(this)) fail.accept(keys.subList(sentCount, keys.size()), why);
    }
  }

  private final class Flight {
    final long sentMillis = now();
    final int keyCount;

    Flight(int keyCount) {
      this.keyCount = keyCount;
      openKeys += keyCount;
      flights.add(this);
    }

    void land() {
      if (flights.remove(this)) openKeys -= keyCount;
    }
  }
}
