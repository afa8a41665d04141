package meridian.service;

import blackboard.web.Call;
import blackboard.web.HttpError;
import meridian.graph.Numbers;
import meridian.index.Box;
import meridian.index.RoadIndex;
import meridian.index.Spot;

/** One end of a trip as a request names it: a vertex id, or {@code longitude,latitude}. */
sealed interface Place {
  long vertex(RoadIndex index);

  record Vertex(long id) implements Place {
    @Override
    public long vertex(RoadIndex index) {
      return id;
    }
  }

  /** In millionths of a degree. It stands for the nearest vertex. */
  record Position(int longitude, int latitude) implements Place {
    private static final int ONE_DEGREE = 1_000_000;

    @Override
    public long vertex(RoadIndex index) {
      Spot nearest = index.nearest(longitude, latitude).orElseThrow(Place::noCoordinates);
      if (!isNear(nearest) && looksSwapped(index.bounds().orElseThrow())) {
        throw HttpError.badRequest(
            "%s,%s is far outside the map, and inside it the other way round; give the longitude first"
                .formatted(longitude / 1e6, latitude / 1e6));
      }
      return nearest.id();
    }

    private boolean isNear(Spot spot) {
      return Math.abs(spot.longitude() - longitude) <= ONE_DEGREE
          && Math.abs(spot.latitude() - latitude) <= ONE_DEGREE;
    }

    private boolean looksSwapped(Box map) {
      return !map.contains(longitude, latitude)
          && map.contains(/* longitude= */ latitude, /* latitude= */ longitude);
    }
  }

  static Place of(Call call, String parameter) {
    return parse(required(call, parameter));
  }

  static String required(Call call, String parameter) {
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
