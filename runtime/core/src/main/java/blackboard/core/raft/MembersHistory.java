package blackboard.core.raft;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The members in force at each index of a replica's log. */
final class MembersHistory {
  private final TreeMap<Long, Members> byIndex = new TreeMap<>();

  MembersHistory(long baseIndex, Members base) {
    byIndex.put(baseIndex, base);
  }

  Members latest() {
    return byIndex.lastEntry().getValue();
  }

  long latestIndex() {
    return byIndex.lastKey();
  }

  Members at(long index) {
    Map.Entry<Long, Members> found = byIndex.floorEntry(index);
    return found == null ? Members.NONE : found.getValue();
  }

  /** The members in force at an index, and all later ones. */
  Collection<Members> from(long index) {
    return byIndex.tailMap(writtenAt(index), true).values();
  }

  /** Where the members in force at an index were written. */
  long writtenAt(long index) {
    return Objects.requireNonNullElse(byIndex.floorKey(index), 0L);
  }

  void add(long index, Members members) {
    byIndex.put(index, members);
  }

  void truncateAfter(long index) {
    byIndex.tailMap(index, false).clear();
  }

  /** Forgets what was superseded at or before an index. */
  void trim(long index) {
    byIndex.headMap(writtenAt(index), false).clear();
  }
}
