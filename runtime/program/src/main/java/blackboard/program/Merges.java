package blackboard.program;

import blackboard.program.RecordParts.Part;
import blackboard.wire.codec.Codec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies a bag's merge to two encoded tuples, with care for the fields that were added. */
public final class Merges {
  private static final String UNCLEAR =
      "the merge would drop an added field that only one side has; retry once the waiting tuple is"
          + " gone, or with a merge that keeps the field";

  /** Takes the merged tuple, both as a record and encoded. */
  public interface Outcome<T> {
    T of(TupleType type, Object tuple, byte[] bytes);
  }

  private Merges() {}

  /** Runs user code, and throws if the merge fails or would lose a field. */
  @SuppressWarnings("ReferenceEquality") // An equal record may be a sum, and not the arrival.
  public static <T> T fold(
      Schema schema,
      TupleType type,
      BinaryOperator<Object> merge,
      byte[] waiting,
      byte[] arrived,
      Outcome<T> outcome) {
    Codec<Object> codec = type.codec();
    Object stored = codec.decode(waiting);
    Object arrival = codec.decode(arrived);
    Object result = merge.apply(stored, arrival);
    byte[] bytes = codec.encode(result);
    AddedFields added = schema.addedFields(type.id());
    if (added == null) {
      return outcome.of(type, result, bytes);
    }
    UnaryOperator<byte[]> asRead = tuple -> codec.encode(codec.decode(tuple));
    boolean mayErase = added.mayErase(bytes, waiting, arrived, asRead);
    if (result == arrival && Arrays.equals(bytes, asRead.apply(arrived))) {
      boolean inherits = mayErase || (type.wouldLoseData(waiting) && !added.isWhole(arrived));
      // A merge that chose a winner, even of a tie, must give it nothing of the loser's.
      if (inherits && !type.ignoresWaiting()) {
        throw new IllegalStateException(UNCLEAR);
      }
      added
          .strippedField(arrived, waiting)
          .ifPresent(field -> {
            throw new IllegalStateException(
                "the arrival changes %s without its records' added fields, and would lose the waiting tuple's; retry once that is gone"
                    .formatted(field));
          });
      byte[] whole = added.complete(arrived, waiting);
      // The constructor may refuse the arrival's values beside the waiting tuple's.
      return outcome.of(type, Arrays.equals(whole, arrived) ? result : codec.decode(whole), whole);
    }
    if (mayErase || (result == stored && type.wouldLoseData(arrived))) {
      throw new IllegalStateException(UNCLEAR);
    }
    byte[] unknown = unmerged(added, type, bytes, waiting, arrived);
    Mixing.Answer answer = schema.layout().mixing();
    if (answer != Mixing.Answer.KEEP_FIELDS
        && result != stored
        && mayMix(type, waiting, arrived)
        && (answer == Mixing.Answer.PARK
            || (type.wouldLoseData(arrived)
                ? looksLikeCopy(type, result, arrived, waiting)
                : looksLikeCopy(type, result, waiting, arrived)))) {
      throw Mixing.unasked();
    }
    return outcome.of(
        type, result, AddedFields.join(added.trimmed(bytes, waiting, arrived, asRead), unknown));
  }

  /** The fields that a rolled-back merge does not know, if one choice of them loses nothing. */
  private static byte[] unmerged(
      AddedFields added, TupleType type, byte[] result, byte[] waiting, byte[] arrived) {
    byte[] kept = added.after(type.storedFields().count(), waiting);
    byte[] brought = added.after(type.storedFields().count(), added.filled(arrived, null));
    boolean anyData = type.wouldLoseData(waiting) || type.wouldLoseData(arrived);
    if (anyData && kept.length > 0 && brought.length > 0) {
      throw new IllegalStateException(
          "both tuples have fields that this program does not know; retry once it does");
    }
    added.requireNestedKept(result, kept.length > 0 ? waiting : arrived);
    return kept.length > 0 ? kept : brought;
  }

  /** Whether a result has a value from the side that does not own the unknown data. */
  private static boolean looksLikeCopy(TupleType type, Object result, byte[] owner, byte[] other) {
    Set<String> withData = Objects.requireNonNull(type.lackedParts()).recordsWithData(owner);
    List<Part> merged = RecordParts.fieldsOf(result);
    List<Part> owners = RecordParts.fieldsOf(type.codec().decode(owner));
    List<Part> others = RecordParts.fieldsOf(type.codec().decode(other));
    IntPredicate isOthers = i -> merged.get(i).isLike(others.get(i));
    IntPredicate mayBeCopy = i -> !RecordParts.recordsIn(merged.get(i).value(), withData).isEmpty();
    return IntStream.range(0, merged.size()).allMatch(isOthers)
        || IntStream.range(0, merged.size())
            .filter(i -> !merged.get(i).isLike(owners.get(i)))
            .anyMatch(isOthers.or(mayBeCopy));
  }

  private static boolean mayMix(TupleType type, byte[] waiting, byte[] arrived) {
    LackedParts lacked = type.lackedParts();
    return lacked != null
        && Stream.of(waiting, arrived)
            .anyMatch(tuple -> Mixing.mergeMixes(type, lacked.recordsWithData(tuple)));
  }
}
