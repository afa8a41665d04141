package blackboard.program;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts and joins the encoded tuples of a type that has gained fields. A tuple's bytes end after the
 * last field that its writer knew, so they show which fields it cannot have meant to change. From
 * level 6 on, a writer may also <i>skip</i> an added field before that one.
 */
public final class AddedFields {
  /** A zero in two bytes. It reads as the default, and no codec writes it. */
  private static final byte[] SKIPPED = {(byte) 0x80, 0};

  private final StoredFields places;
  private final int[] extensions;
  private final List<FieldShape> shapes;
  private final boolean fixedWidth;
  private final int required;

  public AddedFields(Layout.Type type) {
    places = type.storedFields();
    shapes =
        IntStream.range(0, places.count())
            .mapToObj(i -> FieldShape.parse(places.encodedTypeAt(i)))
            .toList();
    extensions = IntStream.range(0, places.count()).filter(places::isExtension).toArray();
    fixedWidth = type.fixedWidth();
    required = type.required();
  }

  /**
   * {@code written}, followed by any further fields that {@code stored} has. What nested records
   * have gained goes along only if their field is unchanged, since the records might be others.
   */
  public byte[] complete(byte[] given, byte[] stored) {
    byte[] written = filled(given, stored);
    int known = fieldCount(written);
    if (!hasNestedDataAfter(known, stored)) return join(written, after(known, stored));
    int count = fieldCount(stored);
    var all = new byte[count][];
    Arrays.setAll(all, place -> field(place, place < known ? written : stored));
    for (int place : extensions) {
      if (place < known || field(place, stored).length <= 1) continue;
      if (isOrphaned(place, written, stored)) {
        all[place] = new byte[1];
      } else {
        // The added values follow the stored order of a set, and the writer's may be another.
        places.earlierForms(place).forEach(form -> all[form] = field(form, stored));
      }
    }
    return join(Arrays.stream(all).reduce(new byte[0], AddedFields::join), after(count, stored));
  }

  /** A field whose records have gained others lies at several places, and cannot be skipped. */
  public boolean canSkip(int place) {
    return place >= required
        && !places.isExtension(place)
        && Arrays.stream(extensions).flatMap(places::earlierForms).noneMatch(it -> it == place)
        && shapes.get(place).hasVarintDefault(fixedWidth);
  }

  /** A tuple that says nothing about the fields at these places. */
  public byte[] skipping(Set<Integer> skipped, byte[] tuple) {
    byte[] result = tuple;
    for (int place : skipped) result = with(place, SKIPPED, result);
    return result;
  }

  /** A tuple with its skipped fields taken from a stored one, or else with their defaults. */
  public byte[] filled(byte[] written, byte @Nullable [] stored) {
    byte[] result = written;
    for (int place : skippedIn(written)) {
      byte[] value =
          stored == null || place >= fieldCount(stored) || skips(place, stored)
              ? new byte[1]
              : field(place, stored);
      result = with(place, value, result);
    }
    return result;
  }

  private int[] skippedIn(byte[] tuple) {
    for (int i = 0; i < tuple.length; i++) {
      // Few tuples have these two bytes anywhere, and only those are worth a walk.
      if (maySkipAt(i, tuple)) {
        return IntStream.range(required, shapes.size()).filter(it -> skips(it, tuple)).toArray();
      }
    }
    return new int[0];
  }

  /** Whether the bytes at an offset are the mark of a skipped field, or look like it. */
  static boolean maySkipAt(int offset, byte[] tuple) {
    return offset + 1 < tuple.length && tuple[offset] == SKIPPED[0] && tuple[offset + 1] == 0;
  }

  private boolean skips(int place, byte[] tuple) {
    return Arrays.equals(field(place, tuple), SKIPPED)
        && shapes.get(place).hasVarintDefault(fixedWidth);
  }

  private byte[] with(int place, byte[] value, byte[] tuple) {
    return join(join(first(place, tuple), value), after(place + 1, tuple));
  }

  public boolean hasExtensions() {
    return extensions.length > 0;
  }

  /**
   * The name of a field whose records a write may strip of what they have gained: the writer has
   * changed the field, and has left that out. One that leaves no such record has removed them.
   */
  public Optional<String> strippedField(byte[] given, byte[] stored) {
    byte[] written = filled(given, stored);
    return Arrays.stream(extensions)
        .filter(place -> isOrphaned(place, written, stored) && hasRecordExtendedAt(place, written))
        .mapToObj(places::nameAt)
        .findFirst();
  }

  private boolean hasRecordExtendedAt(int place, byte[] tuple) {
    try {
      return fieldExtendedAt(place).hasRecordExtendedAt(place, it -> new Input(field(it, tuple)));
    } catch (MalformedException _) {
      return true;
    }
  }

  private ExtendedField fieldExtendedAt(int place) {
    int firstForm = places.earlierForms(place).findFirst().orElseThrow();
    return ExtendedField.of(places, places.declaredBefore(firstForm));
  }

  /** For a program's own result, which may wait for a revision that loses nothing. */
  public void requireNestedKept(byte[] written, byte[] stored) {
    if (wouldDropNested(written, stored)) {
      throw new IllegalStateException(
          "it changes a nested record that has fields which this program does not know; retry once it does");
    }
  }

