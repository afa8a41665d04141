package blackboard.topics;

import java.util.List;
import java.util.Optional;

/** What a space remembers of one partition. A backup of it holds the same. */
public interface Destination {
  /**
   * What a group read between two resets.
   *
   * @param name as in {@link Cursor#name}
   * @param withdrawnFrom the first record that it had skipped, and an operator has since asked for
   */
  record Reading(String name, long withdrawnFrom) {
    /** Where a backup that has come so far in this reading must go on. */
    public long resumeAt(long offset) {
      return Math.min(offset, withdrawnFrom);
    }
  }

  /** It had all of a reading's records before one offset, and may have had them up to another. */
  record Offer(long done, long end) {}

  /**
   * How far it has had a log, or else 0.
   *
   * @param log a name within which an offset always means the same record
   * @param formerReadings if it takes the group over after a restore, each that its backup may
   *     know, with the newest first
   */
  long savedBelow(String log, List<Reading> formerReadings);

  /** A reading's last batch, if only {@link Cursor#nameOf} keeps a repeat of it from applying. */
  default Optional<Offer> lastOffer(String reading) {
    return Optional.empty();
  }

  /** Has it keep a number under a name, unless it has a higher one there. */
  void raise(String name, long number);

  /** The highest number that it was given under a name, or else -1. */
  long highest(String name);

  /** Whether it learns the offsets of what it is given now. An upgrade can make that true. */
  boolean keepsOffsets();

  /** Whether it has learnt them from the readers of 0.5.0. */
  boolean keptOldReadersOffsets();

  /**
   * Learns where a reading goes on, which no batch may tell it before its next backup. Only a
   * restore may rely on that, since an operator can still lower the offset.
   */
  void startsAt(String reading, long offset);
}
