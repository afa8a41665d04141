package blackboard.api;

/**
 * Finds the tuples of a table or a bag by some of their fields, without a scan. Each field is named
 * by its accessor, as in {@code orders.index().on(Order::status)}.
 */
public interface Index<R> {
  /**
   * Adds a field whose value a search must give. It may be a primitive, a string, an enum, a UUID,
   * an Instant, a Duration or a LocalDate.
   */
  Index<R> on(Field<R, ?> field);
}
