package blackboard.wire.space;

/**
 * The identity of a key. An integer key is {@code (value, 0)}; any other is 128 bits of the SHA-256
 * of its encoding.
 */
public record Key(long high, long low) {}
