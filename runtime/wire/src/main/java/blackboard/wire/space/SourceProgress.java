package blackboard.wire.space;

import blackboard.wire.codec.Since;
import java.util.List;

/**
 * What one partition has had from a source, whose records are numbered by rising positions.
 *
 * @param savedBelow all partitions have had their records from before this position
 * @param marks one for each revision that may have placed a later record here
 */
@Since(5)
public record SourceProgress(long savedBelow, List<Mark> marks) {
  public static final SourceProgress NONE = new SourceProgress(0, List.of());

  /**
   * The partition has had each record before {@code end} that this revision's program places there.
   */
  @Since(5)
  public record Mark(int revision, String program, long end) {}
}
