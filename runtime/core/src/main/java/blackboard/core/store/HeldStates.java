package blackboard.core.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Counts the heap that the old states of one store keep beyond it, each byte once.
 *
 * <p>A part lives from the generation that made it to the one that dropped it, and exactly the
 * states in between have it. So a dropped part is charged to the newest held state, unless it is
 * younger than that. When a state is closed, the one before it inherits the parts that are old
 * enough, and the rest are free. ZFS counts its snapshots in this way, with its dead lists.
 *
 * <p>Any thread may use it.
 */
public final class HeldStates {
  private final ObjLongConsumer<Purpose> account;

  /** The oldest comes first. */
  private final List<HeldState> states = new ArrayList<>();

  /** {@code account} hears of each change in the bytes that are held for a purpose. */
  public HeldStates(ObjLongConsumer<Purpose> account) {
    this.account = account;
  }

  /** Freezes the live store, whose earlier drops must all have been charged or still be in it. */
  public synchronized HeldState hold(Store live, Purpose purpose) {
    charge(live.takeDropped());
    var state = new HeldState(this, live.fork(), purpose);
    states.add(state);
    return state;
  }

  /** Charges for what the live store has dropped since the newest state was frozen. */
  public synchronized void charge(Dropped dropped) {
    if (states.isEmpty() || dropped.count() == 0) {
      return;
    }
    HeldState newest = states.getLast();
    var oldestHolders = new ArrayList<HeldState>();
    for (int i = 0; i < dropped.count(); i++) {
      if (dropped.birth(i) <= newest.generation) {
        HeldState oldest = oldestSince(dropped.birth(i));
        if (oldest.sortedBytes == 0) {
          oldestHolders.add(oldest);
        }
        oldest.sortedBytes += dropped.bytes(i);
      }
    }
    long bytes = 0;
    for (HeldState oldest : oldestHolders) {
      newest.bytesByOldest.merge(oldest.generation, oldest.sortedBytes, Long::sum);
      bytes += oldest.sortedBytes;
      oldest.sortedBytes = 0;
    }
    add(newest, bytes);
  }

  public synchronized boolean isEmpty() {
    return states.isEmpty();
  }

  public synchronized boolean anyFor(Purpose purpose) {
    return states.stream().anyMatch(state -> state.purpose == purpose);
  }

  public synchronized void closeAll() {
    while (!states.isEmpty()) {
      close(states.getFirst());
    }
  }

  /** What the count says that the held states keep, without their holders' own bytes. */
  public synchronized long countedBytes() {
    return states.stream()
        .flatMap(state -> state.bytesByOldest.values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }

  /** The same by a walk through every state, which is far too slow for anything but a check. */
  public synchronized long walkedBytes(Store live) {
    return Census.bytesBeyond(live, states.stream().map(HeldState::store).toList());
  }

  synchronized void repurpose(HeldState state, Purpose purpose) {
    if (state.purpose != purpose) {
      long bytes = state.bytes;
      add(state, -bytes);
      state.purpose = purpose;
      add(state, bytes);
    }
  }

  synchronized void addOwnBytes(HeldState state, long bytes) {
    if (has(state)) {
      add(state, bytes);
    }
  }

  synchronized boolean has(HeldState state) {
    return states.lastIndexOf(state) >= 0;
  }

  synchronized void close(HeldState state) {
    int index = states.indexOf(state);
    if (index < 0) {
      return;
    }
    states.remove(index);
    add(state, -state.bytes);
    if (index > 0) {
      HeldState heir = states.get(index - 1);
      long bytes = 0;
      for (var shared : state.bytesByOldest.headMap(heir.generation, true).entrySet()) {
        heir.bytesByOldest.merge(shared.getKey(), shared.getValue(), Long::sum);
        bytes += shared.getValue();
      }
      add(heir, bytes);
    }
  }

  private void add(HeldState state, long bytes) {
    if (bytes != 0) {
      state.bytes += bytes;
      account.accept(state.purpose, bytes);
    }
  }

  /** The oldest state that was frozen in a generation or after it. There must be one. */
  private HeldState oldestSince(long generation) {
    int low = 0;
    for (int high = states.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (states.get(middle).generation < generation) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return states.get(low);
  }
}
