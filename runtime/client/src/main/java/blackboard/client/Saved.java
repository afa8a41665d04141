package blackboard.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Saved saved && Arrays.equals(versions, saved.versions);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(versions);
  }

  @Override
  public String toString() {
    return "Saved[tuples=" + versions.length + ", version=" + version() + "]";
  }
}
