package blackboard.program;

import blackboard.api.Bag;
import blackboard.api.Field;
import blackboard.api.Keys;
import blackboard.api.Program;
import blackboard.api.Rule;
import blackboard.api.Rules;
import blackboard.api.Snapshot;
import blackboard.api.Table;
import blackboard.api.Tiers;
import blackboard.program.budget.ProgramLoader;
import blackboard.program.bytecode.LambdaSite;
import blackboard.program.error.ProgramException;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.PartitionTable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Collects what a program declares, and refuses its mistakes with the line that made them. */
@SuppressWarnings("unchecked") // The compiler checked the program's types against the public API.
public final class Declarations implements Rules {
  private static final Duration LONGEST_AGE = Duration.ofDays(36_500);

  private final @Nullable Layout previous;
  private final Map<TupleType, String> typeLines = new LinkedHashMap<>();
  private final Map<TupleType, PlaceCode> placeCodes = new HashMap<>();
  private final List<RuleDraft> drafts = new ArrayList<>();
  private final List<RuleDraft> expiries = new ArrayList<>();
  private final List<RowExpiry.Declared> rowExpiries = new ArrayList<>();
  private final List<QueryDef> queries = new ArrayList<>();
  private int nextId;
  private boolean inRuns;
  private long paceMillis;
  private int dataVersion;
  private List<Integer> shares = PartitionTable.ONE_TIER;
  private List<Integer> sharesInPlace = List.of();
  private boolean madeKeys;
  private boolean tiersInAnyOrder;
  private final List<TupleType> joiners = new ArrayList<>();
  private boolean closed;
  private boolean earlyEdition;

  Declarations(@Nullable Layout previous) {
    this.previous = previous;
    nextId = previous == null ? 0 : previous.types().size();
  }

  Schema define(Program program) {
    earlyEdition =
        program.getClass().getClassLoader() instanceof ProgramLoader loader && loader.earlyEdition;
    try {
      program.define(this);
    } catch (ProgramException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new ProgramException(Lines.of(e) + ": define threw " + e, e);
    }
    require(!typeLines.isEmpty(), "the program declares no bag or table");
    closed = true;
    var types = new ArrayList<>(typeLines.keySet());
    types.sort(Comparator.comparingInt(TupleType::id));
    Layout layout = layout(types);
    List<RuleDef> rules = rules();
    return new Schema(
        program,
        layout,
        types,
        placeCodes,
        rules,
        rowExpiries.stream().map(it -> finish(it, layout, rules)).toList(),
        queries,
        joiners,
        tiersInAnyOrder,
        paceMillis,
        dataVersion);
  }

  private static RowExpiry finish(RowExpiry.Declared declared, Layout layout, List<RuleDef> rules) {
    var expiry = new RowExpiry(declared, layout);
    if (declared.move().filter(it -> it.bag().guarded()).isPresent()) {
      throw new ProgramException(
          declared.line() + ": expired rows must go to a bag that no rule reads with all()");
    }
    if (rules.stream().anyMatch(it -> it.name().equals(expiry.name()))) {
      throw new ProgramException(
          declared.line() + ": a rule has this expiry's name, \"" + expiry.name() + "\"");
    }
    return expiry;
  }

  private List<RuleDef> rules() {
    drafts.addAll(expiries);
    var rules = new ArrayList<RuleDef>();
    var names = new HashSet<String>();
    for (RuleDraft draft : drafts) {
      RuleDef rule = draft.finish(rules.size(), inRuns);
      draft.refuseIf(!names.add(rule.name()), "another rule has this name");
      // A deploy in mid-run could let an earlier tier add to a bag that such a task has seen whole.
      draft.refuseIf(
          tiersInAnyOrder && rule.inputs().stream().anyMatch(it -> it.kind() == InputDef.Kind.ALL),
          "all() needs the earlier tiers to have finished; use gather(), or leave inAnyOrder() out");
      rules.add(rule);
    }
    return rules;
  }

  private Layout layout(List<TupleType> types) {
    var all = new ArrayList<Layout.Type>();
    if (previous != null) {
      all.addAll(previous.types());
      if (!previous.shares().equals(shares)) {
        throw new ProgramException(
            "a space's tiers cannot change; keep inTiers() as it was, or use a new space");
      }
      if (previous.inRuns() != inRuns) {
        throw new ProgramException(
            "a space cannot start or stop working in runs; keep inRuns() as it was, or use a new space");
      }
    }
    for (TupleType type : types) {
      if (type.id() == all.size()) {
        all.add(describe(type));
        continue;
      }
      try {
        all.set(type.id(), all.get(type.id()).evolve(describe(type)));
      } catch (ProgramException e) {
        throw new ProgramException(typeLines.get(type) + ": " + e.getMessage(), e);
      }
    }
    return new Layout(
        inRuns,
        List.copyOf(all),
        keptSharesInPlace(),
        previous == null ? Mixing.Answer.NONE : previous.mixing());
  }

