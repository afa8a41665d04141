package meridian.index.release;

import java.util.List;
import meridian.graph.TrafficRow;
import meridian.rules.Incident;

/** Hears of what a release could not carry over to the new map. */
public interface Leftovers {
  /** Why a row was left over. */
  enum Reason {
    EDGE_GONE,
    LENGTH_CHANGED,
    TASK_FAILED,
    ID_IN_DOUBT
  }

  /**
   * A closure or a live weight that the new map does not have.
   *
   * @param endMillis when it would have ended by itself, from the epoch; or 0
   */
  record Left(TrafficRow row, Reason reason, long endMillis) {
    static Left of(Incident incident, long[] edge, Reason reason) {
      return new Left(
          new TrafficRow(edge[0], edge[1], TrafficRow.CLOSED), reason, incident.endMillis());
    }
  }

  void traffic(Left left);

  /**
   * An origin's members that the new map lacks.
   *
   * @param removed whether they were all that it had
   */
  void members(String origin, List<Long> vertices, boolean removed);

  /** A change of an origin whose task had failed. One without vertices was a removal. */
  void failedOrigin(String origin, List<Long> vertices);

  /** An incident that was not put, or not ended, because its task had failed. */
  void failedIncident(String incident, boolean wasEnd);

  /** Returns once what it has heard is safe, for the space then forgets it. */
  default void save() {}

  /** For a first load, which leaves nothing over, and for a caller who does not care. */
  Leftovers IGNORED =
      new Leftovers() {
        @Override
        public void traffic(Left left) {}

        @Override
        public void members(String origin, List<Long> vertices, boolean removed) {}

        @Override
        public void failedOrigin(String origin, List<Long> vertices) {}

        @Override
        public void failedIncident(String incident, boolean wasEnd) {}
      };
}
