package blackboard.check;

import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.Tuple;
import java.nio.ByteBuffer;
import java.util.Objects;

/** A tuple that compares by its bytes, which a record that holds an array does not. */
record Value(int type, ByteBuffer bytes) {
  static Value of(Tuple tuple) {
    return new Value(tuple.type(), ByteBuffer.wrap(tuple.bytes()));
  }

  static Value ofBytes(TupleType type, byte[] bytes) {
    return new Value(type.id(), ByteBuffer.wrap(bytes));
  }

  static Value of(TupleType type, Object tuple) {
    return ofBytes(type, type.codec().encode(tuple));
  }

  static Value of(Schema schema, Record tuple) {
    return of(Objects.requireNonNull(schema.type(tuple.getClass())), tuple);
  }

  TupleType typeIn(Schema schema) {
    return Objects.requireNonNull(schema.type(type));
  }

  /** A fresh copy of the record. */
  Object decode(Schema schema) {
    return typeIn(schema).codec().decode(bytes.array(), bytes.arrayOffset(), bytes.remaining());
  }
}