  /** Under a program that declares none, the tiers stay and every run is joint. */
  private List<Integer> keptSharesInPlace() {
    if (previous == null || previous.sharesInPlace().isEmpty()) {
      return sharesInPlace;
    }
    if (!sharesInPlace.isEmpty() && !sharesInPlace.equals(previous.sharesInPlace())) {
      throw new ProgramException(
          "a space's tiers cannot change; keep inTiersInPlace() as it was, or use a new space");
    }
    return previous.sharesInPlace();
  }

  private static Layout.Type describe(TupleType type) {
    Layout.Kind kind;
    if (!type.isBag()) {
      kind = type.hasRows() ? Layout.Kind.TABLE_OF_ROWS : Layout.Kind.TABLE;
    } else if (type.merge() != null) {
      kind = type.hasRows() ? Layout.Kind.MERGED_ROWS : Layout.Kind.MERGED_BAG;
    } else {
      kind = Layout.Kind.BAG;
    }
    var fields = Layout.fieldsOf(type.recordClass());
    return new Layout.Type(
        type.id(),
        type.name(),
        kind,
        type.keying().describe(),
        type.keyField().isPresent() ? fields.get(type.keyField().getAsInt()).name() : "",
        Probes.of(type.recordClass(), tuple -> type.keyOf(tuple).high()),
        type.hasRows() ? Probes.of(type.recordClass(), type::rowOf) : List.of(),
        Codec.isFixedWidth(type.recordClass()),
        fields.size(),
        type.storedFields().all());
  }

  /** Refuses the declaration that the program is making, unless a condition holds. */
  void require(boolean condition, String mistake) {
    if (closed) {
      throw new ProgramException(Lines.here() + ": declarations belong in define, not in a task");
    }
    if (!condition) {
      throw new ProgramException(Lines.here() + ": " + mistake);
    }
  }

