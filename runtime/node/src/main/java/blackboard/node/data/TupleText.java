package blackboard.node.data;

import blackboard.client.idempotency.TupleSource;
import blackboard.program.Schema;
import blackboard.wire.Digests;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A JSON text of one type's tuples, which any revision of the program can read again. */
final class TupleText {
  private final TupleJson json;
  private final String type;
  private final Supplier<InputStream> text;
  private OptionalLong hash = OptionalLong.empty();

  TupleText(TupleJson json, String type, Supplier<InputStream> text) {
    this.json = json;
    this.type = type;
    this.text = text;
  }

  /** At most so many of its tuples, from an index on. */
  TupleSource part(long from, long most) {
    return new TupleSource() {
      @Override
      public List<Record> under(Schema program) {
        List<Record> part = new ArrayList<>();
        long[] index = {-from};
        Consumer<Record> each =
            tuple -> {
              if (index[0]++ >= 0 && part.size() < most) part.add(tuple);
            };
        json.tuples(program, type, text.get(), each);
        return part;
      }

      @Override
      public OptionalLong fingerprint() {
        return OptionalLong.of((hash() + from) * 31 + most);
      }

      @Override
      public boolean isLaterPart() {
        return from > 0;
      }
    };
  }

  /** Only a keyed write needs it, and all parts of a long text share it. */
  private synchronized long hash() {
    if (hash.isEmpty()) {
      MessageDigest digest = Digests.sha256();
      digest.update((type + "\n").getBytes(StandardCharsets.UTF_8));
      try (var in = new DigestInputStream(text.get(), digest)) {
        in.transferTo(OutputStream.nullOutputStream());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      hash = OptionalLong.of(ByteBuffer.wrap(digest.digest()).getLong());
    }
    return hash.getAsLong();
  }
}
