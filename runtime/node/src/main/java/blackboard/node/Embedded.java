package blackboard.node;

import blackboard.api.Program;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Parked;
import blackboard.client.Space;
import blackboard.core.limits.Tuning;
import blackboard.net.Address;
import blackboard.node.process.FolderDisk;
import blackboard.node.process.RunningNode;
import blackboard.program.Layout;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.wire.FormatLevel;
import blackboard.wire.control.ControlRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of one real node inside this process, for testing a program. It checks and runs rules
 * exactly as any cluster does.
 *
 * {@snippet :
 * @AutoClose static final Embedded embedded = Embedded.start();
 *
 * @Test
 * void pays() {
 *   Space bank = embedded.deploy(new Bank());
 *   bank.write(new Account(1, 10), new Account(2, 0), new Transfer(7, 1, 2, 4));
 *   bank.await(Duration.ofSeconds(10));
 *   assertEquals(List.of(new Receipt(7, true)), bank.readAll(Match.of(Receipt.class)));
 * }
 * }
 */
public final class Embedded implements AutoCloseable {
  /** More than one, so that a test meets tuples that cross partitions. */
  private static final int PARTITIONS = 4;

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  static final Duration LONGEST_ADVANCE = Duration.ofDays(3650);
  private static final Duration LONGEST_BREAKPOINT = Duration.ofDays(1);
  private static final int MAX_CORES = 4;
  private static final long MAX_HEAP_BYTES = 512L << 20;
  private static final System.Logger LOG = System.getLogger(Embedded.class.getName());

  private final Path data;
  private final boolean temporary;
  private final RunningNode node;
  private final String address;
  private final Blackboard client;
  private final AtomicInteger spaces = new AtomicInteger();

  /** The programs that run as the test's own classes, by their jars. */
  private final Map<ByteBuffer, Function<@Nullable Layout, Schema>> ownPrograms =
      new ConcurrentHashMap<>();

  private final boolean runsOwnClasses;
  private final List<Embedded> replays = new CopyOnWriteArrayList<>();

  private Embedded(Path data, boolean temporary, FormatLevel firstLevel, boolean runsOwnClasses)
      throws IOException {
    this.runsOwnClasses = runsOwnClasses;
    this.data = data;
    this.temporary = temporary;
    this.node =
        RunningNode.start(
            settings(data, firstLevel),
            this::load,
            message -> LOG.log(System.Logger.Level.DEBUG, message));
    try {
      this.address = node.serving().join().toString();
      this.client = Blackboard.connect(address, Optional.empty());
    } catch (RuntimeException e) {
      stopNode();
      throw e;
    }
    var _ = node.ended().whenComplete((_, failure) -> report(failure));
  }

  /** Starts on a temporary folder, which {@link #close} deletes. */
  public static Embedded start() {
    return startTemporary(false);
  }

  /**
   * Starts a node that runs the test's own classes, so that a coverage tool sees the rules' lines.
   * Any other node runs a rewritten copy of them.
   *
   * <p>A deploy checks a program as usual, but its code is then plain Java: nothing stops a rule
   * that loops, and its locale and the order of its hash tables are this JVM's.
   */
  public static Embedded startWithOwnClasses() {
    return startTemporary(true);
  }

