package blackboard.core.verbs;

import blackboard.core.engine.tuples.UserCode;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.program.WritersLimit;
import blackboard.wire.space.Request;
import blackboard.wire.space.Tuple;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * The changes that a program keeps for the role {@code admin}, or for its own rules. A node judges
 * a call by its kind as it reads it, but only the partition's leader knows the program that the
 * call meets.
 */
final class ProgramNeeds {
  private ProgramNeeds() {}

  static boolean needsAdmin(
      Request.Change change, Schema schema, IntFunction<Optional<String>> objection) {
    return schema.writersLimit().filter(limit -> !allows(limit, change, schema)).isPresent()
        || (change instanceof Request.Unpark unpark
            && unpark.dropsAnyway()
            && objection.apply(Search.storedType(schema, unpark.type()).id()).isPresent());
  }

  /** Why no client may make this change, if so. */
  static Optional<String> refusal(Request.Change change, Schema schema) {
    return switch (change) {
      case Request.Write it -> schema.whyNoWrite(it.tuples());
      case Request.Append it -> schema.whyNoWrite(it.tuples());
      case Request.Complete it ->
          it.completions().stream()
              .map(each -> schema.whyNoWrite(each.outputs()))
              .filter(Optional::isPresent)
              .findFirst()
              .orElse(Optional.empty());
      default -> Optional.empty();
    };
  }

  private static boolean allows(WritersLimit limit, Request.Change change, Schema schema) {
    return switch (change) {
      case Request.Write it -> it.tuples().stream().allMatch(one -> allows(limit, one, schema));
      case Request.Append it -> it.tuples().stream().allMatch(one -> allows(limit, one, schema));
      case Request.Remove it -> {
        TupleType type = schema.type(it.type());
        yield type == null || limit.opens(type);
      }
      case Request.RemoveUpTo it -> allows(limit, it.removal(), schema);
      case Request.Unpark it -> !it.drop();
      case Request.Take _, Request.Drain _, Request.Resolve _, Request.Rehome _ -> false;
      case Request.Disown _, Request.ExpectRows _ -> false;
      case Request.ConfirmSome _ -> true;
      // Whoever took tuples before a deploy brought the limit must be able to settle them.
      case Request.Complete it ->
          it.completions().stream()
              .flatMap(each -> each.outputs().stream())
              .allMatch(one -> allows(limit, one, schema));
      case Request.EndHandover it ->
          it.take().isPresent()
              || it.returned().stream()
                  .allMatch(one -> allows(limit, new Tuple(it.type(), one.bytes()), schema));
      case Request.Renew _, Request.Confirm _, Request.Withdraw _, Request.Remember _ -> true;
      case Request.StartWatch _, Request.StopWatch _ -> true;
      case Request.Import _, Request.ImportPiece _, Request.ImportMemos _ -> false;
      case Request.ImportRemovals _ -> false;
    };
  }

  /** A type that the program lacks is let through, to be refused or held back as anyone's is. */
  private static boolean allows(WritersLimit limit, Tuple tuple, Schema schema) {
    TupleType type = schema.type(tuple.type());
    return type == null
        || (limit.opens(type)
            && UserCode.orElse(
                () -> limit.allowsWriteOf(type.codec().decode(tuple.bytes())), _ -> false));
  }
}
