package blackboard.core.agent;

import blackboard.core.host.Host;
import blackboard.wire.FormatChange;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Departure;
import java.util.List;
import java.util.OptionalLong;

/**
 * This node's right to accept named tokens. Behind a cut it may have been removed, and then no
 * revocation reaches it. So the right ends an hour after the last sign that it belongs: a leader in
 * one of its groups, or an answer of the control group's. See journal/limits-of-a-revocation.md.
 */
final class NodeLease {
  private static final String BLOB = "lease";
  private static final Codec<Long> MILLIS = Codec.of(Long.class);
  private static final long MINUTE = 60_000;
  private static final long RENEW_MILLIS = 20_000;
  private static final long SAVE_MILLIS = 5 * MINUTE;

  /** What a node knows of its leaders just after a long pause is from before it. */
  private static final int BEATS_TO_TRUST_LEADERS = 10;

  private final NodeParts parts;
  private final Host host;
  private final AgentCalls calls;

  /** Both clocks count, since the steady one stops in a suspended machine and at a restart. */
  private record Sign(long steadyMillis, long epochMillis) {}

  private Sign last;
  private Sign lastBeat;
  private OptionalLong savedEpochMillis = OptionalLong.empty();
  private int beatsInARow = BEATS_TO_TRUST_LEADERS;
  private boolean isAsking;
  private boolean isInForce;

  NodeLease(NodeParts parts, Host host, AgentCalls calls) {
    this.parts = parts;
    this.host = host;
    this.calls = calls;
    lastBeat = now();
    try {
      last = parts.storage().readBlob(BLOB).map(MILLIS::decode).map(this::at).orElse(lastBeat);
    } catch (MalformedException _) {
      last = at(0);
    }
  }

  private Sign at(long epochMillis) {
    Sign now = now();
    return new Sign(now.steadyMillis - Math.max(0, now.epochMillis - epochMillis), epochMillis);
  }

  boolean isOver() {
    return isInForce && millisSince(last) >= Departure.NODE_LEASE_MINUTES * MINUTE;
  }

  /** A longer lease is granted only while the control group's nodes can be listing it too. */
  boolean allowsServiceLease(long millis) {
    long age = millisSince(last);
    return !isInForce
        || age <= 3 * RENEW_MILLIS
        || (!isOver() && millis <= Departure.ALL_LEASES_MINUTES * MINUTE - age);
  }

  void follow(ClusterMap map) {
    isInForce = !map.tokens().isEmpty() && map.level().has(FormatChange.NODE_LEASES);
  }

  void beat() {
    Sign now = now();
    beatsInARow = millisSince(lastBeat) > RENEW_MILLIS ? 0 : beatsInARow + 1;
    lastBeat = now;
    if (!isInForce) {
      last = now;
    } else if (millisSince(last) >= RENEW_MILLIS || savedEpochMillis.isEmpty()) {
      if (beatsInARow >= BEATS_TO_TRUST_LEADERS
          && host.statuses().stream().anyMatch(it -> it.leader() != 0)) {
        last = now;
      } else {
        askControl(now);
      }
      save();
    }
  }

  private void askControl(Sign asked) {
    if (isAsking) return;
    isAsking = true;
    calls.report(
        new ControlRequest.Suspect(List.of()),
        reply -> {
          isAsking = false;
          if (!(reply instanceof ControlReply.Refused)) {
            if (asked.steadyMillis > last.steadyMillis) last = asked;
            save();
          }
        });
  }

  private void save() {
    if (savedEpochMillis.stream().allMatch(it -> Math.abs(last.epochMillis - it) >= SAVE_MILLIS)) {
      savedEpochMillis = OptionalLong.of(last.epochMillis);
      parts.storage().saveBlob(BLOB, MILLIS.encode(last.epochMillis), () -> {});
    }
  }

  private long millisSince(Sign then) {
    Sign now = now();
    return Math.max(now.steadyMillis - then.steadyMillis, now.epochMillis - then.epochMillis);
  }

  private Sign now() {
    return new Sign(
        Math.floorDiv(parts.network().nanos(), 1_000_000), parts.network().epochMillis());
  }
}
