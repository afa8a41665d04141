package blackboard.backup;

import blackboard.client.context.ClientContext;
import blackboard.client.context.KeepAlive;
import blackboard.client.transport.Futures;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The time that most of a few nodes and this process agree on, so that no one clock dates a state
 * or deletes one. An <i>offset</i> is a wall clock less this process's monotonic one. On the loop
 * thread. journal/dating-states.md has the reasons.
 */
final class NodesClock {
  /** Clocks that differ by more do not merely drift. */
  static final long LEAP_MILLIS = 2000;

  /** How long a leap forward may yet turn out to be a mistake. */
  private static final long DOUBT_MILLIS = 3_600_000;

  /** The same for a leap back. Meanwhile the time is perhaps too late, which lets nothing in. */
  private static final long DOUBT_BACK_MILLIS = 300_000;

  private static final long SLACK_MILLIS = 250;
  private static final long ASK_MILLIS = 5000;
  private static final long PATIENCE_MILLIS = 1000;
  private static final int MOST_NODES = 5;

  private record Reading(long steadyMillis, long offset) {}

  private final ClientContext client;
  private final Map<Integer, Long> offsetsByNode = new TreeMap<>();
  private final Set<Integer> awaited = new HashSet<>();
  private final CompletableFuture<Boolean> known = new CompletableFuture<>();

  /** The first has the least offset of those in doubt, and each later one the least after that. */
  private final ArrayDeque<Reading> lows = new ArrayDeque<>();

  private Optional<Reading> beforeStart = Optional.empty();
  private boolean isImpatient;
  private OptionalLong agreed = OptionalLong.empty();
  private OptionalLong behindSinceMillis = OptionalLong.empty();

  NodesClock(ClientContext client) {
    this.client = client;
  }

  void runUntil(CompletableFuture<?> end) {
    var _ = KeepAlive.during(client, ASK_MILLIS, this::askNodes, () -> end);
    var _ = askNodes();
    client.network.schedule(
        PATIENCE_MILLIS,
        () -> {
          isImpatient = true;
          noteIfKnown();
        });
  }

  /** Completes once some node has been heard. Until then the time is this process's own. */
  CompletableFuture<Boolean> known() {
    return known;
  }

  /** Others take the places of those that did not answer. */
  private CompletableFuture<?> askNodes() {
    List<Member> members =
        new ArrayList<>(client.knownMap().map(ClusterMap::members).orElse(List.of()));
    offsetsByNode.keySet().retainAll(members.stream().map(Member::id).toList());
    Collections.shuffle(members, client.random);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    int places = MOST_NODES - offsetsByNode.size();
    for (Member member : members) {
      if (awaited.contains(member.id())) continue;
      if (offsetsByNode.containsKey(member.id()) || places-- > 0) calls.add(ask(member));
    }
    return Futures.ended(calls);
  }

  private CompletableFuture<?> ask(Member member) {
    long askedMillis = steadyMillis();
    awaited.add(member.id());
    return client
        .node(member, new NodeRequest.GetWallClock())
        .whenCompleteAsync(
            (reply, _) -> {
              awaited.remove(member.id());
              if (reply instanceof NodeReply.WallClock(long millis)) {
                // It was read at some time during the call, so a slow answer shows no slow clock.
                long expected = agreed.orElse(ownOffset());
                offsetsByNode.put(
                    member.id(),
                    Math.clamp(expected, millis - steadyMillis(), millis - askedMillis));
              } else {
                offsetsByNode.remove(member.id());
              }
              noteIfKnown();
            },
            client.network);
  }

  private void noteIfKnown() {
    if (!offsetsByNode.isEmpty() && (awaited.isEmpty() || isImpatient)) {
      var _ = agree();
      known.complete(true);
    }
  }

  long epochMillis() {
    long own = client.network.epochMillis();
    if (!known.isDone()) return own;
    long millis = steadyMillis() + agree();
    return Math.abs(own - millis) <= SLACK_MILLIS ? own : millis;
  }

  /** The clocks may have leapt just before the start, from the last time that they showed. */
  void showedBefore(long epochMillis) {
    beforeStart = Optional.of(new Reading(steadyMillis(), epochMillis - steadyMillis()));
  }

  /**
   * The time if each recent leap forward was a mistake.
   *
   * @param startDoubtMillis for how long, at most, the time before the start counts as such a leap
   */
  long earliestMillis(long startDoubtMillis) {
    long millis = epochMillis();
    return lows.isEmpty() ? millis : Math.min(millis, steadyMillis() + lowest(startDoubtMillis));
  }

  private long lowest(long startDoubtMillis) {
    return beforeStart
        .filter(it -> steadyMillis() - it.steadyMillis < Math.min(DOUBT_MILLIS, startDoubtMillis))
        .map(it -> Math.min(it.offset, lows.getFirst().offset))
        .orElse(lows.getFirst().offset);
  }

  private long agree() {
    long now = steadyMillis();
    long vote = vote();
    if (!lows.isEmpty() && vote < lowest(DOUBT_MILLIS) - LEAP_MILLIS) {
      if (behindSinceMillis.isEmpty()) behindSinceMillis = OptionalLong.of(now);
      if (now - behindSinceMillis.getAsLong() < DOUBT_BACK_MILLIS) return agreed.getAsLong();
    }
    behindSinceMillis = OptionalLong.empty();
    agreed = OptionalLong.of(vote);
    while (!lows.isEmpty() && lows.getLast().offset >= vote) lows.removeLast();
    lows.add(new Reading(now, vote));
    while (now - lows.getFirst().steadyMillis > DOUBT_MILLIS) lows.removeFirst();
    return vote;
  }

  /** The last agreement settles a tie, and at first the nodes do. */
  private long vote() {
    if (offsetsByNode.isEmpty()) return agreed.orElseThrow();
    List<Long> offsets = new ArrayList<>(offsetsByNode.values());
    long ofNodes = middleOf(offsets);
    offsets.add(ownOffset());
    if (offsets.size() % 2 == 0) offsets.add(agreed.orElse(ofNodes));
    return middleOf(offsets);
  }

  private static long middleOf(List<Long> offsets) {
    return offsets.stream().sorted().toList().get(offsets.size() / 2);
  }

  private long ownOffset() {
    return client.network.epochMillis() - steadyMillis();
  }

  long steadyMillis() {
    return client.network.nanos() / 1_000_000;
  }
}
