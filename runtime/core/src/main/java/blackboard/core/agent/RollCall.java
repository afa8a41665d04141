package blackboard.core.agent;

import blackboard.wire.Envelope;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.Member;
import blackboard.wire.control.MemberStanding;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeReply.Verdict;
import blackboard.wire.control.NodeRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A restarted node's question whether it is still a member, asked before it opens a replica. It
 * waits for every answer, since those who agree may have been removed along with it.
 */
final class RollCall {
  /** In a large cluster, all of whose nodes may be starting. */
  private static final int MOST_ASKED = 6;

  private RollCall() {}

  /** Hands on the first objection, or else that the node is a member for all that anyone knows. */
  static void make(
      Incarnation self,
      ClusterMap map,
      NodeConfig config,
      NodeParts parts,
      Consumer<MemberStanding> then) {
    ask(
        self,
        map,
        config,
        parts,
        it -> it.dismisses(map),
        found -> then.accept(found.map(Verdict::standing).orElse(MemberStanding.MEMBER)));
  }

  /** Looks for another process that has the id which this one would take. */
  static void seek(
      Incarnation claim,
      ClusterMap map,
      NodeConfig config,
      NodeParts parts,
      Consumer<Optional<Incarnation>> then) {
    ask(
        claim,
        map,
        config,
        parts,
        it ->
            it.judge().node() == claim.node()
                && it.judge().standingIn(map) == MemberStanding.MEMBER,
        found -> then.accept(found.map(Verdict::judge)));
  }

  private static void ask(
      Incarnation self,
      ClusterMap map,
      NodeConfig config,
      NodeParts parts,
      Predicate<Verdict> decides,
      Consumer<Optional<Verdict>> then) {
    List<String> asked = whomToAsk(self.node(), map, config, parts);
    if (asked.isEmpty()) {
      then.accept(Optional.empty());
      return;
    }
    Set<String> awaited = new TreeSet<>(asked);
    byte[] question =
        Codec.of(NodeRequest.class).encode(new NodeRequest.Introduce(map.cluster(), self));
    for (String address : asked) {
      DirectCall.make(
          parts.network(),
          address,
          new Envelope.ToNode(1, map.cluster(), question),
          config.tuning().callMillis(),
          body -> {
            if (!awaited.remove(address)) {
              return;
            }
            if (body.map(Codec.of(NodeReply.class)::decode).orElse(null) instanceof Verdict verdict
                && decides.test(verdict)) {
              awaited.clear();
              then.accept(Optional.of(verdict));
            } else if (awaited.isEmpty()) {
              then.accept(Optional.empty());
            }
          });
    }
  }

  /** First its own address in the map, and then its partners, since they are told of a removal. */
  private static List<String> whomToAsk(
      int self, ClusterMap map, NodeConfig config, NodeParts parts) {
    Set<Integer> partners = PartnerSurvey.partnersOf(self, map);
    List<Member> members = new ArrayList<>(map.members());
    members.removeIf(member -> member.id() == self);
    Collections.shuffle(members, parts.random());
    Set<String> addresses = new LinkedHashSet<>();
    map.member(self).ifPresent(it -> addresses.add(it.address()));
    members.stream()
        .filter(it -> partners.contains(it.id()))
        .forEach(it -> addresses.add(it.address()));
    members.forEach(it -> addresses.add(it.address()));
    addresses.addAll(config.join());
    addresses.remove(config.address());
    return addresses.stream()
        .limit(config.tuning().isLarge(map) ? MOST_ASKED : Integer.MAX_VALUE)
        .toList();
  }
}
