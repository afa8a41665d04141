package blackboard.core.ledger;

import blackboard.core.compression.Compressed;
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

  /** This one says that the delta is {@link Compressed}. */
  private static final int IS_COMPRESSED = 0x20;

  public EntryHeader(Phase phase) {
    this(phase.version(), phase.closed());
  }

  public static EntryHeader read(Input in) {
    int first = in.fixedByte();
    check(formatIn(first));
    if ((first & HAS_CUE) != 0) {
      var _ = in.varLong();
    }
    return new EntryHeader(in.varLong(), in.varLong());
  }

  public static int formatOf(byte[] entry) {
    return formatIn(entry[0]);
  }

  private static int formatIn(int firstByte) {
    return firstByte & ~(HAS_CUE | IS_COMPRESSED);
  }

  public static boolean isCompressed(byte[] entry) {
    return (entry[0] & IS_COMPRESSED) != 0;
  }

  /** An entry's delta, in whichever form it lies. */
  public static Input deltaOf(byte[] entry) {
    Input rest = afterHeader(entry);
    return isCompressed(entry) ? new Input(Compressed.read(rest)) : rest;
  }

  /** The length that an entry would have if it were not compressed. */
  public static int plainLength(byte[] entry) {
    if (!isCompressed(entry)) {
      return entry.length;
    }
    Input rest = afterHeader(entry);
    return rest.position() + Compressed.readPlainLength(rest);
  }

  /** The entry that has been written to {@code plain}, compressed if that pays. */
  public static byte[] compress(Output plain) {
    int start = afterHeader(plain.array()).position();
    var out = new Output();
    out.fixedByte(plain.array()[0] | IS_COMPRESSED);
    out.raw(plain.array(), 1, start - 1);
    boolean pays = Compressed.tryToWrite(plain.array(), start, plain.size() - start, out);
    return (pays ? out : plain).toArray();
  }

  private static Input afterHeader(byte[] entry) {
    var in = new Input(entry);
    var _ = read(in);
    return in;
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
