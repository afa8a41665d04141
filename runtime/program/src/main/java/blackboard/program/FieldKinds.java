package blackboard.program;

import blackboard.program.error.ProgramException;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares the types inside fields as trees, in which each is a record, an enum or a sealed
 * interface. A {@link Layout} compares their texts, and leniently, since every program that any
 * release has accepted must load on it. So a program that is new to a space must pass this too.
 *
 * <p>A text that 0.3.0 may have stored can have two meanings. Then a program that has run in the
 * space, a <em>witness</em>, must say which it has.
 */
public final class FieldKinds {
  private FieldKinds() {}

  /** A field of a program that the stored text alone does not show to be unchanged. */
  public record Doubt(TupleType type, int index, Layout.Field stored) {
    /** The field as the first witness that has it declares it. */
    public Optional<Layout.Field> knownTo(List<Schema> witnesses) {
      return witnesses.stream()
          .flatMap(witness -> Stream.ofNullable(witness.type(type.name())))
          .filter(other -> index < other.fields().size())
          .findFirst()
          .map(other -> Layout.fieldsOf(other.recordClass()).get(index));
    }

    /** Throws {@link ProgramException} unless the first witness that has the field agrees. */
    public void settle(List<Schema> newestFirst) {
      Layout.Field own = Layout.fieldsOf(type.recordClass()).get(index);
      Optional<Layout.Field> known = knownTo(newestFirst);
      if (known.filter(field -> agree(field, own)).isEmpty()) {
        throw new ProgramException(
            ("%s cannot change in this way: field %d is stored as `%s` and would become `%s`; %s."
                    + " Add a type with another name, or use a new space")
                .formatted(
                    type.name(),
                    index + 1,
                    known.orElse(stored),
                    own,
                    known.isEmpty() && FieldShape.isAmbiguous(stored.type())
                        ? "no program in the space's history tells whether that is the same"
                        : "a record, enum or sealed interface inside a field cannot be replaced"));
      }
    }
  }

  /** For a program that has been defined on a layout. */
  public static List<Doubt> doubts(Schema program, Layout stored) {
    return program.types().stream()
        .filter(type -> type.id() < stored.types().size())
        .flatMap(type -> {
          List<Layout.Field> all = stored.types().get(type.id()).fields();
          List<Layout.Field> known =
              new StoredFields(all.subList(0, Math.min(all.size(), type.storedFields().count())))
                  .declared();
          List<Layout.Field> own = Layout.fieldsOf(type.recordClass());
          return IntStream.range(0, Math.min(known.size(), own.size()))
              .filter(i ->
                  FieldShape.isAmbiguous(known.get(i).type()) || !agree(known.get(i), own.get(i)))
              .mapToObj(i -> new Doubt(type, i, known.get(i)));
        })
        .toList();
  }

  /** For two records that the same stored type covers. */
  public static boolean agree(Class<?> one, Class<?> other) {
    List<Layout.Field> ones = Layout.fieldsOf(one);
    List<Layout.Field> others = Layout.fieldsOf(other);
    return IntStream.range(0, Math.min(ones.size(), others.size()))
        .allMatch(i -> agree(ones.get(i), others.get(i)));
  }

  private static boolean agree(Layout.Field one, Layout.Field other) {
    return FieldShape.areKin(one.type(), other.type());
  }

  /** Refuses a field in whose text a program's type would be taken for one of the JDK's. */
  static void checkNames(Schema program) {
    for (TupleType type : program.types()) {
      for (RecordComponent field : type.fields()) {
        Optional<String> name = Shapes.shadowedName(field.getGenericType());
        if (name.isPresent()) {
          throw new ProgramException(
              "%s.%s holds both the JDK's %s and the program's; rename the program's"
                  .formatted(type.name(), field.getName(), name.get()));
        }
      }
    }
  }
}
