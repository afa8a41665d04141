package blackboard.core.partition;

import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.machine.Image;
import blackboard.core.store.HeldState;
import blackboard.core.store.Pieces;
import blackboard.wire.FormatChange;
import java.util.Iterator;

/** A partition's image, whose state is counted until it is closed. */
record StoreImage(HeldState state, int pieceBytes) implements Image {
  @Override
  public Iterator<byte[]> pieces() {
    return new Pieces(
        state.store(), pieceBytes, out -> EntryHeader.writeFormat(state.store(), out));
  }

  @Override
  public long sizeBytes() {
    return state.store().sizeBytes();
  }

  @Override
  public boolean mayBeCompressed() {
    return Context.levelOf(state.store()).has(FormatChange.COMPRESSION);
  }

  @Override
  public void close() {
    state.close();
  }
}
