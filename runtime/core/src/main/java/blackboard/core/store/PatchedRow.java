package blackboard.core.store;

/**
 * A large row that patches change where it lies. All states that have it share its one array, which
 * holds the newest content, and its {@link Journal} has the way back.
 *
 * <p>Only the thread that changes the stores patches it, or one that it waits for, and holds its
 * lock meanwhile.
 */
final class PatchedRow {
  static final int OBJECT_BYTES = 32;

  final Journal journal;
  final byte[] bytes;

  /** The position of its newest record. */
  long newest = Journal.NOWHERE;

  /** The size of all its records. */
  long recordBytes;

  PatchedRow(Journal journal, byte[] bytes) {
    this.journal = journal;
    this.bytes = bytes;
  }
}
