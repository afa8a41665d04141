package blackboard.program;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.Rearranged;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One field of a tuple's record, with all the stored fields that hold a part of it.
 *
 * @param place the index of the stored field with its first form
 * @param extensions oldest first, and none unless a record inside it has gained fields
 */
record ExtendedField(int place, FieldShape firstShape, List<Extension> extensions) {
  static ExtendedField of(StoredFields stored, int field) {
    List<Integer> places = stored.placesOf(field);
    List<Layout.Field> forms = places.stream().map(stored.all()::get).toList();
    return new ExtendedField(
        places.getFirst(),
        FieldShape.parse(forms.getFirst().type()),
        IntStream.range(1, places.size())
            .mapToObj(
                i -> new Extension(places.get(i), ShapePair.of(forms.get(i - 1), forms.get(i))))
            .toList());
  }

  FieldShape lastShape() {
    return extensions.isEmpty() ? firstShape : extensions.getLast().shapes().wide();
  }

  /** Gives a value's first form, and hands over the values of each extension, newest first. */
  byte[] split(byte[] whole, BiConsumer<Extension, byte[]> added) {
    byte[] value = whole;
    for (Extension extension : extensions.reversed()) {
      Extension.Split split = extension.split(value);
      added.accept(extension, split.added());
      value = split.narrow();
    }
    return value;
  }

  /** Appends the whole value. It asks for the values of each extension, oldest first. */
  void join(Input first, Function<Extension, Input> added, Rearranged whole, boolean keepsOrigins) {
    if (extensions.isEmpty()) whole.copy(first, first.skip(first.remaining()));
    Input value = first;
    for (int i = 0; i < extensions.size(); i++) {
      Rearranged wider = i == extensions.size() - 1 ? whole : new Rearranged(keepsOrigins);
      extensions.get(i).join(value, added.apply(extensions.get(i)), wider);
      value = wider.toInput();
    }
  }

  /** Whether a value has any record that gained a field in the extension at some place. */
  boolean hasRecordExtendedAt(int at, IntFunction<Input> storedField) {
    return extensionAt(at).addsTo(formBefore(at, storedField));
  }

  /** See {@link Extension#variations}. */
  Stream<LongFunction<byte[]>> variationsAt(int at, IntFunction<Input> storedField) {
    return extensionAt(at).variations(formBefore(at, storedField));
  }

  /** The {@link PlainForm} of a value without the extension at some place, and any later ones. */
  byte[] plainFormBefore(int at, IntFunction<Input> storedField) {
    return PlainForm.of(extensionAt(at).shapes().narrow(), formBefore(at, storedField), false);
  }

  private Extension extensionAt(int at) {
    return extensions.stream().filter(it -> it.place() == at).findFirst().orElseThrow();
  }

  private Input formBefore(int at, IntFunction<Input> storedField) {
    List<Extension> earlier = extensions.stream().filter(it -> it.place() < at).toList();
    var narrow = new Rearranged(false);
    new ExtendedField(place, firstShape, earlier)
        .join(
            storedField.apply(place),
            it -> readAdded(storedField.apply(it.place())),
            narrow,
            false);
    return narrow.toInput();
  }

  /** Passes over the first form, and gives its bytes. */
  Input readFirstForm(Input in, boolean fixedWidth) {
    int start = in.position();
    firstShape.skipField(in, fixedWidth);
    return new Input(in.array(), start, in.position() - start);
  }

  /** Passes over the values of an extension, and gives them. There are none past the end. */
  static Input readAdded(Input in) {
    int length = in.hasRemaining() ? in.count() : 0;
    return new Input(in.array(), in.skip(length), length);
  }

  /**
   * The codec of this field's values in a template: the first form, and the extensions up to the
   * last that has data. A template thus means the same to every revision.
   */
  Codec<Object> inTemplates(Codec<Object> plain) {
    if (extensions.isEmpty()) return plain;
    return new Codec<>() {
      @Override
      public void write(Object value, Output out) {
        var added = new ArrayDeque<byte[]>();
        out.raw(
            split(
                plain.encodeExactly(value),
                (_, values) -> {
                  if (values.length > 0 || !added.isEmpty()) added.addFirst(values);
                }));
        added.forEach(out::bytes);
      }

      @Override
      public Object read(Input in) {
        var whole = new Rearranged(false);
        join(readFirstForm(in, false), _ -> readAdded(in), whole, false);
        return whole.decode(plain, in);
      }
    };
  }
}
