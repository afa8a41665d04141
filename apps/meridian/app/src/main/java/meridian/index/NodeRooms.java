package meridian.index;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import blackboard.client.Client;
import blackboard.client.SpaceInfo;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.memory.Account;
import blackboard.wire.space.PartitionTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import meridian.index.traffic.IndexGrowth;
import meridian.rules.Names;

/** The room that a space's nodes have for it, as each last said. Any thread may use it. */
public final class NodeRooms {
  /** Once one node has answered, the others get this long. */
  private static final long STRAGGLER_MILLIS = 300;

  /** Growth leaves this much, since a full space would refuse the writes that undo it. */
  public static final long BYTES_FOR_ENDS = 256 << 10;

  /**
   * A node's capacity plans for the longest log, so it may lie below what the node holds. Until the
   * node is full, its disk still has its whole reserve, of which this is a small part.
   */
  private static final long LEAST_DISK_BYTES = 4 << 20;

  /** A task may hold a sixth of the heap, of which the account is three quarters. */
  private static final double TASK_SHARE_OF_ACCOUNT = 4.0 / 3 / 6;

  /**
   * Why a run might not finish.
   *
   * @param reason in words for a user
   * @param isOfDisk whether only a disk lacks room, which is a fault of its node and may soon pass
   */
  public record Shortage(String reason, boolean isOfDisk) {}

  /** {@code bytes} is what both the disk and the memory have room for. */
  private record Room(int node, int[] partitions, long bytes, long memoryBytes, long taskBytes) {}

  private final Client client;
  private final int space;
  private final PartitionTable table;
  private final Map<Integer, Room> rooms = new ConcurrentHashMap<>();

  public NodeRooms(Client client, SpaceInfo space) {
    this.client = client;
    this.space = space.id();
    this.table = MeridianSpace.table(space);
  }

  public static CompletableFuture<Optional<NodeStatus>> status(Client client, Member member) {
    return client
        .node(member, new NodeRequest.GetStatus())
        .handle((reply, _) ->
            reply instanceof NodeReply.Status(NodeStatus status)
                ? Optional.of(status)
                : Optional.empty());
  }

  /** Asks the nodes again. It gives false if none that holds the space has answered. */
  public CompletableFuture<Boolean> refresh() {
    return client
        .map()
        .thenCompose(map -> {
          List<Member> up = map.members().stream().filter(Member::up).toList();
          rooms.keySet().retainAll(up.stream().map(Member::id).toList());
          var heard = new CompletableFuture<Boolean>();
          var all =
              CompletableFuture.allOf(
                  up.stream()
                      .map(member ->
                          status(client, member)
                              .thenAccept(status -> {
                                if (status.isPresent() && note(status.get())) heard.complete(true);
                              }))
                      .toArray(CompletableFuture<?>[]::new));
          var _ = heard.thenRun(() -> all.completeOnTimeout(null, STRAGGLER_MILLIS, MILLISECONDS));
          return all.thenApply(_ -> heard.isDone());
        });
  }

  /** Takes a node's word, and says whether it holds the space. */
  boolean note(NodeStatus node) {
    int[] partitions =
        node.replicas().stream()
            .filter(replica -> replica.group().space() == space)
            .mapToInt(replica -> replica.group().partition())
            .toArray();
    if (partitions.length == 0 || node.memory().limitBytes() == 0) {
      rooms.remove(node.node());
      return false;
    }
    long taskBytes = (long) (node.memory().limitBytes() * TASK_SHARE_OF_ACCOUNT);
    long bytes = node.roomBytes(space);
    long quotaBytes = Account.quotaOf(Account.forTuples(node.memory().limitBytes()));
    long memoryBytes = bytes + Math.max(0, quotaBytes - node.load().holdings().capacityBytes());
    if (!node.load().holdings().isFullFor(space)) {
      bytes = Math.max(bytes, Math.min(memoryBytes, LEAST_DISK_BYTES));
    }
    rooms.put(node.node(), new Room(node.node(), partitions, bytes, memoryBytes, taskBytes));
    return true;
  }

  /** That of the fullest node; empty until one has answered. */
  public OptionalLong leastBytes() {
    return rooms.values().stream().mapToLong(Room::bytes).min();
  }

  /** Why the nodes could not hold so many more bytes, spread over all the partitions. */
  public Optional<String> shortageOf(long spreadBytes) {
    long[] bytes = new long[table.partitions()];
    Arrays.fill(bytes, spreadBytes / bytes.length);
    return shortage(0, bytes, new long[bytes.length]).map(Shortage::reason);
  }

  /** Why the run that makes some growth might not finish. A lasting reason comes first. */
  public Optional<Shortage> shortage(IndexGrowth growth) {
    if (growth.overgrowsACell()) {
      return Optional.of(
          new Shortage("a cell of the index would be too large for one task", false));
    }
    long[] bytes = growth.bytes(table.partitions(), this::partitionOf);
    long[] taskBytes = growth.taskBytes(table.partitions(), this::partitionOf);
    return shortage(growth.closingBytes(), bytes, taskBytes);
  }

  private Optional<Shortage> shortage(long anywhereBytes, long[] bytes, long[] taskBytes) {
    List<Shortage> shortages = new ArrayList<>();
    int[] roomy = new int[bytes.length];
    int[] tight = new int[bytes.length];
    for (Room room : rooms.values()) {
      Optional<Shortage> one = shortage(room, anywhereBytes + BYTES_FOR_ENDS, bytes, taskBytes);
      one.ifPresent(shortages::add);
      int[] counts = one.isPresent() ? tight : roomy;
      Arrays.stream(room.partitions()).forEach(partition -> counts[partition]++);
    }
    // A node whose disk alone is full withdraws, and the run goes on without it.
    boolean doDisksMatter =
        IntStream.range(0, bytes.length).anyMatch(it -> tight[it] > 0 && tight[it] >= roomy[it]);
    return shortages.stream()
        .filter(one -> doDisksMatter || !one.isOfDisk())
        .min(Comparator.comparing(Shortage::isOfDisk));
  }

  private static Optional<Shortage> shortage(
      Room room, long anywhereBytes, long[] bytes, long[] taskBytes) {
    long needed =
        anywhereBytes + Arrays.stream(room.partitions()).mapToLong(one -> bytes[one]).sum();
    long task = Arrays.stream(room.partitions()).mapToLong(one -> taskBytes[one]).max().orElse(0);
    if (needed > Math.max(0, room.memoryBytes())) {
      return Optional.of(new Shortage(growth(needed, room, "which", room.memoryBytes()), false));
    }
    if (task > room.taskBytes()) {
      String reason =
          "rebuilding a cell may take %,d MiB on node %d, which allows a task %,d"
              .formatted(Math.ceilDiv(task, 1 << 20), room.node(), room.taskBytes() >> 20);
      return Optional.of(new Shortage(reason, false));
    }
    return needed > Math.max(0, room.bytes())
        ? Optional.of(new Shortage(growth(needed, room, "whose disk", room.bytes()), true))
        : Optional.empty();
  }

  private static String growth(long neededBytes, Room room, String holder, long roomBytes) {
    return "the index may grow by %,d KiB on node %d, %s has room for %,d"
        .formatted(
            Math.ceilDiv(neededBytes, 1024), room.node(), holder, Math.max(0, roomBytes) >> 10);
  }

  private int partitionOf(long cell) {
    return table.ofRanged(Names.key(cell), Names.KEY_END, PartitionTable.ACROSS_TIERS);
  }
}
