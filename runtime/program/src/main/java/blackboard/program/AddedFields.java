package blackboard.program;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Cuts and joins the encoded tuples of a type that has gained fields. A tuple's bytes end after the
 * last field that its writer knew, so they show which fields it cannot have meant to change.
 */
public final class AddedFields {
  private final List<FieldShape> shapes;
  private final boolean fixedWidth;
  private final int required;

  public AddedFields(Layout.Type type) {
    shapes = type.fields().stream().map(field -> FieldShape.parse(field.type())).toList();
    fixedWidth = type.fixedWidth();
    required = type.required();
  }

  /** {@code written}, followed by any further fields that {@code stored} has. */
  public byte[] complete(byte[] written, byte[] stored) {
    return join(written, after(fieldCount(written), stored));
  }

  /** Whether a tuple has every field, so that there is nothing to complete. */
  public boolean isWhole(byte[] tuple) {
    return fieldCount(tuple) == shapes.size();
  }

  /** The bytes of a tuple's first fields. */
  public byte[] first(int fields, byte[] tuple) {
    return Arrays.copyOf(tuple, end(fields, tuple));
  }

  /** The bytes of whatever follows a tuple's first fields. */
  public byte[] after(int fields, byte[] tuple) {
    return Arrays.copyOfRange(tuple, end(fields, tuple), tuple.length);
  }

  /** Whether a tuple has more than defaults, which are zeros, after its first fields. */
  public boolean hasDataAfter(int fields, byte[] tuple) {
    byte[] rest = after(fields, tuple);
    return !Arrays.equals(rest, new byte[rest.length]);
  }

  /** The bytes of one field, or none if the tuple ends before it. */
  byte[] field(int index, byte[] tuple) {
    return Arrays.copyOfRange(tuple, end(index, tuple), end(index + 1, tuple));
  }

  /**
   * Whether a merge's result has, in place of a waiting value, the default of a field that the
   * arrival left out. Nothing tells if the merge meant that, or copied what nobody wrote.
   *
   * @param asRead gives a tuple with the values that its missing fields are read as
   */
  public boolean mayErase(
      byte[] result, byte[] waiting, byte[] arrived, UnaryOperator<byte[]> asRead) {
    int known = fieldCount(arrived);
    int count = Math.min(fieldCount(result), fieldCount(waiting));
    if (known >= count) {
      return false;
    }
    byte[] defaults = asRead.apply(arrived);
    return IntStream.range(known, count)
        .anyMatch(i ->
            Arrays.equals(field(i, result), field(i, defaults))
                && !Arrays.equals(field(i, result), field(i, waiting)));
  }

  /**
   * A merge's result without the last fields that neither side had, as far as it reads the same
   * without them. They then still count as unwritten.
   */
  public byte[] trimmed(byte[] result, byte[] one, byte[] other, UnaryOperator<byte[]> asRead) {
    return IntStream.range(Math.max(fieldCount(one), fieldCount(other)), fieldCount(result))
        .mapToObj(fields -> first(fields, result))
        .filter(shorter -> Arrays.equals(asRead.apply(shorter), result))
        .findFirst()
        .orElse(result);
  }

  public static byte[] join(byte[] first, byte[] rest) {
    byte[] all = Arrays.copyOf(first, first.length + rest.length);
    System.arraycopy(rest, 0, all, first.length, rest.length);
    return all;
  }

  /** How many fields a tuple's writer gave. */
  public int fieldCount(byte[] tuple) {
    return walk(shapes.size(), new Input(tuple));
  }

  private int end(int fields, byte[] tuple) {
    var in = new Input(tuple);
    walk(fields, in);
    return in.position();
  }

  /** Passes over so many fields at most, and returns how many there were. */
  private int walk(int most, Input in) {
    int count = 0;
    try {
      for (; count < most && (count < required || in.hasRemaining()); count++) {
        shapes.get(count).skipField(in, fixedWidth);
      }
    } catch (MalformedException _) {
      // A client can send any bytes after the fields that the program checks. They stay as they
      // are.
      in.skip(in.remaining());
      return most;
    }
    return count;
  }
}
