package blackboard.program;

import blackboard.api.Bag;
import blackboard.api.Field;
import blackboard.api.Index;
import blackboard.api.Rows;
import blackboard.api.Slot;
import blackboard.api.Table;
import blackboard.api.Template;
import blackboard.api.View;
import blackboard.program.InputDef.Kind;
import blackboard.program.budget.Budget;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One bag or table. The program holds this very object as its {@link Bag} or {@link Table}, and it
 * no longer changes once the program is defined.
 */
public final class TupleType implements Bag<Object, Object>, Table<Object, Object> {
  private static final int MAX_DESCRIBED = 200;

  private final Declarations owner;
  private final int id;
  private final String name;
  private final Class<?> recordClass;
  private final List<RecordComponent> fields;
  private final boolean bag;
  private final Keying<?> keying;
  private final boolean longKeys;
  private final Field<Object, Object> key;
  private final OptionalInt keyField;
  private final Codec<Object> codec;
  private final StoredFields storedFields;
  private final List<Map<String, Integer>> nestedPlaces;
  private final boolean sortedWhenStored;
  private final boolean keySeesOrder;
  private final boolean keyHoldsRecord;
  private final boolean holdsEnum;
  private final List<Boolean> fieldsWithRecords;
  private final List<IndexDef> indexes = new ArrayList<>();

  /** By field. The JVM would otherwise make and compile a class for each long search's getter. */
  private final Map<Integer, FieldReader> readers = new ConcurrentHashMap<>();

  private @Nullable ToLongFunction<Object> row;
  private @Nullable BinaryOperator<Object> merge;
  private boolean ignoresWaiting;
  private boolean guarded;
  private boolean inOrder;
  private boolean leasedInOrder;
  private @Nullable String discardAdvice;
  private @Nullable WriteRefusal writeRefusal;
  private @Nullable Retries retries;
  private @Nullable Duration expiryAge;
  private @Nullable AddedFields lacked;
  private @Nullable LackedParts lackedParts;

  TupleType(
      Declarations owner,
      int id,
      Class<?> recordClass,
      boolean bag,
      Keying<?> keying,
      Field<Object, Object> key,
      @Nullable ToLongFunction<Object> row,
      Codec<Object> codec,
      StoredFields storedFields) {
    this.owner = owner;
    this.id = id;
    this.name = recordClass.getSimpleName();
    this.recordClass = recordClass;
    this.fields = List.of(recordClass.getRecordComponents());
    this.bag = bag;
    this.keying = keying;
    this.longKeys = keying.type() == Long.class;
    this.key = key;
    this.keyField = Shapes.fieldOf(recordClass, key);
    this.row = row;
    this.codec = codec;
    this.storedFields = storedFields;
    this.nestedPlaces = storedFields.nestedPlaces();
    this.keyHoldsRecord = Shapes.holdsRecord(keying.type());
    this.holdsEnum = Shapes.holdsEnum(recordClass);
    this.fieldsWithRecords =
        fields.stream().map(field -> Shapes.holdsRecord(field.getGenericType())).toList();
    this.sortedWhenStored = Shapes.holdsSetOrMap(recordClass);
    this.keySeesOrder =
        sortedWhenStored
            && (keyField.isEmpty()
                || !Sieve.showsAsStored(recordClass, fields.get(keyField.getAsInt()).getName()));
  }

  /** A small number that the type keeps through every revision of its space. */
  public int id() {
    return id;
  }

  public String name() {
    return name;
  }

  public Class<?> recordClass() {
    return recordClass;
  }

  public boolean isBag() {
    return bag;
  }

  /** Whether a function tells apart the tuples at one key, of a table or of a merged bag. */
  public boolean hasRows() {
    return row != null;
  }

  /** Whether some rule sees this bag with {@code all}. */
  public boolean guarded() {
    return guarded;
  }

