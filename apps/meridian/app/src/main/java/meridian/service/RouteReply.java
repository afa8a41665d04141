package meridian.service;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import blackboard.web.Response;
import java.util.List;
import meridian.index.Route;
import meridian.index.position.Located;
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
      position(snap.at());
      json.append(",\"distance\":").append(rounded(snap.metres()));
      json.append(",\"connected\":").append(snap.connected());
      json.append(snap.closed() ? ",\"closed\":true}" : "}");
    }
  }

  void line(List<Located> line, boolean geometry) {
    double metres = 0;
    for (int i = 1; i < line.size(); i++) {
      metres += line.get(i - 1).metresTo(line.get(i).longitude(), line.get(i).latitude());
    }
    json.append(",\"length\":").append(rounded(metres));
    if (geometry) {
      json.append(",\"geometry\":[");
      for (Located spot : line) {
        position(spot);
        json.append(',');
      }
      json.setCharAt(json.length() - 1, ']');
    }
  }

  private void position(Located spot) {
    json.append('[').append(spot.longitude() / 1e6).append(',');
    json.append(spot.latitude() / 1e6).append(']');
  }

  Response response() {
    return Response.encodedJson(json.append('}').toString().getBytes(ISO_8859_1));
  }
}
