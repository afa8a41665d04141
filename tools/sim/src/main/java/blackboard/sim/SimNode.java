package blackboard.sim;

import blackboard.api.Program;
import blackboard.core.Node;
import blackboard.core.agent.Lineage;
import blackboard.core.agent.NodeConfig;
import blackboard.core.agent.NodeEvents;
import blackboard.core.agent.NodeParts;
import blackboard.core.agent.Readings;
import blackboard.core.agent.SavedMap;
import blackboard.core.host.Processor;
import blackboard.core.log.Recovery;
import blackboard.core.log.Storage;
import blackboard.core.machine.Machine;
import blackboard.legacy.OldFolder;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.error.ProgramException;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply.Diagnosis;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A machine with one disk, on which a real {@link Node} is started again and again. */
final class SimNode {
  static final String REDEEMED = "node: redeemed the token of a clean stop";
  static final String NOT_REDEEMED = "node: found its token spent or forgotten";

  /** A program takes real nodes long to load, so a slow one is late to each new revision. */
  private static final long LOADING_NANOS = 50 * Timeline.MILLIS;

  final SimDisk disk;

  private final int number;
  private final SimCluster cluster;
  private final World world;
  private final Map<Group, Auditor.Replica> replicas = new TreeMap<>();
  private @Nullable SimProcess process;
  private @Nullable Node node;
  private LongSupplier unsyncedBytes = () -> 0;
  private List<SimNode> seeds = List.of();

  /** Whether it starts with no --join, as a first node may. */
  boolean lacksJoin;

  /** If there are any, they are its whole --join, and it never starts with --create. */
  List<String> founders = List.of();

  /** Whether its replicas are held to their groups' one history. */
  boolean isAudited = true;

  /** Whether it is a second machine under some member's id, and so not one of the cluster's own. */
  boolean isSpare;

  /** Added to each step of its background work, such as writing a piece of a copy. */
  long backgroundDelayNanos;

  Predicate<Program> cannotLoad = _ -> false;

  /** The nodes that its --join leaves out. */
  List<SimNode> notInJoin = List.of();

  /** Hears why the node has stopped for good, which only a test may expect. */
  Consumer<String> whenItGivesUp =
      message -> {
        throw new SimulationFailure(this + " gave up: " + message);
      };

  private String address;
  private int id;
  private boolean served;
  private boolean serving;
  private boolean askingForId;
  private boolean toldItsId;
  private boolean left;
  private boolean startedWithMap;
  private boolean hasDiskOfItsRemovedSelf;
  private int destroyedId;
  private boolean heapFull;
  private long heapBytes;
  private Account memory;
  private Charge crowding;
  private int diskSlowdown = 1;
  private int workerSlowdown = 1;
  private int processorStretch = 1;
  private int stolenPercent;
  private long spells;
  int busyPercent;
  private int stepsToLive;

  /** Whether it starts as with {@code --accept-data-loss}. */
  boolean acceptsLoss;

  private Runnable whenStepsRunOut = () -> {};

  SimNode(int number, SimCluster cluster, World world) {
    this.number = number;
    this.cluster = cluster;
    this.world = world;
    address = addressOf(number);
    heapBytes = cluster.sizes().heapBytes();
    memory = Account.forHeap(heapBytes);
    crowding = memory.open(Use.TUPLES);
    disk = new SimDisk(world.dice(), world.coverage());
  }

  /** The newest id that the machine has had, or 0 while it waits for its first. */
  int id() {
    return id;
  }

  void noteId(int given) {
    id = Math.max(id, given);
  }

  boolean hasServed() {
    return served;
  }

  String address() {
    return address;
  }

  /** From its next start on. It is then told its id, which nobody could know from the address. */
  void moveTo(String newAddress) {
    address = newAddress;
    served = false;
  }

  static String addressOf(int number) {
    return "node" + number + ":7000";
  }

  boolean isRunning() {
    return process != null && process.alive();
  }

  /** Whether it was drained or destroyed, and so is gone for good. */
  boolean hasLeft() {
    return left;
  }

  /** Whether it has started without being told its id, and has yet to find it out. */
  boolean isAskingForId() {
    return askingForId;
  }

