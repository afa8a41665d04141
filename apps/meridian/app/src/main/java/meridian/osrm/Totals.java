package meridian.osrm;

import java.util.List;
import meridian.directions.Piece;

/** The fields that a route, a leg and a step have alike. */
record Totals(double metres, long millis) {
  static final Totals NOTHING = new Totals(0, 0);

  static Totals of(List<Piece> pieces) {
    double metres = 0;
    long millis = 0;
    // The lists are of several classes, so each call of an iterator would have to be looked up.
    for (Piece piece : pieces.toArray(Piece[]::new)) {
      metres += piece.metres();
      millis += piece.millis();
    }
    return new Totals(metres, millis);
  }

  void write(Reply reply) {
    reply.name("distance").tenths(metres);
    reply.name("duration").seconds(millis).name("weight").seconds(millis);
  }
}
