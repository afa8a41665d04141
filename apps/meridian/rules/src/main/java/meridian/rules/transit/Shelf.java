package meridian.rules.transit;

import java.util.List;

/** The timetables that are served, and those whose pages are still being written. */
public record Shelf(List<Edition> served, List<Edition> pending) {
  public static final long KEY = 0;
  public static final Shelf EMPTY = new Shelf(List.of(), List.of());
}
