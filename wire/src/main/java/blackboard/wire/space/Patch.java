package blackboard.wire.space;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The byte ranges in which a row differs from an earlier one of the same length: for each range its
 * length, the gap before it and its bytes, then a length of zero.
 */
public final class Patch {
  /** Below this a patch saves too little to pay for finding it. */
  private static final int LEAST_BYTES = 256;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Patch() {}

  /** Whether a patch can describe this change and is worth making. */
  public static boolean suits(byte[] before, byte[] after) {
    return before.length == after.length && after.length >= LEAST_BYTES;
  }

  public static void write(byte[] before, byte[] after, Output out) {
    int length = after.length;
    int done = 0;
    while (done < length) {
      int gap = Arrays.mismatch(before, done, length, after, done, length);
      if (gap < 0) {
        break;
      }
      int start = done + gap;
      done = endOfRange(before, after, start);
      out.unsigned(done - start);
      out.unsigned(gap);
      out.raw(after, start, done - start);
    }
    out.unsigned(0);
  }

  /**
   * A range goes on until two words in a row are unchanged, since short ranges are slow to copy.
   */
  private static int endOfRange(byte[] before, byte[] after, int start) {
    int at = start + Long.BYTES;
    for (; at + 2 * Long.BYTES <= after.length; at += 2 * Long.BYTES) {
      long first = (long) WORDS.get(before, at) ^ (long) WORDS.get(after, at);
      long second =
          (long) WORDS.get(before, at + Long.BYTES) ^ (long) WORDS.get(after, at + Long.BYTES);
      if ((first | second) == 0) {
        return at;
      }
    }
    return after.length;
  }

  /** Returns the patched row and leaves {@code before} as it is. */
  public static byte[] apply(byte[] before, byte[] patch) {
    return apply(before, new Input(patch));
  }

  public static byte[] apply(byte[] before, Input patch) {
    byte[] after = before.clone();
    long at = 0;
    for (int length = patch.count(); length != 0; length = patch.count()) {
      long gap = patch.unsigned();
      if (gap < 0 || gap > after.length - at - length) {
        throw new MalformedException("a patch runs past its row of " + after.length + " bytes");
      }
      System.arraycopy(patch.array(), patch.skip(length), after, (int) (at + gap), length);
      at += gap + length;
    }
    return after;
  }
}
