package meridian.rules;

/**
 * Where a {@link SideRoad} lies, beside it at {@link SideRoad#KEY}. The rules of 0.7.0 kept none.
 *
 * @param run the last that wrote the road's traffic, by which a {@link SideReview} spares a row
 *     that it has not seen
 */
public record SidePlace(long id, RoadPlace place, long run) {
  public static SidePlace unknown(long id) {
    return new SidePlace(id, RoadPlace.UNKNOWN, 0);
  }
}
