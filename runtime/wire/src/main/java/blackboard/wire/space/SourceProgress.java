package blackboard.wire.space;

import blackboard.api.Packed;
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
   *
   * @param listed those records from {@code savedBelow} on, and the bad ones among them, in order.
   *     With none, only that program can tell which they are.
   */
  @Since(5)
  public record Mark(int revision, String program, long end, @Since(7) @Packed long[] listed) {
    private static final int PARTITION_BITS = 15;

    public boolean isListed() {
      return listed.length > 0;
    }

    public Mark unlisted() {
      return new Mark(revision, program, end, new long[0]);
    }

    /** As a restore stores it. In place of a revision, it then says where it lay in the backup. */
    public Mark restored(int partition, int partitions) {
      return isRestored()
          ? this
          : new Mark(~(partitions << PARTITION_BITS | partition), program, end, listed);
    }

    public boolean isRestored() {
      return revision < 0;
    }

    public int formerPartition() {
      return ~revision & ((1 << PARTITION_BITS) - 1);
    }

    public int formerPartitions() {
      return ~revision >> PARTITION_BITS;
    }
  }
}
