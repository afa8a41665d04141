package blackboard.wire.codec;

import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A set, stored as the list of its elements, or a map, as the list of its entries. They are sorted,
 * so that equal collections have equal bytes in every process, and are read back in that order.
 * Scalars sort naturally. Others sort by their bytes, since a program's own order could change.
 */
final class SortedCodec extends Codec<Object> {
  private record Item(Object key, byte[] keyBytes, Object value) {}

  private static final Comparator<Item> BY_BYTES =
      (a, b) -> Arrays.compareUnsigned(a.keyBytes(), b.keyBytes());

  /** The bytes tell 1.0 from 1.00. */
  @SuppressWarnings("unchecked") // Scalars are Comparable, and one collection's have one type.
  private static final Comparator<Item> NATURALLY =
      ((Comparator<Item>) (a, b) -> ((Comparable<Object>) a.key()).compareTo(b.key()))
          .thenComparing(BY_BYTES);

  private final Codec<Object> keys;
  private final @Nullable Codec<Object> values;
  private final Comparator<Item> order;

  private SortedCodec(Type key, @Nullable Codec<Object> values) {
    this.keys = Codecs.part(key);
    this.values = values;
    this.order = isScalar(key) ? NATURALLY : BY_BYTES;
  }

  static SortedCodec ofSet(Type element) {
    return new SortedCodec(element, null);
  }

  static SortedCodec ofMap(Type key, Type value) {
    if (!isScalar(key)) {
      // In JSON a map is an object, whose names are text.
      throw new IllegalArgumentException(
          key.getTypeName()
              + " cannot be the key of a Map; use a String, a boxed primitive, an enum, Instant,"
              + " LocalDate, Duration, BigDecimal or UUID, or a List of records instead of the Map");
    }
    return new SortedCodec(key, Codecs.part(value));
  }

  private static boolean isScalar(Type type) {
    return type instanceof Class<?> plain
        && Comparable.class.isAssignableFrom(plain)
        && (plain.isEnum() || PlainCodec.find(plain) != null || ValueCodec.find(plain) != null);
  }

  @Override
  public void write(Object collection, Output out) {
    var scratch = new Output();
    scratch.depth = out.depth;
    scratch.oneNaN = out.oneNaN;
    var items = new ArrayList<Item>();
    if (values == null) {
      ((Set<?>) collection).forEach(element -> items.add(item(element, element, scratch)));
    } else {
      ((Map<?, ?>) collection).forEach((key, value) -> items.add(item(key, value, scratch)));
    }
    out.garbled |= scratch.garbled;
    items.sort(order);
    out.unsigned(items.size());
    var seen = new HashSet<ByteBuffer>();
    for (Item item : items) {
      if (!seen.add(ByteBuffer.wrap(item.keyBytes()))) {
        throw new IllegalArgumentException(
            "two elements of a Set, or keys of a Map, would be equal once stored");
      }
      out.raw(item.keyBytes());
      if (values != null) {
        values.write(item.value(), out);
      }
    }
  }

  private Item item(@Nullable Object key, @Nullable Object value, Output scratch) {
    if (key == null || value == null) {
      throw new IllegalArgumentException("a Set or a Map holds a null");
    }
    scratch.reset();
    keys.write(key, scratch);
    // As in a list, an element takes at least a byte.
    return new Item(key, scratch.size() == 0 ? new byte[1] : scratch.toArray(), value);
  }

  @Override
  public Object read(Input in) {
    if (values == null) {
      return readSet(in);
    }
    var map = new LinkedHashMap<Object, Object>();
    for (int left = count(in); left > 0; left--) {
      Object key = keys.read(in);
      if (map.put(key, values.read(in)) != null) {
        throw new MalformedException("a Map has the key " + key + " twice");
      }
    }
    return Collections.unmodifiableMap(map);
  }

  /**
   * No two elements were written with equal bytes, so such a pair has lost what told it apart.
   * Elements that only the program's own {@code equals} or constructor unites are its business.
   */
  private Set<Object> readSet(Input in) {
    var set = new LinkedHashSet<>();
    int count = count(in);
    int[] starts = new int[count + 1];
    starts[0] = in.position();
    for (int i = 0; i < count; i++) {
      set.add(keys.read(in));
      if (in.position() == starts[i]) in.skip(1);
      starts[i + 1] = in.position();
    }
    if (set.size() < count && distinctStretches(in.array(), starts) < count) {
      throw new MalformedException(
          "a Set has records that differ only in fields which this program does not know; read it"
              + " with one that does");
    }
    return Collections.unmodifiableSet(set);
  }

  private static int count(Input in) {
    int count = Codecs.ListCodec.count(in);
    in.allocates(ObjectSizes.SET_OR_MAP + (long) ObjectSizes.ENTRY * count);
    return count;
  }

  private static long distinctStretches(byte[] bytes, int[] starts) {
    return IntStream.range(1, starts.length)
        .mapToObj(i -> ByteBuffer.wrap(bytes, starts[i - 1], starts[i] - starts[i - 1]))
        .distinct()
        .count();
  }
}
