package meridian.heap;

import blackboard.wire.memory.Charge;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One bound for all of a service's {@link Spare}s. Their holders find them in their own arrays and
 * maps, so a read takes no lock. Any thread may use it.
 */
public final class Spares {
  /** A spare's own fields, and its place in the list. */
  private static final int SPARE_BYTES = 64;

  private final Charge charge;
  private final LongSupplier roomBytes;
  private final List<Spare> all = new ArrayList<>();

  /** A search sweeps the whole network, and so would find nothing if the oldest went first. */
  private final SplittableRandom dice = new SplittableRandom(0);

  public Spares(Charge charge, LongSupplier roomBytes) {
    this.charge = charge;
    this.roomBytes = roomBytes;
  }

  /** The spares that are worked out from one thing, and must not outlast it. */
  public final class Group implements AutoCloseable {
    private boolean isClosed;

    private Group() {}

    /**
     * Takes a spare that readers can already find.
     *
     * @param replaced the one whose place it has taken there
     */
    public void keep(Spare spare, long bytes, @Nullable Spare replaced) {
      synchronized (Spares.this) {
        if (replaced != null && replaced.group != null) remove(replaced);
        if (isClosed) {
          spare.evict();
          return;
        }
        spare.group = this;
        spare.bytes = SPARE_BYTES + bytes;
        spare.place = all.size();
        spare.isUsed = true;
        all.add(spare);
        charge.add(spare.bytes);
        trim();
      }
    }

    @Override
    public void close() {
      synchronized (Spares.this) {
        isClosed = true;
        for (int place = all.size() - 1; place >= 0; place--) {
          if (equals(all.get(place).group)) remove(all.get(place));
        }
      }
    }
  }

  public Group group() {
    return new Group();
  }

  public long bytes() {
    return charge.bytes();
  }

  /** Gives up what no longer has room. */
  public synchronized void trim() {
    long room = roomBytes.getAsLong();
    while (charge.bytes() > room && !all.isEmpty()) {
      Spare spare = all.get(dice.nextInt(all.size()));
      if (spare.isUsed) spare.isUsed = false;
      else remove(spare);
    }
  }

  private void remove(Spare spare) {
    Spare last = all.removeLast();
    if (spare.place < all.size()) {
      last.place = spare.place;
      all.set(last.place, last);
    }
    charge.add(-spare.bytes);
    spare.group = null;
    spare.evict();
  }
}
