package meridian.rules;

import blackboard.api.OpenToWriters;
import java.util.List;

/**
 * All the changes of one request of a topic's reader. One task passes them on and moves the feed's
 * {@link FeedMark}, so they apply once, whenever the request is repeated.
 *
 * @param end the offset after the request's last record
 */
public record Consignment(long feed, long end, List<Change> changes)
    implements OpenToWriters.Partly {
  @Override
  public boolean isOpenToWriters() {
    return changes.stream().allMatch(Change::isOpenToWriters);
  }
}
