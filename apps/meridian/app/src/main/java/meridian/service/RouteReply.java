package meridian.service;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import blackboard.web.Response;
import meridian.index.Route;
import meridian.index.position.Line;
import meridian.index.position.Snap;
import org.jspecify.annotations.Nullable;

/** It holds only numbers, and is sent so often that it is put together by hand. */
final class RouteReply {
  private final StringBuilder json;

  RouteReply(long run, Route route, boolean path) {
    json = new StringBuilder(64 + route.path().length * 10);
    json.append("{\"run\":").append(run);
    if (route.reachable()) {
      json.append(",\"reachable\":true,\"time\":").append(route.time());
    } else {
      json.append(",\"reachable\":false,\"time\":null");
    }
    if (route.zoneCrossings() > 0) {
      json.append(",\"zone_crossings\":").append(route.zoneCrossings());
    }
    if (path && route.reachable()) {
      json.append(",\"path\":[");
      for (long vertex : route.path()) {
        json.append(vertex).append(',');
      }
      json.setCharAt(json.length() - 1, ']');
    }
  }

  static double rounded(double metres) {
    return Math.round(metres * 10) / 10.0;
  }

  /** Says where one end of the trip was put, unless that end is an origin. */
  void end(String name, Place asked, @Nullable Snap snap) {
    if (snap == null) {
      return;
    }
    json.append(",\"").append(name).append("\":").append(snap.at().id());
    if (asked instanceof Place.Position) {
      json.append(",\"").append(name).append("_snap\":{\"position\":");
      position(snap.at().longitude(), snap.at().latitude());
      json.append(",\"distance\":").append(rounded(snap.metres()));
      json.append(",\"connected\":").append(snap.connected());
      json.append(snap.closed() ? ",\"closed\":true}" : "}");
    }
  }

  void line(Line line, boolean geometry) {
    json.append(",\"length\":").append(rounded(line.metres()));
    if (geometry) {
      json.append(",\"geometry\":[");
      for (int i = 0; i < line.size(); i++) {
        position(line.longitudes()[i], line.latitudes()[i]);
        json.append(',');
      }
      json.setCharAt(json.length() - 1, ']');
    }
  }

  private void position(int longitude, int latitude) {
    json.append('[').append(longitude / 1e6).append(',');
    json.append(latitude / 1e6).append(']');
  }

  Response response() {
    return Response.encodedJson(json.append('}').toString().getBytes(ISO_8859_1));
  }
}
