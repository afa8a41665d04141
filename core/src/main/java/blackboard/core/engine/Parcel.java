package blackboard.core.engine;

import blackboard.core.store.Row;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.program.TupleType;
import blackboard.wire.space.Key;
import blackboard.wire.space.Tuple;

/**
 * An encoded tuple with its place, so that whoever receives it need run no user code to store it.
 * In a bag without a merge, the row is chosen on arrival.
 */
public record Parcel(int type, long high, long low, long row, byte[] bytes) {
  private static final int WIDE = 1;
  private static final int KEY_IS_FIRST = 2;
  private static final int FLAG_BITS = 2;

  /** Calls the type's key and row functions, which are user code. */
  public static Parcel of(TupleType type, Object tuple, byte[] bytes) {
    Key key = type.keyOf(tuple);
    return new Parcel(type.id(), key.high(), key.low(), type.rowOf(tuple), bytes);
  }

  public static Parcel of(int type, Row row) {
    return new Parcel(type, row.high(), row.low(), row.row(), row.bytes());
  }

  public static Parcel read(Input in) {
    int head = (int) in.unsigned();
    boolean wide = (head & WIDE) != 0;
    long low = wide ? in.varLong() : 0;
    long row = wide ? in.varLong() : 0;
    byte[] bytes = in.bytes();
    long high = (head & KEY_IS_FIRST) != 0 ? new Input(bytes).varLong() : in.varLong();
    return new Parcel(head >>> FLAG_BITS, high, low, row, bytes);
  }

  /** Parcels are most of a busy log, so what is zero or stands in the tuple already is left out. */
  public void write(Output out) {
    boolean wide = (low | row) != 0;
    boolean keyIsFirst = startsWith(high);
    out.unsigned((long) type << FLAG_BITS | (wide ? WIDE : 0) | (keyIsFirst ? KEY_IS_FIRST : 0));
    if (wide) {
      out.varLong(low);
      out.varLong(row);
    }
    out.bytes(bytes);
    if (!keyIsFirst) {
      out.varLong(high);
    }
  }

  /** Whether the bytes begin with a number as {@link Output#varLong} writes it. */
  private boolean startsWith(long number) {
    long rest = number << 1 ^ number >> 63;
    int at = 0;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      if (at == bytes.length || bytes[at++] != (byte) (rest | 0x80)) {
        return false;
      }
    }
    return at < bytes.length && bytes[at] == rest;
  }

  public Spot spot() {
    return new Spot(type, high, low);
  }

  public Key key() {
    return new Key(high, low);
  }

  public Tuple tuple() {
    return new Tuple(type, bytes);
  }

  Parcel atRow(long newRow) {
    return new Parcel(type, high, low, newRow, bytes);
  }
}
