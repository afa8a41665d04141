package meridian.osrm;

import com.carrotsearch.hppc.IntStack;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import meridian.directions.Piece;
import meridian.graph.Earth;
import meridian.index.position.Located;

/** The forms in which a line can be sent. */
enum Geometry {
  POLYLINE,
  POLYLINE6,
  GEOJSON;

  /** A simplified line is within a pixel of the full one, where that is drawn this many wide. */
  private static final double PIXELS = 1000;

  void write(Reply reply, List<Located> line) {
    reply.name("geometry");
    switch (this) {
      case POLYLINE -> Polyline.write(reply.value(), line, Polyline.FIVE_PLACES);
      case POLYLINE6 -> Polyline.write(reply.value(), line, Polyline.SIX_PLACES);
      case GEOJSON ->
          reply.object(() -> {
            reply.name("type").word("LineString");
            reply.array("coordinates", line, reply::point);
          });
    }
  }

  static List<Located> lineOf(List<Piece> pieces) {
    List<Located> line = new ArrayList<>(pieces.size() + 1);
    line.add(pieces.getFirst().from());
    for (Piece piece : pieces.toArray(Piece[]::new)) {
      line.add(piece.to());
    }
    return line;
  }

  /** Keeps the points that show when the whole line is on a screen (Douglas and Peucker). */
  static List<Located> simplified(List<Located> line) {
    Located origin = line.getFirst();
    double eastScale = Math.cos(Math.toRadians(origin.latitude() / 1e6));
    double[] x = new double[line.size()];
    double[] y = new double[line.size()];
    double extent = 0;
    for (int i = 0; i < x.length; i++) {
      x[i] = Earth.shortWay(line.get(i).longitude() - origin.longitude()) * eastScale;
      y[i] = line.get(i).latitude() - origin.latitude();
      extent = Math.max(extent, Math.max(Math.abs(x[i]), Math.abs(y[i])));
    }
    var kept = new BitSet();
    kept.set(0);
    IntStack ends = IntStack.from(x.length - 1);
    for (int first = 0; !ends.isEmpty(); ) {
      int farthest = farthest(x, y, first, ends.peek(), extent / PIXELS);
      if (farthest < 0) {
        first = ends.pop();
        kept.set(first);
      } else {
        ends.push(farthest);
      }
    }
    return kept.stream().mapToObj(line::get).toList();
  }

  /** The point between two that is farthest from their chord, or -1 if all are close enough. */
  private static int farthest(double[] x, double[] y, int first, int last, double tolerance) {
    double chordX = x[last] - x[first];
    double chordY = y[last] - y[first];
    double perChord = 1 / Math.max(1e-9, chordX * chordX + chordY * chordY);
    int farthest = -1;
    double most = tolerance * tolerance;
    for (int i = first + 1; i < last; i++) {
      double east = x[i] - x[first];
      double north = y[i] - y[first];
      double share = (east * chordX + north * chordY) * perChord;
      share = share < 0 ? 0 : share > 1 ? 1 : share;
      east -= share * chordX;
      north -= share * chordY;
      if (east * east + north * north > most) {
        most = east * east + north * north;
        farthest = i;
      }
    }
    return farthest;
  }
}
