package blackboard.program;

import blackboard.program.error.ProgramException;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Since;
import blackboard.wire.space.Key;
import blackboard.wire.space.PartitionTable;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * All that a space's stored tuples depend on. It only ever grows: a type or a field stays here
 * after a rollback has removed it from the program, because tuples may still hold it.
 *
 * @param types indexed by id
 * @param sharesInPlace those of tiers that no key's place depends on, or none
 * @param mixing what the program's deploy has settled about the records that it can mix
 */
public record Layout(
    boolean inRuns, List<Type> types, List<Integer> sharesInPlace, @Since(7) Mixing.Answer mixing) {
  /** Earlier releases stored only the first two fields. */
  private static final Codec<Object> STORED = Codec.ofTuple(Layout.class, false, 2);

  public Layout(boolean inRuns, List<Type> types, List<Integer> sharesInPlace) {
    this(inRuns, types, sharesInPlace, Mixing.Answer.NONE);
  }

  /**
   * One bag or table.
   *
   * @param keys how its keys are placed, in words
   * @param keyField the name of the field that is its key, or empty if the key is computed
   * @param keyProbes what its key function gives for some made-up tuples
   * @param rowProbes likewise for its row function
   * @param fixedWidth whether its integers are stored at full width
   * @param required how many fields it began with; every stored tuple has those
   * @param fields every field that it has ever had, as {@link StoredFields} explains them
   */
  public record Type(
      int id,
      String name,
      Kind kind,
      String keys,
      String keyField,
      List<OptionalLong> keyProbes,
      List<OptionalLong> rowProbes,
      boolean fixedWidth,
      int required,
      List<Field> fields) {

    /** As {@link TupleType#partitionOf}, which needs a program that declares the type. */
    public int partitionOf(Key key, int partitions) {
      return Keying.placing(keys).partitionOf(key.high(), partitions);
    }

    /** Where its range of keys ends, or 0 if they are hashed. */
    public long rangeEnd() {
      return Keying.placing(keys).end();
    }

    /** Whether the record or a function has thrown for some made-up tuple. */
    boolean hasRefusedProbes() {
      return keyProbes.contains(OptionalLong.empty()) || rowProbes.contains(OptionalLong.empty());
    }

    public StoredFields storedFields() {
      return new StoredFields(fields);
    }

    /** The stored fields that a record reads and writes. */
    public StoredFields knownTo(Class<?> record) {
      return storedFields().knownTo(fieldsOf(record));
    }

    /**
     * The codec with which a record reads and writes these tuples.
     *
     * @param exact as for {@link Codec#ofTuple}
     */
    public Codec<Object> codecOf(Class<?> record, boolean exact) {
      Codec<Object> plain = Codec.ofTuple(record, fixedWidth, required, exact);
      StoredFields known = knownTo(record);
      return known.hasExtensions() ? new ExtendedCodec(plain, this, known) : plain;
    }

    /** Whether a record with these fields is this type at some time in its life. */
    public boolean covers(List<Field> declared) {
      List<Field> own = storedFields().knownTo(declared).all();
      return own.size() >= required
          && own.size() <= fields.size()
          && IntStream.range(0, own.size())
              .allMatch(
                  i -> fields.get(i).join(own.get(i)).filter(fields.get(i)::isSame).isPresent());
    }

    /** Whether a record with these fields knows all the constants of their enums. */
    public boolean startsWith(List<Field> own) {
      return IntStream.range(0, own.size()).allMatch(i -> own.get(i).isSame(fields.get(i)));
    }

    /** Whether some enum here has a constant that a record with these fields lacks. */
    boolean hasConstantsBeyond(List<Field> declared) {
      List<Field> own = storedFields().knownTo(declared).all();
      return storedFields().hasFormWithConstantsBeyond(declared)
          || IntStream.range(0, Math.min(own.size(), fields.size()))
              .anyMatch(i -> fields.get(i).join(own.get(i)).filter(own.get(i)::isSame).isEmpty());
    }

    /** This type joined with what a new program declares, if no stored tuple would be misread. */
    Type evolve(Type next) {
      boolean gainsOrLosesMerge =
          kind != next.kind
              && kind.isBag()
              && next.kind.isBag()
              && (kind == Kind.BAG || next.kind == Kind.BAG);
      refuseIf(
          kind != next.kind && !gainsOrLosesMerge,
          "it was " + kind.words + " and would become " + next.kind.words);
      Optional<String> allKeys = Shapes.join(keys, next.keys);
      refuseIf(allKeys.isEmpty(), "its keys would change from " + keys + " to " + next.keys);
      List<Field> all = joinFields(next.fields);
      List<ShapePair> forms = new StoredFields(all).forms().toList();
      refuseIf(
          !forms.stream().allMatch(ShapePair::isGrowth),
          "an enum's constant would take the place of another");
      boolean formsDiffer =
          forms.stream().flatMapToInt(ShapePair::gainedConstants).anyMatch(n -> n != 0);
      if (next.fields.size() < required) {
        refuseIf(true, "it would lose the field `" + fields.get(next.fields.size()) + "`");
      }
      // With other constants the made-up tuples are others, and only the stored ones can tell.
      int shared = Math.min(fields.size(), next.fields.size());
      boolean sameProbes = !formsDiffer && startsWith(next.fields.subList(0, shared));
      boolean otherField =
          !keyField.isEmpty() && !next.keyField.isEmpty() && !keyField.equals(next.keyField);
      refuseIf(
          otherField || (sameProbes && Probes.differ(keyProbes, next.keyProbes)),
          "its key would be computed differently");
      refuseIf(
          sameProbes && Probes.differ(rowProbes, next.rowProbes),
          "its row would be computed differently");
      boolean gainsConstants = formsDiffer || !startsWith(all.subList(0, shared));
      return new Type(
          id,
          name,
          next.kind,
          allKeys.orElseThrow(),
          keyField,
          gainsConstants ? List.of() : keyProbes,
          gainsConstants || gainsOrLosesMerge ? List.of() : rowProbes,
          fixedWidth,
          required,
          all);
    }

    /** This type with the fields and constants that another history has added to it. */
    private Type including(Type other) {
      refuseIf(!name.equals(other.name), "its number was that of " + other.name);
      return evolve(
          new Type(
              id,
              name,
              kind,
              other.keys,
              keyField,
              List.of(),
              List.of(),
              fixedWidth,
              required,
              other.fields));
    }

    private List<Field> joinFields(List<Field> next) {
      var all = new ArrayList<>(next.size() > fields.size() ? next : fields);
      for (int i = 0; i < Math.min(fields.size(), next.size()); i++) {
        Optional<Field> joined = fields.get(i).join(next.get(i));
        refuseIf(
            joined.isEmpty(),
            "field %d is stored as `%s` and would become `%s`; fields and constants can only be added at the end, and a new field that holds a record must be an Optional"
                .formatted(i + 1, fields.get(i), next.get(i)));
        all.set(i, joined.orElseThrow());
      }
      return List.copyOf(all);
    }

    private void refuseIf(boolean unsafe, String reason) {
      if (unsafe) {
        throw new ProgramException(
            "%s cannot change in this way: %s. Add a type with another name, or use a new space"
                .formatted(name, reason));
      }
    }
  }

  /** A field's name, and the whole structure of its type. */
  public record Field(String name, String type) {
    boolean isSame(Field other) {
      return name.equals(other.name) && Shapes.areSame(type, other.type);
    }

    /** The same field with the constants of both, if they differ in nothing else. */
    Optional<Field> join(Field other) {
      return Shapes.join(type, other.type)
          .filter(_ -> name.equals(other.name))
          .map(both -> new Field(name, both));
    }

    @Override
    public String toString() {
      return type + " " + name;
    }
  }

  /** How the tuples at one key are told apart. */
  public enum Kind {
    BAG("a bag without a merge"),
    MERGED_BAG("a bag merged by key"),
    MERGED_ROWS("a bag merged by key and row"),
    TABLE("a table with one row at each key"),
    TABLE_OF_ROWS("a table with many rows at each key");

    private final String words;

    Kind(String words) {
      this.words = words;
    }

    public boolean isBag() {
      return this != TABLE && this != TABLE_OF_ROWS;
    }
  }

  /**
   * This layout with the types, fields and constants that only another has.
   *
   * @throws ProgramException if the two give one place different meanings
   */
  public Layout including(Layout other) {
    var all = new ArrayList<>(types);
    for (Type type : other.types) {
      if (type.id < all.size()) {
        all.set(type.id, all.get(type.id).including(type));
      } else {
        all.add(type);
      }
    }
    return new Layout(inRuns, List.copyOf(all), sharesInPlace, mixing);
  }

  /** A revision whose layout is {@link #including} that of another. */
  public static SpaceSpec keeping(SpaceSpec spec, SpaceSpec other) {
    if (Arrays.equals(spec.layout(), other.layout())) return spec;
    Layout own = decode(spec.layout());
    Layout both = own.including(decode(other.layout()));
    return both.equals(own) ? spec : spec.withLayout(both.encode());
  }

  /** A record's fields as they are stored. */
  public static List<Field> fieldsOf(Class<?> record) {
    return Arrays.stream(record.getRecordComponents())
        .map(field -> new Field(field.getName(), Shapes.describe(field.getGenericType())))
        .toList();
  }

  /** Whether two classes have the same fields and constants, and so read each other's bytes. */
  public static boolean areAlike(Class<?> one, Class<?> other) {
    return Shapes.describe(one).equals(Shapes.describe(other));
  }

  /** The shares of the space's tiers, which the description of any keys has. */
  List<Integer> shares() {
    return types.isEmpty()
        ? PartitionTable.ONE_TIER
        : Keying.placing(types.getFirst().keys).shares();
  }

  public PartitionTable table(int partitions) {
    return sharesInPlace.isEmpty()
        ? new PartitionTable(shares(), partitions)
        : new PartitionTable(sharesInPlace, partitions, true);
  }

  /** For another count of partitions, among which tiers in place would hold other keys. */
  public Layout withoutTiersInPlace() {
    return new Layout(inRuns, types, List.of(), mixing);
  }

  public Layout withMixing(Mixing.Answer answer) {
    return new Layout(inRuns, types, sharesInPlace, answer);
  }

  /** A space whose layout makes no sense loads no program, and must not stop its nodes. */
  public static PartitionTable tableOf(SpaceSpec spec) {
    try {
      return decode(spec.layout()).table(spec.partitions());
    } catch (MalformedException | IllegalArgumentException _) {
      return new PartitionTable(PartitionTable.ONE_TIER, spec.partitions());
    }
  }

  public Optional<Type> type(String name) {
    return types.stream().filter(type -> type.name.equals(name)).findFirst();
  }

  public byte[] encode() {
    return Codec.of(Layout.class).encode(this);
  }

  public static Layout decode(byte[] bytes) {
    return (Layout) STORED.decode(bytes);
  }
}