  /**
   * Why a completed lease cannot emit such a tuple, if it cannot.
   *
   * @param toEarlierTier whether the tuple belongs in an earlier tier than the leased one
   */
  public Optional<String> whyNoOutput(boolean toEarlierTier) {
    if (!bag || guarded) {
      return Optional.of(
          ("a lease's outputs must go to bags that no rule reads with all(), unlike %s; emit to"
                  + " another bag, and let a rule pass them on")
              .formatted(name));
    }
    return toEarlierTier
        ? Optional.of(
            "a lease's outputs must go to its tuple's tier or a later one, unlike this " + name)
        : Optional.empty();
  }

  public Codec<Object> codec() {
    return codec;
  }

  public Class<?> keyClass() {
    return keying.type();
  }

  /** Whether a raw key is a {@code Long}, which is its own {@link Key#high}. */
  public boolean hasLongKeys() {
    return longKeys;
  }

  /** Whether equal keys of the two types are always on one partition. */
  public boolean placedWith(TupleType other) {
    return keying.equals(other.keying);
  }

  /** The key as the program computes it. */
  public Object rawKeyOf(Object tuple) {
    return key.apply(keySeesOrder ? asStored(tuple) : tuple);
  }

  /** A function may walk a set or a map, and must meet the order that every reader does. */
  private Object asStored(Object tuple) {
    return codec.decode(codec.encode(tuple));
  }

  public Key keyOf(Object tuple) {
    return key(rawKeyOf(tuple));
  }

  public Key key(Object rawKey) {
    return longKeys && rawKey instanceof Long value ? new Key(value, 0) : keying.key(rawKey);
  }

  /**
   * The partition that holds a key.
   *
   * @throws IllegalArgumentException for a key outside a range
   */
  public int partitionOf(Key key, int partitions) {
    return keying.partitionOf(key.high(), partitions);
  }

  /** The partition that holds the key with this {@link Key#high}; the rest of it plays no part. */
  public int partitionOf(long keyHigh, int partitions) {
    return keying.partitionOf(keyHigh, partitions);
  }

  /** The tuple's row, or 0 without a row function. */
  public long rowOf(Object tuple) {
    return row == null ? 0 : row.applyAsLong(sortedWhenStored ? asStored(tuple) : tuple);
  }

  /** The key and row of an encoded tuple; empty if the program's code fails on it. */
  public Optional<Position> placeOf(byte[] bytes) {
    return tryOn(bytes, tuple -> new Position(keyOf(tuple), rowOf(tuple)));
  }

  /** An encoded tuple in words, for a message. */
  public String describe(byte[] bytes) {
    return tryOn(bytes, Object::toString).map(TupleType::shortened).orElse(name);
  }

  /** The same for its key alone. */
  public Optional<String> describeKey(byte[] bytes) {
    return tryOn(bytes, tuple -> rawKeyOf(tuple).toString()).map(TupleType::shortened);
  }

  private static String shortened(String text) {
    return text.length() > MAX_DESCRIBED ? text.substring(0, MAX_DESCRIBED) + "…" : text;
  }

  <T> Optional<T> tryOn(byte[] bytes, Function<Object, T> programCode) {
    try {
      return Optional.of(Budget.current().run(() -> programCode.apply(codec.decode(bytes))));
    } catch (RuntimeException | Error _) {
      return Optional.empty();
    }
  }

  /**
   * Whether this type is sure to place every tuple as another revision's does, with no need to try:
   * both take the key, unchanged, from the same simple field, and neither has rows.
   */
  public boolean surelyPlacesLike(@Nullable TupleType other) {
    return other != null
        && keyField.equals(other.keyField)
        && isPlacedByPlainField()
        && other.isPlacedByPlainField();
  }

  private boolean isPlacedByPlainField() {
    if (hasRows() || keyField.isEmpty()) {
      return false;
    }
    RecordComponent field = fields.get(keyField.getAsInt());
    Class<?> type = field.getType();
    // A nested record has a constructor of its own, which may have changed.
    return (type.isPrimitive() || type.isEnum() || type == String.class)
        && Sieve.showsAsStored(recordClass, field.getName());
  }

  /** The index of the field that is the key, if the key is a plain accessor. */
  public OptionalInt keyField() {
    return keyField;
  }

