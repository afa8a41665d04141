package blackboard.core.log;

import blackboard.wire.codec.Since;

/**
 * A group's state as of one entry, held in a file of its own.
 *
 * @param meta what replication needs beside the state, such as the members at that entry
 * @param sizeBytes the file's exact length
 * @param id random; it names the file and is the salt of its frames
 * @param piecesBytes what its pieces' frames would take plain if the file is compressed, and else 0
 */
public record Checkpoint(
    long index, long term, byte[] meta, long sizeBytes, long id, @Since(8) long piecesBytes) {
  /** About the file's length if it were not compressed, which is what loading it is judged by. */
  public long plainBytes() {
    return Math.max(sizeBytes, piecesBytes);
  }

  /** Then a frame of one byte precedes each piece's, and says whether that one is compressed. */
  boolean isCompressed() {
    return piecesBytes > 0;
  }
}
