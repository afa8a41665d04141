package blackboard.client.typing;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.Partial;
import blackboard.client.transport.ReplyRoom;
import blackboard.program.AddedFields;
import blackboard.program.FieldKinds;
import blackboard.program.Layout;
import blackboard.program.Ordering;
import blackboard.program.Schema;
import blackboard.program.StoredFields;
import blackboard.program.TupleType;
import blackboard.program.budget.Budget;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.PartitionTable;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Tuple;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One revision of a space's program, as it turns the caller's records into bytes and back. */
public final class Types {
  /**
   * A tuple type with the caller's class for it, which may be the program's own or another record
   * of the same name and fields.
   *
   * @param stored the stored fields that this class knows
   */
  public record Binding(
      TupleType type, Class<?> recordClass, Codec<Object> codec, StoredFields stored) {
    <T> T decode(byte[] bytes, Class<T> as, ReplyRoom room) {
      return as.cast(new Input(bytes).readAll(codec, room::measure));
    }
  }

  public final SpaceSpec spec;
  public final Schema schema;
  public final PartitionTable table;

  /** Whether a leader may hold a write until its run begins, since it leaves out an added field. */
  public final boolean writesMayAwaitRun;

  private final Layout deployed;
  private final Set<String> deployedNames;
  private final Map<Class<?>, Binding> bindings = new ConcurrentHashMap<>();

  Types(SpaceSpec spec, Schema schema) {
    this.spec = spec;
    this.schema = schema;
    this.table = Layout.tableOf(spec);
    writesMayAwaitRun =
        schema.inRuns()
            && schema.types().stream()
                .anyMatch(it -> !it.isBag() && schema.addedFields(it.id()) != null);
    this.deployed = Layout.decode(spec.layout());
    deployedNames = deployed.types().stream().map(Layout.Type::name).collect(Collectors.toSet());
  }

  public TupleType named(String name) {
    TupleType type = schema.type(name);
    if (type == null || !deployedNames.contains(name)) {
      List<String> names =
          schema.types().stream().map(TupleType::name).filter(deployedNames::contains).toList();
      throw new Refused(
          Reason.NOT_FOUND,
          "%s has no tuple type %s; it has %s"
              .formatted(spec.name(), name, String.join(", ", names)));
    }
    return type;
  }

  public Binding bind(Class<?> recordClass) {
    Binding known = bindings.get(recordClass);
    return known != null ? known : bindings.computeIfAbsent(recordClass, this::check);
  }

  /** The number of the type with this record's name, or -1 if no deploy has added it. */
  public int deployedId(Class<?> recordClass) {
    return idIn(deployed, recordClass);
  }

  public static int idIn(Layout layout, Class<?> recordClass) {
    return layout.type(recordClass.getSimpleName()).map(Layout.Type::id).orElse(-1);
  }

  /** Also binds a type that only the caller's own copy of the program has so far. */
  public Binding bindAhead(Class<?> recordClass) {
    TupleType own = schema.type(recordClass);
    return own != null && deployedId(recordClass) < 0
        ? new Binding(own, recordClass, own.codec(), own.storedFields())
        : bind(recordClass);
  }

  public Binding bind(Match<?> match) {
    return bind(
        match.resultType == Record.class ? named(match.typeName).recordClass() : match.resultType);
  }

  public Binding bind(int id) {
    return bind(named(nameOf(id)).recordClass());
  }

  /** Also of a type that the program has left out. */
  public String nameOf(int id) {
    if (id < 0 || id >= deployed.types().size()) {
      throw new Refused(Reason.NOT_FOUND, spec.name() + " has no tuple type number " + id);
    }
    return deployed.types().get(id).name();
  }

  private Binding check(Class<?> recordClass) {
    TupleType type = named(recordClass.getSimpleName());
    Layout.Type stored = deployed.types().get(type.id());
    List<Layout.Field> fields = Layout.fieldsOf(recordClass);
    if (!stored.covers(fields) || !FieldKinds.agree(recordClass, type.recordClass())) {
      throw new Refused(
          Reason.INVALID,
          "%s has the fields %s, but in %s it has %s"
              .formatted(recordClass.getName(), fields, spec.name(), stored.fields()));
    }
    return new Binding(
        type,
        recordClass,
        recordClass == type.recordClass() ? type.codec() : stored.codecOf(recordClass, true),
        stored.knownTo(recordClass));
  }

