package blackboard.program;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.Rearranged;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stores the tuples of a type with {@link Extension}s, by rearranging its plain codec's bytes. */
final class ExtendedCodec extends Codec<Object> {
  private final Codec<Object> plain;
  private final boolean fixedWidth;
  private final int required;
  private final List<ExtendedField> fields;

  /** The field whose first form lies at each place. It is null where an extension lies. */
  private final @Nullable ExtendedField[] byPlace;

  ExtendedCodec(Codec<Object> plain, Layout.Type type, StoredFields known) {
    this.plain = plain;
    fixedWidth = type.fixedWidth();
    required = type.required();
    fields =
        IntStream.range(0, known.declaredCount())
            .mapToObj(i -> ExtendedField.of(known, i))
            .toList();
    byPlace = new ExtendedField[known.count()];
    fields.forEach(field -> byPlace[field.place()] = field);
  }

  @Override
  public void write(Object tuple, Output out) {
    var in = new Input(plain.encode(tuple));
    var stored = new byte[byPlace.length][];
    for (ExtendedField field : fields) {
      int start = in.position();
      field.lastShape().skipField(in, fixedWidth);
      stored[field.place()] =
          field.split(
              Arrays.copyOfRange(in.array(), start, in.position()),
              (extension, added) -> stored[extension.place()] = added);
    }
    for (int place = 0; place < stored.length; place++) {
      if (byPlace[place] == null) {
        out.bytes(stored[place]);
      } else {
        out.raw(stored[place]);
      }
    }
  }

  @Override
  public Object read(Input in) {
    var stored = new Input[byPlace.length];
    int given = 0;
    for (int place = 0; place < stored.length; place++) {
      ExtendedField field = byPlace[place];
      if (field == null) {
        stored[place] = ExtendedField.readAdded(in);
      } else if (place < required || in.hasRemaining()) {
        stored[place] = field.readFirstForm(in, fixedWidth);
        given++;
      }
    }
    in.skip(in.remaining());
    var whole = new Rearranged(in.isOutlined());
    for (ExtendedField field : fields.subList(0, given)) {
      field.join(stored[field.place()], it -> stored[it.place()], whole, in.isOutlined());
    }
    return whole.decode(plain, in);
  }
}
