package blackboard.program;

import blackboard.api.Program;
import blackboard.wire.codec.PlainRecords;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Tuple;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A program's types, rules and queries, checked against the space that it is for. Immutable. */
public final class Schema {
  public static final int MAX_TYPES = 256;
  public static final int MAX_RULES = 1024;
  static final int MAX_TIERS = 8;
  static final int MAX_SHARE = 1000;

  private final Program program;
  private final Layout layout;
  private final List<TupleType> types;
  private final Map<TupleType, PlaceCode> placeCodes;
  private final List<RuleDef> rules;
  private final List<RowExpiry> rowExpiries;
  private final List<QueryDef> queries;
  private final List<TupleType> joiners;
  private final List<IndexKeys> indexes;
  private final boolean tiersInAnyOrder;
  private final long paceMillis;
  private final int dataVersion;
  private final Optional<WritersLimit> writersLimit;
  private final @Nullable TupleType[] byId;
  private final @Nullable AddedFields[] addedFields;
  private final Map<String, TupleType> byName = new HashMap<>();
  private final Map<Class<?>, TupleType> byClass = new HashMap<>();

  Schema(
      Program program,
      Layout layout,
      List<TupleType> types,
      Map<TupleType, PlaceCode> placeCodes,
      List<RuleDef> rules,
      List<RowExpiry> rowExpiries,
      List<QueryDef> queries,
      List<TupleType> joiners,
      boolean tiersInAnyOrder,
      long paceMillis,
      int dataVersion) {
    this.tiersInAnyOrder = tiersInAnyOrder;
    this.dataVersion = dataVersion;
    this.paceMillis = paceMillis;
    this.joiners = List.copyOf(joiners);
    this.program = program;
    writersLimit = WritersLimit.of(program, types);
    this.layout = layout;
    this.types = List.copyOf(types);
    this.placeCodes = Map.copyOf(placeCodes);
    this.rules = List.copyOf(rules);
    this.rowExpiries = rowExpiries;
    this.queries = List.copyOf(queries);
    indexes =
        types.stream().flatMap(it -> it.indexes().stream()).map(it -> it.keysIn(layout)).toList();
    byId = new TupleType[layout.types().size()];
    addedFields = new AddedFields[byId.length];
    for (Layout.Type stored : layout.types()) {
      if (stored.fields().size() > stored.required()) {
        addedFields[stored.id()] = new AddedFields(stored);
      }
    }
    for (TupleType type : types) {
      if (type.storedFields().count() < layout.types().get(type.id()).fields().size()) {
        type.lack(layout.types().get(type.id()), Objects.requireNonNull(addedFields[type.id()]));
      }
      byId[type.id()] = type;
      byName.put(type.name(), type);
      byClass.put(type.recordClass(), type);
    }
  }

  /**
   * Defines a program as it is, with no purity check and no budget checks in its code.
   *
   * @param previous the space's layout so far, or null for a new space
   * @throws ProgramException if the program has a mistake, or does not fit the stored tuples
   */
  public static Schema of(Program program, @Nullable Layout previous) {
    return new Declarations(previous).define(program);
  }

  /** The same types with no rule but one, which fires for no trigger but this encoded one. */
  public Schema withOnlyTask(String rule, byte[] trigger) {
    List<RuleDef> one =
        rules.stream().filter(it -> it.name().equals(rule)).map(it -> it.onlyFor(trigger)).toList();
    return new Schema(
        program,
        layout,
        types,
        placeCodes,
        one,
        List.of(),
        queries,
        joiners,
        tiersInAnyOrder,
        paceMillis,
        dataVersion);
  }

  PlaceCode placeCodeOf(TupleType type) {
    return Objects.requireNonNull(placeCodes.get(type));
  }

  public Program program() {
    return program;
  }

  /** Empty if the role {@code write} may change all tuples. */
  public Optional<WritersLimit> writersLimit() {
    return writersLimit;
  }

  public boolean inRuns() {
    return layout.inRuns();
  }

  /** How long after the start of one run the next may be made to wait. */
  public long paceMillis() {
    return paceMillis;
  }

  /** No program with a lower one may follow this one. */
  public int dataVersion() {
    return dataVersion;
  }

  public List<IndexKeys> indexes() {
    return indexes;
  }

  /**
   * The indexes that have all of a filter's matches, in its order. Those with more fields come
   * first.
   */
  public List<IndexKeys> indexesFor(TupleType type, Filter filter) {
    if (type.indexes().isEmpty()) return List.of();
    return indexes.stream()
        .filter(it ->
            it.spec.type() == type.id() && it.hasOrderOf(filter) && it.groupOf(filter).isPresent())
        .sorted(Comparator.comparingInt(it -> -it.spec.fields().size()))
        .toList();
  }

  public boolean hasMerge() {
    return types.stream().anyMatch(type -> type.merge() != null);
  }

  /** The tables whose rows make all tiers work through a run together. */
  public List<TupleType> joiners() {
    return joiners;
  }

  /** Whether a task may start before the earlier tiers have ended its run. */
  public boolean tiersInAnyOrder() {
    return tiersInAnyOrder;
  }

