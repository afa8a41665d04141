package blackboard.wire.program;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * All that a space's stored tuples depend on. It only ever grows: a type or a field stays here
 * after a rollback has removed it from the program, because tuples may still hold it.
 *
 * @param types indexed by id
 */
public record Layout(boolean inRuns, List<Type> types) {
  /**
   * One bag or table.
   *
   * @param keys how its keys are placed, in words
   * @param keyField the name of the field that is its key, or empty if the key is computed
   * @param keyProbes what its key function gives for some made-up tuples
   * @param rowProbes likewise for its row function
   * @param fixedWidth whether its integers are stored at full width
   * @param required how many fields it began with; every stored tuple has those
   * @param fields every field that it has ever had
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

    /** This type joined with what a new program declares, if no stored tuple would be misread. */
    Type evolve(Type next) {
      refuseIf(kind != next.kind, "it was " + kind.words + " and would become " + next.kind.words);
      refuseIf(!keys.equals(next.keys), "its keys would change from " + keys + " to " + next.keys);
      for (int i = 0; i < Math.min(fields.size(), next.fields.size()); i++) {
        refuseIf(
            !fields.get(i).equals(next.fields.get(i)),
            "field %d is stored as `%s` and would become `%s`; fields can only be added at the end"
                .formatted(i + 1, fields.get(i), next.fields.get(i)));
      }
      if (next.fields.size() < required) {
        refuseIf(true, "it would lose the field `" + fields.get(next.fields.size()) + "`");
      }
      boolean otherField =
          !keyField.isEmpty() && !next.keyField.isEmpty() && !keyField.equals(next.keyField);
      refuseIf(
          otherField || Probes.differ(keyProbes, next.keyProbes),
          "its key would be computed differently");
      refuseIf(Probes.differ(rowProbes, next.rowProbes), "its row would be computed differently");
      var longer = next.fields.size() > fields.size() ? next.fields : fields;
      return new Type(
          id, name, kind, keys, keyField, keyProbes, rowProbes, fixedWidth, required, longer);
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

  /** A record's fields as they are stored. */
  public static List<Field> fieldsOf(Class<?> record) {
    return Arrays.stream(record.getRecordComponents())
        .map(field -> new Field(field.getName(), Shapes.describe(field.getGenericType())))
        .toList();
  }

  public Optional<Type> type(String name) {
    return types.stream().filter(type -> type.name.equals(name)).findFirst();
  }

  public byte[] encode() {
    return Codec.of(Layout.class).encode(this);
  }

  public static Layout decode(byte[] bytes) {
    return Codec.of(Layout.class).decode(bytes);
  }
}
