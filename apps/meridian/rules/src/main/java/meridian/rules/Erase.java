package meridian.rules;

/** Deletes the page of ids, the origin or the spare catalog at a key. */
public record Erase(long key) {}
