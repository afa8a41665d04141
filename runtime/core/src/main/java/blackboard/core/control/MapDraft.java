package blackboard.core.control;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.MapDelta;
import java.util.ArrayList;
import java.util.List;

/** The next version of the map while it is being decided. */
final class MapDraft {
  private final long version;
  private final List<MapDelta.Edit> edits = new ArrayList<>();
  private ClusterMap edited;
  private int applied;

  MapDraft(ClusterMap base) {
    version = base.version() + 1;
    edited = base;
  }

  void edit(MapDelta.Edit edit) {
    edits.add(edit);
  }

  /** The map with the edits so far. Its version number means nothing. */
  ClusterMap map() {
    if (applied < edits.size()) {
      edited =
          edited.apply(new MapDelta(edited.version() + 1, edits.subList(applied, edits.size())));
      applied = edits.size();
    }
    return edited;
  }

  boolean isEmpty() {
    return edits.isEmpty();
  }

  long version() {
    return version;
  }

  MapDelta delta() {
    return new MapDelta(version, List.copyOf(edits));
  }
}
