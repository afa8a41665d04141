package blackboard.client.mirror;

import blackboard.wire.space.Key;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The names of the keys that a mirror's last few versions changed, in one partition of one table.
 * The only replica that is up may lack those versions, and can still serve every other key.
 */
public final class LateChanges {
  private static final int MOST_VERSIONS = 32;

  private record Change(long version, Stride.Names names) {}

  private final long mostKeys;
  private final ArrayDeque<Change> changes = new ArrayDeque<>(0);
  private long keyCount;

  // Every change after the one version, up to the other, is known.
  private long oldest = -1;
  private long newest = -1;

  public LateChanges(long mostKeys) {
    this.mostKeys = mostKeys;
  }

  /** Takes the path from a version, which is where the last one ended. */
  public synchronized void follow(long since, List<Stride> path, int table) {
    if (since != newest) forgetUpTo(since);
    for (int i = 0; i < path.size(); i++) {
      Stride.Part part = path.get(i).table(table);
      // A stride over several versions hides a change that was undone within it.
      if (part.version != newest + 1 || part.names.isUnknown()) {
        forgetUpTo(part.version);
      } else if (part.names.count() > 0) {
        changes.add(new Change(part.version, part.names));
        keyCount += part.names.count();
      }
      newest = part.version;
    }
    while (changes.size() > MOST_VERSIONS || keyCount > mostKeys) {
      Change first = changes.removeFirst();
      keyCount -= first.names().count();
      oldest = first.version();
    }
  }

  private void forgetUpTo(long version) {
    changes.clear();
    keyCount = 0;
    oldest = version;
    newest = version;
  }

  /** The earliest version from which these keys are known to be as they are at a later one. */
  public synchronized long sameFrom(long version, List<Key> keys) {
    if (version < oldest || version > newest) return version;
    for (Change change : changes.reversed()) {
      if (change.version() <= version && keys.stream().anyMatch(change.names()::mayInclude)) {
        return change.version();
      }
    }
    return oldest;
  }
}
