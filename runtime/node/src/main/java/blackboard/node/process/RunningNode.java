package blackboard.node.process;

import blackboard.core.Node;
import blackboard.core.agent.Lineage;
import blackboard.core.agent.NodeConfig;
import blackboard.core.agent.NodeEvents;
import blackboard.core.agent.NodeParts;
import blackboard.core.agent.Readings;
import blackboard.core.agent.SavedMap;
import blackboard.core.health.Health;
import blackboard.core.limits.Limits;
import blackboard.core.limits.Tuning;
import blackboard.core.log.Identity;
import blackboard.core.log.Recovery;
import blackboard.core.log.Storage;
import blackboard.legacy.EarlyStart;
import blackboard.legacy.OldFolder;
import blackboard.net.Address;
import blackboard.net.Credentials;
import blackboard.net.Fatal;
import blackboard.net.Listener;
import blackboard.net.NioNetwork;
import blackboard.net.TimelineFile;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.budget.Budget;
import blackboard.wire.Envelope;
import blackboard.wire.FormatLevel;
import blackboard.wire.access.Grants;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply.Diagnosis;
import blackboard.wire.memory.Account;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Node} on real threads, sockets and files. Whatever any of its threads throws ends it.
 */
public final class RunningNode implements AutoCloseable {
  /**
   * What the node is started with.
   *
   * @param id 0 for the data folder's, or else a new one
   * @param firstLevel that of the cluster, if this node creates it
   * @param advertise where others reach it, if not where it listens
   * @param http the URL of its HTTP service, or empty
   * @param host its machine's label; empty for the advertised host
   * @param heapBytes the memory that its queues and its log are sized for
   * @param acceptLoss whether a cluster's only node may start on a folder that has lost data
   */
  public record Settings(
      Path data,
      int id,
      boolean create,
      FormatLevel firstLevel,
      List<Address> join,
      Address listen,
      Optional<Address> advertise,
      String http,
      String host,
      String zone,
      int cores,
      long heapBytes,
      boolean acceptLoss,
      Tuning tuning,
      Optional<Credentials> credentials) {}

  /** A node that can't go on, for a reason that needs no stack trace. */
  public static final class StoppedException extends RuntimeException {
    StoppedException(String message) {
      super(message);
    }
  }

  /** With fewer, the loop's core cannot be spared. */
  private static final int CORES_TO_POLL = 4;

  private static final long CHECK_MILLIS = 1000;
  private static final Duration REREAD_PAUSE = Duration.ofSeconds(1);
  private static final long MOST_PREPARING_SECONDS = 4;

  /** Below either of these, a node keeps a short log in small segments. */
  private static final long LARGE_HEAP_BYTES = 768L << 20;

  private static final long LARGE_DISK_BYTES = 8L << 30;

  /** Each pause of the collector copies the old versions made since the last. */
  private static final long MOST_OLD_VERSION_BYTES = 256L << 20;

  private final Settings settings;
  private final BiFunction<byte[], Layout, Schema> loader;
  private final Consumer<String> log;
  private final LongAdder lateReturns = new LongAdder();
  private final CompletableFuture<Address> serving = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final AtomicLong skippedNanos = new AtomicLong();
  private final Account memory;
  private final HeapBudget heap;
  private final FolderDisk disk;
  private final NioNetwork network;
  private final Pool workers;
  private final Pool readers;
  private final Pool syncer;
  private final Pool checkpointer;
  private final Pool background;
  private final SpeedMeter speed;
  private volatile Consumer<Grants> grantsListener = _ -> {};
  private volatile Executor afterLogSync = Runnable::run;
  private volatile @Nullable Storage storage;
  private @Nullable Listener listener;
  private volatile @Nullable Node node;
  private List<Thread> stuck = List.of();
  private boolean closed;

