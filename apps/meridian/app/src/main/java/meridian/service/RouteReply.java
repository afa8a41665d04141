package meridian.service;

import blackboard.web.JsonBytes;
import blackboard.web.Response;
import meridian.index.Route;
import meridian.index.position.Line;
import meridian.index.position.Snap;
import org.jspecify.annotations.Nullable;

/** It holds only numbers, and is sent so often that it is put together by hand. */
final class RouteReply {
  private static final int BYTES_PER_ID = 12;
  private static final int BYTES_PER_POSITION = 24;

  private final JsonBytes json;
  private final boolean geometry;

  RouteReply(long run, Route route, boolean path, boolean geometry) {
    this.geometry = geometry;
    int nodes = route.path().length;
    int perNode = (path ? BYTES_PER_ID : 0) + (geometry ? BYTES_PER_POSITION : 0);
    json = new JsonBytes(nodes == 0 ? 80 : 400 + nodes * perNode);
    json.raw("{\"run\":").number(run);
    if (route.reachable()) {
      json.raw(",\"reachable\":true,\"time\":").number(route.time());
    } else {
      json.raw(",\"reachable\":false,\"time\":null");
    }
    if (route.zoneCrossings() > 0) {
      json.raw(",\"zone_crossings\":").number(route.zoneCrossings());
    }
    if (path && route.reachable()) {
      json.raw(",\"path\":[");
      for (int i = 0; i < nodes; i++) {
        json.beforeItem(i).number(route.path()[i]);
      }
      json.raw(']');
    }
  }

  /** Says where one end of the trip was put, unless that end is an origin. */
  void end(String name, Place asked, @Nullable Snap snap) {
    if (snap != null) {
      end(json, name, asked, snap);
    }
  }

  static void end(JsonBytes json, String name, Place asked, Snap snap) {
    json.raw(",\"").raw(name).raw("\":").number(snap.at().id());
    if (asked instanceof Place.Position) {
      json.raw(",\"").raw(name).raw("_snap\":{\"position\":");
      position(json, snap.at().longitude(), snap.at().latitude());
      json.raw(",\"distance\":").tenths(Math.round(snap.metres() * 10));
      json.raw(snap.connected() ? ",\"connected\":true" : ",\"connected\":false");
      json.raw(snap.closed() ? ",\"closed\":true}" : "}");
    }
  }

  void length(double metres) {
    json.raw(",\"length\":").tenths(Math.round(metres * 10));
  }

  void line(Line line) {
    length(line.metres());
    if (geometry) {
      json.raw(",\"geometry\":[");
      // GeoJSON's lines need two points, even for a trip that goes nowhere.
      for (int i = 0; i < Math.max(2, line.size()); i++) {
        int point = Math.min(i, line.size() - 1);
        position(json.beforeItem(i), line.longitudes()[point], line.latitudes()[point]);
      }
      json.raw(']');
    }
  }

  static void position(JsonBytes json, int longitude, int latitude) {
    json.raw('[').millionths(longitude).raw(',').millionths(latitude).raw(']');
  }

  Response response() {
    return Response.encodedJson(json.raw('}').take());
  }
}
