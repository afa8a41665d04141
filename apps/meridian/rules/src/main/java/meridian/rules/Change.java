package meridian.rules;

/**
 * Work that waits for a cell.
 *
 * @param feed whether its traffic is measured speeds, which neither make nor lift a {@link Closure}
 * @param carried whether its traffic comes from the map before, and so may add no edge
 */
public record Change(long cell, Edit edit, boolean feed, boolean carried) {
  public Change(long cell, Edit edit) {
    this(cell, edit, false, false);
  }
}
