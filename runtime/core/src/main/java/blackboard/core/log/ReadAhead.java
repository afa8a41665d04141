package blackboard.core.log;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads one group's older entries back on another thread, so that a slow disk cannot stop the loop
 * and its heartbeats. Bodies are kept by position, which never comes to name another entry.
 */
final class ReadAhead {
  /** What an entry costs beside its body, as bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** Bodies that nobody has come for in this many rounds were for a reader that has gone. */
  private static final int PATIENCE_ROUNDS = 10;

  private final Storage storage;
  private final EntryIndex entries;
  private Map<Long, byte[]> bodies = new HashMap<>();
  private boolean reading;
  private int idleRounds;

  ReadAhead(Storage storage, EntryIndex entries) {
    this.storage = storage;
    this.entries = entries;
  }

  boolean holds(long position) {
    return bodies.containsKey(position);
  }

  /** Gives up an entry's body, and reads it now if that has not been done. */
  byte[] take(long index) {
    idleRounds = 0;
    byte[] body = bodies.remove(entries.position(index));
    return body != null ? body : reading(index).get();
  }

  void start(long first, int aheadBytes, Executor reader, Runnable ready) {
    if (reading) {
      return;
    }
    reading = true;
    Map<Long, Supplier<byte[]>> reads = new LinkedHashMap<>();
    long index = first;
    long bytes = 0;
    do {
      reads.put(entries.position(index), reading(index));
      bytes += entries.size(index++) + ENTRY_OVERHEAD_BYTES;
    } while (bytes < aheadBytes && index <= entries.last() && entries.body(index) == null);
    reader.execute(() -> {
      Runnable outcome = attempt(reads, read -> bodies.putAll(read));
      storage
          .loop()
          .execute(() -> {
            reading = false;
            idleRounds = 0;
            outcome.run();
            ready.run();
          });
    });
  }

  /**
   * Hands on the bodies from an index to the end, by position. There are none if part of the log
   * has been trimmed meanwhile.
   */
  void readAll(long first, Chores chores, Consumer<Map<Long, byte[]>> then) {
    Map<Long, Supplier<byte[]>> reads = new LinkedHashMap<>();
    for (long index = first; index <= entries.last(); index++) {
      byte[] cached = entries.body(index);
      reads.put(entries.position(index), cached == null ? reading(index) : () -> cached);
    }
    chores.ask(() -> attempt(reads, then), Runnable::run);
  }

  void age() {
    if (!bodies.isEmpty() && ++idleRounds > PATIENCE_ROUNDS) {
      bodies = new HashMap<>();
    }
  }

  private Supplier<byte[]> reading(long index) {
    return storage.log().reading(entries.position(index), entries.size(index));
  }

  /** Does the reads, and gives what the loop thread is to do about them. */
  private Runnable attempt(Map<Long, Supplier<byte[]>> reads, Consumer<Map<Long, byte[]>> then) {
    Map<Long, byte[]> read = new HashMap<>();
    for (Map.Entry<Long, Supplier<byte[]>> each : reads.entrySet()) {
      try {
        read.put(each.getKey(), each.getValue().get());
      } catch (RuntimeException failure) {
        return () -> {
          // A segment that was trimmed meanwhile has been closed, and perhaps written over.
          if (storage.log().holds(each.getKey())) {
            throw failure;
          }
          then.accept(Map.of());
        };
      }
    }
    return () -> then.accept(read);
  }
}
