package meridian.service;

import blackboard.web.Call;
import blackboard.web.HttpError;
import meridian.graph.Numbers;
import meridian.index.RoadIndex;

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
    @Override
    public long vertex(RoadIndex index) {
      return index.nearest(longitude, latitude).orElseThrow(Place::noCoordinates).id();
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