  private void requireStorable(Class<?> type) {
    try {
      Shapes.describe(type);
    } catch (IllegalArgumentException e) {
      require(false, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public <K> Keys<K> hashed(Class<K> type) {
    requireStorable(type);
    madeKeys = true;
    return new Keying<>(Shapes.boxed(type), 0, shares, 0, earlyEdition);
  }

  @Override
  public Keys<Long> ranged(long end) {
    require(end > 0, "a range of keys must end above 0, not at " + end);
    madeKeys = true;
    return new Keying<>(Long.class, end, shares, 0);
  }

  @Override
  public void inRuns() {
    require(true, "");
    inRuns = true;
  }

  @Override
  public void pace(Duration most) {
    require(inRuns, "only runs can be paced; call inRuns() or inTiers() first");
    require(
        most.compareTo(Duration.ofMillis(1)) >= 0 && most.compareTo(Duration.ofSeconds(1)) <= 0,
        "a pace is from 1 ms to 1 s, not " + most);
    paceMillis = most.toMillis();
  }

  @Override
  public void dataVersion(int version) {
    require(version > 0, "a data version is 1 or more, not " + version);
    dataVersion = version;
  }

  @Override
  public Tiers inTiers(int... wanted) {
    require(!madeKeys && shares.size() == 1, "inTiers must come once, and before any keys");
    shares = sharesOf(wanted);
    return new DeclaredTiers();
  }

  @Override
  public void inTiersInPlace(Table<?, ?> joinWhile, int... wanted) {
    require(shares.size() == 1 && sharesInPlace.isEmpty(), "a program declares its tiers once");
    sharesInPlace = sharesOf(wanted);
    new DeclaredTiers().joinWhile(joinWhile);
  }

  private List<Integer> sharesOf(int[] wanted) {
    require(
        wanted.length >= 2 && wanted.length <= Schema.MAX_TIERS,
        "a space can have 2 to " + Schema.MAX_TIERS + " tiers, not " + wanted.length);
    List<Integer> all = Arrays.stream(wanted).boxed().toList();
    require(
        all.stream().allMatch(share -> share >= 1 && share <= Schema.MAX_SHARE),
        "a tier's share is from 1 to " + Schema.MAX_SHARE + ", unlike those in " + all);
    inRuns = true;
    return all;
  }

  private final class DeclaredTiers implements Tiers {
    @Override
    public <K> Keys<K> in(int tier, Keys<K> keys) {
      require(keys instanceof Keying, "a tier's keys must come from hashed or ranged");
      require(tier >= 0 && tier < shares.size(), "there is no tier " + tier);
      return ((Keying<K>) keys).inTier(tier);
    }

    @Override
    public Keys<Long> across(long end) {
      return ((Keying<Long>) ranged(end)).inTier(PartitionTable.ACROSS_TIERS);
    }

    @Override
    public void joinWhile(Table<?, ?> table) {
      require(
          table instanceof TupleType type
              && type.belongsTo(Declarations.this)
              && type.keying().tier() <= 0,
          "only a table that this program has declared, with keys in tier 0, can join the tiers");
      joiners.add((TupleType) table);
    }

    @Override
    public void inAnyOrder() {
      require(true, "");
      tiersInAnyOrder = true;
    }
  }

  @Override
  public <K, T extends Record> Bag<K, T> bag(Class<T> type, Keys<K> keys, Field<T, K> key) {
    return (Bag<K, T>) (Bag<?, ?>) declare(type, true, keys, key, null);
  }

  @Override
  public <K, T extends Record> Table<K, T> table(Class<T> type, Keys<K> keys, Field<T, K> key) {
    return (Table<K, T>) (Table<?, ?>) declare(type, false, keys, key, null);
  }

  @Override
  public <K, T extends Record> Table<K, T> table(
      Class<T> type, Keys<K> keys, Field<T, K> key, ToLongFunction<T> row) {
    return (Table<K, T>)
        (Table<?, ?>)
            declare(type, false, keys, key, (ToLongFunction<Object>) (ToLongFunction<?>) row);
  }

  private TupleType declare(
      Class<?> record,
      boolean bag,
      Keys<?> keys,
      Field<?, ?> key,
      @Nullable ToLongFunction<Object> row) {
    String name = record.getSimpleName();
    require(record.isRecord(), name + " is not a record");
    require(keys instanceof Keying, "the keys of " + name + " must come from hashed or ranged");
    require(
        typeLines.keySet().stream().noneMatch(type -> type.name().equals(name)),
        name + " is declared twice; each bag or table needs a record with its own name");
    requireStorable(record);
    Layout.Type stored = previous == null ? null : previous.type(name).orElse(null);
    int id = stored == null ? nextId++ : stored.id();
    require(id < Schema.MAX_TYPES, "a space can have " + Schema.MAX_TYPES + " types in its life");
    Codec<Object> codec;
    try {
      // A rule that an earlier release deployed must go on firing, whatever text it cuts.
      codec =
          stored == null
              ? Codec.ofTuple(record, Codec.isFixedWidth(record), Integer.MAX_VALUE, !earlyEdition)
              : stored.codecOf(record, !earlyEdition);
    } catch (IllegalArgumentException e) {
      throw new ProgramException(Lines.here() + ": " + e.getMessage(), e);
    }
    StoredFields known =
        stored == null ? new StoredFields(Layout.fieldsOf(record)) : stored.knownTo(record);
    var type =
        new TupleType(
            this,
            id,
            record,
            bag,
            (Keying<?>) keys,
            (Field<Object, Object>) key,
            row,
            codec,
            known);
    typeLines.put(type, Lines.here());
    placeCodes.put(type, new PlaceCode(type, key, site()));
    return type;
  }

  @Override
  public <T> Rule<T> rule(String name, Bag<?, T> trigger) {
    require(drafts.size() < Schema.MAX_RULES, "a program can have " + Schema.MAX_RULES + " rules");
    require(!name.isBlank() && name.length() <= 100, "a rule's name has 1 to 100 characters");
    require(
        trigger instanceof TupleType type && type.isBag() && type.belongsTo(this),
        "the trigger of rule \"" + name + "\" must be a bag that this program has declared");
    var draft = new RuleDraft(this, name, (TupleType) trigger);
    drafts.add(draft);
    return (Rule<T>) draft;
  }

  void expire(TupleType type, Duration age) {
    require(type.isBag(), "a table's rows expire by a field: expireAfter(age, time)");
    var draft = new RuleDraft(this, RuleDef.expiryName(type), type);
    draft.after(age).fire((_, _) -> {});
    expiries.add(draft);
  }

  void expireRows(
      TupleType table, Duration age, Field<Object, Instant> time, Optional<RowExpiry.Move> move) {
    require(
        !table.isBag() && rowExpiries.stream().noneMatch(it -> it.table().equals(table)),
        table + " can have one expireAfter() with a time, and only if it is a table");
    require(
        !age.isNegative() && age.compareTo(LONGEST_AGE) <= 0,
        "an age is from 0 to 36,500 days, not " + age);
    OptionalInt field = Shapes.fieldOf(table.recordClass(), time);
    require(field.isPresent(), "name the time by its field's accessor, as in " + table + "::at");
    String name = table.fields().get(field.getAsInt()).getName();
    require(
        Sieve.showsAsStored(table.recordClass(), name),
        "rows cannot expire by %s.%s, since the record's constructor or accessor may change it"
            .formatted(table, name));
    rowExpiries.add(new RowExpiry.Declared(table, age, field.getAsInt(), move, Lines.here()));
  }

  @Override
  public <Q extends Record, R> void query(Class<Q> question, BiFunction<Q, Snapshot, R> body) {
    var query =
        new QueryDef(question, (BiFunction<Object, Snapshot, Object>) (BiFunction<?, ?, ?>) body);
    require(
        queries.stream().noneMatch(other -> other.name().equals(query.name())),
        "the query " + query.name() + " is declared twice");
    queries.add(query);
  }

  /** Where the program has handed over the function that is being declared. */
  static LambdaSite site() {
    return LambdaSite.outside(Set.of(Declarations.class, RuleDraft.class, TupleType.class));
  }
}
