package meridian.transit;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import meridian.rules.transit.Entry;
import org.jspecify.annotations.Nullable;

/**
 * What a pattern's vehicles show at calls that have a {@code stop_headsign}. It is stored after the
 * pattern's doors, of which older releases read only one for each call.
 */
public final class Signs {
  private static final Signs NONE = new Signs(new byte[0]);

  /** A line for each call at which the sign changes, with its place, a space and the sign. */
  private final byte[] lines;

  private Signs(byte[] lines) {
    this.lines = lines;
  }

  /** Takes each call's sign, which is empty where it is the trip's. */
  public static Signs of(List<String> signs) {
    var text = new StringBuilder();
    for (int call = 0; call < signs.size(); call++) {
      String sign = signs.get(call);
      if (!sign.equals(call == 0 ? "" : signs.get(call - 1))) {
        text.append(call)
            .append(' ')
            .append(sign.replace('\n', ' ').replace('\r', ' '))
            .append('\n');
      }
    }
    return text.isEmpty() ? NONE : new Signs(text.toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Empty where the trip's own sign holds. */
  public String at(int call) {
    String sign = "";
    for (String line : new String(lines, StandardCharsets.UTF_8).lines().toList()) {
      int space = line.indexOf(' ');
      if (Integer.parseInt(line, 0, space, 10) > call) break;
      sign = line.substring(space + 1);
    }
    return sign;
  }

  /** The bytes that a stored pattern has for its signs. */
  public static int bytesIn(Entry.Pattern stored) {
    return stored.doors().length - stored.stops().length;
  }

  static Signs in(Entry.Pattern stored) {
    byte[] all = stored.doors();
    return bytesIn(stored) == 0
        ? NONE
        : new Signs(Arrays.copyOfRange(all, stored.stops().length, all.length));
  }

  static Entry.Pattern takenFrom(Entry.Pattern stored) {
    return bytesIn(stored) == 0
        ? stored
        : withDoors(stored, Arrays.copyOf(stored.doors(), stored.stops().length));
  }

  Entry.Pattern addedTo(Entry.Pattern pattern) {
    byte[] doors = pattern.doors();
    return withDoors(
        pattern, ByteBuffer.allocate(doors.length + lines.length).put(doors).put(lines).array());
  }

  private static Entry.Pattern withDoors(Entry.Pattern pattern, byte[] doors) {
    return new Entry.Pattern(pattern.stops(), pattern.sequences(), doors);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Signs signs && Arrays.equals(lines, signs.lines);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(lines);
  }
}
