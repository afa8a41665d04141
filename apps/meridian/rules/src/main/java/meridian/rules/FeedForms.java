package meridian.rules;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Tells what a service writes for a feed from the rules' own instructions, which travel in the same
 * types, and from malformed tuples. It sees only the tuple, and not the map.
 */
final class FeedForms {
  /** One task tells those of an origin and of the one that it replaces, and may emit a million. */
  private static final int MOST_CELLS_OF_ORIGIN = 499_000;

  private FeedForms() {}

  static boolean isTraffic(Change change) {
    if (change.carried()
        || !(change.edit() instanceof Edit.Traffic sent)
        || sent.isAdmitted()
        || !PackedRows.canUnpack(sent)) {
      return false;
    }
    Edit.Traffic rows = sent.unpacked();
    return isEachRow(
        rows,
        i ->
            (rows.weights()[i] == Edit.Traffic.STAMP && isSecond(rows.from()[i]))
                || (rows.weights()[i] >= Edit.Traffic.OPEN && isEdgeOf(change.cell(), rows, i)));
  }

  static boolean isIncident(IncidentReport report) {
    Incident incident = report.incident();
    return incident.nextMap() == 0
        && incident.id() >= 0
        && incident.id() < Long.MAX_VALUE
        && incident.ends().length % 2 == 0
        && Arrays.equals(
            incident.cells(), report.blocks().stream().mapToLong(Change::cell).toArray())
        && report.blocks().stream().allMatch(change -> areBlocks(change, incident.id()));
  }

  static boolean isOrigin(Standing origin) {
    long[] members = origin.members();
    return Names.isSource(origin.source())
        && LongStream.of(members).allMatch(FeedForms::isVertex)
        && LongStream.of(members).map(Names::home).distinct().count() <= MOST_CELLS_OF_ORIGIN
        && IntStream.range(1, members.length).allMatch(i -> members[i - 1] < members[i]);
  }

  private static boolean areBlocks(Change change, long incident) {
    return !change.carried()
        && change.edit() instanceof Edit.Traffic rows
        && isEachRow(
            rows,
            i ->
                i == 0
                    ? (rows.weights()[i] == Edit.Traffic.INCIDENT && rows.from()[i] == incident)
                    : (rows.weights()[i] == Edit.Traffic.BLOCK
                        && isEdgeOf(change.cell(), rows, i)));
  }

  private static boolean isEachRow(Edit.Traffic rows, IntPredicate test) {
    int count = rows.weights().length;
    return rows.from().length == count
        && rows.to().length == count
        && IntStream.range(0, count).allMatch(test);
  }

  private static boolean isEdgeOf(long cell, Edit.Traffic rows, int row) {
    long from = rows.from()[row];
    long to = rows.to()[row];
    return isVertex(from) && isVertex(to) && Names.entry(from, to) == cell;
  }

  /** A cell keeps it as an unsigned int. */
  static boolean isSecond(long end) {
    return end >>> Integer.SIZE == 0;
  }

  private static boolean isVertex(long name) {
    return name >= 0 && !Names.isSource(name);
  }
}