  private RunningNode(
      Settings settings,
      Account memory,
      BiFunction<byte[], Layout, Schema> loader,
      Consumer<String> log)
      throws IOException {
    this.settings = settings;
    this.loader = loader;
    this.log = log;
    this.disk = FolderDisk.lock(settings.data());
    this.workers = new Pool("worker", settings.cores(), this::fail);
    this.readers = new Pool("reader", Math.max(2, settings.cores()), this::fail);
    this.syncer = new Pool("syncer", 1, this::fail);
    this.checkpointer = new Pool("checkpointer", 1, this::fail);
    this.background = new Pool("background", Math.max(2, settings.cores() / 2), this::fail);
    this.speed = new SpeedMeter(Math.max(1, settings.cores()), this::fail);
    this.memory = memory;
    this.heap = new HeapBudget(background, memory);
    this.network = NioNetwork.start("loop", settings.credentials(), this::fail);
  }

  /**
   * Locks the data folder and starts the node, without waiting for it.
   *
   * @param loader turns a jar and its space's layout into a program
   * @param log hears, on any thread, of what an operator may want to know
   */
  public static RunningNode start(
      Settings settings, BiFunction<byte[], Layout, Schema> loader, Consumer<String> log)
      throws IOException {
    return start(settings, Account.forHeap(settings.heapBytes()), loader, log);
  }

  /** The same, for a process in which others charge the account too. */
  public static RunningNode start(
      Settings settings,
      Account memory,
      BiFunction<byte[], Layout, Schema> loader,
      Consumer<String> log)
      throws IOException {
    RunningNode running = new RunningNode(settings, memory, loader, log);
    running.network.execute(running::open);
    return running;
  }

  /** Gives the address that it listens on, once it answers calls. */
  public CompletableFuture<Address> serving() {
    return serving;
  }

  /** Completes when the node has left its cluster or been closed, and fails when the node does. */
  public CompletableFuture<Void> ended() {
    return ended;
  }

  /** The account that everything in this node charges. */
  public Account memory() {
    return memory;
  }

  /** Puts forward the clocks of its spaces. Each notices at its next call. */
  public void skip(Duration time) {
    skippedNanos.accumulateAndGet(time.toNanos(), Math::addExact);
  }

  /** How far it can {@link #skip} before a timer or a lease of a space is due. */
  public Optional<Duration> untilNextTimer(int space) {
    return CompletableFuture.supplyAsync(
            () -> Optional.ofNullable(node).flatMap(it -> it.millisToNextTimer(space)), network)
        .applyToEither(
            ended.thenApply(_ -> Optional.<Long>empty()), it -> it.map(Duration::ofMillis))
        .join();
  }

  /** Its copy of the cluster map, once it has one. */
  public Optional<ClusterMap> map() {
    return Optional.ofNullable(node).flatMap(Node::map);
  }

  /** Tells a listener the named tokens at each change and each beat, on the loop thread. */
  public void tellGrantsTo(Consumer<Grants> listener) {
    grantsListener = listener;
  }

  /** Has the reply to each audited change wait, until this executor has synced the log. */
  public void syncLogWith(Executor afterSync) {
    afterLogSync = afterSync;
  }

  /** What it sees, or nothing while it reads its data folder or waits to join. */
  public CompletableFuture<Optional<Diagnosis>> diagnosis() {
    return askOnLoop(Node::diagnosis);
  }

  /** What it measures for its metrics, once it serves. */
  public CompletableFuture<Optional<Readings>> readings() {
    return askOnLoop(Node::readings);
  }

  private <T> CompletableFuture<Optional<T>> askOnLoop(Function<Node, Optional<T>> question) {
    Node started = node;
    return started == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : CompletableFuture.supplyAsync(() -> question.apply(started), network);
  }

  /** How many tuples have come back to its leaders after their takes had become final. */
  public long lateReturns() {
    return lateReturns.sum();
  }

