package meridian.index.search;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.OptionalLong;
import meridian.index.ReachPage;

/** The vertices of a page of a reach set, and one more if there is a next page. */
final class ReachList {
  private final int most;

  /** Each vertex's place in the order of all pages, ascending. */
  private final LongArrayList places = new LongArrayList();

  private final LongArrayList ids = new LongArrayList();
  private final LongArrayList times = new LongArrayList();

  ReachList(int most) {
    this.most = most;
  }

  boolean isFull() {
    return ids.size() > most;
  }

  void add(long place, long id, long time) {
    places.add(place);
    ids.add(id);
    times.add(time);
  }

  /** What either of two starts reaches, each at the lesser of its times. */
  ReachList merged(ReachList other) {
    if (ids.isEmpty()) {
      return other;
    }
    var both = new ReachList(most);
    int i = 0;
    int j = 0;
    while (!both.isFull() && (i < ids.size() || j < other.ids.size())) {
      int order = Long.compare(placeAt(i), other.placeAt(j));
      if (order < 0 || (order == 0 && times.get(i) <= other.times.get(j))) {
        both.add(places.get(i), ids.get(i), times.get(i));
      } else {
        both.add(other.places.get(j), other.ids.get(j), other.times.get(j));
      }
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
    return both;
  }

  private long placeAt(int index) {
    return index < places.size() ? places.get(index) : Long.MAX_VALUE;
  }

  ReachPage toPage() {
    int size = Math.min(most, ids.size());
    return new ReachPage(
        Arrays.copyOf(ids.buffer, size),
        Arrays.copyOf(times.buffer, size),
        isFull() ? OptionalLong.of(ids.get(most)) : OptionalLong.empty());
  }
}