  /** Whether the space has gained tiers that this program does not declare. */
  public boolean leavesTiersOut() {
    return joiners.isEmpty() && !layout.sharesInPlace().isEmpty();
  }

  /** A quick test of a type's encoded tuples that passes at least those that match a filter. */
  public Predicate<byte[]> sieve(TupleType type, Filter filter) {
    return Sieve.of(type.recordClass(), layout.types().get(type.id()).fixedWidth(), filter);
  }

  /** Whether a tuple that the program can no longer decode has the filter's values. */
  public boolean holds(TupleType type, Filter filter, byte[] tuple) {
    return Sieve.holds(type.recordClass(), layout.types().get(type.id()), filter, tuple);
  }

  /** The space's layout with this program. It equals the previous one if nothing was added. */
  public Layout layout() {
    return layout;
  }

  /** The types that this program declares, by rising id. Earlier programs' ids leave gaps. */
  public List<TupleType> types() {
    return types;
  }

  public @Nullable TupleType type(int id) {
    return id >= 0 && id < byId.length ? byId[id] : null;
  }

  /** None unless the type, declared or not, has gained fields since it began. */
  public @Nullable AddedFields addedFields(int type) {
    return type >= 0 && type < addedFields.length ? addedFields[type] : null;
  }

  /**
   * Whether a task could change a row so that one of these, which lacks a field, no longer fits.
   */
  public boolean rulesMaySpoil(List<Tuple> written) {
    if (!inRuns()) return false;
    int safeType = -1;
    for (Tuple tuple : written) {
      AddedFields added = addedFields(tuple.type());
      if (added == null || tuple.type() == safeType || added.isWhole(tuple.bytes())) continue;
      TupleType type = type(tuple.type());
      if (type != null
          && !type.isBag()
          && (added.hasExtensions() || !PlainRecords.arePlain(type.recordClass()))
          && rules().stream()
              .flatMap(it -> it.inputs().stream())
              .anyMatch(it -> it.type().equals(type))) {
        return true;
      }
      safeType = tuple.type();
    }
    return false;
  }

  public @Nullable TupleType type(String name) {
    return byName.get(name);
  }

  public @Nullable TupleType type(Class<?> recordClass) {
    return byClass.get(recordClass);
  }

  /** The rules in the order of their declaration, and then one for each bag that expires. */
  public List<RuleDef> rules() {
    return rules;
  }

  /** Whether time alone can change a finished space. */
  public boolean changesWithTime() {
    return !rowExpiries.isEmpty() || rules.stream().anyMatch(RuleDef::isTimed);
  }

  public List<RowExpiry> rowExpiries() {
    return rowExpiries;
  }

  /** The names of all that an operator can pause. */
  public List<String> pausableNames() {
    return Stream.concat(
            rules.stream().map(RuleDef::name), rowExpiries.stream().map(RowExpiry::name))
        .toList();
  }

  public boolean readsWallClock() {
    return !rowExpiries.isEmpty() || rules.stream().anyMatch(rule -> rule.epochMillis() != null);
  }

  /** How many of these tuples would start tasks. */
  public int countTriggers(List<Tuple> tuples) {
    var isTrigger = new BitSet();
    rules().forEach(rule -> isTrigger.set(rule.trigger().id()));
    int count = 0;
    for (Tuple tuple : tuples) {
      count += tuple.type() >= 0 && isTrigger.get(tuple.type()) ? 1 : 0;
    }
    return count;
  }

  /**
   * Why a client must give more of a tuple: a rule would take a field that it leaves out for 1970,
   * and fire at once. A merge may still supply the field.
   */
  public Optional<String> whyUndated(Tuple tuple) {
    AddedFields added = addedFields(tuple.type());
    if (added == null) return Optional.empty();
    for (RuleDef rule : rules) {
      if (rule.epochMillis() == null
          || rule.trigger().id() != tuple.type()
          || rule.trigger().merge() != null) {
        continue;
      }
      Optional<String> field = UnsetTimes.fieldFor(rule, added, tuple.bytes());
      if (field.isPresent()) {
        return Optional.of(
            ("this %s leaves out %s, so the rule \"%s\" would take its time for 1970 and fire at"
                    + " once; give all its fields, or have the rule's when() pass over such tuples")
                .formatted(rule.trigger().name(), field.get(), rule.name()));
      }
    }
    return Optional.empty();
  }

  /** Why no client may write these, if a bag's {@code refuseWrites} forbids one. */
  public Optional<String> whyNoWrite(List<Tuple> tuples) {
    for (Tuple tuple : tuples) {
      TupleType type = type(tuple.type());
      Optional<String> why = type == null ? Optional.empty() : type.whyNoWrite(tuple.bytes());
      if (why.isPresent()) return why;
    }
    return Optional.empty();
  }

  public List<QueryDef> queries() {
    return queries;
  }

  /** The query whose question has this simple name. */
  public @Nullable QueryDef query(String name) {
    return queries.stream().filter(query -> query.name().equals(name)).findFirst().orElse(null);
  }
}
