package meridian.index.position;

/**
 * What a search for the roads near a position wants.
 *
 * @param radius in metres
 * @param onlyConnected whether it passes over scraps of road
 * @param most how many points it wants, at least 1
 * @param staysOnSegments whether a point at a node still names its segment, and not the node
 */
public record SnapQuery(
    int longitude,
    int latitude,
    Snap.End end,
    double radius,
    RoadFilter filter,
    boolean onlyConnected,
    int most,
    boolean staysOnSegments) {
  /** The one point at which trips start or finish. */
  public static SnapQuery forTrips(
      int longitude, int latitude, Snap.End end, double radius, RoadFilter filter) {
    return new SnapQuery(
        longitude, latitude, end, radius, filter, false, 1, filter.fixesDirection());
  }

  /** The nearest point of each of several segments. */
  public static SnapQuery forSegments(
      int longitude, int latitude, int most, double radius, RoadFilter filter) {
    return new SnapQuery(longitude, latitude, Snap.End.START, radius, filter, false, most, true);
  }

  /** The same among the connected networks within a distance. */
  public SnapQuery onNetwork(double metres) {
    return new SnapQuery(longitude, latitude, end, metres, filter, true, most, staysOnSegments);
  }

  /** The same among some of its roads, within a distance. */
  public SnapQuery among(RoadFilter roads, double metres) {
    return new SnapQuery(
        longitude, latitude, end, metres, filter.and(roads), onlyConnected, most, staysOnSegments);
  }
}