  /** The fields' names and types, in order. */
  public List<RecordComponent> fields() {
    return fields;
  }

  /** The stored fields that this revision knows. They are the first of those in the layout. */
  public StoredFields storedFields() {
    return storedFields;
  }

  /** The places of what the records inside a field have gained, by names like {@code Order.tip}. */
  public Map<String, Integer> nestedPlaces(int field) {
    return nestedPlaces.get(field);
  }

  /** Whether making a value of a field runs a constructor of the program's. */
  public boolean holdsRecord(int field) {
    return fieldsWithRecords.get(field);
  }

  public boolean holdsEnum() {
    return holdsEnum;
  }

  public boolean keyHoldsRecord() {
    return keyHoldsRecord;
  }

  /** The index of the field with this name. */
  public OptionalInt field(String fieldName) {
    return Shapes.fieldNamed(recordClass, fieldName);
  }

  /** The part of a filter that asks for a value, which must have the field's (boxed) type. */
  public Filter.Equal equal(int field, Object value) {
    return new Filter.Equal(field, templateCodec(field).encodeExactly(value));
  }

  private Codec<Object> templateCodec(int field) {
    Type declared = fields.get(field).getGenericType();
    return nestedPlaces(field).isEmpty()
        ? Codec.ofType(declared)
        : storedFields.templateCodec(field, declared);
  }

  /**
   * Tests decoded tuples against a filter's fields. The filter's key is the caller's business.
   *
   * @throws IllegalArgumentException if the filter names a field that this revision lacks
   */
  public Predicate<Object> matcher(Filter filter) {
    Predicate<Object> all = _ -> true;
    for (Filter.Equal equal : filter.fields()) {
      if (equal.field() < 0 || equal.field() >= fields.size()) {
        throw new IllegalArgumentException(name + " has no field number " + equal.field());
      }
      FieldReader field = readers.computeIfAbsent(equal.field(), this::readerOf);
      Function<Object, Object> getter = field.getter();
      Codec<Object> fieldCodec = field.codec();
      Object wanted = templateCodec(equal.field()).decode(equal.value());
      byte[] wantedBytes = fieldCodec.encodeToCompare(wanted);
      // Records compare their arrays by identity, so such values are compared as bytes.
      all =
          all.and(
              field.isImmutable()
                  ? t -> wanted.equals(getter.apply(t))
                  : t -> Arrays.equals(wantedBytes, fieldCodec.encodeToCompare(getter.apply(t))));
    }
    return all;
  }

  private record FieldReader(
      Function<Object, Object> getter, Codec<Object> codec, boolean isImmutable) {}

  private FieldReader readerOf(int index) {
    Type declared = fields.get(index).getGenericType();
    return new FieldReader(
        getter(fields.get(index)), Codec.ofType(declared), Shapes.isImmutable(declared));
  }

  /** Through the accessor, as a key function and JSON read the field. */
  static Function<Object, Object> getter(RecordComponent component) {
    MethodHandle handle;
    try {
      var accessor = component.getAccessor();
      accessor.setAccessible(true);
      handle = MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot reach " + component, e);
    }
    return tuple -> {
      try {
        return (Object) handle.invokeExact(tuple);
      } catch (VirtualMachineError e) {
        throw e;
      } catch (Throwable e) {
        throw new IllegalStateException("cannot read " + component, e);
      }
    };
  }

  @Override
  public String toString() {
    return name;
  }

  Keying<?> keying() {
    return keying;
  }

  boolean belongsTo(Declarations declarations) {
    return owner.equals(declarations);
  }

  void lack(Layout.Type layout, AddedFields stored) {
    lackedParts = new LackedParts(layout, storedFields, stored);
    lacked = stored;
  }

  /** Whether a tuple has more than defaults, which are zeros, in fields that this program lacks. */
  public boolean wouldLoseData(byte[] tuple) {
    return lacked != null && lacked.hasDataAfter(storedFields.count(), tuple);
  }

  /** The records to which {@link #lackedFields} belong, if there are any. */
  public @Nullable LackedParts lackedParts() {
    return lackedParts;
  }

