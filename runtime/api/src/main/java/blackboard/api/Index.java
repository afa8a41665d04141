package blackboard.api;

/**
 * Finds the tuples of a table or a bag by some of their fields, without a scan. Each field is named
 * by its accessor, as in {@code orders.index().on(Order::status).sortedBy(Order::placed)}.
 */
public interface Index<R> {
  /**
   * Adds a field whose value a search must give. It may be a primitive, a string, an enum, a UUID,
   * an Instant, a Duration or a LocalDate.
   */
  Index<R> on(Field<R, ?> field);

  /**
   * Sorts the tuples by one more field, which is neither a string nor a UUID. The index then serves
   * the searches that ask for this order, or for a range in it.
   */
  Index<R> sortedBy(Field<R, ?> field);
}
