package blackboard.wire.control;

import blackboard.wire.codec.Since;

/**
 * A node, or its data folder, that was given up while it did not answer. Behind a cut, it and its
 * services may accept the tokens that they knew until their leases end.
 */
@Since(8)
public record Departure(int node, String address, int minutesLeft) {
  /** For how long a node that is in no working group accepts named tokens. */
  public static final int NODE_LEASE_MINUTES = 60;

  /** By when the leases have ended that such a node grants to services. */
  public static final int ALL_LEASES_MINUTES = 2 * NODE_LEASE_MINUTES;
}
