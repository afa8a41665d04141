package meridian.index;

/** The space lacks a row that its map must have, as it may after an accepted loss of data. */
public final class MissingRowException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  MissingRowException(Class<?> table, long key) {
    super(
        "the space lacks its %s at key %d; load the graph again from its file"
            .formatted(table.getSimpleName(), key));
  }
}
