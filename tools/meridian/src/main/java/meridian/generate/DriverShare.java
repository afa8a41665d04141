package meridian.generate;

/** One of several equal parts of a load, counted from 0. No edge gets updates from two of them. */
public record DriverShare(int index, int count) {
  public static final DriverShare WHOLE = new DriverShare(0, 1);

  /** Each part has several areas, so that no part has only quiet or only busy places. */
  private static final int AREAS_EACH = 64;

  /** Whether this part has the edge at a {@linkplain Terrain#place place}. */
  boolean has(double place) {
    return (int) (place * AREAS_EACH * count) % count == index;
  }
}
