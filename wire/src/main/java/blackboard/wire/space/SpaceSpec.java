package blackboard.wire.space;

import java.util.List;

/**
 * What the control group holds about a space. Every change makes a new revision.
 *
 * @param revision from 1
 * @param program the SHA-256 of the program's jar, in hex
 * @param layout the encoded {@code Layout}: the ids and fields of its tuple types
 * @param firstVersion 0, or the version that a restored space goes on from
 */
public record SpaceSpec(
    int id,
    String name,
    int partitions,
    boolean traced,
    long firstVersion,
    int revision,
    String program,
    byte[] layout,
    List<String> pausedRules) {}
