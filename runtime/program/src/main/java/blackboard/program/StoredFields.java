package blackboard.program;

import blackboard.program.Layout.Field;
import blackboard.wire.codec.Codec;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The fields of a type in the order of their bytes, which is the order in which deploys added them.
 * Each is a field that the record declares, or an {@link Extension} of one. An extension has that
 * field's name with a mark, and the type that the field had from then on.
 *
 * <p>A <em>place</em> is an index among these. A <em>field</em> is an index among those declared.
 */
public record StoredFields(List<Field> all) {
  private static final String MARK = "+";

  public int count() {
    return all.size();
  }

  public int declaredCount() {
    return declaredBefore(all.size());
  }

  public int declaredBefore(int place) {
    int declared = 0;
    for (int i = 0; i < Math.min(place, all.size()); i++) {
      if (!isExtension(i)) declared++;
    }
    return declared;
  }

  public boolean hasExtensions() {
    return declaredCount() < all.size();
  }

  public boolean isExtension(int place) {
    return all.get(place).name().endsWith(MARK);
  }

  /** The type whose encoding lies at a place. */
  String encodedTypeAt(int place) {
    return isExtension(place) ? "byte[]" : all.get(place).type();
  }

  /** The name of the declared field to which a place belongs. */
  public String nameAt(int place) {
    return all.get(place).name().replace(MARK, "");
  }

  /** The place of a field's first form, and then those of its extensions. */
  public List<Integer> placesOf(int field) {
    String name =
        nameAt(places().filter(it -> !isExtension(it)).skip(field).findFirst().orElseThrow());
    return places().filter(it -> nameAt(it).equals(name)).boxed().toList();
  }

  /** The codec of a field's values in a template, for a record that knows these stored fields. */
  public Codec<Object> templateCodec(int field, Type declared) {
    return ExtendedField.of(this, field).inTemplates(Codec.ofType(declared));
  }

  /** The declared fields, each with its newest type. */
  public List<Field> declared() {
    return IntStream.range(0, declaredCount())
        .mapToObj(i -> all.get(placesOf(i).getLast()))
        .toList();
  }

  /**
   * For each field, the places of what its records have gained, by names like {@code Order.tip}.
   */
  List<Map<String, Integer>> nestedPlaces() {
    var byField = new ArrayList<Map<String, Integer>>();
    for (int field = 0; field < declaredCount(); field++) {
      var added = new HashMap<String, Integer>();
      if (hasExtensions()) {
        for (Extension extension : ExtendedField.of(this, field).extensions()) {
          extension.shapes().addedFields().forEach(name -> added.put(name, extension.place()));
        }
      }
      byField.add(Map.copyOf(added));
    }
    return List.copyOf(byField);
  }

  /**
   * The stored fields that a record with these fields would read and write, with any new ones last.
   * If the record does not fit, some place differs from the one here, for which a layout refuses
   * it.
   */
  StoredFields knownTo(List<Field> own) {
    var known = new TreeMap<Integer, Field>();
    int end = all.size();
    for (int field = 0; field < own.size(); field++) {
      Field wanted = own.get(field);
      if (field >= declaredCount()) {
        known.put(end++, wanted);
        continue;
      }
      List<Integer> places = placesOf(field);
      int last =
          places.stream()
              .filter(it -> Shapes.join(all.get(it).type(), wanted.type()).isPresent())
              .findFirst()
              .orElse(-1);
      if (last < 0) last = growsInto(places.getLast(), wanted) ? end++ : places.getLast();
      for (int place : places) {
        if (place < last) known.put(place, all.get(place));
      }
      known.put(
          last,
          last == places.getFirst() ? wanted : new Field(wanted.name() + MARK, wanted.type()));
    }
    return new StoredFields(List.copyOf(known.values()));
  }

  private boolean growsInto(int place, Field wanted) {
    return nameAt(place).equals(wanted.name())
        && !FieldShape.isAmbiguous(all.get(place).type())
        && ShapePair.of(all.get(place), wanted).isGrowth();
  }

  /** Whether any form of an extended field has a constant that a record's field lacks. */
  boolean hasFormWithConstantsBeyond(List<Field> own) {
    return IntStream.range(0, Math.min(own.size(), declaredCount()))
        .filter(field -> placesOf(field).size() > 1)
        .anyMatch(field ->
            placesOf(field).stream()
                .anyMatch(it ->
                    ShapePair.of(own.get(field), all.get(it))
                        .gainedConstants()
                        .anyMatch(n -> n > 0)));
  }

  /** Each form of a field, paired with each of its later forms. */
  Stream<ShapePair> forms() {
    return places()
        .filter(this::isExtension)
        .boxed()
        .flatMap(
            later -> earlierForms(later).mapToObj(it -> ShapePair.of(all.get(it), all.get(later))));
  }

  /** The places before this one that belong to the same declared field. */
  IntStream earlierForms(int place) {
    return IntStream.range(0, place).filter(it -> nameAt(it).equals(nameAt(place)));
  }

  private IntStream places() {
    return IntStream.range(0, all.size());
  }
}
