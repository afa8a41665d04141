package blackboard.wire.space;

import blackboard.wire.codec.Since;

/**
 * A take that got tuples.
 *
 * @param number its partition's for it, which is that of its handover if it has one
 * @param session with the sequence, the request that made it. A restore may join partitions whose
 *     numbers are equal.
 */
@Since(7)
public record TakeId(long number, Key session, long sequence) {}
