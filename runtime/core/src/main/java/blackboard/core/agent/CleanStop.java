package blackboard.core.agent;

import blackboard.core.host.GroupStatus;
import blackboard.core.host.Host;
import blackboard.core.host.Outcome;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The last step of a clean stop: the node gets a token from a peer, and leaves a {@link
 * CleanStopNote}.
 *
 * <p>A pledged replica depends on that keeper even if the witness survives. Otherwise it could go
 * on with the token unspent, and a copy of the stopped folder could redeem that later. So a replica
 * is pledged only where the keeper is a better bet than the witness.
 */
final class CleanStop {
  private static final int MOST_ASKED = 3;
  private static final long ANSWER_MILLIS = 500;

  private final Agent agent;
  private final Host host;
  private final NodeParts parts;
  private final Lineage lineage;
  private final ClusterMap map;
  private final int self;
  private final boolean losesWitness;

  CleanStop(Agent agent, NodeParts parts, Lineage lineage, boolean losesWitness) {
    this.agent = agent;
    this.parts = parts;
    this.lineage = lineage;
    this.losesWitness = losesWitness;
    host = agent.host();
    map = agent.map();
    self = agent.incarnation().node();
  }

  /** If it leaves a pledge, the agent is closed by the time that it is done. */
  void begin(Runnable done) {
    List<GroupStatus> replicas = host.statuses();
    List<Member> keepers = new ArrayList<>(map.members());
    keepers.removeIf(
        it -> it.id() == self || !it.up() || it.draining() || !host.reachable(it.id()));
    Map<Member, Integer> counts = new HashMap<>();
    keepers.forEach(keeper -> counts.put(keeper, worthPledging(replicas, keeper).size()));
    keepers.removeIf(keeper -> counts.getOrDefault(keeper, 0) == 0);
    Collections.shuffle(keepers, parts.random());
    keepers.sort(Comparator.comparingInt(keeper -> -counts.getOrDefault(keeper, 0)));
    ask(keepers.stream().limit(MOST_ASKED).toList(), done);
  }

  private void ask(List<Member> keepers, Runnable done) {
    if (keepers.isEmpty()) {
      done.run();
      return;
    }
    host.callNode(
        keepers.getFirst().id(),
        Codec.of(NodeRequest.class).encode(new NodeRequest.IssueStopToken(self)),
        ANSWER_MILLIS,
        outcome -> {
          if (outcome instanceof Outcome.Answered(byte[] body)
              && Codec.of(NodeReply.class).decode(body) instanceof NodeReply.StopToken reply) {
            // The host is in the middle of a frame.
            parts.network().execute(() -> pledge(keepers.getFirst(), reply.token(), done));
          } else {
            ask(keepers.subList(1, keepers.size()), done);
          }
        });
  }

  private void pledge(Member keeper, long token, Runnable done) {
    List<Group> groups = worthPledging(host.statuses(), keeper);
    agent.close();
    List<Long> bootIds = groups.stream().map(it -> parts.storage().group(it).bootId()).toList();
    groups.forEach(lineage::suspend);
    lineage.save();
    // No copy of the folder may hold the token while the folder itself could still start sure.
    parts
        .storage()
        .sync(() -> leave(new CleanStopNote(keeper.id(), keeper.address(), token, bootIds), done));
  }

  private void leave(CleanStopNote pledge, Runnable done) {
    CleanStopNote.NOTE.write(parts.storage(), pledge);
    parts
        .events()
        .log(
            "node %d will vouch for %d of this folder's replicas at the next start"
                .formatted(pledge.keeper(), pledge.sureBootIds().size()));
    parts.storage().sync(done);
  }

  private List<Group> worthPledging(List<GroupStatus> replicas, Member keeper) {
    return replicas.stream()
        // A smaller group needs every voter anyway.
        .filter(it -> it.sure() && it.voters().size() > 2 && it.voters().contains(self))
        .filter(it -> losesWitness || isBetterThanWitness(keeper, it))
        .map(GroupStatus::group)
        .toList();
  }

  /**
   * Where nodes are being stopped one after another, the keeper may be next, and any majority of
   * them may be started first. Only their witnesses allow that.
   */
  private boolean isBetterThanWitness(Member keeper, GroupStatus group) {
    return group.voters().stream().noneMatch(host::hasStoppedAsPlanned)
        && (isNeeded(group) || !couldFailWith(keeper, group));
  }

  /** Whether the other voters are too few to make this one sure after a reboot. */
  private boolean isNeeded(GroupStatus group) {
    long others = group.voters().stream().filter(it -> it != self && host.reachable(it)).count();
    return 2 * others <= group.voters().size();
  }

  /** Whether one failure could take both the keeper and another voter, and spare this node. */
  private boolean couldFailWith(Member keeper, GroupStatus group) {
    return group.voters().contains(keeper.id())
        || sharesWithAVoter(keeper, group, Member.Profile::zone)
        || sharesWithAVoter(keeper, group, Member.Profile::host);
  }

  private boolean sharesWithAVoter(
      Member keeper, GroupStatus group, Function<Member.Profile, String> label) {
    List<Integer> sharing =
        group.voters().stream()
            .flatMap(voter -> map.member(voter).stream())
            .filter(voter -> label.apply(voter.profile()).equals(label.apply(keeper.profile())))
            .map(Member::id)
            .toList();
    return !sharing.isEmpty() && !sharing.contains(self);
  }
}
