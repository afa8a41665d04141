package blackboard.core.engine.tuples;

import blackboard.core.store.Row;
import blackboard.program.TupleType;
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

  public Spot spot() {
    return new Spot(type, high, low);
  }

  public Key key() {
    return new Key(high, low);
  }

  public Tuple tuple() {
    return new Tuple(type, bytes);
  }

  Parcel withBytes(byte[] other) {
    return new Parcel(type, high, low, row, other);
  }

  public Parcel atRow(long newRow) {
    return new Parcel(type, high, low, newRow, bytes);
  }
}