  /** None unless a later program added fields that this one does not know. */
  public @Nullable AddedFields lackedFields() {
    return lacked;
  }

  void markGuarded() {
    guarded = true;
  }

  /** How an arriving tuple folds into the waiting one, if it does. */
  public @Nullable BinaryOperator<Object> merge() {
    return merge;
  }

  /** Whether the merge is sure never to read the waiting tuple, as a write replaces a row. */
  boolean ignoresWaiting() {
    return ignoresWaiting;
  }

  /** Whether no tuple may overtake a parked one at its key. */
  public boolean keepsOrder() {
    return inOrder;
  }

  /** Whether no client may get a tuple while an older one, or a leased one, is at its key. */
  public boolean isLeasedInOrder() {
    return leasedInOrder;
  }

  /** At which a bag's tuples are deleted. */
  public Optional<Duration> expiryAge() {
    return Optional.ofNullable(expiryAge);
  }

  public @Nullable Retries retries() {
    return retries;
  }

  /** Why an operator may not discard its parked tasks, if so. */
  public Optional<String> whyNoDiscard() {
    return Optional.ofNullable(discardAdvice)
        .map(advice -> "the program forbids discarding a failed %s: %s".formatted(name, advice));
  }

  public boolean refusesWrites() {
    return writeRefusal != null;
  }

  Optional<String> whyNoWrite(byte[] bytes) {
    WriteRefusal refusal = writeRefusal;
    // A test that fails lets nothing through.
    return refusal != null && tryOn(bytes, refusal.test()::test).orElse(true)
        ? Optional.of(refusal.message())
        : Optional.empty();
  }

  public Optional<String> whyNoLease() {
    return bag && merge == null
        ? Optional.empty()
        : Optional.of("only a bag without a merge can be leased, and %s is none".formatted(name));
  }

  List<IndexDef> indexes() {
    return indexes;
  }

  // The rest is what the program calls.

  @Override
  public Index<Object> index() {
    owner.require(
        indexes.size() < IndexDef.MAX_PER_TYPE,
        "a type can have " + IndexDef.MAX_PER_TYPE + " indexes");
    indexes.add(new IndexDef(owner, this));
    return indexes.getLast();
  }

  @Override
  public Bag<Object, Object> neverDiscard(String advice) {
    owner.require(
        bag && discardAdvice == null,
        name + " can have one neverDiscard(), and only if it is a bag");
    discardAdvice = Objects.requireNonNull(advice);
    return this;
  }

  @Override
  public Bag<Object, Object> refuseWrites(Predicate<Object> test, String advice) {
    owner.require(
        bag && writeRefusal == null,
        name + " can have one refuseWrites(), and only if it is a bag");
    writeRefusal =
        new WriteRefusal(
            Objects.requireNonNull(test),
            "the program forbids writing this %s: %s".formatted(name, advice));
    return this;
  }

  @Override
  public Bag<Object, Object> inOrder() {
    owner.require(merge == null, name + " has a merge, so its tuples have no order to keep");
    inOrder = true;
    return this;
  }

  @Override
  public Bag<Object, Object> leasedInOrder() {
    var _ = inOrder();
    leasedInOrder = true;
    return this;
  }

  @Override
  public <F> Bag<Object, Object> retry(
      int attempts, Duration firstPause, Bag<?, F> failed, Function<Object, F> asFailed) {
    owner.require(
        whyNoLease().isEmpty() && retries == null,
        name + " can have one retry(), and only if it is a bag without a merge");
    owner.require(attempts > 0, "there must be 1 attempt or more, not " + attempts);
    owner.require(
        !firstPause.isNegative() && firstPause.compareTo(Retries.LONGEST_PAUSE) <= 0,
        "a first pause is from 0 to an hour, not " + firstPause);
    owner.require(
        failed instanceof TupleType other && other.bag && other.belongsTo(owner) && other.id != id,
        "failed tuples must go to another bag of this program");
    Objects.requireNonNull(asFailed);
    retries = new Retries(attempts, firstPause.toMillis(), "give up " + name);
    owner.rule(retries.rule(), this).fire((tuple, out) -> out.emit(failed, asFailed.apply(tuple)));
    return this;
  }

