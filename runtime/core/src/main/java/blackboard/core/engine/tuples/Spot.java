package blackboard.core.engine.tuples;

/** One key of one type: the unit that is reserved, and waited on. */
public record Spot(int type, long high, long low) {
  /** Stands for all of a partition's keys of a type. It can only be waited on. */
  public static Spot anyOf(int type) {
    return new Spot(~type, 0, 0);
  }

  public boolean isAny() {
    return type < 0;
  }

  @Override
  public int hashCode() {
    return Long.hashCode((high + 31 * low + ((long) type << 40)) * 0x9E3779B97F4A7C15L);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Spot s && high == s.high && low == s.low && type == s.type;
  }
}
