package blackboard.client;

import blackboard.api.Field;
import blackboard.program.Accessors;
import blackboard.program.Schema;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.SerializedLambda;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A template: the tuples of one type whose fields have given values, such as {@code
 * Match.of(Account.class).where(Account::id, 1L)}. One that fixes the key goes to one partition.
 */
public final class Match<T extends Record> {
  /** Field names by the class of the method reference, since reading one takes microseconds. */
  private static final Map<Class<?>, String> FIELD_NAMES = new ConcurrentHashMap<>();

  @Internal
  public record Equal(String field, Object value) {}

  /** The order of the matches, and the range of that field. */
  @Internal
  public record Order(
      String field, Optional<Object> from, Optional<Object> below, boolean descending) {}

  /** The partitions from {@code first} to before {@code end}. */
  @Internal
  public record Span(int first, int end) {}

  @Internal public final String typeName;
  @Internal public final Class<T> resultType;
  @Internal public final List<Equal> fields;
  @Internal public final @Nullable Object key;
  @Internal public final @Nullable Span span;
  @Internal public final @Nullable Order order;
  private final @Nullable Function<Schema, Match<T>> text;

  private Match(String typeName, Class<T> resultType) {
    this(typeName, resultType, List.of(), null, null, null, null);
  }

  private Match(
      String typeName,
      Class<T> resultType,
      List<Equal> fields,
      @Nullable Object key,
      @Nullable Order order,
      @Nullable Span span,
      @Nullable Function<Schema, Match<T>> text) {
    this.text = text;
    this.span = span;
    this.order = order;
    this.typeName = typeName;
    this.resultType = resultType;
    this.fields = fields;
    this.key = key;
  }

  /** Every tuple of a type. */
  public static <T extends Record> Match<T> of(Class<T> type) {
    return new Match<>(type.getSimpleName(), type);
  }

  /** Every tuple of the type with this name, as records of the space's program. */
  public static Match<Record> of(String type) {
    return new Match<>(type, Record.class);
  }

  static <T extends Record> Match<T> of(String type, Class<T> resultType) {
    return new Match<>(type, resultType);
  }

  /**
   * A template that each revision of a program reads for itself, so that no record outlives the
   * constructor that made it, and a repeat under a key is known after a deploy. It cannot be
   * narrowed.
   *
   * @param text throws {@link BlackboardException.Refused} if that program does not accept it
   */
  @Internal
  public static Match<Record> ofText(String type, Function<Schema, Match<Record>> text) {
    return new Match<>(type, Record.class, List.of(), null, null, null, text);
  }

  @Internal
  public Match<T> under(Schema program) {
    return text == null ? this : text.apply(program);
  }

  /** Narrows by a field, named by its accessor. */
  public <V> Match<T> where(Field<T, V> accessor, V value) {
    return where(nameOf(accessor), value);
  }

  /** Narrows by a field, named by a string. */
  public Match<T> where(String field, Object value) {
    var more = new ArrayList<>(fields);
    more.add(new Equal(field, value));
    return new Match<>(typeName, resultType, more, key, order, null, null);
  }

  /** Narrows to one key; needed only where the key is computed rather than a plain field. */
  public Match<T> at(Object key) {
    Objects.requireNonNull(key, "a key cannot be null");
    return new Match<>(typeName, resultType, fields, key, order, null, null);
  }

  /**
   * Asks for the matches in the order of a field, least first. The program must have an index that
   * is sorted by it, and this template must give a value for each of that index's other fields.
   */
  public Match<T> orderBy(Field<T, ?> accessor) {
    return orderBy(nameOf(accessor));
  }

  /** The same for a field named by a string. */
  public Match<T> orderBy(String field) {
    if (order != null) throw new IllegalStateException("a match has one order");
    return in(new Order(field, Optional.empty(), Optional.empty(), false));
  }

  /** Narrows the field of {@link #orderBy} to this value and greater ones. */
  public Match<T> from(Object least) {
    Order was = requireOrder();
    return in(new Order(was.field, Optional.of(least), was.below, was.descending));
  }

  /** Narrows the field of {@link #orderBy} to the values that are less than this one. */
  public Match<T> below(Object end) {
    Order was = requireOrder();
    return in(new Order(was.field, was.from, Optional.of(end), was.descending));
  }

  /** Puts the greatest value of the field of {@link #orderBy} first. The range stays the same. */
  public Match<T> descending() {
    Order was = requireOrder();
    return in(new Order(was.field, was.from, was.below, true));
  }

  private Order requireOrder() {
    if (order == null) throw new IllegalStateException("name a field with orderBy first");
    return order;
  }

  private Match<T> in(Order next) {
    return new Match<>(typeName, resultType, fields, key, next, null, null);
  }

  Match<T> within(Span partitions) {
    return new Match<>(typeName, resultType, fields, key, order, partitions, null);
  }

  private static String nameOf(Field<?, ?> accessor) {
    return FIELD_NAMES.computeIfAbsent(accessor.getClass(), _ -> readName(accessor));
  }

  private static String readName(Field<?, ?> accessor) {
    return Accessors.describe(accessor)
        .filter(lambda -> lambda.getImplMethodKind() == MethodHandleInfo.REF_invokeVirtual)
        .map(SerializedLambda::getImplMethodName)
        .orElseThrow(() ->
            new IllegalArgumentException("name the field by its accessor, as in Account::id"));
  }

  @Override
  public String toString() {
    return fields.stream()
            .map(equal -> equal.field() + "=" + equal.value())
            .collect(Collectors.joining(", ", typeName + "(", key == null ? ")" : ") at " + key))
        + (order == null ? "" : " by " + order.field);
  }
}
