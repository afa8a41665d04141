package blackboard.core.host;

import blackboard.core.limits.HostTimings;
import blackboard.core.mesh.Links;
import blackboard.core.mesh.PeerMessage.Knock;
import blackboard.wire.Group;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Opens, ahead of need, the links that a node of a busy cluster would use as a leader: those to its
 * relays, and those to the leaders that report to its replicas' groups. Without relays, a space of
 * many partitions needs those to all its leaders. A new leader would otherwise shake hands with
 * dozens of nodes while a run waits for it. See journal/a-thousand-nodes-under-churn.md.
 */
final class StandbyLinks {
  /** This opens a link, and keeps it from being idle. */
  static final Knock KNOCK = new Knock(false, false);

  private static final int TURN_MILLIS = 1000;
  private static final int TURNS = HostTimings.STANDBY_KNOCK_MILLIS / TURN_MILLIS;

  /** A smaller cluster closes its idle links sooner. */
  private static final int MESHED_TURNS = HostTimings.IDLE_LINK_MILLIS / TURN_MILLIS / 3;

  /** A node that is slow sees no posts, and leads again when it has recovered. */
  private static final int BUSY_MEMORY_MILLIS = 2 * HostTimings.LONGEST_RECOVERY_MILLIS;

  private static final int HURRIED_LINKS_PER_TURN = 6;

  private final int self;
  private final Owner owner;
  private final Links links;
  private final LeaderRouter router;
  private final List<Replica> replicas;
  private long postCount;
  private long sincePostMillis = BUSY_MEMORY_MILLIS;
  private int sinceTurnMillis;
  private long turn;
  private boolean hurries;

  StandbyLinks(int self, Owner owner, Links links, LeaderRouter router, List<Replica> replicas) {
    this.self = self;
    this.owner = owner;
    this.links = links;
    this.router = router;
    this.replicas = replicas;
  }

  void tick(int millis) {
    sincePostMillis = router.postCount() == postCount ? sincePostMillis + millis : 0;
    postCount = router.postCount();
    sinceTurnMillis += millis;
    if (sinceTurnMillis < TURN_MILLIS) {
      return;
    }
    sinceTurnMillis = 0;
    turn++;
    int turns = owner.isLargeCluster() ? TURNS : MESHED_TURNS;
    // Each pair has its own turn, so that a newcomer is not dialled by all its neighbours at once.
    knock(
        wanted()
            .filter(node -> (turn + self + node + node / turns) % turns == 0)
            .filter(node -> !links.outlastsATurn(node)));
    if (hurries) {
      hurries = false;
      knock(untried().limit(HURRIED_LINKS_PER_TURN));
    }
  }

  /** A node that has just started learns in this way that the cluster is busy. */
  void knocked() {
    if (turn <= TURNS) {
      sincePostMillis = 0;
    }
  }

  /** Has the next turn open more links, and says whether all have been tried. */
  boolean hurry() {
    hurries = untried().findAny().isPresent();
    return !hurries;
  }

  private void knock(Stream<Integer> nodes) {
    nodes.toList().forEach(node -> links.send(node, KNOCK));
  }

  private Stream<Integer> untried() {
    return wanted().filter(node -> !links.linked().contains(node));
  }

  private Stream<Group> groupsOfWideSpaces() {
    return replicas.stream()
        .map(replica -> replica.group.space())
        .distinct()
        .filter(space -> owner.partitionCount(space) >= Leads.MANY_PARTITIONS)
        .flatMap(space ->
            IntStream.range(0, owner.partitionCount(space)).mapToObj(it -> new Group(space, it)));
  }

  private Stream<Integer> wanted() {
    // Small heaps have no room for links that they may never use.
    if (links.beatsSlowly() || sincePostMillis >= BUSY_MEMORY_MILLIS) {
      return Stream.empty();
    }
    if (!owner.isLargeCluster()) {
      return groupsOfWideSpaces().flatMap(router::firstChoice).distinct();
    }
    Stream<Group> children = replicas.stream().flatMap(replica -> replica.children().stream());
    return Stream.concat(owner.allRelays().stream(), children.flatMap(router::firstChoice))
        .filter(node -> node != self)
        .distinct();
  }
}
