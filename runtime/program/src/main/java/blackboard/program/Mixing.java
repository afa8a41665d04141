package blackboard.program;

import blackboard.wire.codec.Since;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which of a rolled-back program's rules and merges can <em>mix</em> records: they see two of one
 * name, and can write one in a stored one's place. Whether they update it or copy the other cannot
 * be told from outside, and that decides whose newer fields it should have.
 */
public final class Mixing {
  /** What becomes of a task or an arrival that can mix records with newer data. */
  @Since(7)
  public enum Answer {
    /**
     * The program came before a space could store an answer, or can mix nothing. To park all would
     * stop transfers that have been running, so only what looks like a copy is parked.
     */
    NONE,
    /** The deploy found no newer data, and so asked nobody. */
    PARK,
    /** The operator has said that each place keeps its own newer fields. */
    KEEP_FIELDS
  }

  private static final int MANY = 2;

  private Mixing() {}

  /** Those that see a type's tuples and can mix one of these records, in words. */
  public static List<String> mixersOf(Schema schema, TupleType type, Set<String> records) {
    return Stream.concat(
            schema.rules().stream()
                .filter(rule -> sees(rule, type) && mixes(rule, records))
                .map(rule -> "the rule '%s'".formatted(rule.name())),
            mergeMixes(type, records) ? Stream.of("the merge of " + type.name()) : Stream.of())
        .toList();
  }

  private static boolean sees(RuleDef rule, TupleType type) {
    return rule.trigger() == type || rule.inputs().stream().anyMatch(it -> it.type() == type);
  }

  /** The ids of the types in which a program lacks fields of a record that it can mix. */
  public static List<Integer> typesAtRisk(Schema schema) {
    return schema.types().stream()
        .filter(type -> {
          LackedParts lacked = type.lackedParts();
          return lacked != null && !mixersOf(schema, type, lacked.records()).isEmpty();
        })
        .map(TupleType::id)
        .toList();
  }

  public static boolean mixes(RuleDef rule, Set<String> records) {
    return records.stream().anyMatch(record -> mixes(rule, record));
  }

  private static boolean mixes(RuleDef rule, String record) {
    int seen = count(rule.trigger(), record);
    boolean replaces = seen > 0;
    for (InputDef input : rule.inputs()) {
      int each = count(input.type(), record);
      seen +=
          switch (input.kind()) {
            case TAKE, TAKE_ANY, READ, EXISTING, SLOT -> each;
            case ROWS -> input.type().hasRows() ? MANY * each : each;
            case GATHER, ALL -> MANY * each;
          };
      replaces |=
          each > 0 && input.kind() != InputDef.Kind.READ && input.kind() != InputDef.Kind.ALL;
    }
    return replaces && seen >= MANY;
  }

  static boolean mergeMixes(TupleType bag, Set<String> records) {
    int tuples = bag.ignoresWaiting() ? 1 : 2;
    return bag.merge() != null
        && records.stream().anyMatch(record -> tuples * count(bag, record) >= MANY);
  }

  /** What parks such a task or arrival, unless the operator has said to keep the fields. */
  public static IllegalStateException unasked() {
    return new IllegalStateException(
        "it sees several records, and one has data in fields that this program does not know;"
            + " deploy one that does, or this one with --keep-fields, and retry");
  }

  private static int count(TupleType type, String record) {
    return count(type.recordClass(), record, new HashSet<>());
  }

  /** How many records of a name one value can hold, up to {@link #MANY}. */
  private static int count(Type type, String record, Set<Type> outer) {
    if (!Shapes.holdsRecordNamed(type, record)) return 0;
    if (type instanceof ParameterizedType generic) {
      return generic.getRawType() == Optional.class
          ? count(generic.getActualTypeArguments()[0], record, outer)
          : MANY;
    }
    var plain = (Class<?>) type;
    if (plain.isArray() || !outer.add(plain)) return MANY;
    int found =
        plain.isRecord()
            ? Arrays.stream(plain.getRecordComponents())
                .map(RecordComponent::getGenericType)
                .mapToInt(field -> count(field, record, outer))
                .reduce(plain.getSimpleName().equals(record) ? 1 : 0, Integer::sum)
            : Arrays.stream(plain.getPermittedSubclasses())
                .mapToInt(each -> count(each, record, outer))
                .reduce(0, Math::max);
    outer.remove(plain);
    return Math.min(MANY, found);
  }
}
