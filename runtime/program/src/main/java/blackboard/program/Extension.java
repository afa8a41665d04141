package blackboard.program;

import blackboard.program.FieldShape.Kind;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.Rearranged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * What one deploy has added to the records inside one field. A nested record's bytes have no end
 * mark, so the field keeps its first form for good. The added values lie in a stored field of their
 * own, in the order of their records, and without the defaults at its end.
 *
 * @param place the index of that stored field
 */
record Extension(int place, ShapePair shapes) {
  private static final byte[] ZEROS = new byte[FieldShape.LONGEST_DEFAULT];

  /** A value in its earlier form, and the values that this form lacks. */
  record Split(byte[] narrow, byte[] added) {}

  /** It is called where a record has an added field. */
  private interface AddedField {
    void pass(FieldShape field, boolean fixedWidth);
  }

  Split split(byte[] wide) {
    var in = new Input(wide);
    var narrow = new Rearranged(false);
    var added = new Output();
    int[] endOfData = {0};
    AddedField setAside =
        (field, fixedWidth) -> {
          int start = in.position();
          field.skipField(in, fixedWidth);
          int length = in.position() - start;
          added.raw(wide, start, length);
          if (!Arrays.equals(
              wide, start, start + length, ZEROS, 0, Math.min(length, ZEROS.length))) {
            endOfData[0] = added.size();
          }
        };
    new Copy(in, narrow, false, setAside).value(shapes.narrow(), shapes.wide());
    return new Split(narrow.out.toArray(), Arrays.copyOf(added.array(), endOfData[0]));
  }

  /** Appends the value that {@link #split} has made these two of. */
  void join(Input narrow, Input added, Rearranged wide) {
    AddedField putBack =
        (field, fixedWidth) ->
            copy(field, fixedWidth, added.hasRemaining() ? added : new Input(ZEROS), wide);
    new Copy(narrow, wide, true, putBack).value(shapes.narrow(), shapes.wide());
    if (added.hasRemaining()) {
      throw new MalformedException("there are added values for more records than the field has");
    }
  }

  /** Whether a value in its earlier form has any record to which this adds a field. */
  boolean addsTo(Input narrow) {
    boolean[] adds = {false};
    new Copy(narrow, new Rearranged(false), true, (_, _) -> adds[0] = true)
        .value(shapes.narrow(), shapes.wide());
    return adds[0];
  }

  private record Gap(FieldShape field, boolean fixedWidth) {}

  /**
   * For each number that this adds to a value in its earlier form, a way to make the stored field
   * in which all records have some value for that one, and defaults for the others.
   */
  Stream<LongFunction<byte[]>> variations(Input narrow) {
    var gaps = new ArrayList<Gap>();
    new Copy(narrow, new Rearranged(false), true, (field, fixed) -> gaps.add(new Gap(field, fixed)))
        .value(shapes.narrow(), shapes.wide());
    return gaps.stream()
        .filter(it -> it.field.isNumber())
        .distinct()
        .map(varied -> number -> filling(gaps, varied, number));
  }

  private static byte[] filling(List<Gap> gaps, Gap varied, long number) {
    var values = new Output();
    for (Gap gap : gaps) {
      values.raw(
          gap.equals(varied)
              ? gap.field.encoded(number, gap.fixedWidth)
              : gap.field.encodedDefault(gap.fixedWidth));
    }
    var stored = new Output();
    stored.bytes(values.toArray());
    return stored.toArray();
  }

  private static void copy(FieldShape field, boolean fixedWidth, Input from, Rearranged to) {
    int start = from.position();
    field.skipField(from, fixedWidth);
    to.copy(from, start);
  }

  /** Copies the parts that both forms of a value have. */
  private record Copy(Input in, Rearranged to, boolean widens, AddedField added) {
    void value(FieldShape narrow, FieldShape wide) {
      switch (narrow.kind) {
        case PLAIN, ENUM -> copy(narrow, false, in, to);
        case OPTIONAL -> {
          boolean isPresent = in.bool();
          to.out.bool(isPresent);
          if (isPresent) value(narrow.parts.getFirst(), wide.parts.getFirst());
        }
        case LIST, ARRAY -> {
          if (narrow.parts.getFirst().kind == Kind.PLAIN) {
            copy(narrow, false, in, to);
          } else {
            elements(narrow.parts.getFirst(), wide.parts.getFirst());
          }
        }
        case RECORD -> fields(narrow, wide);
        case SEALED -> {
          List<FieldShape> cases = narrow.cases();
          int index = in.below(cases.size());
          to.out.unsigned(index);
          value(cases.get(index), wide.cases().get(index));
        }
      }
    }

    private void elements(FieldShape narrow, FieldShape wide) {
      int count = in.count();
      to.out.unsigned(count);
      for (int i = 0; i < count; i++) {
        int read = in.position();
        int written = to.out.size();
        value(narrow, wide);
        // An element takes at least a byte, even if its record has no fields.
        if (in.position() == read) in.skip(1);
        if (to.out.size() == written) to.out.fixedByte(0);
      }
    }

    private void fields(FieldShape narrow, FieldShape wide) {
      boolean readsFixed = (widens ? narrow : wide).isFixedWidth();
      boolean writesFixed = (widens ? wide : narrow).isFixedWidth();
      for (int i = 0; i < wide.parts.size(); i++) {
        FieldShape field = wide.parts.get(i);
        if (i >= narrow.parts.size()) {
          added.pass(field, widens ? writesFixed : readsFixed);
        } else if (!field.isInteger()) {
          value(narrow.parts.get(i), field);
        } else if (readsFixed == writesFixed) {
          copy(field, readsFixed, in, to);
        } else {
          changeWidth(field.name.equals("long"));
        }
      }
    }

    /** A record that has gained its first array has its integers at their full width. */
    private void changeWidth(boolean isLong) {
      if (!widens) {
        to.out.varLong(isLong ? in.fixedLong() : in.fixedInt());
      } else if (isLong) {
        to.out.fixedLong(in.varLong());
      } else {
        to.out.fixedInt(in.varInt());
      }
    }
  }
}
