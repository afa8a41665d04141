package meridian.rules;

import java.util.List;

/**
 * What a cell that has been handed over sends through its {@linkplain Gates gate}.
 *
 * @param map the map to which the cell was handed over
 * @param changes for that map's cells, or for this cell itself if it asks whether they still count
 */
public record Relay(long cell, long map, List<Change> changes, List<Incident.Carried> incidents) {
  boolean isEmpty() {
    return changes.isEmpty() && incidents.isEmpty();
  }
}