  /** Returns once the node has handed over what it leads, or has tried for a few seconds. */
  public void prepareToStop() {
    Node started = node;
    if (started != null && !ended.isDone()) {
      var prepared = new CompletableFuture<Boolean>();
      boolean losesWitness = !disk.hasWitness() || Shutdown.isUnderWay();
      network.execute(() -> started.prepareToStop(losesWitness, () -> prepared.complete(true)));
      // The loop itself may be what hangs.
      prepared.completeOnTimeout(false, MOST_PREPARING_SECONDS, TimeUnit.SECONDS).join();
    }
  }

  /** Stops every thread and frees the data folder. All that was acknowledged is on disk already. */
  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    network.execute(this::closeOnLoop);
    network.close();
    try (disk) {
      for (Pool pool : List.of(workers, readers, background, checkpointer, syncer)) {
        pool.stop();
      }
      speed.stop();
      Optional.ofNullable(storage).ifPresent(Storage::close);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    ended.complete(null);
    serving.completeExceptionally(new StoppedException("the node was stopped"));
  }

  private void open() {
    if (settings.cores() >= CORES_TO_POLL) {
      network.allowPolling();
    }
    long heapBytes = settings.heapBytes();
    RandomGenerator random = new SplittableRandom(freshSeed());
    boolean large = heapBytes >= LARGE_HEAP_BYTES && disk.freeBytes() >= LARGE_DISK_BYTES;
    Storage.Options sizes = large ? Storage.Options.large() : Storage.Options.small();
    Storage opened =
        Storage.open(recover(), network, syncer, checkpointer, random, sizes, Lineage::note);
    storage = opened;
    reportRecovery(opened);
    // Only now, so that callers are refused and go elsewhere while a long log is being read.
    Listener bound = bind();
    listener = bound;
    NodeParts parts =
        new NodeParts(
            network,
            opened,
            workers,
            readers,
            background,
            random,
            loader,
            (_, machine) -> machine,
            memory,
            heap::full,
            skippedNanos::get,
            RunningNode::cpuNanos,
            speed,
            events(bound.address()),
            TimelineFile.OWN);
    node = new Node(config(settings.advertise().orElse(bound.address()), heapBytes), parts);
    bound.accept(node, log);
    watch();
  }

