package meridian.rules;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * A standing origin. It needs no tree of its own: a single vertex is looked up like any other, and
 * a set through its source.
 *
 * @param ids the members' ids in the input file
 * @param members the members' names, ascending; on a map with zones, only those that share the
 *     source
 * @param limit the greatest time that counts as reachable, or -1 for none
 */
public record Standing(long source, String name, long[] ids, long[] members, long limit) {
  public boolean isSet() {
    return members.length > 1;
  }

  /** The vertices to which the source has an edge, by their home. */
  public Map<Long, long[]> membersByCell() {
    Map<Long, long[]> byCell = new TreeMap<>();
    int first = 0;
    for (int end = 1; isSet() && end <= members.length; end++) {
      if (end == members.length || Names.home(members[end]) != Names.home(members[first])) {
        byCell.put(Names.home(members[first]), Arrays.copyOfRange(members, first, end));
        first = end;
      }
    }
    return byCell;
  }
}