  /** Whether an extension after a tuple's first fields has more than defaults. */
  public boolean hasNestedDataAfter(int fields, byte[] tuple) {
    for (int place : extensions) {
      if (place >= fields && field(place, tuple).length > 1) return true;
    }
    return false;
  }

  private boolean wouldDropNested(byte[] written, byte[] stored) {
    for (int place : extensions) {
      if (isOrphaned(place, written, stored)) return true;
    }
    return false;
  }

  /** Whether a writer has changed a field, and does not know its extension at this place. */
  private boolean isOrphaned(int place, byte[] written, byte[] stored) {
    int known = fieldCount(written);
    return place >= known
        && field(place, stored).length > 1
        && places
            .earlierForms(place)
            .anyMatch(it -> it < known && !Arrays.equals(field(it, written), field(it, stored)))
        && !hasSameKnownValue(place, written, stored);
  }

  /** Whether the field that is extended at a place has its stored value, for all a writer knows. */
  private boolean hasSameKnownValue(int place, byte[] written, byte[] stored) {
    int known = fieldCount(written);
    int firstUnknown = places.earlierForms(place).filter(it -> it >= known).min().orElse(place);
    ExtendedField extended = fieldExtendedAt(place);
    try {
      return Arrays.equals(
          extended.plainFormBefore(firstUnknown, it -> new Input(field(it, written))),
          extended.plainFormBefore(firstUnknown, it -> new Input(field(it, stored))));
    } catch (MalformedException _) {
      return false;
    }
  }

  /** A declared field as a template would give it, or nothing if the tuple ends before it. */
  byte[] asInTemplate(int declared, byte[] tuple) {
    var parts =
        new ArrayList<>(places.placesOf(declared).stream().map(it -> field(it, tuple)).toList());
    while (parts.size() > 1 && parts.getLast().length <= 1) parts.removeLast();
    return parts.stream().reduce(new byte[0], AddedFields::join);
  }

  /** Whether a tuple has every field, so that there is nothing to complete. */
  public boolean isWhole(byte[] tuple) {
    return fieldCount(tuple) == shapes.size() && skippedIn(tuple).length == 0;
  }

  String nameAt(int place) {
    return places.nameAt(place);
  }

  /** The places that a tuple says nothing about. */
  IntStream leftOut(byte[] tuple) {
    return IntStream.concat(
        Arrays.stream(skippedIn(tuple)), IntStream.range(fieldCount(tuple), shapes.size()));
  }

  /** The places at which a tuple has a date, which cannot be skipped. */
  IntStream givenDates(byte[] tuple) {
    return IntStream.range(0, fieldCount(tuple)).filter(it -> shapes.get(it).isDate());
  }

  /** For each number at a place, nested ones too, a way to give the tuple another value there. */
  Stream<LongFunction<byte[]>> variations(int place, byte[] tuple) {
    byte[] whole =
        shapes.stream()
            .skip(fieldCount(tuple))
            .map(it -> it.encodedDefault(fixedWidth))
            .reduce(filled(tuple, null), AddedFields::join);
    return valuesAt(place, whole).map(it -> number -> with(place, it.apply(number), whole));
  }

  private Stream<LongFunction<byte[]>> valuesAt(int place, byte[] whole) {
    if (!places.isExtension(place)) {
      FieldShape shape = shapes.get(place);
      return shape.isNumber() ? Stream.of(it -> shape.encoded(it, fixedWidth)) : Stream.empty();
    }
    try {
      return fieldExtendedAt(place).variationsAt(place, it -> new Input(field(it, whole)));
    } catch (MalformedException _) {
      return Stream.empty();
    }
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
    byte[] rest = after(fields, filled(tuple, null));
    return !Arrays.equals(rest, new byte[rest.length]);
  }

  /** Whether a tuple has more than the default at one place. */
  boolean hasDataAt(int place, byte[] tuple) {
    byte[] value = field(place, filled(tuple, null));
    return !Arrays.equals(value, new byte[value.length]);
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
    int[] skipped = skippedIn(arrived);
    if (known >= count && skipped.length == 0) {
      return false;
    }
    byte[] defaults = asRead.apply(arrived);
    return IntStream.concat(
            Arrays.stream(skipped).filter(i -> i < count), IntStream.range(known, count))
        .anyMatch(i ->
            Arrays.equals(field(i, result), field(i, defaults))
                && !Arrays.equals(plainForm(i, result), plainForm(i, waiting)));
  }

  private byte[] plainForm(int place, byte[] tuple) {
    return PlainForm.of(shapes.get(place), new Input(field(place, tuple)), fixedWidth);
  }

  /**
   * A merge's result without the last fields that neither side had, as far as it reads the same
   * without them. They then still count as unwritten.
   */
  public byte[] trimmed(byte[] result, byte[] one, byte[] other, UnaryOperator<byte[]> asRead) {
    return IntStream.range(Math.max(fieldCount(one), fieldCount(other)), fieldCount(result))
        .mapToObj(fields -> first(fields, result))
        .filter(shorter -> readsAs(shorter, result, asRead))
        .findFirst()
        .orElse(result);
  }

  private static boolean readsAs(byte[] shorter, byte[] whole, UnaryOperator<byte[]> asRead) {
    try {
      return Arrays.equals(asRead.apply(shorter), whole);
    } catch (MalformedException _) {
      // A set's records may differ only in what was cut off.
      return false;
    }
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
