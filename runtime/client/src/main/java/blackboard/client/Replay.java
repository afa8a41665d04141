package blackboard.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.Digests;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A call under an idempotency key. Its session comes from the key and from what the call asks, so
 * any client that repeats it sends the same request ids and gets the first replies.
 */
record Replay(Partitions partitions, String key, Key session) {
  /** How long the check for a reused key may hold up a call that does not need its partition. */
  private static final long CHECK_MILLIS = 2000;

  /** Hashes what a call asks. */
  static final class Content {
    private final MessageDigest digest = Digests.sha256();
    private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

    Content(String verb) {
      add(verb);
    }

    Content add(long value) {
      digest.update(number.putLong(0, value).array());
      return this;
    }

    Content add(String text) {
      if (!Output.canSpell(text)) {
        // No length is negative, so this is no other text's beginning.
        add(~text.length());
        text.chars().forEach(this::add);
        return this;
      }
      byte[] bytes = text.getBytes(UTF_8);
      return add(bytes, bytes.length);
    }

    Content add(byte[] bytes, int length) {
      add(length);
      digest.update(bytes, 0, length);
      return this;
    }

    Content add(Tuple tuple) {
      return add(tuple.type()).add(tuple.bytes(), stableLength(tuple));
    }

    Key finish() {
      var hash = ByteBuffer.wrap(digest.digest());
      return new Key(hash.getLong(), hash.getLong());
    }
  }

  /**
   * A tuple's length without its trailing zeros. A field added by an upgrade defaults to zeros, so
   * this is the same for a call that is repeated across one.
   */
  static int stableLength(Tuple tuple) {
    int length = tuple.bytes().length;
    while (length > 0 && tuple.bytes()[length - 1] == 0) length--;
    return length;
  }

  /**
   * Refuses the call if its key was first used for another. If the partition that knows does not
   * answer, the call goes on: another call has another session, so at worst both apply.
   */
  CompletableFuture<Boolean> check(long timeoutMillis) {
    Key keyAlone = new Content("key").add(key).finish();
    byte[] mine = Codec.of(Key.class).encode(session);
    return partitions
        .changeAs(
            keyAlone,
            1,
            partitions.home(keyAlone),
            id -> new Request.Remember(id, mine),
            Reply.Remembered.class,
            Math.min(timeoutMillis, CHECK_MILLIS))
        .handle((first, failure) -> failure != null || Arrays.equals(first.value(), mine))
        .thenApply(same -> {
          if (same) return true;
          throw new Refused(
              Reason.INVALID,
              "the idempotency key '" + key + "' was used for a different request; use a new one");
        });
  }

  <R extends Reply> CompletableFuture<R> change(
      long sequence,
      int partition,
      Function<RequestId, Request.Change> change,
      Class<R> reply,
      long timeoutMillis) {
    return partitions.changeAs(session, sequence, partition, change, reply, timeoutMillis);
  }
}