  @Override
  public Bag<Object, Object> merge(BinaryOperator<Object> waitingThenNew) {
    owner.require(bag && merge == null, name + " can have one merge, and only if it is a bag");
    owner.require(!inOrder, name + " keeps its tuples in order, so it cannot have a merge");
    owner.require(retries == null, name + " has retries, so it cannot have a merge");
    merge = Objects.requireNonNull(waitingThenNew);
    ignoresWaiting = MergeCode.ignoresWaiting(waitingThenNew, recordClass, Declarations.site());
    return this;
  }

  @Override
  public Bag<Object, Object> merge(
      ToLongFunction<Object> row, BinaryOperator<Object> waitingThenNew) {
    merge(waitingThenNew);
    this.row = Objects.requireNonNull(row);
    return this;
  }

  @Override
  public Bag<Object, Object> expireAfter(Duration age) {
    owner.expire(this, age);
    expiryAge = age;
    return this;
  }

  @Override
  public Table<Object, Object> expireAfter(Duration age, Field<Object, Instant> time) {
    owner.expireRows(this, age, time, Optional.empty());
    return this;
  }

  @Override
  public <B> Table<Object, Object> expireAfter(
      Duration age, Field<Object, Instant> time, Bag<Object, B> expired, Function<Object, B> as) {
    owner.require(
        expired instanceof TupleType to && to.bag && to.belongsTo(owner) && to.placedWith(this),
        "expired rows must go to a bag of this program that has the keys of " + name);
    owner.expireRows(
        this, age, time, Optional.of(new RowExpiry.Move((TupleType) expired, as::apply)));
    return this;
  }

  @Override
  public <T> Template<T, Object> take(Function<T, Object> key) {
    return template(Kind.TAKE, Objects.requireNonNull(key), null);
  }

  @Override
  public <T> Template<T, Object> take(Function<T, Object> key, BiPredicate<T, Object> suits) {
    return template(Kind.TAKE, Objects.requireNonNull(key), Objects.requireNonNull(suits));
  }

  @Override
  public <T> Template<T, Object> takeAny(Function<T, List<Object>> keys) {
    return template(Kind.TAKE_ANY, Objects.requireNonNull(keys), null);
  }

  @Override
  public <T> Template<T, Object> read(Function<T, Object> key) {
    return template(Kind.READ, Objects.requireNonNull(key), null);
  }

  @Override
  public <T> Template<T, List<Object>> gather() {
    return template(Kind.GATHER, null, null);
  }

  @Override
  public <T> Template<T, View<Object>> all(Function<T, Object> key) {
    return template(Kind.ALL, Objects.requireNonNull(key), null);
  }

  @Override
  public <T> Template<T, Slot<Object>> existing(Function<T, Object> key) {
    return template(Kind.EXISTING, Objects.requireNonNull(key), null);
  }

  @Override
  public <T> Template<T, Slot<Object>> slot(Function<T, Object> key) {
    return template(Kind.SLOT, Objects.requireNonNull(key), null);
  }

  @Override
  public <T> Template<T, Slot<Object>> slot() {
    return template(Kind.SLOT, null, null);
  }

  @Override
  public <T> Template<T, Rows<Object>> rows(Function<T, Object> key) {
    return template(Kind.ROWS, Objects.requireNonNull(key), null);
  }

  @Override
  public <T> Template<T, Rows<Object>> rows() {
    return template(Kind.ROWS, null, null);
  }

  @SuppressWarnings("unchecked") // The compiler checked these types against the public API.
  private <T, A> Template<T, A> template(
      Kind kind, @Nullable Function<T, ?> key, @Nullable BiPredicate<T, Object> suits) {
    Suits test =
        suits == null ? null : new Suits((BiPredicate<Object, Object>) suits, Declarations.site());
    return (Template<T, A>) new InputDef(kind, this, (Function<Object, Object>) key, test);
  }
}
