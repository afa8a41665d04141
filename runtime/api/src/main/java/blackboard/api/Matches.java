package blackboard.api;

/**
 * Some tuples of an {@link Index}, in its order. They are fetched as they are read, so a query may
 * stop early. Only a sorted index has the three refinements, each of which leaves this object as it
 * is.
 */
public interface Matches<R> extends Iterable<R> {
  /** Those whose sorted field has this value or a greater one. */
  Matches<R> from(Object least);

  /** Those whose sorted field is less than this. */
  Matches<R> below(Object end);

  /** The same tuples, greatest first. */
  Matches<R> descending();
}
