package blackboard.api;

/** One consistent state of a whole space. */
public interface Snapshot {
  /** Its version; in a space that works in runs, the run that it ends. */
  long version();

  <K, R> View<R> at(Table<K, R> table, K key);

  <K, B> View<B> at(Bag<K, B> bag, K key);

  /** The tuples that have these values in the fields that {@link Index#on} named, in that order. */
  <R> Matches<R> find(Index<R> index, Object... values);
}
