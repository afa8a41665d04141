package blackboard.program;

import blackboard.api.Field;
import blackboard.api.Index;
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

  IndexDef(Declarations owner, TupleType type) {
    this.owner = owner;
    this.type = type;
  }

  @Override
  public Index<Object> on(Field<Object, ?> accessor) {
    fields.add(fieldOf(accessor));
    return this;
  }

  IndexKeys keysIn(Layout layout) {
    if (fields.isEmpty()) {
      throw new ProgramException(line + ": this index of " + type + " names no field");
    }
    Layout.Type stored = layout.types().get(type.id());
    var places = fields.stream().sorted().map(it -> RankedField.Place.of(stored, it)).toList();
    return new IndexKeys(new IndexKeys.Spec(type.id(), places));
  }

  private int fieldOf(Field<Object, ?> accessor) {
    OptionalInt found = Shapes.fieldOf(type.recordClass(), accessor);
    owner.require(
        found.isPresent(), "name an index's field by its accessor, as in " + type + "::field");
    int field = found.getAsInt();
    String name = type + "." + nameOf(field);
    owner.require(!fields.contains(field), "this index has " + name + " already");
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
