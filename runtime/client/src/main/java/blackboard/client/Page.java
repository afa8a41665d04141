package blackboard.client;

import java.util.List;
import java.util.Optional;

/**
 * Some matches from one snapshot.
 *
 * @param version the snapshot's, or -1 if the tuples came from a leader or a wait
 * @param next the cursor of the next page of the same snapshot, unless this is the last
 */
public record Page<T>(long version, List<T> tuples, Optional<String> next) {}
