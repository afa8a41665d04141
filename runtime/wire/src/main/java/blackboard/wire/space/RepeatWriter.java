package blackboard.wire.space;

import static blackboard.wire.space.ColumnPatch.WORD;
import static blackboard.wire.space.RepeatPatch.KIND_BITS;
import static blackboard.wire.space.RepeatPatch.REACH;

import blackboard.wire.codec.NewForms;
import blackboard.wire.codec.Output;

/** Writes a {@link RepeatPatch}. A repeat begins at the latest step that is like the present. */
final class RepeatWriter implements Patch.Writer {
  private static final int HASH_BITS = 12;

  private final Output items = new Output();

  // The latest steps, each at its number modulo the reach. A place is a gap and a count.
  private final long[] places = new long[REACH];
  private final int[] amounts = new int[REACH];

  /** By a step's hash, the number of the latest that had it. */
  private final int[] latest = new int[1 << HASH_BITS];

  private int steps;
  private int done;

  /** How many steps the open repeat has, and how far back it and the one before it reach. */
  private int repeated;

  private int back = 1;
  private int writtenBack = 1;

  @Override
  public void add(int offset, int amount) {
    addToEach(offset, 1, amount);
  }

  @Override
  public void addToEach(int offset, int words, int amount) {
    if (words == 0) {
      return;
    }
    int gap = offset - done;
    done = offset + words * WORD;
    long place = (long) gap << Integer.SIZE | words;
    int hash = (int) (((place * 31 + amount) * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - HASH_BITS));
    if (isLike(back, place, amount)) {
      repeated++;
    } else {
      endRepeat();
      if (isLike(steps - latest[hash], place, amount)) {
        back = steps - latest[hash];
        repeated = 1;
      } else {
        spell(gap, words, amount);
      }
    }
    latest[hash] = steps;
    places[steps & (REACH - 1)] = place;
    amounts[steps++ & (REACH - 1)] = amount;
  }

  private boolean isLike(int distance, long place, int amount) {
    int slot = (steps - distance) & (REACH - 1);
    return places[slot] == place && amounts[slot] == amount && distance <= REACH;
  }

  private void spell(int gap, int words, int amount) {
    if (gap % WORD == 0) {
      head(gap / WORD, RepeatPatch.WORDS_PASSED);
    } else {
      head(gap, RepeatPatch.BYTES_PASSED);
    }
    items.unsigned(words - 1);
    items.varInt(amount);
  }

  private void endRepeat() {
    if (repeated == 0) {
      return;
    }
    head(repeated - 1, back == writtenBack ? RepeatPatch.FROM_AS_FAR : RepeatPatch.FROM_AFAR);
    if (back != writtenBack) {
      items.unsigned(back - 1);
    }
    writtenBack = back;
    repeated = 0;
  }

  private void head(long number, int kind) {
    items.unsigned(number << KIND_BITS | kind);
  }

  @Override
  public byte[] finish() {
    endRepeat();
    if (steps == 0) {
      return Patch.empty();
    }
    NewForms.written(RepeatPatch.class);
    var patch = new Output(items.size() + 2 * Long.BYTES);
    patch.raw(RepeatPatch.MARK);
    patch.bytes(items.array(), 0, items.size());
    return patch.toArray();
  }
}
