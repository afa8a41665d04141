package blackboard.client;

/**
 * A tuple that is set aside for its taker until the lease is completed or runs out.
 *
 * @param lease names the lease to any client of the space
 * @param deliveries how often the tuple has been leased, this time included
 */
public record Leased<T>(T tuple, String lease, int deliveries) {}
