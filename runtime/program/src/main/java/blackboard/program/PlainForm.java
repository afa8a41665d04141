package blackboard.program;

import blackboard.program.FieldShape.Kind;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.PackedArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Gives equal bytes for equal values of a field, without its classes. The stored bytes may differ,
 * since a deploy can pack an array, which also changes the order of a set's records.
 */
final class PlainForm {
  private PlainForm() {}

  static byte[] of(FieldShape shape, Input value, boolean fixedWidth) {
    var out = new Output();
    copy(shape, fixedWidth, value, out);
    return out.toArray();
  }

  private static void copy(FieldShape shape, boolean fixedWidth, Input in, Output out) {
    switch (shape.kind) {
      case PLAIN, ENUM -> copyAsItIs(shape, fixedWidth, in, out);
      case LIST, ARRAY -> copyElements(shape, in, out);
      case OPTIONAL -> {
        boolean isPresent = in.bool();
        out.bool(isPresent);
        if (isPresent) copy(shape.parts.getFirst(), false, in, out);
      }
      case RECORD -> shape.parts.forEach(part -> copy(part, shape.isFixedWidth(), in, out));
      case SEALED -> {
        List<FieldShape> cases = shape.cases();
        int index = in.below(cases.size());
        out.unsigned(index);
        copy(cases.get(index), false, in, out);
      }
    }
  }

  private static void copyElements(FieldShape shape, Input in, Output out) {
    FieldShape element = shape.parts.getFirst();
    if (shape.kind == Kind.ARRAY && PackedArrays.comesNext(in)) {
      Codec<Object> plain = Codec.ofType(element.name.equals("int") ? int[].class : long[].class);
      plain.write(plain.read(in), out);
    } else if (element.kind == Kind.PLAIN) {
      copyAsItIs(shape, false, in, out);
    } else {
      var elements = new ArrayList<byte[]>();
      for (int left = in.count(); left > 0; left--) {
        int start = in.position();
        elements.add(of(element, in, false));
        // An element takes at least a byte, even if its record has no fields.
        if (in.position() == start) in.skip(1);
      }
      if (shape.name.equals("Set")) elements.sort(Arrays::compareUnsigned);
      out.unsigned(elements.size());
      elements.forEach(out::raw);
    }
  }

  private static void copyAsItIs(FieldShape shape, boolean fixedWidth, Input in, Output out) {
    int start = in.position();
    shape.skipField(in, fixedWidth);
    out.raw(in.array(), start, in.position() - start);
  }
}
