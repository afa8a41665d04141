package blackboard.program;

import blackboard.wire.codec.Input;
import blackboard.wire.space.Rank;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/** When a table's rows expire, and where they go. Finding them runs none of the program's code. */
public final class RowExpiry {
  /** Where an expired row goes, and as what. */
  public record Move(TupleType bag, Function<Object, Object> conversion) {}

  /** As the program declares it, before the layout says where its field is stored. */
  record Declared(TupleType table, Duration age, int field, Optional<Move> move, String line) {}

  /** Older writers leave an added time at this, and must not thereby delete their rows. */
  private static final Rank UNSET = new Rank(0, 0);

  private final Declared declared;
  private final RankedField time;
  private final String name;

  RowExpiry(Declared declared, Layout layout) {
    this.declared = declared;
    name = RuleDef.expiryName(declared.table);
    time =
        new RankedField(
            RankedField.Place.of(layout.types().get(declared.table.id()), declared.field));
  }

  /** By which it is paused, as a rule is. */
  public String name() {
    return name;
  }

  public TupleType table() {
    return declared.table;
  }

  public long ageMillis() {
    return declared.age.toMillis();
  }

  public Optional<Move> move() {
    return declared.move;
  }

  /** Whether an encoded row's time is not set, so that it never expires. */
  public boolean lacksTime(byte[] row) {
    return time.in(new Input(row)).equals(UNSET);
  }

  /** Whether an encoded row has expired by some time. */
  public boolean isDue(byte[] row, long epochMillis) {
    Rank its = time.in(new Input(row));
    long latestMillis = epochMillis - ageMillis();
    long latestSeconds = Math.floorDiv(latestMillis, 1000);
    return !its.equals(UNSET)
        && (its.whole() < latestSeconds
            || (its.whole() == latestSeconds
                && its.nanos() <= Math.floorMod(latestMillis, 1000) * 1_000_000));
  }

  /** Whether it does to no row what another revision's would not have done to it by then. */
  public boolean isNoHarsherThan(RowExpiry other) {
    return hasFieldOf(other)
        && ageMillis() >= other.ageMillis()
        && (move().isPresent() || other.move().isEmpty());
  }

  boolean hasFieldOf(RowExpiry other) {
    return declared.field == other.declared.field;
  }
}
