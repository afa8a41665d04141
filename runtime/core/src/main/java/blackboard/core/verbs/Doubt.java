package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Vacancies;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import blackboard.wire.space.Away;
import blackboard.wire.space.Content;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply.Way;
import blackboard.wire.space.TakeId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A taken tuple whose delivery was not confirmed.
 *
 * @param reachedNobody whether its taker has said so. It is then on its way back, or cannot go.
 */
@Since(7)
record Doubt(TakeId take, int type, Away tuple, long takenMillis, boolean reachedNobody) {
  static final Codec<Doubt> CODEC = Codec.of(Doubt.class);

  Doubt undelivered() {
    return new Doubt(take, type, tuple, takenMillis, true);
  }

  Layout.Type storedType(Schema schema) {
    return Search.storedType(schema, type);
  }

  /** Where a program would put it. One that has left its type out keeps it hidden where it lay. */
  Optional<Position> placeUnder(Schema schema) {
    TupleType declared = schema.type(type);
    Position was = tuple.position();
    boolean isPlain = storedType(schema).kind() == Layout.Kind.BAG;
    return declared == null
        ? Optional.of(was)
        : declared
            .placeOf(tuple.bytes())
            .map(it -> isPlain ? new Position(it.key(), was.row()) : it);
  }

  /** Empty for a key that the type can no longer have. */
  Optional<Integer> partitionOf(Position place, Schema schema, Context context) {
    try {
      return Optional.of(storedType(schema).partitionOf(place.key(), context.partitions));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  boolean isAtHome(Position place, Schema schema, Context context) {
    return partitionOf(place, schema, context).equals(Optional.of(context.partition));
  }

  Way wayBack(Schema schema, Context context) {
    boolean isRow = !storedType(schema).kind().isBag();
    Position was = tuple.position();
    if (isRow && !Vacancies.isLeftBy(context.store, type, was, take.number())) {
      return Way.REPLACED;
    }
    Optional<Position> place =
        placeUnder(schema).filter(it -> partitionOf(it, schema, context).isPresent());
    if (place.isEmpty()) {
      return Way.REFUSED;
    }
    if (!isAtHome(place.get(), schema, context) || (isRow && !place.get().equals(was))) {
      return Way.ELSEWHERE;
    }
    return isRow
            && context.store.contains(
                Trees.tuples(type), was.key().high(), was.key().low(), was.row())
        ? Way.REPLACED
        : Way.IN_PLACE;
  }

  /** A late return to where the program puts it, if that is here, and else to where it lay. */
  Edit.PutBack putBack(Schema schema, Context context) {
    if (!storedType(schema).kind().isBag()) {
      return new Edit.PutBack(type, List.of(tuple), true, OptionalLong.of(take.number()));
    }
    Position place =
        placeUnder(schema).filter(it -> isAtHome(it, schema, context)).orElse(tuple.position());
    return new Edit.PutBack(type, List.of(tuple.at(place)), true, OptionalLong.empty());
  }

  Content.InDoubt asContent(Store store, long clockMillis) {
    return new Content.InDoubt(
        type,
        tuple.position(),
        tuple.bytes(),
        take,
        Math.max(0, clockMillis - takenMillis),
        reachedNobody,
        !Vacancies.isLeftBy(store, type, tuple.position(), take.number()));
  }
}
