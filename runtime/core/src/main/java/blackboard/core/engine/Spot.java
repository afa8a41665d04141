package blackboard.core.engine;

/** One key of one type: the unit that is reserved, and waited on. */
public record Spot(int type, long high, long low) {
  @Override
  public int hashCode() {
    return Long.hashCode((high + 31 * low + ((long) type << 40)) * 0x9E3779B97F4A7C15L);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Spot s && high == s.high && low == s.low && type == s.type;
  }
}
