package blackboard.core.snapshot;

import blackboard.core.machine.Caller;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The reads of versions that one replica has not reached. A client may hear of a version before a
 * replica does, so its read waits here and runs the moment that the version closes. Any thread may
 * call it.
 */
final class EarlyReads {
  /** A replica that takes longer is lagging, and the reader does better at another. */
  private static final long WAIT_MILLIS = 250;

  private static final int OVERHEAD_BYTES = 256;

  private static final class Early {
    final long version;
    final Caller caller;
    final long bytes;
    final Runnable read;

    Early(long version, Caller caller, long bytes, Runnable read) {
      this.version = version;
      this.caller = caller;
      this.bytes = bytes;
      this.read = read;
    }
  }

  private final Set<Early> waiting = new LinkedHashSet<>();
  private final Charge charge;
  private long reached = -1;

  EarlyReads(Account memory) {
    charge = memory.open(Use.REPLIES);
  }

  /** Runs a read later, and is true; or is false if the read need not or cannot wait. */
  synchronized boolean hold(long version, Caller caller, int sizeBytes, Runnable read) {
    var early = new Early(version, caller, (long) sizeBytes + OVERHEAD_BYTES, read);
    if (version <= reached || !caller.isClient() || !charge.tryAdd(early.bytes)) {
      return false;
    }
    waiting.add(early);
    caller.later(WAIT_MILLIS, () -> giveUp(early));
    return true;
  }

  synchronized void reach(long version) {
    reached = Math.max(reached, version);
    for (var all = waiting.iterator(); all.hasNext(); ) {
      Early early = all.next();
      if (early.version <= reached) {
        all.remove();
        charge.add(-early.bytes);
        early.caller.later(0, early.read);
      }
    }
  }

  synchronized void close() {
    reached = Long.MAX_VALUE;
    waiting.clear();
    charge.close();
  }

  private void giveUp(Early early) {
    synchronized (this) {
      if (!waiting.remove(early)) {
        return;
      }
      charge.add(-early.bytes);
    }
    early.read.run();
  }
}
