package blackboard.client;

import java.util.List;
import java.util.Optional;

/**
 * Some matches from one snapshot.
 *
 * @param next the cursor of the next page of the same snapshot, unless this is the last
 */
public record Page<T>(long version, List<T> tuples, Optional<String> next) {}
