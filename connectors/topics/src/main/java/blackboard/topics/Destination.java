package blackboard.topics;

import java.util.List;

/** What a space remembers of one partition. A backup of it holds the same. */
public interface Destination {
  /**
   * What a group read between two resets.
   *
   * @param name as in {@link Cursor#name}
   * @param loweredTo an operator has since withdrawn whatever it skipped from this offset on
   */
  record Reading(String name, long loweredTo) {}

  /**
   * How far it has had a log, or else 0.
   *
   * @param log a name within which an offset always means the same record
   * @param formerReadings if it takes the group over after a restore, each that its backup may
   *     know, with the newest first
   */
  long savedBelow(String log, List<Reading> formerReadings);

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
