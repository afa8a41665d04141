package blackboard.wire.codec;

import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the codec for a type, and holds those of the types that contain other types. */
final class Codecs {
  private static final ThreadLocal<Set<Class<?>>> BUILDING = ThreadLocal.withInitial(HashSet::new);

  // A ClassValue hangs its value on the class, so a retired program's loader can be collected.
  private static final ClassValue<Codec<Object>> CACHE =
      new ClassValue<>() {
        @Override
        protected Codec<Object> computeValue(Class<?> type) {
          BUILDING.get().add(type);
          try {
            return NewForms.witnessed(type, build(type));
          } finally {
            BUILDING.get().remove(type);
          }
        }
      };

  private Codecs() {}

  static Codec<Object> of(Type type) {
    if (type instanceof Class<?> plain) {
      return CACHE.get(plain);
    }
    if (type instanceof ParameterizedType generic) {
      if (generic.getRawType().equals(List.class)) {
        return new ListCodec(part(generic.getActualTypeArguments()[0]));
      }
      if (generic.getRawType().equals(Set.class)) {
        return SortedCodec.ofSet(generic.getActualTypeArguments()[0]);
      }
      if (generic.getRawType().equals(Map.class)) {
        Type[] parts = generic.getActualTypeArguments();
        return SortedCodec.ofMap(parts[0], parts[1]);
      }
      if (generic.getRawType().equals(Optional.class)) {
        return new OptionalCodec(part(generic.getActualTypeArguments()[0]));
      }
    }
    throw unsupported(type);
  }

  /** The codec of a part of a type whose own codec is being built. */
  static Codec<Object> part(Type type) {
    return type instanceof Class<?> plain && BUILDING.get().contains(plain)
        ? new Nested(plain)
        : of(type);
  }

  private static Codec<Object> build(Class<?> type) {
    var plain = PlainCodec.find(type);
    if (plain != null) {
      return plain;
    } else if (Grown.class.isAssignableFrom(type)) {
      return new GrownCodec(type);
    } else if (type.isRecord()) {
      int fields = type.getRecordComponents().length;
      return RecordCompiler.compile(type, Codec.isFixedWidth(type), fields, false, false);
    } else if (type.isEnum()) {
      return new EnumCodec(type.getEnumConstants());
    } else if (type.isArray()) {
      return new ArrayCodec(type.getComponentType());
    } else if (type.isSealed() && type.isInterface()) {
      return new SealedCodec(type);
    }
    var value = ValueCodec.find(type);
    if (value != null) {
      return value;
    }
    throw unsupported(type);
  }

  private static IllegalArgumentException unsupported(Type type) {
    return new IllegalArgumentException(
        type.getTypeName()
            + " cannot be stored; use a primitive, String, Instant, LocalDate, Duration,"
            + " BigDecimal, UUID, enum, array, List, Set, Map, Optional, record or sealed"
            + " interface of records");
  }

  private static final class EnumCodec extends Codec<Object> {
    private final Object[] constants;

    EnumCodec(Object[] constants) {
      this.constants = constants;
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // Layout refuses an upgrade that reorders the constants.
    public void write(Object value, Output out) {
      out.unsigned(((Enum<?>) value).ordinal());
    }

    @Override
    public Object read(Input in) {
      return constants[in.below(constants.length)];
    }
  }

  private static final class OptionalCodec extends Codec<Object> {
    private final Codec<Object> content;

    OptionalCodec(Codec<Object> content) {
      this.content = content;
    }

    @Override
    public void write(Object value, Output out) {
      var optional = (Optional<?>) value;
      out.bool(optional.isPresent());
      if (optional.isPresent()) {
        content.write(optional.get(), out);
      }
    }

    @Override
    public Object read(Input in) {
      if (!in.bool()) {
        return Optional.empty();
      }
      in.allocates(ObjectSizes.BOX);
      return Optional.of(content.read(in));
    }
  }

  /** Each element takes at least a byte, which lets a reader check the count against its input. */
  static final class ListCodec extends Codec<Object> {
    private final Codec<Object> element;

    ListCodec(Codec<Object> element) {
      this.element = element;
    }

