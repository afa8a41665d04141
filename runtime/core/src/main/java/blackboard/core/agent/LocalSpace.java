package blackboard.core.agent;

import blackboard.core.partition.Partition;
import blackboard.core.room.OldStateBudget;
import blackboard.core.room.PracticeTurn;
import blackboard.core.room.Quota;
import blackboard.core.room.SpaceDelays;
import blackboard.core.room.Surroundings;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.FormatLevel;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.control.Placement;
import blackboard.wire.space.SpaceSpec;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * A space that has replicas on this node. It keeps their program loaded at the newest revision, and
 * at the one that they run.
 */
final class LocalSpace implements Surroundings {
  /** A load can fail for want of time or memory that is there later. Each try doubles the wait. */
  private static final long RETRY_NANOS = 15_000_000_000L;

  /** After so many, the wait stays as it is, and only a space that has no program tries on. */
  private static final int MOST_RETRIES = 4;

  private final NodeConfig config;
  private final NodeParts parts;
  private final Jars jars;
  private final LeftOutBags leftOut;
  private final OldStateBudget oldStates;
  private final PracticeTurn practiceTurn;
  private final Supplier<FormatLevel> level;
  private final IntSupplier slowdown;
  private final AgreedClock clock;
  private final Runnable wake;
  private final Quota quota;
  private final SpaceDelays delays;

  /** What a test skipped before this space was made has not passed for its instants. */
  private final long skippedBeforeNanos;

  private volatile Optional<Loaded> loaded = Optional.empty();
  private volatile List<Placement> placements = List.of();
  private volatile boolean waitsForInstants;
  private SpaceSpec wanted;
  private boolean loading;
  private int retries;

  /** Since when it has waited for the newest revision's jar, while it does. */
  private OptionalLong jarAskedNanos = OptionalLong.empty();

  private long retryNanos;

  /** The jar of each revision that was tried, until all partitions here are past it. */
  private final TreeMap<Integer, String> programs = new TreeMap<>();

  /** The revisions that partitions have asked for, and that have yet to be tried. */
  private final ConcurrentSkipListMap<Integer, SpaceSpec> asked = new ConcurrentSkipListMap<>();

  /** Why each revision that has failed did so. */
  private final Map<Integer, String> failures = new ConcurrentHashMap<>();

  /**
   * Makes a space with no program loaded.
   *
   * @param wake steps the space's partitions
   */
  LocalSpace(
      SpaceSpec spec,
      NodeConfig config,
      NodeParts parts,
      Jars jars,
      LeftOutBags leftOut,
      OldStateBudget oldStates,
      PracticeTurn practiceTurn,
      Supplier<FormatLevel> level,
      IntSupplier slowdown,
      AgreedClock clock,
      Runnable wake) {
    wanted = spec;
    this.config = config;
    this.parts = parts;
    this.jars = jars;
    this.leftOut = leftOut;
    this.oldStates = oldStates;
    this.practiceTurn = practiceTurn;
    this.level = level;
    this.slowdown = slowdown;
    this.clock = clock;
    this.wake = wake;
    quota = new Quota(parts.memory());
    delays = new SpaceDelays(parts.timeline());
    skippedBeforeNanos = parts.skippedNanos().getAsLong();
  }

  void want(ClusterMap.Space space) {
    placements = space.partitions();
    SpaceSpec spec = space.spec();
    if (spec.revision() != wanted.revision()) {
      retries = 0;
    }
    if (!spec.program().equals(wanted.program())) {
      jarAskedNanos = OptionalLong.empty();
    }
    wanted = spec;
    if (!spec.isRestoring()) {
      quota.leaveRoomFor(List.of());
    }
    loadNext();
  }

  boolean isRestoring() {
    return wanted.isRestoring();
  }

  @Override
  public boolean load(SpaceSpec running) {
    if (failures.containsKey(running.revision())) {
      return false;
    }
    if (asked.put(running.revision(), running) == null) {
      parts.network().execute(this::loadNext);
    }
    return true;
  }

  @Override
  public void returnedLate(int tuples) {
    parts.network().execute(() -> parts.events().returnedLate(tuples));
  }

  private void loadNext() {
    if (!loading && !isReady() && !failures.containsKey(wanted.revision())) {
      start(wanted);
    }
    while (!loading && !asked.isEmpty()) {
      SpaceSpec spec = asked.pollLastEntry().getValue();
      if (loaded.flatMap(it -> it.schemaOf(spec.revision())).isEmpty()
          && !failures.containsKey(spec.revision())) {
        start(spec);
      }
    }
  }

  private void start(SpaceSpec spec) {
    programs.put(spec.revision(), spec.program());
    Optional<Code> same =
        loaded.stream()
            .flatMap(it -> it.recent().values().stream())
            .filter(it -> it.spec().program().equals(spec.program()))
            .filter(it -> Arrays.equals(it.spec().layout(), spec.layout()))
            .max(Comparator.comparingInt(it -> it.spec().revision()));
    if (same.isPresent()) {
      publish(spec, same.get().schema());
      return;
    }
    loading = true;
    if (spec.revision() == wanted.revision()) {
      jarAskedNanos = OptionalLong.of(parts.network().nanos());
      jars.get(
          spec.program(),
          jar -> {
            jarAskedNanos = OptionalLong.empty();
            jar.ifPresentOrElse(it -> define(spec, it), () -> skip(spec));
          });
    } else {
      jars.find(
          spec.program(),
          jar ->
              jar.ifPresentOrElse(
                  it -> define(spec, it), () -> fail(spec, "no node that answers has its jar")));
    }
  }

  /** The program has been replaced meanwhile. The map that says so may have come already. */
  private void skip(SpaceSpec spec) {
    loading = false;
    if (wanted.revision() > spec.revision()) {
      loadNext();
    }
  }

