package meridian.index.release;

import java.util.List;
import meridian.graph.TrafficRow;

/** Hears of what a release could not carry over to the new map. */
public interface Leftovers {
  /** A closure or a live weight of an edge that the new map lacks. */
  void traffic(TrafficRow row);

  /** A row that the old map never applied, because its task failed. */
  void failed(TrafficRow row);

  /**
   * An origin's members that the new map lacks.
   *
   * @param removed whether they were all that it had
   */
  void members(String origin, List<Long> vertices, boolean removed);

  /** Returns once what it has heard is safe, for the space then forgets it. */
  default void save() {}

  /** For a first load, which leaves nothing over, and for a caller who does not care. */
  Leftovers IGNORED =
      new Leftovers() {
        @Override
        public void traffic(TrafficRow row) {}

        @Override
        public void failed(TrafficRow row) {}

        @Override
        public void members(String origin, List<Long> vertices, boolean removed) {}
      };
}