  private static Embedded startTemporary(boolean runsOwnClasses) {
    try {
      return new Embedded(
          Files.createTempDirectory("blackboard-"), true, FormatLevel.NEWEST, runsOwnClasses);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts on a folder that is kept, and carries on from whatever an earlier one left there. */
  public static Embedded start(Path data) {
    return start(data, FormatLevel.NEWEST.number());
  }

  /**
   * The same, but an empty folder starts at this format level. At 6 it behaves as a cluster does
   * whose upgrade from 0.7.0 is not finalized.
   */
  public static Embedded start(Path data, int level) {
    try {
      return new Embedded(data, false, FormatLevel.writable(level), false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a program in a new, empty space, so that tests can share one of these. */
  public Space deploy(Program program) {
    String name;
    do {
      name = "test-" + spaces.incrementAndGet();
    } while (client.find(name).isPresent());
    return deploy(name, program, Deployment.withPartitions(PARTITIONS));
  }

  /**
   * Creates or upgrades the space of this name.
   *
   * @throws IllegalArgumentException if the program differs from what its constructor without
   *     arguments makes, since that is what any node runs
   */
  public Space deploy(String name, Program program, Deployment options) {
    Optional<String> field = ProgramState.difference(program);
    if (field.isPresent()) {
      throw new IllegalArgumentException(
          ("a node runs new %s(), and the given instance differs from that in '%s'; deploy a"
                  + " subclass whose constructor sets it, or keep the setting in a table")
              .formatted(program.getClass().getSimpleName(), field.get()));
    }
    if (runsOwnClasses) runAs(program, layout -> Schema.of(program, layout));
    client.deploy(name, program.getClass(), options);
    return client.space(name, program);
  }

  /**
   * Runs a parked task again in this process, where a debugger can stop in its rule. The trigger,
   * and whatever now lies at the keys that the rule names, are copied to a new space in which no
   * other rule fires. The task's own space is only read.
   *
   * {@snippet :
   * Space live = Blackboard.connect("10.0.0.1:7100").space("bank");
   * Space copy = embedded.replay(live, live.parked(1).tasks().getFirst(), new Bank());
   * assertEquals(0, copy.parked(1).total());
   * }
   *
   * @param source the space in which the task is parked, on any cluster
   * @param program the program that failed, or a mended one with the same records
   * @return the copy, which holds the task's effects, or the task if it has been parked again. It
   *     closes with this.
   * @throws IllegalArgumentException if the program lacks the task's rule
   */
  public Space replay(Space source, Parked.Task task, Program program) {
    var copy = new TaskCopy(source, task, program);
    byte[] jar = ProgramJar.of(program.getClass());
    // A node runs a jar alike in all its spaces, so the lone rule needs a node of its own.
    Embedded lone = start();
    replays.add(lone);
    lone.runAs(
        program,
        layout ->
            (runsOwnClasses ? Schema.of(program, layout) : Programs.load(jar, layout))
                .withOnlyTask(task.rule(), copy.encodedTrigger()));
    Space space = lone.deploy("replay", program, Deployment.withPartitions(1));
    Space patient = space.within(LONGEST_BREAKPOINT);
    patient.write(copy.atOtherKeys());
    patient.write(copy.atOwnKey());
    finish(patient);
    lone.node.skip(copy.timer());
    finish(patient);
    return space;
  }

  private static void finish(Space space) {
    while (settle(List.of(space)).isEmpty()) {
      LOG.log(System.Logger.Level.DEBUG, "the replayed task is still running");
    }
  }

  private void runAs(Program program, Function<@Nullable Layout, Schema> definition) {
    ownPrograms.put(ByteBuffer.wrap(ProgramJar.of(program.getClass())), definition);
  }

  private Schema load(byte[] jar, @Nullable Layout layout) {
    var own = ownPrograms.get(ByteBuffer.wrap(jar));
    return own == null ? Programs.load(jar, layout) : own.apply(layout);
  }

  /**
   * Lets time pass in every space as fast as its work allows: timers fire, and leases run out, in
   * the order of their times. The clock steps from each to the next and waits for what that sets
   * off, so a timer that one of them sets fires too, a few milliseconds late as in real time. Work
   * that is under way is finished first. A space that is deployed later starts at the real time.
   *
   * <p>A space that does not finish within 10 s is waited for only once more, at the end.
   *
   * @throws IllegalArgumentException unless the time is from 0 to 3,650 days
   */
  public void advance(Duration time) {
    if (time.isNegative() || time.compareTo(LONGEST_ADVANCE) > 0) {
      throw new IllegalArgumentException("the clock advances by 0 to 3650 days, not by " + time);
    }
    List<Space> all = client.spaces().stream().map(it -> client.space(it.name())).toList();
    List<Space> finishing = settle(all);
    long startNanos = System.nanoTime();
    Duration unskipped = time;
    while (true) {
      Optional<Duration> next = untilNextTimerAtRest(finishing);
      Duration left = unskipped.minusNanos(System.nanoTime() - startNanos);
      if (!left.isPositive() || next.isEmpty() || next.get().compareTo(left) >= 0) {
        node.skip(left.isPositive() ? left : Duration.ZERO);
        var _ = settle(all);
        return;
      }
      if (next.get().isPositive()) {
        node.skip(next.get());
        unskipped = unskipped.minus(next.get());
      }
      finishing = settle(finishing);
    }
  }

  /** Waits for the work that is due, and gives the spaces that have finished it. */
  private static List<Space> settle(List<Space> spaces) {
    return spaces.stream()
        .filter(space -> {
          // Only this call reaches every partition, and so has it look at its clock.
          var _ = space.stats();
          return space.await(PATIENCE).finished();
        })
        .toList();
  }

  /**
   * Real time passes too, so a timer may have just fired by itself, and one reading would miss the
   * timer that its task has yet to set. A second, after that task has ended, does not.
   */
  private Optional<Duration> untilNextTimerAtRest(List<Space> spaces) {
    long startNanos = System.nanoTime();
    Optional<Duration> before = untilNextTimer(spaces);
    Optional<Duration> after = untilNextTimer(settle(spaces));
    long passedNanos = System.nanoTime() - startNanos;
    return Stream.concat(before.map(it -> it.minusNanos(passedNanos)).stream(), after.stream())
        .min(Comparator.naturalOrder());
  }

  private Optional<Duration> untilNextTimer(List<Space> spaces) {
    return spaces.stream()
        .flatMap(space -> {
          // A partition answers only after the step that set its last timer has ended.
          var _ = space.stats();
          return node.untilNextTimer(space.spec().id()).stream();
        })
        .min(Comparator.naturalOrder());
  }

  /** Does what {@code cluster finalize} does. */
  public void finalizeUpgrade() {
    var raise =
        new ControlRequest.RaiseLevel(
            ThreadLocalRandom.current().nextLong(), FormatLevel.NEWEST, node.map().orElseThrow());
    var _ = client.client().control(raise).join();
    var _ = client.client().currentMap().join();
    while (!node.map().orElseThrow().level().equals(FormatLevel.NEWEST) && !node.ended().isDone()) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** A client, which closes with this. */
  public Blackboard client() {
    return client;
  }

  /** Where other clients can connect, as {@code host:port}. */
  public String address() {
    return address;
  }

  /** Stops the node. Throws if it had failed, so that no test passes over that. */
  @Override
  public void close() {
    client.close();
    try {
      stopNode();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    replays.forEach(Embedded::close);
    node.ended().join();
  }

  private void stopNode() throws IOException {
    node.close();
    if (temporary) {
      FolderDisk.erase(data);
    }
  }

  private static void report(@Nullable Throwable failure) {
    if (failure != null) {
      LOG.log(System.Logger.Level.ERROR, "the embedded node has failed", failure);
    }
  }

  private static RunningNode.Settings settings(Path data, FormatLevel firstLevel) {
    return new RunningNode.Settings(
        data,
        0,
        true,
        firstLevel,
        List.of(),
        new Address("127.0.0.1", 0),
        Optional.empty(),
        "",
        "",
        "",
        Math.min(MAX_CORES, Runtime.getRuntime().availableProcessors()),
        Math.min(MAX_HEAP_BYTES, Runtime.getRuntime().maxMemory()),
        false,
        Tuning.DEFAULT,
        Optional.empty());
  }
}