  /**
   * Whether it has yet to join, and every node that it was told to ask has left. A member with a
   * map on its disk needs none of them.
   */
  boolean isStranded() {
    return isRunning()
        && !serving
        && !seeds.isEmpty()
        && seeds.stream().allMatch(SimNode::hasLeft)
        && !(startedWithMap && !cluster.wasDrained(id) && isInMap());
  }

  private boolean isInMap() {
    return cluster.map().flatMap(map -> map.member(id)).isPresent();
  }

  /** Notes that a fault has put one of its earlier folders in place of the present one. */
  void noteEarlierFolder() {
    hasDiskOfItsRemovedSelf = cluster.wasDrained(id);
  }

  /**
   * Whether that happened once it had been asked to leave, and it has not served as a new member
   * since.
   */
  boolean hasDiskOfItsRemovedSelf() {
    return hasDiskOfItsRemovedSelf;
  }

  /** Whether a request to join has outlived the machine, and got it a new id. */
  boolean hasJoinedSinceDestroyed() {
    return destroyedId != 0 && id > destroyedId;
  }

  SimProcess process() {
    return Objects.requireNonNull(process);
  }

  Optional<ClusterMap> map() {
    return isRunning() && node != null ? node.map() : Optional.empty();
  }

  Optional<Diagnosis> diagnosis() {
    return isRunning() && node != null ? node.diagnosis() : Optional.empty();
  }

  Optional<NodeStatus> status() {
    return isRunning() && node != null ? node.status() : Optional.empty();
  }

  Readings readings() {
    return Objects.requireNonNull(node).readings().orElseThrow();
  }

  /** Whether a power cut could undo something that its status shows. */
  boolean hasUnsyncedLog() {
    return isRunning() && unsyncedBytes.getAsLong() > 0;
  }

  boolean isUnfit() {
    return status().flatMap(status -> status.fitness().unfit()).isPresent();
  }

  Optional<Auditor.Replica> replica(Group group) {
    return Optional.ofNullable(isRunning() ? replicas.get(group) : null);
  }

  /** Starts the node unless it runs or has left. Until it has once served, node 1 creates. */
  void start() {
    if (isRunning() || left) {
      return;
    }
    world.note(this + " starts");
    SimProcess started = new SimProcess(address(), world, this::crashed);
    process = started;
    node = null;
    seeds = List.of();
    serving = false;
    replicas.clear();
    started.execute(() -> boot(started));
  }

  /** Starts a machine that was thought to be gone for good, on the disk that it had. */
  void comeBack() {
    destroyedId = 0;
    left = false;
    start();
  }

  private void boot(SimProcess self) {
    Weather weather = world.weather();
    Sizes sizes = cluster.sizes();
    memory = Account.forHeap(heapBytes);
    crowding = memory.open(Use.TUPLES);
    Dice dice = world.dice().fork();
    Executor background =
        self.thread(() -> diskSlowdown * weather.syncNanos() + backgroundDelayNanos);
    var found = new Recovery(disk.mount(() -> step(self), this::requireOffLoop));
    OldFolder.judge(found, _ -> true);
    startedWithMap = found.readBlob("map").isPresent();
    if (acceptsLoss) {
      var _ = SavedMap.noteFinalLoss(found, false);
    }
    Storage storage =
        Storage.open(
            found,
            self,
            self.thread(() -> diskSlowdown * weather.syncNanos()),
            background,
            dice,
            sizes.storage(),
            Lineage::note);
    unsyncedBytes = storage::unsyncedBytes;
    storage.doubt().ifPresent(why -> world.note(this + " doubts its disk: " + why));
    world
        .coverage()
        .count(storage.doubt().isPresent() ? "node: started unsure" : "node: started sure");
    seeds =
        cluster.nodes().stream()
            .filter(other -> other.number != number && !notInJoin.contains(other))
            .toList();
    List<String> others =
        founders.isEmpty() ? seeds.stream().map(SimNode::address).toList() : founders;
    askingForId = mayGoByAddress() && dice.nextBoolean();
    toldItsId = !askingForId && !cluster.picksIds();
    boolean create = number == 1 && !cluster.isCreated() && founders.isEmpty();
    node =
        new Node(
            new NodeConfig(
                toldItsId ? id : 0,
                create,
                acceptsLoss,
                sizes.firstLevel(),
                create || lacksJoin ? List.of() : others,
                address(),
                "",
                "host" + number,
                "",
                1,
                sizes.partitionQueueBytes(),
                sizes.oldVersionBytes(),
                sizes.limits(),
                sizes.tuning()),
            new NodeParts(
                self,
                storage,
                self.pool(() -> workerSlowdown * weather.workNanos()),
                self.pool(weather::workNanos),
                self.pool(() -> weather.workNanos() + (processorStretch - 1) * LOADING_NANOS),
                dice,
                this::load,
                this::watch,
                memory,
                () -> heapFull ? Optional.of("its simulated heap is full") : Optional.empty(),
                () -> 0,
                () -> 0,
                _ -> new Processor(100 * processorStretch, stolenPercent, busyPercent, false),
                new Events(),
                blackboard.wire.Timeline.NONE));
    world.network().listen(self, node);
  }

