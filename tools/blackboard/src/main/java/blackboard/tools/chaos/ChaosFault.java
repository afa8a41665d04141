package blackboard.tools.chaos;

import java.util.Locale;

/** What {@code chaos} does to a cluster. */
enum ChaosFault {
  /** One node is killed. */
  KILL,
  /** One node is frozen. */
  PAUSE,
  /** One node is cut off from the others, in one direction or both. */
  CUT,
  /** One node is killed and comes back with an empty data folder. */
  WIPE,
  /** One node is killed while another is frozen or cut off. */
  DOUBLE,
  /** No two nodes can talk: all but one are killed, or every link between nodes is cut. */
  OUTAGE,
  /** Every node is killed at once. */
  CRASH;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
