package blackboard.wire.codec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value decoded without its arrays of ints and longs, and where in its bytes those lie. */
public final class Outline {
  /**
   * One array.
   *
   * @param standIn the empty array that the value has in its place
   * @param offset of its first element, from the start of the value
   */
  public record Span(Object standIn, int offset, int length, boolean packed) {}

  private final List<Span> spans = new ArrayList<>(6);
  private final int start;
  private final Object value;

  /** The packed arrays, less those of fields that are marked so. */
  int strayPacked;

  @SuppressWarnings("NullAway.Init") // Decoding calls only passOver, which needs no value.
  public Outline(Codec<Object> codec, byte[] bytes, int offset, int length) {
    start = offset;
    var in = new Input(bytes, offset, length);
    in.outline = this;
    value = codec.readAll(in);
  }

  public Object value() {
    return value;
  }

  /** Whether an array is packed whose field no longer is. */
  public boolean hasStrayPacked() {
    return strayPacked > 0;
  }

  /** Where one of the value's arrays lies, if it was decoded from the bytes. */
  public @Nullable Span spanOf(Object array) {
    for (Span span : spans) {
      if (span.standIn == array) {
        return span;
      }
    }
    return null;
  }

  Object passOver(Input in, Object standIn, int width) {
    if (PackedArrays.comesNext(in)) {
      PackedArrays.skip(in);
      strayPacked++;
      spans.add(new Span(standIn, 0, 0, true));
    } else {
      int length = in.count();
      int at = in.skip((int) Math.min(Integer.MAX_VALUE, (long) length * width));
      spans.add(new Span(standIn, length == 0 ? 0 : in.storedPosition(at) - start, length, false));
    }
    return standIn;
  }
}
