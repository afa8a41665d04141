package blackboard.program;

import blackboard.program.FieldShape.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the type of a field with the one that it has after its records have gained fields. */
record ShapePair(FieldShape narrow, FieldShape wide) {
  static ShapePair of(Layout.Field narrow, Layout.Field wide) {
    return new ShapePair(FieldShape.parse(narrow.type()), FieldShape.parse(wide.type()));
  }

  /** Whether records have gained fields with defaults, and at most enums differ besides. */
  boolean isGrowth() {
    return narrow.isKin(wide)
        && wide.isKin(narrow)
        && all().allMatch(ShapePair::fits)
        && !addedFields().isEmpty();
  }

  /** Each is named with its record, as in {@code Order.tip}. */
  List<String> addedFields() {
    return all()
        .flatMap(it ->
            it.wide.fieldNames.stream()
                .skip(it.narrow.fieldNames.size())
                .map(field -> it.wide.name + "." + field))
        .toList();
  }

  /** The simple names of the records that have gained fields. */
  Set<String> grownRecords() {
    return all()
        .filter(it -> it.wide.fieldNames.size() > it.narrow.fieldNames.size())
        .map(it -> it.wide.name)
        .collect(Collectors.toSet());
  }

  /** How many constants each enum has gained. That is negative if it has lost some. */
  IntStream gainedConstants() {
    return all()
        .filter(it -> it.narrow.kind == Kind.ENUM)
        .mapToInt(it -> it.wide.parts.size() - it.narrow.parts.size());
  }

  private boolean fits() {
    if (narrow.kind != wide.kind || !narrow.name.equals(wide.name)) return false;
    return switch (narrow.kind) {
      case ENUM ->
          IntStream.range(0, shared())
              .allMatch(i -> Shapes.areSame(narrow.parts.get(i).name, wide.parts.get(i).name));
      case RECORD ->
          narrow.parts.size() == shared()
              && wide.fieldNames.subList(0, narrow.fieldNames.size()).equals(narrow.fieldNames)
              && wide.parts.stream()
                  .skip(shared())
                  .noneMatch(added -> added.kind == Kind.RECORD || added.kind == Kind.SEALED);
      default -> narrow.parts.size() == wide.parts.size();
    };
  }

  private int shared() {
    return Math.min(narrow.parts.size(), wide.parts.size());
  }

  /** This pair and those at each place inside it. A recursive type comes only once. */
  private Stream<ShapePair> all() {
    var pairs = new ArrayList<>(List.of(this));
    for (int next = 0; next < pairs.size(); next++) {
      ShapePair pair = pairs.get(next);
      for (int i = 0; pair.narrow.kind != Kind.ENUM && i < pair.shared(); i++) {
        var part = new ShapePair(pair.narrow.parts.get(i), pair.wide.parts.get(i));
        if (!pairs.contains(part)) pairs.add(part);
      }
    }
    return pairs.stream();
  }
}