  /** Whether the cluster is sure to know the node's id from its address, even on an empty disk. */
  private boolean mayGoByAddress() {
    return served && !cluster.sizes().forgetsNodes() && !cluster.wasDrained(id);
  }

  private Schema load(byte[] jar, Layout layout) {
    Schema schema = cluster.load(jar, layout);
    if (cannotLoad.test(schema.program())) {
      throw new ProgramException("it needs more memory");
    }
    return schema;
  }

  private Machine watch(Group group, Machine machine) {
    if (!isAudited) {
      return machine;
    }
    Auditor.Replica replica = cluster.auditor().watch(this, group, machine);
    replicas.put(group, replica);
    return replica;
  }

  /** As {@code kill -9}: the operating system keeps all that was written. */
  void kill() {
    stop("is killed", false);
  }

  /** As SIGTERM: it hands over its leads, and then ends. Running the result ends it at once. */
  Runnable terminate() {
    return terminate(false);
  }

  /** The same, saying whether the node knows that its machine is going down. */
  Runnable terminate(boolean losesWitness) {
    SimProcess self = process();
    Runnable end =
        () -> {
          if (self.alive()) {
            stop("stops as planned", false);
          }
        };
    self.execute(() ->
        Optional.ofNullable(node)
            .ifPresent(it -> it.prepareToStop(losesWitness, () -> world.timeline().after(0, end))));
    return end;
  }

  void cutPower() {
    stop("loses power", true);
    disk.loseUnsynced();
    disk.loseWitness();
  }

  /** Its unsynced writes go but its witness stays, so it must trust only what it had synced. */
  void dropCache() {
    stop("loses its unsynced writes", false);
    disk.loseUnsynced();
  }

  void destroy() {
    destroyedId = id;
    left = true;
    stop("is destroyed", true);
  }

  private void stop(String how, boolean powerLost) {
    stepsToLive = 0;
    world.note(this + " " + how);
    if (process != null) {
      process.die(powerLost);
    }
  }

  /** Runs a fault just before the node's so-manieth next call of its disk or of a machine. */
  void crashAfter(int steps, Runnable crash) {
    stepsToLive = steps;
    whenStepsRunOut = crash;
  }

  void step() {
    step(process());
  }

  private void step(SimProcess self) {
    if (self.alive() && stepsToLive > 0 && --stepsToLive == 0) {
      whenStepsRunOut.run();
    }
    if (!self.alive()) {
      throw new SimProcess.Death();
    }
    if (memory.heldBytes(Use.TUPLES) > memory.limitBytes()) {
      throw new SimulationFailure(
          "%s holds %d bytes of tuples, and its budget is %d"
              .formatted(this, memory.heldBytes(Use.TUPLES), memory.limitBytes()));
    }
  }

  /** Once a node serves, a wait on its loop thread would stop its beats. */
  private void requireOffLoop() {
    if (serving && process().isOnLoop()) {
      throw new SimulationFailure(this + " waited for its disk on the loop thread");
    }
  }

  Account memory() {
    return memory;
  }

  /** From its next start on. */
  void setHeapBytes(long bytes) {
    heapBytes = bytes;
  }

  /** Something that is not in the account fills the heap, or no longer does. */
  void setHeapFull(boolean full) {
    heapFull = full;
  }

  /** Another space takes all but so much of the account, until the result is run. */
  Runnable crowd(long leftBytes) {
    crowding.close();
    crowding.set(Math.max(0, memory.freeTupleBytes() - leftBytes));
    return () -> crowding.close();
  }

  /** Its work is longer, as a large replay is. The machine is sound, so the node does not limp. */
  void slowDownWorkers(int factor) {
    workerSlowdown = factor;
  }

