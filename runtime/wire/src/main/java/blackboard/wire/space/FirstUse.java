package blackboard.wire.space;

import blackboard.wire.codec.Codec;

/**
 * What is remembered of an idempotency key. Up to 0.3.0 that was only the session.
 *
 * @param program a mark of the program that the call was made under, or {@link #ANY_PROGRAM}
 * @param places a mark of where the call's requests went, which its session does not tell
 */
public record FirstUse(Key session, int program, int places) {
  public static final int ANY_PROGRAM = 0;

  private static final Codec<Object> CODEC = Codec.ofTuple(FirstUse.class, false, 1);

  public static FirstUse decode(byte[] bytes) {
    return (FirstUse) CODEC.decode(bytes);
  }

  public byte[] encode() {
    return CODEC.encode(this);
  }

  /** As 0.3.0 stored it: the call may have gone wherever any program of its time sent it. */
  public boolean hasNoPlace() {
    return program == ANY_PROGRAM && places == 0;
  }

  /** If so, two uses that differ may still be attempts at one call. */
  public boolean isAcrossDeployFrom(FirstUse other) {
    return program != ANY_PROGRAM && other.program != ANY_PROGRAM && program != other.program;
  }
}