    @Override
    public void write(Object value, Output out) {
      var list = (List<?>) value;
      out.unsigned(list.size());
      for (Object next : list) {
        if (next == null) {
          throw new IllegalArgumentException("an element is null");
        }
        int before = out.size();
        element.write(next, out);
        if (out.size() == before) {
          out.fixedByte(0);
        }
      }
    }

    /** Reads a count of items, and charges it to the input's allowance. */
    static int count(Input in) {
      int count = in.count();
      in.itemsLeft -= count;
      if (in.itemsLeft < 0) {
        throw new MalformedException(
            "a list of " + count + " items is more than one call may have");
      }
      return count;
    }

    @Override
    public List<Object> read(Input in) {
      int count = count(in);
      if (count == 0) {
        return List.of();
      }
      in.allocates(ObjectSizes.LIST + (long) ObjectSizes.ELEMENT * count);
      var list = new ArrayList<>(Math.min(count, 4096));
      for (int i = 0; i < count; i++) {
        int before = in.position();
        list.add(element.read(in));
        if (in.position() == before) {
          in.skip(1);
        }
      }
      return Collections.unmodifiableList(list);
    }
  }

  private static final class ArrayCodec extends Codec<Object> {
    private final Object[] empty;
    private final ListCodec elements;

    ArrayCodec(Class<?> element) {
      empty = (Object[]) Array.newInstance(element, 0);
      elements = new ListCodec(part(element));
    }

    @Override
    public void write(Object value, Output out) {
      elements.write(Arrays.asList((Object[]) value), out);
    }

    @Override
    public Object read(Input in) {
      return elements.read(in).toArray(empty);
    }
  }

  static List<Class<?>> casesOf(Class<?> sealed) {
    var found = new ArrayList<Class<?>>();
    collect(sealed, found);
    found.sort(Comparator.comparingInt(Codecs::levelOf));
    return found;
  }

  private static int levelOf(Class<?> type) {
    Since since = type.getAnnotation(Since.class);
    return since == null ? 0 : since.value();
  }

  private static void collect(Class<?> type, List<Class<?>> found) {
    if (type.isSealed() && type.isInterface()) {
      for (var permitted : type.getPermittedSubclasses()) {
        collect(permitted, found);
      }
    } else if (!type.isRecord() && !type.isEnum()) {
      throw unsupported(type);
    } else if (!found.contains(type)) {
      found.add(type);
    }
  }

  private static final class SealedCodec extends Codec<Object> {
    private final Class<?>[] cases;
    private final Nested[] codecs;

    SealedCodec(Class<?> type) {
      cases = casesOf(type).toArray(new Class<?>[0]);
      codecs = new Nested[cases.length];
      for (int i = 0; i < cases.length; i++) {
        codecs[i] = new Nested(cases[i]);
      }
    }

    @Override
    public void write(Object value, Output out) {
      Class<?> type = value instanceof Enum<?> e ? e.getDeclaringClass() : value.getClass();
      int index = 0;
      while (cases[index] != type) {
        index++;
      }
      out.unsigned(index);
      codecs[index].write(value, out);
    }

    @Override
    public Object read(Input in) {
      return codecs[in.below(codecs.length)].read(in);
    }
  }

  /** A link that may close a cycle of types: it finds its codec late, and bounds the depth. */
  private static final class Nested extends Codec<Object> {
    private static final String TOO_DEEP = "values are nested more than " + MAX_DEPTH + " deep";

    private final Class<?> type;
    private @Nullable Codec<Object> found;

    Nested(Class<?> type) {
      this.type = type;
    }

    private Codec<Object> codec() {
      var codec = found;
      if (codec == null) {
        codec = CACHE.get(type);
        found = codec;
      }
      return codec;
    }

    @Override
    public void write(Object value, Output out) {
      try {
        if (++out.depth > MAX_DEPTH) {
          throw new PastLimitException(TOO_DEEP);
        }
        codec().write(value, out);
      } finally {
        out.depth--;
      }
    }

    @Override
    public Object read(Input in) {
      try {
        if (++in.depth > MAX_DEPTH) {
          throw new MalformedException(TOO_DEEP);
        }
        return codec().read(in);
      } finally {
        in.depth--;
      }
    }
  }
}
