package meridian.rules;

/** Deletes the pages of ids and of ways, the origin or the spare catalog at a key. */
public record Erase(long key) {
  /** The same for the pages of ids, which may lie in a later tier. */
  public record PageErasure(long key) {}
}
