package blackboard.client.idempotency;

import blackboard.wire.codec.Output;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Key;
import blackboard.wire.space.WritePlan;
import java.util.Arrays;
import java.util.Optional;

/** What is stored of an idempotency key: its {@link FirstUse}, and at level 5 a write's plan. */
record KeyUse(FirstUse call, Optional<WritePlan> plan) {
  KeyUse(Key session, int program, int places) {
    this(new FirstUse(session, program, places), Optional.empty());
  }

  static KeyUse decode(byte[] bytes) {
    FirstUse call = FirstUse.decode(bytes);
    int end = call.encode().length;
    return new KeyUse(
        call,
        end >= bytes.length
            ? Optional.empty()
            : Optional.of(WritePlan.CODEC.decode(Arrays.copyOfRange(bytes, end, bytes.length))));
  }

  byte[] encode() {
    var out = new Output();
    out.raw(call.encode());
    plan.ifPresent(it -> WritePlan.CODEC.write(it, out));
    return out.toArray();
  }

  /** A plan holds an array, which {@link #equals} would compare by identity. */
  boolean isSameAs(KeyUse other) {
    return Arrays.equals(encode(), other.encode());
  }

  Key session() {
    return call.session();
  }

  int program() {
    return call.program();
  }

  int places() {
    return call.places();
  }
}
