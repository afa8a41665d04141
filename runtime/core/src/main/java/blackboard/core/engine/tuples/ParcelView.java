package blackboard.core.engine.tuples;

import blackboard.program.TupleType;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Key;
import java.util.Arrays;

/**
 * A parcel where it lies, in a chunk or among a task's outputs. One view shows parcel after parcel,
 * so a small task leaves little garbage. Whoever keeps a parcel takes a {@link #copy}.
 */
public final class ParcelView {
  private static final int WIDE = 1;
  private static final int KEY_IS_FIRST = 2;
  private static final int FLAG_BITS = 2;
  private static final byte[] NOTHING = {};

  public int type;
  public long high;
  public long low;
  public long row;
  public byte[] array = NOTHING;
  public int offset;
  public int length;

  public ParcelView() {}

  public ParcelView(Parcel parcel) {
    type = parcel.type();
    high = parcel.high();
    low = parcel.low();
    row = parcel.row();
    array = parcel.bytes();
    length = array.length;
  }

  /** Shows a tuple that was encoded at the end of {@code out}. Runs its key and row functions. */
  void show(TupleType tupleType, Object tuple, Output out, int start) {
    type = tupleType.id();
    array = out.array();
    offset = start;
    length = out.size() - start;
    place(tupleType, tuple);
  }

  /** For the same tuple with more fields. Throws if that is too large. */
  public void replaceBytes(TupleType tupleType, byte[] longer) {
    Outputs.checkSize(tupleType, longer.length);
    array = longer;
    offset = 0;
    length = longer.length;
  }

  /** Shows only a tuple's key and row. */
  public void place(TupleType tupleType, Object tuple) {
    Object rawKey = tupleType.rawKeyOf(tuple);
    if (tupleType.hasLongKeys() && rawKey instanceof Long number) {
      high = number;
      low = 0;
    } else {
      Key key = tupleType.key(rawKey);
      high = key.high();
      low = key.low();
    }
    row = tupleType.rowOf(tuple);
  }

  /** Shows the next parcel of a chunk. */
  public void read(Input in) {
    int head = (int) in.unsigned();
    boolean wide = (head & WIDE) != 0;
    type = head >>> FLAG_BITS;
    low = wide ? in.varLong() : 0;
    row = wide ? in.varLong() : 0;
    array = in.array();
    length = in.count();
    offset = in.skip(length);
    if ((head & KEY_IS_FIRST) != 0) {
      high = new Input(array, offset, length).varLong();
    } else {
      high = in.varLong();
    }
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
    out.bytes(array, offset, length);
    if (!keyIsFirst) {
      out.varLong(high);
    }
  }

  /** Whether the bytes begin with a number as {@link Output#varLong} writes it. */
  private boolean startsWith(long number) {
    long rest = number << 1 ^ number >> 63;
    int at = offset;
    int end = offset + length;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      if (at == end || array[at++] != (byte) (rest | 0x80)) {
        return false;
      }
    }
    return at < end && array[at] == rest;
  }

  public Parcel copy() {
    return new Parcel(type, high, low, row, bytes());
  }

  public byte[] bytes() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }
}
