package blackboard.wire.memory;

import java.util.Locale;

/** What memory is taken for. */
public enum Use {
  /** The stores of replicas, with their outboxes, inboxes and stored replies, and their tasks. */
  TUPLES,
  /** What leaders' waiting tasks hold beyond what was charged with their triggers. */
  TASKS,
  /** Old versions that nobody has asked for yet, and the copies that followers practise on. */
  VERSIONS,
  /** Log entries, calls and messages on their way. */
  ENTRIES,
  /** Snapshots that readers have asked to keep. */
  PINS,
  /** Changes kept for watches. */
  WATCHES,
  /** The keys that mirrors follow, and the changes on their way to them. */
  SUBSCRIPTIONS,
  /** Requests being read, and replies being built or sent. */
  REPLIES,
  /** What running queries allocate. */
  QUERIES;

  /** Whether clients decide how much is taken, so that it has to be refused past a bound. */
  boolean isForReaders() {
    return compareTo(PINS) >= 0;
  }

  /** Its name in metrics and messages. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