  public Tuple encode(Record tuple, Output scratch) {
    if (tuple instanceof Partial(Record whole, int fields)) {
      return encode(Prefix.of(whole, fields, bind(whole.getClass()).stored()), scratch);
    }
    if (tuple instanceof Prefix(Record whole, int fields, var skipped)) {
      Tuple encoded = encode(whole, scratch);
      AddedFields added = schema.addedFields(encoded.type());
      return added == null
          ? encoded
          : new Tuple(
              encoded.type(), added.skipping(skipped, added.first(fields, encoded.bytes())));
    }
    Binding binding = bind(tuple.getClass());
    scratch.reset();
    try {
      binding.codec().write(tuple, scratch);
    } catch (IllegalArgumentException e) {
      throw new Refused(
          Reason.INVALID, "cannot store this " + binding.type() + ": " + e.getMessage());
    }
    if (scratch.size() > Request.MAX_TUPLE_BYTES) {
      throw new Refused(
          Reason.TOO_LARGE,
          "this %s takes %d bytes, and a tuple may have %d"
              .formatted(binding.type(), scratch.size(), Request.MAX_TUPLE_BYTES));
    }
    return new Tuple(binding.type().id(), scratch.toArray());
  }

  public boolean isOwn(Record tuple) {
    if (tuple instanceof Partial(Record whole, int _)) return isOwn(whole);
    if (tuple instanceof Prefix prefix) return isOwn(prefix.tuple());
    TupleType type = schema.type(tuple.getClass().getSimpleName());
    return type != null && type.recordClass().isInstance(tuple);
  }

  /** Tuples that share nothing with the caller's, whose list and arrays it may use again. */
  public static List<Record> copies(List<? extends Record> tuples) {
    return tuples.stream().map(Types::copy).toList();
  }

  private static Record copy(Record tuple) {
    if (tuple instanceof Partial(Record whole, int fields)) return new Partial(copy(whole), fields);
    if (tuple instanceof Prefix(Record whole, int fields, var skipped)) {
      return new Prefix(copy(whole), fields, skipped);
    }
    try {
      Codec<Object> codec = Codec.ofType(tuple.getClass());
      return (Record) codec.decode(codec.encodeExactly(tuple));
    } catch (RuntimeException e) {
      throw new Refused(
          Reason.INVALID,
          "cannot store this %s: %s".formatted(tuple.getClass().getSimpleName(), e.getMessage()));
    }
  }

  public WriteBatch batch(List<? extends Record> tuples) {
    var batch = new WriteBatch(this);
    var scratch = new Output();
    tuples.forEach(each -> addTo(batch, each, scratch));
    return batch;
  }

  /** Adds nothing if it throws. */
  public void addTo(WriteBatch batch, Record each, Output scratch) {
    Tuple tuple = encode(each, scratch);
    TupleType type = Objects.requireNonNull(schema.type(tuple.type()));
    Optional<String> undated = schema.whyUndated(tuple);
    if (undated.isPresent()) throw new Refused(Reason.INVALID, undated.get());
    Key key =
        programCode(
            type,
            () ->
                type.keyOf(
                    type.recordClass().isInstance(each)
                        ? each
                        : type.codec().decode(tuple.bytes())));
    batch.add(partitionOf(type, key), tuple, key);
  }

  /** For tuples that another revision has encoded. */
  public WriteBatch place(List<Tuple> tuples, int lastRevision) {
    var batch = new WriteBatch(this);
    batch.lastRevision = lastRevision;
    tuples.forEach(tuple -> batch.add(partitionOf(tuple), tuple));
    return batch;
  }

  public int partitionOf(Tuple tuple) {
    TupleType type = bind(tuple.type()).type();
    return partitionOf(
        type, programCode(type, () -> type.keyOf(type.codec().decode(tuple.bytes()))));
  }

  /** Another revision's tuples as this one would have encoded them, if it could have. */
  public List<Tuple> encodeAgain(List<Tuple> tuples, Types other) {
    var scratch = new Output();
    Map<Integer, AddedFields> theirs = new HashMap<>();
    return tuples.stream()
        .map(tuple -> {
          TupleType type = bind(tuple.type()).type();
          Layout.Type stored = other.deployed.types().get(type.id());
          if (theirs
              .computeIfAbsent(type.id(), _ -> new AddedFields(stored))
              .hasDataAfter(
                  Math.min(type.storedFields().count(), stored.fields().size()), tuple.bytes())) {
            throw new Refused(Reason.INVALID, "this " + type + " has a field that was added later");
          }
          return encode(
              programCode(type, () -> (Record) type.codec().decode(tuple.bytes())), scratch);
        })
        .toList();
  }

  private static <T> T programCode(TupleType type, Supplier<T> key) {
    try {
      return Budget.current().run(key);
    } catch (RuntimeException | VirtualMachineError e) {
      throw new Refused(Reason.INVALID, "cannot compute the key of this " + type + ": " + e)
          .causedBy(e);
    }
  }

  public int partitionOf(TupleType type, Key key) {
    try {
      return type.partitionOf(key, spec.partitions());
    } catch (IllegalArgumentException e) {
      throw new Refused(Reason.INVALID, type + ": " + e.getMessage());
    }
  }

  public Key key(TupleType type, Object key) {
    String what = "the key of " + type;
    return LookAlikes.exactly(
        what, () -> type.key(LookAlikes.SAME_FIELDS.convert(key, type.keyClass(), what)));
  }

