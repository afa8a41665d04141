package blackboard.client;

import java.util.List;

/** A tuple, and for each rule that it could trigger, why that has not fired. */
public record Explanation<T>(T tuple, int partition, List<String> reasons) {}
