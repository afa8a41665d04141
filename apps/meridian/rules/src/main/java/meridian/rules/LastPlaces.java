package meridian.rules;

import java.util.List;

/**
 * Where the ends of an incident's edges lay when a map last had them, if the car's lacks them. It
 * tells whether those ids name the same roads in another map. No rule reads it.
 */
public record LastPlaces(long incident, List<LastPlaces.Spot> spots) {
  /** A vertex's id in the map's file, and its place in millionths of a degree. */
  public record Spot(long id, int longitude, int latitude) {}
}
