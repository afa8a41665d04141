package blackboard.core.agent;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Since;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeReply.Service;
import blackboard.wire.control.NodeRequest;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The services that may still accept tokens by their own copies, so that a revocation can name
 * each. A service does so only under a lease, which a node grants once its disk knows of it.
 * Services ask the control group's nodes, and those copy each other's lists, so a list outlives its
 * node. See journal/limits-of-a-revocation.md.
 */
final class ServiceLeases {
  private static final String BLOB = "services";
  private static final int MOST_SERVICES = 10_000;

  /** Covers a service whose clock runs slower than this node's. */
  private static final double SLACK = 1.02;

  /** Each service with the longest lease that it has had, which begins again at a restart. */
  @Since(7)
  record Saved(List<Service> services) {}

  private static final class Lease {
    String address = "";
    long have;
    boolean hasLeft;
    long endMillis = Long.MIN_VALUE;
    long longestMillis;
    long savedMillis;
  }

  private final int self;
  private final NodeParts parts;
  private final AgentCalls calls;
  private final Map<Long, Lease> leases = new LinkedHashMap<>();

  /** The other holders of the control group that have given their lists, or are being asked. */
  private final Set<Integer> asked = new HashSet<>();

  ServiceLeases(int self, NodeParts parts, AgentCalls calls) {
    this.self = self;
    this.parts = parts;
    this.calls = calls;
    try {
      parts.storage().readBlob(BLOB).map(Codec.of(Saved.class)::decode).stream()
          .flatMap(it -> it.services().stream())
          .forEach(it -> note(it).savedMillis = it.leftMillis());
    } catch (MalformedException e) {
      parts.events().log("the list of services is damaged, and is copied again: " + e.getMessage());
    }
  }

  /**
   * Whether the lease is granted. A new one is not, until a beat that comes after its saving. It
   * needs this node's map, since no revocation has waited for a service that was not listed.
   */
  boolean renew(NodeRequest.ServiceBeat beat, String address, ClusterMap map) {
    long millis = beat.leaseMillis();
    boolean isNew = !leases.containsKey(beat.service());
    if (millis > NodeRequest.ServiceBeat.MOST_LEASE_MILLIS
        || (isNew && (leases.size() >= MOST_SERVICES || beat.have() < map.version()))) {
      return false;
    }
    long longestBefore = of(beat.service()).longestMillis;
    Lease lease = note(new Service(beat.service(), address, beat.have(), millis, false));
    if (lease.longestMillis > longestBefore) save();
    return lease.savedMillis >= millis;
  }

  /** It stays listed, since other nodes may list it without having heard this. */
  void left(long service) {
    if (leases.containsKey(service) && !of(service).hasLeft) {
      of(service).hasLeft = true;
      save();
    }
  }

  List<Service> list() {
    return leases.entrySet().stream()
        .map(it -> describe(it, Math.max(1, it.getValue().endMillis - millis())))
        .toList();
  }

  void beat(ClusterMap map) {
    if (leases.values().removeIf(it -> it.endMillis < millis())) save();
    List<Integer> holders = map.control().holders();
    if (!holders.contains(self)) {
      asked.clear();
      return;
    }
    asked.retainAll(holders);
    for (int node : holders) {
      if (node != self && asked.add(node)) copyFrom(node);
    }
  }

  private void copyFrom(int node) {
    calls.node(
        node,
        new NodeRequest.GetServices(),
        reply -> {
          if (!(reply instanceof NodeReply.Services(List<Service> theirs))) {
            asked.remove(node);
            return;
          }
          List<Service> leased = theirs.stream().filter(it -> it.leftMillis() > 0).toList();
          leased.forEach(this::note);
          if (!leased.isEmpty()) save();
        });
  }

  private Lease note(Service service) {
    Lease lease = of(service.id());
    lease.address = service.address();
    lease.have = Math.max(lease.have, service.have());
    lease.hasLeft |= service.hasLeft();
    lease.endMillis =
        Math.max(lease.endMillis, millis() + (long) (SLACK * (double) service.leftMillis()));
    lease.longestMillis = Math.max(lease.longestMillis, service.leftMillis());
    return lease;
  }

  private Lease of(long service) {
    return leases.computeIfAbsent(service, _ -> new Lease());
  }

  private void save() {
    List<Service> all =
        leases.entrySet().stream().map(it -> describe(it, it.getValue().longestMillis)).toList();
    Runnable saved =
        () ->
            all.stream()
                .filter(it -> leases.containsKey(it.id()))
                .forEach(it -> of(it.id()).savedMillis = it.leftMillis());
    parts.storage().saveBlob(BLOB, Codec.of(Saved.class).encode(new Saved(all)), saved);
  }

  private static Service describe(Map.Entry<Long, Lease> entry, long leftMillis) {
    Lease lease = entry.getValue();
    return new Service(entry.getKey(), lease.address, lease.have, leftMillis, lease.hasLeft);
  }

  private long millis() {
    return Math.floorDiv(parts.network().nanos(), 1_000_000);
  }
}
