package meridian.index.region;

import blackboard.client.MirrorView;
import blackboard.wire.codec.Codec;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Other regions' rows, as their services have lent them at one run. Such rows come from the cluster
 * if they can, which also keeps them current. But a lookup that takes any finished run must not
 * depend on the cluster, and the region's service has them all. Any thread may use it.
 */
public final class Borrowing {
  /** Far longer than a fetch takes from a cluster that works. */
  private static final long PATIENCE_MILLIS = 100;

  /** Once the cluster has been slow, it is not waited for again for so long. */
  private static final long DISTRUST_NANOS = 1_000_000_000;

  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 128;

  private final Map<Errand.Loan, Record> rows = new ConcurrentHashMap<>();
  private final AtomicLong bytes = new AtomicLong();
  private volatile long slowNanos = System.nanoTime() - DISTRUST_NANOS;

  /**
   * Waits for a row, if it is another region's and the cluster does not soon give it.
   *
   * @return null if it is to be read from the view
   */
  public static <R extends Record> @Nullable R row(
      MirrorView view, Class<R> table, long key, long row) {
    Territory territory = Territory.of(view).orElse(null);
    int owner = territory == null ? RegionPlan.EVERYONE : territory.foreignOwner(table, key);
    if (territory == null || owner == RegionPlan.EVERYONE) {
      return null;
    }
    return view.shared(Borrowing.class, Borrowing::new)
        .row(view, territory, owner, table, new Errand.Loan(Errand.Loan.number(table), key, row));
  }

  private <R extends Record> @Nullable R row(
      MirrorView view, Territory territory, int owner, Class<R> table, Errand.Loan loan) {
    Record known = rows.get(loan);
    if (known != null) {
      return table.cast(known);
    }
    if (comesSoon(view.load(table, loan.key()))) {
      return null;
    }
    Optional<Errand.Finding> found = territory.neighbours.ask(owner, view.version(), loan).join();
    if (!(found.orElse(null) instanceof Errand.Lent(byte[] encoded))) {
      return null;
    }
    if (bytes.addAndGet(encoded.length) > MOST_BYTES) {
      bytes.set(0);
      rows.clear();
    }
    R lent = Codec.of(table).decode(encoded);
    rows.put(loan, lent);
    return lent;
  }

  private boolean comesSoon(CompletableFuture<?> fetch) {
    CompletableFuture<Boolean> came = fetch.handle((_, failure) -> failure == null);
    if (System.nanoTime() - slowNanos < DISTRUST_NANOS) {
      return came.getNow(false);
    }
    if (came.completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS).join()) {
      return true;
    }
    slowNanos = System.nanoTime();
    return false;
  }
}
