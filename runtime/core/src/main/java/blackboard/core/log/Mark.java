package blackboard.core.log;

/**
 * A point in one history of the log. A segment's salt is random, and only the process that drew it
 * ever appends to that segment, so no other history has the same mark.
 */
record Mark(long salt, long offset) {
  static final Mark START = new Mark(0, 0);
}
