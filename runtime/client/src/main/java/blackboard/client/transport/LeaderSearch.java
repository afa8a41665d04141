package blackboard.client.transport;

import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Finds out who replaces a leader that has fallen silent. The other replicas hold the question
 * until they know, so nobody polls, and a false alarm costs one small call to each however many
 * calls wait. On the loop thread.
 */
final class LeaderSearch {
  /** Longer than a replica holds the question. */
  private static final long ANSWER_NANOS = 3_000_000_000L;

  private record Vacancy(Group group, int silentNode) {}

  private final Network network;
  private final NodeConnections links;
  private final Map<Vacancy, Inquiry> inquiries = new HashMap<>();

  private static final class Inquiry {
    final List<IntConsumer> waiters = new ArrayList<>();
    int unanswered;
  }

  LeaderSearch(Network network, NodeConnections links) {
    this.network = network;
    this.links = links;
  }

  /** Hands on the new leader, or 0 if there is none for a while. */
  void await(ClusterMap map, Group group, int silentNode, IntConsumer then) {
    var vacancy = new Vacancy(group, silentNode);
    Inquiry inquiry = inquiries.get(vacancy);
    if (inquiry == null) inquiry = ask(map, vacancy);
    if (inquiry.unanswered == 0) {
      then.accept(0);
    } else {
      inquiries.put(vacancy, inquiry);
      inquiry.waiters.add(then);
    }
  }

  private Inquiry ask(ClusterMap map, Vacancy vacancy) {
    var inquiry = new Inquiry();
    for (int node : map.placement(vacancy.group).map(Placement::holders).orElse(List.of())) {
      Member member = map.member(node).orElse(null);
      if (member == null || node == vacancy.silentNode) continue;
      inquiry.unanswered++;
      links.call(
          node,
          member.address(),
          call ->
              new Envelope.WhoSucceeds(call, links.cluster(), vacancy.group, vacancy.silentNode),
          network.nanos() + ANSWER_NANOS,
          outcome ->
              heard(
                  vacancy,
                  inquiry,
                  outcome instanceof NodeConnections.Redirected to ? to.leader() : 0));
    }
    return inquiry;
  }

  private void heard(Vacancy vacancy, Inquiry inquiry, int leader) {
    if ((--inquiry.unanswered == 0 || leader != 0) && inquiries.remove(vacancy, inquiry)) {
      inquiry.waiters.forEach(waiter -> waiter.accept(leader));
    }
  }
}