  /**
   * Whether a leader's match may be out of date. In runs it may be of an unfinished one, and a
   * merged tuple is changed by tuples that are still on their way.
   */
  public boolean needsSnapshot(Match<?> match) {
    return schema.inRuns() || bind(match).type().merge() != null;
  }

  public ResolvedMatch search(Match<?> match) {
    return search(bind(match).type(), match);
  }

  public ResolvedMatch search(TupleType type, Match<?> template) {
    Match<?> match = template.under(schema);
    Optional<Key> key = Optional.ofNullable(match.key).map(given -> key(type, given));
    List<Filter.Equal> fields = new ArrayList<>();
    boolean constructed = key.isPresent() && type.keyHoldsRecord();
    for (Match.Equal equal : match.fields) {
      int index = field(type, equal.field());
      RecordComponent field = type.fields().get(index);
      constructed |= type.holdsRecord(index);
      Optional<Filter.Equal> older = inOlderForm(type, index, match.resultType, equal);
      if (older.isPresent()) {
        fields.add(older.get());
        continue;
      }
      Object value =
          LookAlikes.SAME_FIELDS.convert(
              equal.value(), field.getGenericType(), type + "." + equal.field());
      if (key.isEmpty() && type.keyField().equals(OptionalInt.of(index))) {
        key = Optional.of(key(type, value));
      }
      fields.add(LookAlikes.exactly(type + "." + equal.field(), () -> type.equal(index, value)));
    }
    // The order in which a caller names the fields must not make it another request.
    fields.sort(Comparator.comparingInt(Filter.Equal::field));
    Optional<Ordering> order = Optional.ofNullable(match.order).map(it -> ordering(type, it));
    var filter = new Filter(type.id(), key, fields);
    if (order.isPresent()) {
      filter = filter.within(order.get().range);
      requireIndex(type, filter, order.get().range.field());
    }
    if (match.span != null) {
      if (key.isPresent()) {
        throw new Refused(Reason.INVALID, match + " is in one partition, so scan it whole");
      }
      return new ResolvedMatch(
          filter, match.span.first(), match.span.end(), false, constructed, order);
    }
    if (key.isEmpty())
      return new ResolvedMatch(filter, 0, spec.partitions(), false, constructed, order);
    int partition = partitionOf(type, key.get());
    return new ResolvedMatch(
        filter, partition, partition + 1, !type.isBag() && !schema.inRuns(), constructed, order);
  }

  /** Empty unless the records inside this field have gained fields that the caller's lack. */
  private Optional<Filter.Equal> inOlderForm(
      TupleType type, int field, Class<?> callers, Match.Equal equal) {
    if (type.nestedPlaces(field).isEmpty()
        || !callers.isRecord()
        || callers == type.recordClass()) {
      return Optional.empty();
    }
    StoredFields known = schema.layout().types().get(type.id()).knownTo(callers);
    if (field >= known.declaredCount()
        || known.placesOf(field).size() >= type.storedFields().placesOf(field).size()) {
      return Optional.empty();
    }
    String what = type + "." + equal.field();
    Type declared = callers.getRecordComponents()[field].getGenericType();
    Object value = LookAlikes.SAME_FIELDS.convert(equal.value(), declared, what);
    Codec<Object> codec = known.templateCodec(field, declared);
    return Optional.of(
        new Filter.Equal(field, LookAlikes.exactly(what, () -> codec.encodeExactly(value))));
  }

  private Ordering ordering(TupleType type, Match.Order order) {
    int field = field(type, order.field());
    String what = type + "." + order.field();
    Type wanted = type.fields().get(field).getGenericType();
    Function<Object, byte[]> encode =
        value -> type.equal(field, LookAlikes.SAME_FIELDS.convert(value, wanted, what)).value();
    Layout.Type stored = schema.layout().types().get(type.id());
    return LookAlikes.exactly(
        what,
        () ->
            Ordering.of(
                stored,
                field,
                order.from().map(encode),
                order.below().map(encode),
                order.descending()));
  }

  /** Without one, each page and each take would have to read every tuple. */
  private void requireIndex(TupleType type, Filter filter, int sorted) {
    if (schema.indexesFor(type, filter).isEmpty()) {
      String name = type.fields().get(sorted).getName();
      throw new Refused(
          Reason.INVALID,
          "no index has these %s tuples in the order of %s; declare one with sortedBy(%s::%s), and give a value for each of its other fields"
              .formatted(type, name, type, name));
    }
  }

  private static int field(TupleType type, String name) {
    List<String> names = type.fields().stream().map(RecordComponent::getName).toList();
    if (names.contains(name)) return names.indexOf(name);
    throw new Refused(
        Reason.INVALID, type + " has no field " + name + "; it has " + String.join(", ", names));
  }
}