  private void define(SpaceSpec spec, byte[] jar) {
    define(
        parts,
        jar,
        spec.layout(),
        schema -> {
          loading = false;
          publish(spec, schema);
          loadNext();
        },
        why -> fail(spec, why));
  }

  /** Works off the loop thread, because declaring a program runs its author's code. */
  static void define(
      NodeParts parts, byte[] jar, byte[] layout, Consumer<Schema> then, Consumer<String> failed) {
    parts
        .background()
        .execute(() -> {
          try {
            Schema schema = parts.loader().apply(jar, Layout.decode(layout));
            parts.network().execute(() -> then.accept(schema));
          } catch (RuntimeException | LinkageError error) {
            parts.network().execute(() -> failed.accept(String.valueOf(error.getMessage())));
          }
        });
  }

  private void publish(SpaceSpec spec, Schema schema) {
    if (schema.readsWallClock()) {
      waitsForInstants = true;
    }
    loaded =
        Optional.of(
            loaded.map(last -> last.with(spec, schema)).orElseGet(() -> new Loaded(spec, schema)));
    failures.remove(spec.revision());
    wake.run();
  }

  private void fail(SpaceSpec spec, String why) {
    loading = false;
    String failure = "%s: %s".formatted(spec.loadFailure(), why);
    if (spec.revision() == wanted.revision()) {
      failure += "; deploy a corrected program or roll back";
    }
    retryNanos = parts.network().nanos() + (RETRY_NANOS << Math.min(retries, MOST_RETRIES));
    failures.put(spec.revision(), failure);
    parts.events().log(failure);
    wake.run();
    loadNext();
  }

  /** Tries again what has failed, once that is due. */
  void beat() {
    if (loading || failures.isEmpty() || parts.network().nanos() - retryNanos < 0) {
      return;
    }
    // The partitions ask again for an older revision if they still run it.
    boolean hadOlder = failures.keySet().removeIf(revision -> revision != wanted.revision());
    boolean triesNewest = !isReady() && (retries < MOST_RETRIES || loaded.isEmpty());
    if (hadOlder || triesNewest) {
      retries++;
      wake.run();
    }
    if (triesNewest) {
      start(wanted);
    }
  }

  boolean hasLoaded(String program) {
    return loaded.stream()
        .flatMap(it -> it.recent().values().stream())
        .anyMatch(it -> it.spec().program().equals(program));
  }

  /** The programs that its partitions may need, given the oldest revision among them. */
  Set<String> programsSince(int revision) {
    programs.headMap(revision).clear();
    return Set.copyOf(programs.values());
  }

  int revision() {
    return wanted.revision();
  }

  String name() {
    return wanted.name();
  }

  Readings.Space readings(List<Partition> replicas) {
    long heldBytes = quota.heldBytes();
    return new Readings.Space(
        name(), heldBytes, Math.max(0, heldBytes + quota.freeBytes()), delays, replicas);
  }

  boolean isReady() {
    return loaded.filter(program -> program.spec().revision() >= wanted.revision()).isPresent();
  }

  /** Whether the newest program has failed to load, and that of this revision is not here. */
  boolean cannotRun(int revision) {
    return problem().isPresent() && loaded.flatMap(it -> it.schemaOf(revision)).isEmpty();
  }

  Optional<NodeStatus.Unloaded> unloaded() {
    return problem().map(_ -> new NodeStatus.Unloaded(wanted.id(), wanted.revision()));
  }

  Optional<String> problem() {
    long now = parts.network().nanos();
    if ((now - jarAskedNanos.orElse(now)) / 1_000_000 > config.tuning().callMillis()) {
      return Optional.of(
          wanted.loadFailure() + ": no node has given its jar; if that is lost, deploy it again");
    }
    return Optional.ofNullable(failures.get(wanted.revision()));
  }

  @Override
  public long nanos() {
    return parts.network().nanos() + parts.skippedNanos().getAsLong();
  }

  @Override
  public long threadNanos() {
    return parts.network().threadNanos();
  }

  @Override
  public long epochMillis() {
    // Until its program is loaded, any space may have such rules.
    long now =
        loaded.isEmpty() || waitsForInstants ? clock.epochMillis() : parts.network().epochMillis();
    return now + (parts.skippedNanos().getAsLong() - skippedBeforeNanos) / 1_000_000;
  }

  @Override
  public long expiryMillis() {
    return clock.expiryMillis()
        + (parts.skippedNanos().getAsLong() - skippedBeforeNanos) / 1_000_000;
  }

  /** Its partitions, if they need the {@link AgreedClock}. */
  List<Placement> waitingForInstants() {
    return waitsForInstants ? placements : List.of();
  }

  @Override
  public Optional<Loaded> program() {
    return loaded;
  }

  @Override
  public Verdict verdictOnDiscard(int revision, int type) {
    return leftOut.verdict(revision, type);
  }

  @Override
  public Optional<String> full() {
    return parts.full();
  }

  @Override
  public boolean diskIsShort() {
    return parts.storage().isShort();
  }

  @Override
  public boolean liesApart(int partition, int other) {
    List<Placement> known = placements;
    return known.isEmpty()
        || !known.get(other).holders().containsAll(known.get(partition).holders());
  }

  @Override
  public int slowdown() {
    return slowdown.getAsInt();
  }

  @Override
  public FormatLevel level() {
    return level.get();
  }

  @Override
  public Quota quota() {
    return quota;
  }

  @Override
  public SpaceDelays delays() {
    return delays;
  }

  @Override
  public PracticeTurn practiceTurn() {
    return practiceTurn;
  }

  @Override
  public long queueBytes() {
    return config.queueBytes();
  }

  @Override
  public OldStateBudget oldStates() {
    return oldStates;
  }
}
