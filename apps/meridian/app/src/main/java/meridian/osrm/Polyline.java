package meridian.osrm;

import blackboard.web.JsonBytes;
import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import meridian.index.position.Located;

/**
 * Google's encoded polylines: each latitude and longitude is given as its difference from the last,
 * five bits to a character. A unit is so many millionths of a degree.
 */
final class Polyline {
  static final int FIVE_PLACES = 10;
  static final int SIX_PLACES = 1;

  private static final char ZERO = '?';
  private static final int BITS = 5;
  private static final int MORE = 1 << BITS;

  private Polyline() {}

  /** Writes one as a JSON string. */
  static void write(JsonBytes json, List<Located> points, int unit) {
    json.raw('"');
    int latitude = 0;
    int longitude = 0;
    for (Located point : points) {
      latitude = append(json, latitude, Math.floorDiv(point.latitude() + unit / 2, unit));
      longitude = append(json, longitude, Math.floorDiv(point.longitude() + unit / 2, unit));
    }
    json.raw('"');
  }

  private static int append(JsonBytes json, int previous, int value) {
    int difference = value - previous;
    int rest = (difference << 1) ^ (difference >> 31);
    for (; rest >= MORE; rest >>= BITS) {
      json.raw((char) (ZERO + MORE + rest % MORE));
    }
    // No other digit needs an escape.
    if (ZERO + rest == '\\') json.raw('\\');
    json.raw((char) (ZERO + rest));
    return value;
  }

  /** Gives latitudes and longitudes by turns, in millionths of a degree. */
  static long[] decode(String text, int unit) {
    var values = new LongArrayList();
    long bits = 0;
    int shift = 0;
    for (int i = 0; i < text.length(); i++) {
      int digit = text.charAt(i) - ZERO;
      if (digit < 0 || digit >= 2 * MORE || shift > Integer.SIZE) {
        throw Refusal.INVALID_QUERY.because("the polyline is malformed at character " + (i + 1));
      }
      bits |= (long) (digit % MORE) << shift;
      shift += BITS;
      if (digit < MORE) {
        long previous = values.size() < 2 ? 0 : values.get(values.size() - 2);
        values.add(previous + unit * ((bits >> 1) ^ -(bits & 1)));
        bits = 0;
        shift = 0;
      }
    }
    if (shift > 0 || values.isEmpty() || values.size() % 2 != 0) {
      throw Refusal.INVALID_QUERY.because("the polyline is cut short");
    }
    return values.toArray();
  }
}
