package blackboard.client.idempotency;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Key;
import blackboard.wire.space.WritePlan;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What is stored of an idempotency key: its {@link FirstUse}, and a write's plan.
 *
 * @param formerPartitions how many the space had at the use, if {@link MovedKeys} has moved it
 *     since; else 0
 */
record KeyUse(FirstUse call, Optional<WritePlan> plan, int formerPartitions) {
  /** Holds a plan's place in the bytes of a use that has moved. */
  private static final WritePlan NO_PLAN =
      new WritePlan(OptionalLong.empty(), List.of(), new byte[0], List.of());

  KeyUse(FirstUse call, Optional<WritePlan> plan) {
    this(call, plan, 0);
  }

  KeyUse(Key session, int program, int places) {
    this(new FirstUse(session, program, places), Optional.empty());
  }

  static KeyUse decode(byte[] bytes) {
    FirstUse call = FirstUse.decode(bytes);
    int end = call.encode().length;
    if (end >= bytes.length) return new KeyUse(call, Optional.empty());
    var rest = new Input(Arrays.copyOfRange(bytes, end, bytes.length));
    WritePlan plan = WritePlan.CODEC.read(rest);
    return new KeyUse(call, Optional.of(plan), rest.hasRemaining() ? rest.varInt() : 0);
  }

  byte[] encode() {
    var out = new Output();
    out.raw(call.encode());
    plan.ifPresent(it -> WritePlan.CODEC.write(it, out));
    if (hasMoved()) out.varInt(formerPartitions);
    return out.toArray();
  }

  boolean hasMoved() {
    return formerPartitions > 0;
  }

  KeyUse movedFrom(int partitions) {
    return hasMoved() ? this : new KeyUse(call, Optional.of(plan.orElse(NO_PLAN)), partitions);
  }

  /** Whether only its plan can tell how its write was cut. */
  boolean isMovedWrite() {
    return hasMoved() && !plan.orElseThrow().shares().isEmpty();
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
