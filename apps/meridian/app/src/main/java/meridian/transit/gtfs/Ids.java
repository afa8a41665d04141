package meridian.transit.gtfs;

import java.util.HashMap;
import java.util.Map;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;

/** Numbers the ids that one file defines. */
final class Ids {
  private final String file;
  private final Map<String, Integer> numbers = new HashMap<>();

  Ids(String file) {
    this.file = file;
  }

  /** Gives the row's id the next number, and returns the id. */
  String define(Row row, String column) {
    String id = row.required(column);
    if (numbers.putIfAbsent(id, numbers.size()) != null) {
      throw new BadInputException(
          "%s %s is on an earlier line too".formatted(column, Numbers.shown(id)));
    }
    return id;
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
