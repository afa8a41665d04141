package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import meridian.graph.Numbers;
import meridian.index.RoadIndex;
import meridian.index.position.Box;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;

/** One end of a trip as a request names it: a vertex id, or {@code longitude,latitude}. */
sealed interface Place {
  /** Mountain huts, and houses by an extract's edge, are a few kilometres from a connected road. */
  int USUAL_RADIUS_METRES = 10_000;

  /** Half the way round the Earth, which is as good as no limit. */
  int LARGEST_RADIUS_METRES = 20_100_000;

  /** Where it is on the graph. */
  TripEnd snap(RoadIndex index, Snap.End end, int radius);

  record Vertex(long id) implements Place {
    @Override
    public TripEnd snap(RoadIndex index, Snap.End end, int radius) {
      return index.tripEnd(id, end);
    }
  }

  /** In millionths of a degree. */
  record Position(int longitude, int latitude) implements Place {
    @Override
    public TripEnd snap(RoadIndex index, Snap.End end, int radius) {
      TripEnd found =
          index.tripEnd(longitude, latitude, end, radius).orElseThrow(Place::noCoordinates);
      if (found.nearest().metres() > radius) {
        throw tooFar(found.nearest(), radius, index.bounds().orElseThrow());
      }
      return found;
    }

    private HttpError tooFar(Snap nearest, int radius, Box map) {
      if (looksSwapped(map)) {
        return HttpError.badRequest(
            "%s,%s is far outside the map, and inside it the other way round; give the longitude first"
                .formatted(longitude / 1e6, latitude / 1e6));
      }
      return new HttpError(
          400,
          "too_far",
          "%s,%s is %.0f m from the nearest road, beyond the radius of %d m; move it, or give a larger radius"
              .formatted(longitude / 1e6, latitude / 1e6, Math.ceil(nearest.metres()), radius));
    }

    private boolean looksSwapped(Box map) {
      return !map.contains(longitude, latitude)
          && map.contains(/* longitude= */ latitude, /* latitude= */ longitude);
    }
  }

  static int radius(HttpCall call) {
    return (int) call.number("radius", 0, LARGEST_RADIUS_METRES).orElse(USUAL_RADIUS_METRES);
  }

  static String required(HttpCall call, String parameter) {
    return call.query(parameter)
        .orElseThrow(() -> HttpError.badRequest("the parameter " + parameter + " is missing"));
  }

  static Place parse(String text) {
    int comma = text.indexOf(',');
    return comma < 0
        ? new Vertex(Numbers.vertexId(text))
        : new Position(longitude(text.substring(0, comma)), latitude(text.substring(comma + 1)));
  }

  static int longitude(String degrees) {
    return (int) Math.round(Numbers.decimal(degrees, "longitude", -180, 180) * 1e6);
  }

  static int latitude(String degrees) {
    return (int) Math.round(Numbers.decimal(degrees, "latitude", -90, 90) * 1e6);
  }

  static HttpError noCoordinates() {
    return new HttpError(
        400, "no_coordinates", "the graph has no coordinates; load it again with --coords");
  }
}
