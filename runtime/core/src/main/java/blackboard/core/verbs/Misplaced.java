package blackboard.core.verbs;

import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the tuples that a program would look for elsewhere than where they lie. */
public final class Misplaced {
  private Misplaced() {}

  public static boolean anyIn(Store store, Schema program) {
    for (TupleType type : program.types()) {
      if (!store.scan(Trees.tuples(type.id()), row -> !isOne(parcel(type, row), program))) {
        return true;
      }
    }
    return !store.scan(Trees.INBOX, row -> Arrays.equals(row.bytes(), without(row, program)));
  }

  /**
   * A type with a stored or waiting tuple on which a program fails. One that came back from a take
   * to a program that refused it does not count, since no program need accept that.
   */
  public static Optional<TupleType> unreadableIn(Store store, Schema program) {
    return program.types().stream().filter(type -> anyUnreadable(store, type)).findFirst();
  }

  private static boolean anyUnreadable(Store store, TupleType type) {
    return !store.scan(
            Trees.tuples(type.id()),
            row -> type.placeOf(row.bytes()).isPresent() || Strays.isParked(store, type.id(), row))
        || !store.scan(
            Trees.INBOX,
            row ->
                added(Edit.CODEC.decode(row.bytes()))
                    .noneMatch(it -> it.type() == type.id() && type.placeOf(it.bytes()).isEmpty()));
  }

  private static Stream<Parcel> added(Edit edit) {
    return switch (edit) {
      case Edit.Add add -> add.parcels().stream();
      case Edit.Arrive sent -> sent.parcels().stream();
      case Edit.Complete done -> done.outputs().stream().map(Edit.Output::parcel);
      default -> Stream.empty();
    };
  }

  /**
   * Removes them from a partition that has gone back to before a deploy which the rest of its space
   * has entered. That deploy found none, so the lost history had removed them already.
   *
   * @param store a fork of {@code frozen}
   */
  public static void remove(Store frozen, Store store, Schema deployed) {
    for (TupleType type : deployed.types()) {
      frozen.scan(
          Trees.tuples(type.id()),
          row -> {
            if (isOne(parcel(type, row), deployed)) {
              Tuples.remove(store, type.id(), row.high(), row.low(), row.row());
            }
            return true;
          });
    }
    frozen.scan(
        Trees.INBOX,
        row -> {
          store.put(Trees.INBOX, row.high(), row.low(), row.row(), without(row, deployed));
          return true;
        });
  }

  private static Parcel parcel(TupleType type, Row row) {
    return new Parcel(type.id(), row.high(), row.low(), row.row(), row.bytes());
  }

  /** An edit from the inbox, less its misplaced tuples. */
  private static byte[] without(Row row, Schema deployed) {
    Edit edit = Edit.CODEC.decode(row.bytes());
    Edit rest =
        switch (edit) {
          case Edit.Add add -> new Edit.Add(others(add.parcels(), deployed));
          case Edit.Arrive sent -> new Edit.Arrive(others(sent.parcels(), deployed));
          default -> edit;
        };
    return Edit.CODEC.encode(rest);
  }

  private static List<Parcel> others(List<Parcel> parcels, Schema deployed) {
    return parcels.stream().filter(it -> !isOne(it, deployed)).toList();
  }

  /** A bag's rows are left to {@link Regrouping}. */
  private static boolean isOne(Parcel tuple, Schema deployed) {
    TupleType type = deployed.type(tuple.type());
    return type != null
        && type.placeOf(tuple.bytes())
            .filter(
                at -> !at.key().equals(tuple.key()) || (!type.isBag() && at.row() != tuple.row()))
            .isPresent();
  }
}