  /** Its work takes longer because it waits for a processor, which the node can see. */
  void starveOfProcessor(int factor) {
    workerSlowdown = factor;
    processorStretch = factor;
  }

  /** Its machine stands still for this share of the time, a few milliseconds at once. */
  void stealTime(int percent) {
    stolenPercent = percent;
    standStillNowAndThen(percent, 15 * Timeline.MILLIS, ++spells);
  }

  /** So many processes share its core that all its threads wait, for longer the more there are. */
  void shareCoreAmong(int processes) {
    processorStretch = processes;
    standStillNowAndThen(100 - 100 / processes, 15 * Timeline.MILLIS * processes, ++spells);
  }

  /** See {@link SimProcess#spend}. */
  void spend(long nanos) {
    Optional.ofNullable(process).ifPresent(it -> it.spend(nanos));
  }

  private void standStillNowAndThen(int percent, long mostNanos, long spell) {
    if (spell == spells && percent > 0) {
      long nanos = world.dice().spread(Timeline.MILLIS, mostNanos);
      Optional.ofNullable(process).ifPresent(it -> it.standStill(nanos));
      world
          .timeline()
          .after(nanos * 100 / percent, () -> standStillNowAndThen(percent, mostNanos, spell));
    }
  }

  void slowDownDisk(int factor) {
    diskSlowdown = factor;
  }

  void hangDisk() {
    slowDownDisk(1_000_000);
  }

  /** A slow disk's one sync can take minutes, so mending it ends those under way too. */
  void mendDisk() {
    diskSlowdown = 1;
    process().hurry();
  }

  /** Whether the group has other voters, and none could have heard this node since then. */
  boolean isAloneSince(long nanos, Group group) {
    for (SimNode other : cluster.nodes()) {
      if (other.number != number
          && !world.network().isCutSince(address(), other.address(), nanos)) {
        return false;
      }
    }
    return status().stream()
        .flatMap(status -> status.replicas().stream())
        .anyMatch(replica -> replica.group().equals(group) && replica.voters().size() > 2);
  }

  /** A failed sync rightly stops a node. Any other exception is a bug. */
  private void crashed(RuntimeException thrown) {
    for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
      if (cause instanceof SimDisk.InjectedException) {
        world.coverage().count("node: stopped by a failed sync");
        if (world.dice().chance(0.2)) {
          dropCache();
        } else {
          kill();
        }
        world.timeline().after(world.weather().longDelayNanos(), this::start);
        return;
      }
    }
    throw new SimulationFailure(this + " crashed", thrown);
  }

  @Override
  public String toString() {
    return id == number ? "node " + id : "node " + id + " at " + address();
  }

  private final class Events implements NodeEvents {
    @Override
    public void serving(int given) {
      world.note(SimNode.this + " serves");
      if (given != id && !cluster.picksIds()) {
        throw new SimulationFailure(SimNode.this + " was given the id " + given);
      }
      if (!isSpare) {
        cluster.assign(given, SimNode.this);
      }
      served = true;
      serving = true;
      hasDiskOfItsRemovedSelf &= cluster.wasDrained(given);
      askingForId = false;
      cluster.markCreated();
    }

    @Override
    public void left() {
      if (!cluster.wasDrained(id) && !hasDiskOfItsRemovedSelf) {
        throw new SimulationFailure(SimNode.this + " left the cluster without being drained");
      }
      world.coverage().count("control: a drained node left");
      left = true;
      stop("has left", false);
    }

    /** Unless the cluster picks ids, a machine keeps its number and so asks for that again. */
    @Override
    public void departed(int oldId) {
      world.coverage().count("control: a departed node joined anew");
      if (!toldItsId && !cluster.picksIds()) {
        kill();
        start();
      }
    }

    @Override
    public void failed(String message) {
      whenItGivesUp.accept(message);
      stop("has given up", false);
    }

    @Override
    public void log(String message) {
      world.note(SimNode.this + ": " + message);
      if (message.startsWith("this node is slow")) {
        world.coverage().count("node: limped");
      } else if (message.contains("has vouched")) {
        world.coverage().count(REDEEMED);
      } else if (message.contains("cannot vouch")) {
        world.coverage().count(NOT_REDEEMED);
      } else if (message.startsWith("this node is unfit")) {
        world.coverage().count("node: withdrew");
      }
    }
  }
}
