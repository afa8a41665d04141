package blackboard.core.log;

import java.util.HexFormat;
import java.util.OptionalLong;

/**
 * One file of the log. A <i>position</i> in the log is a segment's number in the high half of a
 * long and an offset in the low half, so positions grow with time and are never 0.
 */
record Segment(long number, long salt) {
  private static final String PREFIX = "log-";

  String name() {
    return PREFIX + HexFormat.of().toHexDigits((int) number);
  }

  long position(long offset) {
    return number << 32 | offset;
  }

  static long numberAt(long position) {
    return position >>> 32;
  }

  static long offsetAt(long position) {
    return position & 0xFFFF_FFFFL;
  }

  /** The number in a segment's name; empty for any other file. */
  static OptionalLong numberIn(String name) {
    return name.matches(PREFIX + "[0-7][0-9a-f]{7}")
        ? OptionalLong.of(HexFormat.fromHexDigits(name.substring(PREFIX.length())))
        : OptionalLong.empty();
  }
}
