package blackboard.client;

import java.util.Arrays;

/**
 * A write that is durable.
 *
 * @param versions for each tuple, the first version that includes it: in a space that works in
 *     runs, its run
 */
public record Saved(long[] versions) {
  /** The first version that includes the whole write; 0 for a write of no tuples. */
  public long version() {
    return Arrays.stream(versions).max().orElse(0);
  }
}
