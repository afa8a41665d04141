package blackboard.wire.control;

/**
 * A node as the control group knows it.
 *
 * @param slot its place in the tree that carries the map; from 1, and reused after it leaves
 * @param up false once the node has been silent for a few seconds
 * @param draining whether it is giving up its replicas in order to leave
 */
public record Member(int id, Profile profile, int slot, boolean up, boolean draining) {
  /**
   * What a node says about itself.
   *
   * @param address where peers and clients reach it, as {@code host:port}
   * @param http the URL of its HTTP service, or empty if it has none
   * @param host names its machine
   * @param zone names a set of machines that may fail together, or is empty
   * @param boot changes whenever the node cannot prove that its disk is the one it last wrote
   */
  public record Profile(
      String address, String http, String host, String zone, int cores, long boot) {}

  public String address() {
    return profile.address();
  }

  public Member withUp(boolean nowUp) {
    return new Member(id, profile, slot, nowUp, draining);
  }

  public Member withDraining(boolean nowDraining) {
    return new Member(id, profile, slot, up, nowDraining);
  }
}