  /** The default seed comes from the clock, which nodes started together may share. */
  private static long freshSeed() {
    return new SecureRandom().nextLong();
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  /** With peers, a damaged folder is repaired. With none, going on would hide the loss. */
  private Recovery recover() {
    Address own = settings.advertise().orElse(settings.listen());
    Recovery found =
        UnreadableFiles.recover(disk, own.toString(), this::askOthers, REREAD_PAUSE, log);
    requireNoEarlierRelease(found, own);
    OldFolder.judge(found, disk::wasClaimedBy);
    boolean hasSeeds = !settings.join().stream().allMatch(own::equals);
    Optional<String> loss = SavedMap.noteFinalLoss(found, hasSeeds);
    if (loss.isPresent() && !settings.acceptLoss()) {
      throw new StoppedException(
          settings.data()
              + " has lost data, and there is no other node to repair it from: "
              + loss.get()
              + "; put back a good copy of the folder, or run 'blackboard node' with"
              + " --accept-data-loss to go on with what is left");
    }
    // Any other folder is found out by its groups, and only if this one has counted in its place.
    if (SavedMap.showsLoneNode(found, hasSeeds)) {
      found.identity().ifPresent(disk::voidOthers);
    }
    return found;
  }

  private void requireNoEarlierRelease(Recovery folder, Address own) {
    List<String> seeds = settings.join().stream().map(Address::toString).toList();
    List<String> peers =
        EarlyStart.whomToAsk(folder, seeds).stream()
            .filter(it -> !it.equals(own.toString()))
            .toList();
    if (peers.isEmpty()) {
      return;
    }
    long cluster = folder.identity().map(Identity::cluster).orElse(Envelope.ANY_CLUSTER);
    Optional<String> objection =
        EarlyStart.objection(
            OtherNodes.levels(cluster, peers, settings.credentials(), EarlyStart::clears));
    if (objection.isPresent()) {
      throw new StoppedException(
          objection.get() + ". Nothing was changed, so this node can start on its old release");
    }
  }

  private Optional<Health> askOthers(long cluster, List<String> known) {
    Stream<String> seeds = settings.join().stream().map(Address::toString);
    return OtherNodes.ask(
        cluster, Stream.concat(seeds, known.stream()).distinct().toList(), settings.credentials());
  }

  private Listener bind() {
    try {
      return network.bind(settings.listen());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private NodeConfig config(Address advertised, long heapBytes) {
    return new NodeConfig(
        settings.id(),
        settings.create(),
        settings.acceptLoss(),
        settings.firstLevel(),
        settings.join().stream().map(Address::toString).toList(),
        advertised.toString(),
        settings.http(),
        settings.host().isEmpty() ? advertised.host() : settings.host(),
        settings.zone(),
        settings.cores(),
        Math.clamp(heapBytes / 256, 256 << 10, 32 << 20),
        Math.min(heapBytes / 8, MOST_OLD_VERSION_BYTES),
        Limits.forHeap(heapBytes),
        settings.tuning());
  }

  private void reportRecovery(Storage opened) {
    if (!disk.hasWitness()) {
      log.accept("there is no /dev/shm for the witness, so every restart will count as a restore");
    }
    if (opened.identity().isPresent()) {
      String found = opened.groups().size() + " replicas, " + (opened.sizeBytes() >> 20) + " MiB";
      String verdict =
          opened.doubt().map(why -> "unsure until they catch up: " + why).orElse("all intact");
      log.accept("read " + settings.data() + ": " + found + ", " + verdict);
    }
  }

  private NodeEvents events(Address listening) {
    return new NodeEvents() {
      @Override
      public void serving(int id) {
        Optional.ofNullable(storage).flatMap(Storage::identity).ifPresent(disk::claim);
        log.accept("node " + id + " is serving on " + listening);
        serving.complete(listening);
      }

      @Override
      public void left() {
        log.accept("this node has left the cluster");
        ended.complete(null);
      }

      @Override
      public void failed(String message) {
        fail(new StoppedException(message));
      }

      @Override
      public void grants(Grants grants) {
        grantsListener.accept(grants);
      }

      @Override
      public List<String> certificateWarnings() {
        return settings.credentials().map(it -> it.warnings(Instant.now())).orElse(List.of());
      }

      @Override
      public Optional<String> ownersDigest() {
        return settings.credentials().flatMap(Credentials::ownersDigest);
      }

      @Override
      public void returnedLate(int tuples) {
        lateReturns.add(tuples);
      }

      @Override
      public void log(String message) {
        log.accept(message);
      }

      @Override
      public void syncLog(Runnable then) {
        afterLogSync.execute(() -> network.execute(then));
      }
    };
  }

  private void watch() {
    // Keeps the verdict fresh for the first write after a quiet spell.
    var _ = heap.full();
    workers.relieve();
    reportStuckThreads();
    network.schedule(CHECK_MILLIS, this::watch);
  }

  private void reportStuckThreads() {
    List<Thread> now = Budget.stuckThreads();
    for (Thread thread : now) {
      if (!stuck.contains(thread)) {
        log.accept(
            Stream.of(thread.getStackTrace())
                .map(frame -> "\n\tat " + frame)
                .collect(
                    Collectors.joining(
                        "",
                        "a program's code has passed a limit, but is in a call of the JDK that"
                            + " cannot be stopped; it keeps a core busy until that returns",
                        "")));
      }
    }
    stuck = now;
  }

  private void closeOnLoop() {
    if (node != null) {
      node.close();
    }
    if (listener != null) {
      listener.close();
    }
  }

  private void fail(Throwable failure) {
    // First, since what follows needs memory.
    Fatal.endSoon(failure);
    // Whoever hears of the end may ask at once whether it had served.
    serving.completeExceptionally(failure);
    ended.completeExceptionally(failure);
  }
}
