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

  /** This bit beside the format says that a {@link Cue} follows. */
  private static final int HAS_CUE = 0x40;

  public EntryHeader(Phase phase) {
    this(phase.version(), phase.closed());
  }

  public static EntryHeader read(Input in) {
    int first = in.fixedByte();
    check(first & ~HAS_CUE);
    if ((first & HAS_CUE) != 0) {
      var _ = in.varLong();
    }
    return new EntryHeader(in.varLong(), in.varLong());
  }

  public static int formatOf(byte[] entry) {
    return entry[0] & ~HAS_CUE;
  }

  public static Cue cueOf(byte[] entry) {
    return (entry[0] & HAS_CUE) == 0
        ? Cue.NONE
        : new Cue(new Input(entry, 1, entry.length - 1).varLong());
  }

  public static void readFormat(Input in) {
    check(in.fixedByte());
  }

  private static void check(int format) {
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
    write(state, Cue.NONE, out);
  }

  public void write(Store state, Cue cue, Output out) {
    if (cue.equals(Cue.NONE)) {
      writeFormat(state, out);
    } else {
      out.fixedByte(Context.levelOf(state).number() | HAS_CUE);
      out.varLong(cue.leadersMicros());
    }
    out.varLong(version);
    out.varLong(closed);
  }
}
