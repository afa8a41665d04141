package blackboard.core.raft;

import blackboard.core.log.Entry;

/** What one replica keeps on disk. Writes become durable in the order they were made. */
public interface Log {
  /** Names this replica for as long as its disk is known to hold all that it ever acknowledged. */
  long bootId();

  boolean sure();

  void markSure();

  /** Takes a new boot id, under which it is not sure. */
  void doubt();

  /**
   * Whether a boot id, which a log no older than this one names, is known to be another folder's.
   */
  boolean isAnotherFolders(long namedBootId);

  /** Takes a new boot id that shows {@link Amnesia}. */
  void beginAmnesia();

  /** Takes a new boot id that shows no {@link Amnesia}, under which it is not sure. */
  void endAmnesia();

  /** Takes an earlier boot id again, under which it is sure. */
  void reinstate(long sureBootId);

  /** The last state saved, or no bytes. */
  byte[] state();

  void saveState(byte[] state);

  /** The last entry that the checkpoint covers, or 0. */
  long checkpointIndex();

  /** Earlier entries are committed, and live on only in the checkpoint. */
  long firstIndex();

  long lastIndex();

  /** An entry's term, from the index before the first. */
  long term(long index);

  int kind(long index);

  Entry entry(long index);

  void append(Entry entry);

  void truncateAfter(long index);

  /** Runs a job once everything written so far is durable. Jobs run in order. */
  void sync(Runnable then);
}
