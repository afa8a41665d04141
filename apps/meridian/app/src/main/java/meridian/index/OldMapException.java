package meridian.index;

/** A map that 0.4.0 loaded would answer a lookup wrongly. */
public final class OldMapException extends RuntimeException {
  private static final long serialVersionUID = 1;

  OldMapException(long from, long to) {
    super(
        "0.4.0 loaded this map, which would send the trip from %d to %d through a destination-only zone that it does not need; after 'blackboard cluster finalize', load the map again with 'meridian load --replace'"
            .formatted(from, to));
  }
}
