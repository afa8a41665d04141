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
    long high = in.varLong();
    boolean wide = (head & 1) != 0;
    long low = wide ? in.varLong() : 0;
    long row = wide ? in.varLong() : 0;
    return new Parcel(head >>> 1, high, low, row, in.bytes());
  }

  /** Most parcels have an integer key and no row, and are written without the two zeros. */
  public void write(Output out) {
    boolean wide = (low | row) != 0;
    out.unsigned((long) type << 1 | (wide ? 1 : 0));
    out.varLong(high);
    if (wide) {
      out.varLong(low);
      out.varLong(row);
    }
    out.bytes(bytes);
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
