package blackboard.core.host;

/** How often a node's replicas have succeeded another leader since it started. */
public final class Successions {
  private long elections;
  private long handovers;

  /** Those that followed the loss of a leader. Without a fault there should be none. */
  public long elections() {
    return elections;
  }

  public long handovers() {
    return handovers;
  }

  void count(boolean handedOver) {
    if (handedOver) {
      handovers++;
    } else {
      elections++;
    }
  }
}
