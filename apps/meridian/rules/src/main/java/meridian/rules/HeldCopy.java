package meridian.rules;

import java.util.List;

/**
 * A part of a large {@link FeedCopy}, which waits for the last so that one run applies them all.
 *
 * @param token that of the part's result
 */
public record HeldCopy(long token, List<Change> changes) {
  /** Applies one held part, and then the next. */
  public record HeldCopyDue(long map) {}
}
