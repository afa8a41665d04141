package blackboard.core.ledger;

import blackboard.core.engine.tuples.Context;
import blackboard.core.progress.Phase;
import blackboard.core.store.Store;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;

/**
 * What starts a partition's log entry, before its delta: the format, and the version and closed
 * version that the entry is in. A follower needs them first, to freeze the state that it leaves.
 */
public record EntryHeader(long version, long closed) {
  /** Covers deltas, the numbering of trees, and the rows of the runtime's own trees. */
  private static final int NEWEST_FORMAT = FormatLevel.NEWEST.number();

  /** Later formats only add kinds of rows. */
  private static final int OLDEST_FORMAT = 1;

  public EntryHeader(Phase phase) {
    this(phase.version(), phase.closed());
  }

  public static EntryHeader read(Input in) {
    readFormat(in);
    return new EntryHeader(in.varLong(), in.varLong());
  }

  public static void readFormat(Input in) {
    int format = in.fixedByte();
    if (format < OLDEST_FORMAT || format > NEWEST_FORMAT) {
      throw new MalformedException(
          "a partition's data has format %d, and this version reads %d to %d"
              .formatted(format, OLDEST_FORMAT, NEWEST_FORMAT));
    }
  }

  /** The format is the state's level, so no older release takes up rows that it would ignore. */
  public static void writeFormat(Store state, Output out) {
    out.fixedByte(Context.levelOf(state).number());
  }

  public void write(Store state, Output out) {
    writeFormat(state, out);
    out.varLong(version);
    out.varLong(closed);
  }
}
