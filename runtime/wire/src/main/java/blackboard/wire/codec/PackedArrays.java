package blackboard.wire.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Arrays of ints and longs in few bytes an element. Any reader of such an array takes this form as
 * well as the plain one, so a field can gain or lose {@link blackboard.api.Packed}.
 *
 * <pre>
 * | 0x80 0x00 | width, STEPS | base | count | count × width bytes | outliers | (index, value)... |
 * </pre>
 *
 * <p>The mark is a length of zero spelt in two bytes, which no plain array has. Each element is the
 * base plus its unsigned bytes, unless it is among the outliers. With {@code STEPS} those are the
 * differences between neighbours.
 */
public final class PackedArrays {
  private static final byte MARK = (byte) 0x80;
  private static final int STEPS = 0x10;
  private static final int[] WIDTHS = {1, 2, 4};
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private record Form(long[] numbers, boolean steps, int width, long base) {
    boolean fits(long number) {
      return (number - base) >>> (Byte.SIZE * width) == 0;
    }

    long bytes() {
      long bytes = (long) numbers.length * width;
      for (long number : numbers) {
        if (!fits(number)) {
          bytes += 3 + (Long.SIZE - Long.numberOfLeadingZeros(Math.abs(number))) / 7;
        }
      }
      return bytes;
    }
  }

  private PackedArrays() {}

  /** The codec of a field that is marked as packed. */
  static Codec<Object> codec(Class<?> type) {
    if (type != int[].class && type != long[].class) {
      throw new IllegalArgumentException("only an int[] or a long[] can be @Packed");
    }
    Codec<Object> plain = Codecs.of(type);
    return new Codec<>() {
      @Override
      public void write(Object value, Output out) {
        pack(value instanceof int[] ints ? widened(ints) : (long[]) value, out);
      }

      @Override
      public Object read(Input in) {
        if (in.outline != null && comesNext(in)) {
          in.outline.strayPacked--;
        }
        return plain.read(in);
      }
    };
  }

  /** Whether the array that comes next is packed. */
  public static boolean comesNext(Input in) {
    return in.remaining() > 2
        && in.array()[in.position()] == MARK
        && in.array()[in.position() + 1] == 0;
  }

  /** Passes over a packed array. */
  public static void skip(Input in) {
    var head = new Head(in);
    for (int outliers = in.count(); outliers > 0; outliers--) {
      in.below(head.count);
      in.varLong();
    }
  }

  static int[] ints(Input in) {
    var head = new Head(in);
    byte[] bytes = in.array();
    int at = head.at;
    int base = (int) head.base;
    int[] array = new int[head.count];
    in.unpacks((long) head.count * (Integer.BYTES - head.width));
    if (head.width == 1) {
      for (int i = 0; i < array.length; i++) {
        array[i] = base + (bytes[at + i] & 0xff);
      }
    } else if (head.width == 2) {
      for (int i = 0; i < array.length; i++) {
        array[i] = base + (char) CHARS.get(bytes, at + 2 * i);
      }
    } else {
      for (int i = 0; i < array.length; i++) {
        array[i] = base + (int) Output.INTS.get(bytes, at + 4 * i);
      }
    }
    for (int outliers = in.count(); outliers > 0; outliers--) {
      array[in.below(array.length)] = (int) in.varLong();
    }
    if (head.steps) {
      for (int i = 0, sum = 0; i < array.length; i++) {
        sum += array[i];
        array[i] = sum;
      }
    }
    return array;
  }

  static long[] longs(Input in) {
    var head = new Head(in);
    long[] array = new long[head.count];
    in.unpacks((long) head.count * (Long.BYTES - head.width));
    for (int i = 0; i < array.length; i++) {
      array[i] = head.base + unsigned(in.array(), head.at + head.width * i, head.width);
    }
    for (int outliers = in.count(); outliers > 0; outliers--) {
      array[in.below(array.length)] = in.varLong();
    }
    for (int i = 1; head.steps && i < array.length; i++) {
      array[i] += array[i - 1];
    }
    return array;
  }

  private static long unsigned(byte[] bytes, int at, int width) {
    if (width == 1) {
      return bytes[at] & 0xff;
    }
    return width == 2
        ? (char) CHARS.get(bytes, at)
        : Integer.toUnsignedLong((int) Output.INTS.get(bytes, at));
  }

  private static long[] widened(int[] ints) {
    long[] longs = new long[ints.length];
    Arrays.setAll(longs, i -> ints[i]);
    return longs;
  }

  private static void pack(long[] array, Output out) {
    if (array.length == 0) {
      out.unsigned(0);
      return;
    }
    Form form = smallestForm(array);
    out.fixedByte(MARK);
    out.fixedByte(0);
    out.fixedByte(form.width | (form.steps ? STEPS : 0));
    out.varLong(form.base);
    ByteBuffer room = out.elements(array.length, form.width);
    int outliers = 0;
    for (long number : form.numbers) {
      outliers += form.fits(number) ? 0 : 1;
      switch (form.width) {
        case 1 -> room.put((byte) (number - form.base));
        case 2 -> room.putShort((short) (number - form.base));
        default -> room.putInt((int) (number - form.base));
      }
    }
    out.unsigned(outliers);
    for (int i = 0; outliers > 0 && i < array.length; i++) {
      if (!form.fits(form.numbers[i])) {
        out.unsigned(i);
        out.varLong(form.numbers[i]);
      }
    }
  }

  private static Form smallestForm(long[] array) {
    long least = array[0];
    long[] steps = array.clone();
    for (int i = 1; i < array.length; i++) {
      least = Math.min(least, array[i]);
      steps[i] -= array[i - 1];
    }
    Form best = new Form(array, false, 1, least);
    long bestBytes = best.bytes();
    for (int width : WIDTHS) {
      long lowestStep = -1L << (Byte.SIZE * width - 1);
      for (Form form :
          new Form[] {
            new Form(array, false, width, least), new Form(steps, true, width, lowestStep)
          }) {
        long bytes = (long) array.length * width < bestBytes ? form.bytes() : bestBytes;
        if (bytes < bestBytes) {
          best = form;
          bestBytes = bytes;
        }
      }
    }
    return best;
  }

  /** Reads all that comes before the outliers. */
  private static final class Head {
    final int width;
    final boolean steps;
    final long base;
    final int count;

    /** Where the elements' bytes start. */
    final int at;

    Head(Input in) {
      in.skip(2);
      int form = in.fixedByte();
      width = form & ~STEPS;
      steps = (form & STEPS) != 0;
      if (width != 1 && width != 2 && width != 4) {
        throw new MalformedException("a packed array has the unknown form " + form);
      }
      base = in.varLong();
      count = in.count();
      at = in.skip((int) Math.min(Integer.MAX_VALUE, (long) count * width));
    }
  }
}
