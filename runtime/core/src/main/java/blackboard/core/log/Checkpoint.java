package blackboard.core.log;

/**
 * A group's state as of one entry, held in a file of its own.
 *
 * @param meta what replication needs beside the state, such as the members at that entry
 * @param sizeBytes the file's exact length
 * @param id random; it names the file and is the salt of its frames
 */
public record Checkpoint(long index, long term, byte[] meta, long sizeBytes, long id) {}
