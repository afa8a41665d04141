package blackboard.wire.codec;

import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** An encoding that is put together from stretches of a stored one. */
public final class Rearranged {
  public final Output out = new Output();

  /** For the start of each stretch, this turns a position here into the stored one. */
  private final @Nullable TreeMap<Integer, IntUnaryOperator> origins;

  /** An {@link Outline} needs the origins, since it tells where arrays lie in the stored bytes. */
  public Rearranged(boolean keepsOrigins) {
    origins = keepsOrigins ? new TreeMap<>() : null;
  }

  /** Appends what an input has passed over since a position. */
  public void copy(Input from, int start) {
    if (origins != null) {
      int shift = start - out.size();
      origins.put(out.size(), at -> from.storedPosition(at + shift));
    }
    out.raw(from.array(), start, from.position() - start);
  }

  public Input toInput() {
    var in = new Input(out.array(), 0, out.size());
    in.rearranged = this;
    return in;
  }

  /** Decodes these bytes on behalf of the input that they came from. */
  public Object decode(Codec<Object> codec, Input stored) {
    Input in = toInput();
    in.outline = stored.outline;
    Object value = in.readAllFor(stored, codec);
    stored.unpackedBytes += in.unpackedBytes;
    return value;
  }

  int storedPosition(int at) {
    var stretch = Objects.requireNonNull(origins).floorEntry(at);
    return stretch == null ? at : stretch.getValue().applyAsInt(at);
  }
}
