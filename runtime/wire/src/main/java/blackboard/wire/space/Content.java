package blackboard.wire.space;

import blackboard.wire.codec.Since;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One thing that a partition holds, with its place, so that it can be copied with no program at
 * hand. Backups store these.
 */
public sealed interface Content {
  int type();

  Position position();

  byte[] bytes();

  default Content withBytes(byte[] other) {
    return switch (this) {
      case Stored it ->
          new Stored(
              type(), position(), other, it.parked, it.ageMillis, it.leasing, it.arrivalNumber);
      case WaitingTuple _ -> new WaitingTuple(type(), position(), other);
      case WaitingReturn _ -> new WaitingReturn(type(), position(), other);
      case ParkedWrite it -> new ParkedWrite(type(), position(), other, it.why);
      case WaitingRemoval _ -> this;
      case InDoubt it ->
          new InDoubt(
              type(), position(), other, it.take, it.ageMillis, it.reachedNobody, it.wasRemoved);
    };
  }

  /**
   * A tuple in its bag or table.
   *
   * @param ageMillis how long it has been there, if a rule waits for its age
   * @param arrivalNumber its place in a merged bag's order, or 0
   */
  record Stored(
      int type,
      Position position,
      byte[] bytes,
      Optional<Parked> parked,
      OptionalLong ageMillis,
      Leasing leasing,
      @Since(7) long arrivalNumber)
      implements Content {}

  /** A written tuple that waits for a run. */
  record WaitingTuple(int type, Position position, byte[] bytes) implements Content {}

  /** The removal of a row, which waits for a run. */
  record WaitingRemoval(int type, Position position) implements Content {
    @Override
    public byte[] bytes() {
      return new byte[0];
    }
  }

  /** A taken tuple that reached nobody. It waits for a run too, but replaces no row. */
  record WaitingReturn(int type, Position position, byte[] bytes) implements Content {}

  /**
   * A taken tuple whose delivery was not confirmed. Its position is where it lay, which may have
   * been under another program.
   *
   * @param wasRemoved whether it is a table's row that has been removed since the take
   */
  @Since(7)
  record InDoubt(
      int type,
      Position position,
      byte[] bytes,
      TakeId take,
      long ageMillis,
      boolean reachedNobody,
      boolean wasRemoved)
      implements Content {}

  /** A client's row that could not be joined with the one at its place. */
  @Since(7)
  record ParkedWrite(int type, Position position, byte[] bytes, Parked why) implements Content {}

  enum Leasing {
    NONE,
    LEASED,
    /** The next run consumes it, and its outputs are among the waiting tuples. */
    COMPLETED
  }

  /** Where a tuple is stored. */
  @Since(7)
  record Place(int type, Position position) {}

  record Parked(String rule, String error) {}

  /** The last row of a page. Only the partition that made it can read it. */
  record Cursor(int tree, Position position) {}
}
