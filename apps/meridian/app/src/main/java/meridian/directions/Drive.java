package meridian.directions;

import meridian.index.Route;
import meridian.index.position.Snap;

/** A route with its path, and the two points that it runs between. */
public record Drive(Snap from, Snap to, Route route) {}
