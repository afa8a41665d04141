package blackboard.core.store;

/** Sees the objects that a page keeps on the heap. Other states may share any of them. */
interface Parts {
  int REFERENCE_BYTES = 4;
  int ARRAY_HEADER_BYTES = 16;

  /**
   * Sees one part.
   *
   * @param birth the number of the generation from which on all states have kept the part alive
   */
  void visit(Object part, long birth, long bytes);

  static long arrayBytes(int length, int elementBytes) {
    return (ARRAY_HEADER_BYTES + (long) length * elementBytes + 7) & ~7L;
  }
}
