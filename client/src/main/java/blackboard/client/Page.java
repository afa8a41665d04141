package blackboard.client;

import java.util.List;
import java.util.Optional;

/**
 * Some matches from one snapshot.
 *
 * @param version the snapshot's, or -1 for the rows at one key, read from its leader
 * @param next the cursor of the next page of the same snapshot, unless this is the last
 */
public record Page<T>(long version, List<T> tuples, Optional<String> next) {}
