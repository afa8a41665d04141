package blackboard.program;

import blackboard.api.Field;
import blackboard.api.Index;
import blackboard.program.error.ProgramException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** One index as the program declares it. It no longer changes once the program is defined. */
public final class IndexDef implements Index<Object> {
  /** Each index makes every change of its type dearer. */
  static final int MAX_PER_TYPE = 8;

  private final Declarations owner;
  private final TupleType type;
  private final String line = Lines.here();
  private final List<Integer> fields = new ArrayList<>();
  private Optional<Integer> sorted = Optional.empty();

  IndexDef(Declarations owner, TupleType type) {
    this.owner = owner;
    this.type = type;
  }

  @Override
  public Index<Object> on(Field<Object, ?> accessor) {
    fields.add(fieldOf(accessor));
    return this;
  }

  @Override
  public Index<Object> sortedBy(Field<Object, ?> accessor) {
    int field = fieldOf(accessor);
    owner.require(sorted.isEmpty(), "an index is sorted by one field");
    owner.require(
        rankingOf(field).orElseThrow().hasOrder(),
        "an index cannot be sorted by a string or a UUID, such as " + type + "." + nameOf(field));
    sorted = Optional.of(field);
    return this;
  }

  public TupleType type() {
    return type;
  }

  /** The fields whose values a search gives, as the program named them. */
  public List<String> fieldNames() {
    return fields.stream().map(this::nameOf).toList();
  }

  public Optional<String> sortedName() {
    return sorted.map(this::nameOf);
  }

  IndexKeys keysIn(Layout layout) {
    if (fields.isEmpty() && sorted.isEmpty()) {
      throw new ProgramException(line + ": this index of " + type + " names no field");
    }
    Layout.Type stored = layout.types().get(type.id());
    var places = fields.stream().sorted().map(it -> RankedField.Place.of(stored, it)).toList();
    var sorting =
        sorted.map(it ->
            new IndexKeys.Sorting(
                RankedField.Place.of(stored, it), Ordering.tiesByArrival(stored)));
    return new IndexKeys(new IndexKeys.Spec(type.id(), places, sorting));
  }

  private int fieldOf(Field<Object, ?> accessor) {
    OptionalInt found = Shapes.fieldOf(type.recordClass(), accessor);
    owner.require(
        found.isPresent(), "name an index's field by its accessor, as in " + type + "::field");
    int field = found.getAsInt();
    String name = type + "." + nameOf(field);
    owner.require(
        !fields.contains(field) && !sorted.equals(Optional.of(field)),
        "this index has " + name + " already");
    owner.require(
        rankingOf(field).isPresent(),
        name + " cannot be indexed; only primitives, strings, enums, UUIDs and times can");
    owner.require(
        Sieve.showsAsStored(type.recordClass(), nameOf(field)),
        name + " cannot be indexed, since the record's constructor or accessor may change it");
    return field;
  }

  private String nameOf(int field) {
    return type.fields().get(field).getName();
  }

  private Optional<Ranking> rankingOf(int field) {
    return Ranking.of(Ranking.simplified(Layout.fieldsOf(type.recordClass()).get(field).type()));
  }
}
