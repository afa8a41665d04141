package blackboard.core.admission;

/** How much a run was given, in any unit, and for how long it was worked on. */
record Run(long size, long millis) {
  static final Run NONE = new Run(0, 0);

  long doneIn(long otherMillis) {
    return size * otherMillis / Math.max(1, millis);
  }

  long millisFor(long otherSize) {
    return size == 0 ? 0 : (long) ((double) millis * otherSize / size);
  }

  /** Whether it did much less in a second, and had much less to do, as where rules fold work. */
  boolean lostByShrinkingFrom(Run before) {
    return 4 * size < 3 * before.size && 5 * size < 4 * before.doneIn(millis);
  }
}
