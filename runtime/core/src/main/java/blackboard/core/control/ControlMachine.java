package blackboard.core.control;

import blackboard.core.control.ControlState.Adopted;
import blackboard.core.control.ControlState.Changed;
import blackboard.core.control.ControlState.Entry;
import blackboard.core.control.ControlState.Forgotten;
import blackboard.core.control.ControlState.Founded;
import blackboard.core.control.ControlState.Jar;
import blackboard.core.control.ControlState.Receipt;
import blackboard.core.limits.Eras;
import blackboard.core.limits.Tuning;
import blackboard.core.log.Shelf;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Image;
import blackboard.core.machine.Leadership;
import blackboard.core.machine.Machine;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of the control group: members, spaces, programs and placement. It is on no task's
 * path and runs no user code. Followers only apply edits; {@link ControlLeader} decides them.
 */
public final class ControlMachine implements Machine {
  private static final Codec<Entry> ENTRIES = Codec.of(Entry.class);

  /** The jars on a node's disk, for any thread. */
  public interface NodesJars {
    void read(String program, Consumer<Optional<byte[]>> then);
  }

  private final Tuning tuning;
  private final LongSupplier nanos;
  private final Supplier<ClusterMap> nodesMap;
  private final Shelf shelf;
  private final LostJars lostJars;
  private final Consumer<String> log;

  /** A start applies the log again, and the changes up to this map are no news. */
  private final long firstMapVersion;

  /** The committed state, which there is from the group's first entry on. */
  private @Nullable ControlState state;

  private @Nullable ControlLeader leader;

  /**
   * Makes a replica with no state.
   *
   * @param nodesMap the newest map that its node has, for any thread. On the node that creates the
   *     cluster that is the first.
   */
  public ControlMachine(
      Tuning tuning,
      LongSupplier nanos,
      Supplier<ClusterMap> nodesMap,
      NodesJars nodesJars,
      Shelf shelf,
      Consumer<String> log) {
    this.log = log;
    firstMapVersion = nodesMap.get().version();
    lostJars = new LostJars(nodesJars);
    this.shelf = shelf;
    this.tuning = tuning;
    this.nanos = nanos;
    this.nodesMap = nodesMap;
  }

  @Override
  public void apply(byte[] entry) {
    advanceTo(
        switch (ENTRIES.decode(entry)) {
          case Founded(StoredMap map) -> ControlState.founded(map.with(StoredMap.Additions.NONE));
          case Changed change -> {
            audit(change);
            yield Objects.requireNonNull(state).apply(change);
          }
          case Adopted(ClusterMap map) -> stateOrFirst(map).adopting(map);
          case Forgotten old -> Objects.requireNonNull(state, "the first entry").apply(old);
        });
  }

  private void audit(Changed committed) {
    ClusterMap before = Objects.requireNonNull(state, "the first entry").map();
    if (before.version() >= firstMapVersion) Audit.made(committed, before).forEach(log);
  }

  private void advanceTo(ControlState next) {
    if (state != null) {
      Set<KeptJar> kept = Set.copyOf(next.jars());
      state.jars().stream().filter(jar -> !kept.contains(jar)).forEach(KeptJar::discard);
    }
    next.jars().forEach(jar -> jar.moveTo(shelf));
    state = next;
  }

  @Override
  public void lead(Leadership leadership) {
    ClusterMap known = nodesMap.get();
    boolean isBehind = state == null || state.map().version() < known.version();
    if (state != null && !isBehind) {
      known = state.map();
    }
    // Entries may be lost even though no node that is left has seen them.
    boolean isNewEra = known.version() > 0 && Eras.of(leadership.term()) > Eras.of(known.term());
    if (isNewEra || (isBehind && known.version() > 1)) {
      leader = ControlLeader.adopt(stateOrFirst(known), known, leadership, tuning, nanos);
    } else if (state != null) {
      leader = ControlLeader.resume(state, leadership, tuning, nanos);
    } else if (known.version() == 1) {
      leader = ControlLeader.found(known, leadership, tuning, nanos);
    } else {
      throw new IllegalStateException("the control group leads without a map");
    }
  }

  private ControlState stateOrFirst(ClusterMap map) {
    return state != null ? state : ControlState.founded(map);
  }

  @Override
  public void committed() {
    advanceTo(Objects.requireNonNull(leader).committed(this::audit));
  }

  @Override
  public void follow() {
    leader = null;
  }

  @Override
  public void call(Caller caller, byte[] body) {
    Objects.requireNonNull(leader).call(caller, body);
  }

  @Override
  public void receive(Group from, byte[] body) {
    // Partitions have nothing to say to the control group.
  }

  @Override
  public long step() {
    return leader == null ? Long.MAX_VALUE : leader.step(lostJars);
  }

  @Override
  public void read(Caller caller, byte[] body) {
    var refusal =
        new ControlReply.Refused(
            ControlReply.Why.INVALID, "only the control group's leader answers");
    caller.answer(Codec.of(ControlReply.class).encode(refusal));
  }

  /** One piece for everything but the jars, then one for each jar. */
  @Override
  public Image image() {
    ControlState frozen = state;
    if (frozen == null) {
      return new Pieces(new byte[0], List.of());
    }
    var out = new Output();
    var head = new Head(StoredMap.of(frozen.map()), frozen.history(), List.of(), frozen.receipts());
    Codec.of(Head.class).write(head, out);
    Codec.of(StoredMap.Additions.class).write(StoredMap.Additions.of(frozen.map()), out);
    return new Pieces(out.toArray(), frozen.jars());
  }

  /** An image's first piece, up to the additions to the map. It lists no jars. */
  record Head(StoredMap map, List<SpaceSpec> history, List<Jar> jars, List<Receipt> receipts) {}

  private record Pieces(byte[] first, List<KeptJar> jars) implements Image {
    @Override
    public Iterator<byte[]> pieces() {
      // It reads one jar at a time. One that is gone has been dropped by a later entry.
      return IntStream.range(first.length == 0 ? 0 : -1, jars.size())
          .mapToObj(
              i -> i < 0 ? Optional.of(first) : jars.get(i).read().map(Codec.of(Jar.class)::encode))
          .filter(Optional::isPresent)
          .map(Optional::get)
          .iterator();
    }

    @Override
    public long sizeBytes() {
      return first.length + jars.stream().mapToLong(jar -> jar.sizeBytes).sum();
    }
  }

  @Override
  public Restore restore() {
    // An image of the old state may still be read, so its jars stay until the new one is whole.
    var old = new TreeMap<String, KeptJar>();
    Optional.ofNullable(state).ifPresent(it -> it.jars().forEach(jar -> old.put(jar.program, jar)));
    return new Restore() {
      private final List<KeptJar> jars = new ArrayList<>();
      private @Nullable ControlState rest;

      @Override
      public void add(byte[] piece) {
        if (rest == null) {
          var in = new Input(piece);
          Head head = Codec.of(Head.class).read(in);
          ClusterMap map = head.map().withRest(in);
          rest = new ControlState(map, head.history(), List.of(), head.receipts());
        } else {
          Jar jar = Codec.of(Jar.class).decode(piece);
          jars.add(
              Objects.requireNonNullElseGet(old.remove(jar.program()), () -> new KeptJar(jar)));
          jars.getLast().moveTo(shelf);
        }
      }

      @Override
      public void finish() {
        old.values().forEach(KeptJar::discard);
        state =
            rest == null
                ? null
                : new ControlState(rest.map(), rest.history(), jars, rest.receipts());
      }
    };
  }
}
