package blackboard.core.channel;

import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * What one batch sent on one channel, or part of it: a header, then parcels to its end. The
 * receiver takes the parcels first and then the letters.
 */
public final class Chunk {
  /** The version and logical time of the batch that sent it, and its letters. */
  public record Header(long version, long logicalTime, List<Letter> letters) {
    static final List<Letter> DEFERRED = List.of(new Letter.Deferred());
    static final List<Letter> WRITTEN = List.of(new Letter.Written());

    /** Among other letters, these mark a chunk as awaited. They mean nothing to 0.5.0. */
    static final List<Letter> AWAITED = List.of(new Letter.Deferred(), new Letter.Deferred());

    boolean isDeferred() {
      return letters.equals(DEFERRED);
    }

    public boolean isWritten() {
      return letters.equals(WRITTEN);
    }

    /** Whether the stage in which it was sent may end without it. */
    boolean isForLater() {
      return isDeferred() || isWritten();
    }

    /** Whether a client's answer waits for its acknowledgement. */
    boolean isAwaited() {
      return isWritten() || Collections.indexOfSubList(letters, AWAITED) >= 0;
    }

    /** Whether its sender may be waiting for an answer. */
    boolean isUrgent() {
      return !letters.isEmpty() && !isDeferred();
    }
  }

  private static final Codec<Header> HEADERS = Codec.of(Header.class);

  public final Header header;

  /** Whether its tuples are a client's, even if it is of an earlier life and has lost that mark. */
  public final boolean isFromClient;

  /** Can be read once. */
  final Input parcels;

  public Chunk(byte[] bytes) {
    this(bytes, 0);
  }

  /** One that was sent before its life's first version counts as sent in that, and not deferred. */
  Chunk(byte[] bytes, long firstVersion) {
    parcels = new Input(bytes);
    Header sent = HEADERS.read(parcels);
    isFromClient = sent.isWritten();
    header =
        sent.version >= firstVersion
            ? sent
            : new Header(
                firstVersion, sent.logicalTime, sent.isForLater() ? List.of() : sent.letters);
  }

  public static byte[] encode(Header header, Output parcels) {
    byte[] head = HEADERS.encode(header);
    byte[] chunk = Arrays.copyOf(head, head.length + parcels.size());
    System.arraycopy(parcels.array(), 0, chunk, head.length, parcels.size());
    return chunk;
  }

  /** Of the parcels that have not been read. */
  public int parcelBytes() {
    return parcels.remaining();
  }

  public void readParcels(Consumer<Parcel> reader) {
    var view = new ParcelView();
    while (parcels.hasRemaining()) {
      view.read(parcels);
      reader.accept(view.copy());
    }
  }
}
