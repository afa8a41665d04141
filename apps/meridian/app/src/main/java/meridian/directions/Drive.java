package meridian.directions;

import meridian.index.Route;
import meridian.index.position.Snap;

/**
 * A route with its path, and the two points that it runs between.
 *
 * @param swingsRound whether the car has to turn round in the middle of a road
 */
public record Drive(Snap from, Snap to, Route route, boolean swingsRound) {}
