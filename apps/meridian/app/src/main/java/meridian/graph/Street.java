package meridian.graph;

/**
 * A way of a map, as a driver knows it. A text that the map does not give is empty.
 *
 * @param ref the road's numbers, such as A2
 * @param destinations the places on the signs of a one-way road
 * @param exit the number of the motorway exit that it is
 * @param traits its {@link Kind} in the low bits, and the flags below
 */
public record Street(
    long way, String name, String ref, String destinations, String exit, int traits) {
  /** Classes of road, the most important first. Their order is stored. */
  public enum Kind {
    MOTORWAY,
    TRUNK,
    PRIMARY,
    SECONDARY,
    TERTIARY,
    UNCLASSIFIED,
    RESIDENTIAL,
    LIVING_STREET,
    SERVICE,
    OTHER
  }

  /** It is a slip road. */
  public static final int LINK = 1 << 4;

  public static final int ROUNDABOUT = 1 << 5;
  public static final int TUNNEL = 1 << 6;
  public static final int DESTINATION_ONLY = 1 << 7;
  public static final int FERRY = 1 << 8;
  public static final int TOLL = 1 << 9;
  public static final int KEEP_LEFT = 1 << 10;

  /** Only a {@link meridian.rules.Streets} row has this, for the arms of a turning circle. */
  public static final int AT_TURNING_CIRCLE = 1 << 11;

  /** Every street of a map has one of these if its profile does not drive. */
  public static final int CYCLED = 1 << 12;

  public static final int WALKED = 1 << 13;

  private static final Kind[] KINDS = Kind.values();

  /** Stands for a segment that traffic has added, which belongs to no way. */
  public static final Street UNKNOWN = unnamed(0);

  public static Street unnamed(long way) {
    return new Street(way, "", "", "", "", traits(Kind.OTHER, 0));
  }

  @SuppressWarnings("EnumOrdinal")
  public static int traits(Kind kind, int flags) {
    return kind.ordinal() | flags;
  }

  public Street with(int flags) {
    return new Street(way, name, ref, destinations, exit, traits | flags);
  }

  public boolean isNamed() {
    return !name.isEmpty() || !ref.isEmpty();
  }

  /**
   * Whether a driver would call the two one road: by their names or, lacking one, their numbers.
   */
  public boolean isSameRoad(Street other) {
    return (name.isEmpty() || other.name.isEmpty())
        ? !ref.isEmpty() && ref.equals(other.ref)
        : name.equals(other.name);
  }

  /** Whether it is a secondary road or a greater one, or a slip road of one. */
  public boolean isMain() {
    return kind().compareTo(Kind.SECONDARY) <= 0;
  }

  /** Whether it is on the map of a profile that drives. */
  public boolean isDriven() {
    return !is(CYCLED | WALKED);
  }

  public Kind kind() {
    return KINDS[traits % LINK];
  }

  public boolean is(int flag) {
    return (traits & flag) != 0;
  }
}
