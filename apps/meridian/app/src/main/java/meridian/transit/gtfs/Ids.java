package meridian.transit.gtfs;

import com.carrotsearch.hppc.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;

/** Numbers the ids that one file defines. */
final class Ids {
  private final FeedFiles files;
  private final String file;
  private final LongArrayList fingerprints = new LongArrayList();
  private final Map<String, Integer> numbers = new HashMap<>();

  Ids(FeedFiles files, String file) {
    this.files = files;
    this.file = file;
  }

  /** Gives the row's id the next number. Returns false if the row only repeats an earlier one. */
  boolean define(Row row, String column) {
    String id = row.required(column);
    Integer earlier = numbers.putIfAbsent(id, numbers.size());
    if (earlier == null) {
      fingerprints.add(row.fingerprint());
      return true;
    }
    if (fingerprints.get(earlier) != row.fingerprint()) {
      throw new BadInputException(
          "%s %s is on an earlier line too, with other values"
              .formatted(column, Numbers.shown(id)));
    }
    files.remarkRepeat(row.file(), row.line());
    return false;
  }

  int find(String id) {
    return numbers.getOrDefault(id, Entry.NONE);
  }

  int require(Row row, String column) {
    String id = row.required(column);
    int number = find(id);
    if (number == Entry.NONE) {
      throw new BadInputException("%s %s is not in %s".formatted(column, Numbers.shown(id), file));
    }
    return number;
  }
}
