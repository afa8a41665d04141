package blackboard.client;

import java.util.List;

/** A lease whose work is done, and the bag tuples to emit as its tuple is consumed. */
public record Completion(String lease, List<? extends Record> outputs) {}
