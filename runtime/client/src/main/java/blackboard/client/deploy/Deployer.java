package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Internal;
import blackboard.client.backup.Export;
import blackboard.client.context.ClientContext;
import blackboard.client.context.KeepAlive;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.RevisionWait;
import blackboard.program.Layout;
import blackboard.program.Mixing;
import blackboard.program.ProgramChange;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.Digests;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.Content;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a space another program, unless that would look for a stored tuple at another key or row,
 * or would hide one, could misplace its newer fields, or has a {@link Surprise} for it, against the
 * caller's {@link Terms}.
 *
 * <p>Where it could, the new functions are tried on a snapshot while the space works. Then the
 * space is <em>held</em>: in a revision of its own, it starts no task and takes no write. What has
 * changed since the snapshot is tried too. Each partition confirms that the hold has not lapsed,
 * and the control group accepts the program only as the very next revision. So no tuple can slip in
 * unjudged, even if this client stalls. If another revision comes between, as by a pause, all this
 * begins again.
 */
@Internal
public final class Deployer {
  /**
   * What the caller asks for.
   *
   * @param token one under which the control group remembers the change
   * @param mayHideTuples whether the program may leave out a type that has tuples
   * @param keepsFields whether each place keeps its newer fields where the program can {@linkplain
   *     Mixing mix} records
   * @param mayExpireRows whether a new expiry or deadline may have its {@link Surprise}s
   * @param isGivenUp once it says so, the program stays as it is, and only a hold is still ended
   */
  public record Terms(
      OptionalLong token,
      boolean mayHideTuples,
      boolean keepsFields,
      boolean mayExpireRows,
      BooleanSupplier isGivenUp) {
    /** Whoever deploys a program has chosen its types. */
    public static Terms ofDeploy(boolean keepsFields, boolean mayExpireRows) {
      return new Terms(OptionalLong.empty(), true, keepsFields, mayExpireRows);
    }

    public Terms(
        OptionalLong token, boolean mayHideTuples, boolean keepsFields, boolean mayExpireRows) {
      this(token, mayHideTuples, keepsFields, mayExpireRows, () -> false);
    }

    public Terms until(BooleanSupplier hasGivenUp) {
      return new Terms(token, mayHideTuples, keepsFields, mayExpireRows, hasGivenUp);
    }
  }

  /** A version to judge, if there is one, and whether it has all that was confirmed before. */
  private record Recent(long version, boolean isFresh) {}

  private static final long NO_VERSION = ExpiryCheck.NO_VERSION;

  private static final long FRESH_RUN_MILLIS = 3000;

  /** A partition serves nobody while it regroups its bags. */
  private static final long MAX_REGROUPED_BYTES = 32 << 20;

  private static final int MOST_ATTEMPTS = 5;

  /** Well within the time after which a partition lets a hold lapse. */
  private static final long KEEP_MILLIS = 3000;

  private static final int TUPLE_OVERHEAD_BYTES = 24;

  private final ClientContext client;
  private final SpaceSpec old;
  private final byte[] jar;
  private final Schema next;
  private final Terms terms;
  private final @Nullable Schema present;
  private final ProgramChange change;
  private final List<Integer> doubted;

  /** The types in which data that the program lacks stops the deploy. */
  private final List<Integer> atRisk;

  private final Map<Integer, Long> regroupedBytes = new ConcurrentHashMap<>();
  private final MergeRoom mergeRoom = new MergeRoom();
  private final ExpiryCheck expiries;

  /** The newest revision that this attempt has seen or made. */
  private volatile int revision;

  private volatile boolean overtaken;

  /** Whether another deploy, from the program that runs, has taken the place of this one. */
  private volatile boolean hasGoneBack;

  private Deployer(
      ClientContext client,
      SpaceSpec old,
      byte[] jar,
      Schema next,
      @Nullable Schema present,
      Terms terms) {
    this.terms = terms;
    revision = old.revision();
    this.client = client;
    this.old = old;
    this.jar = jar;
    this.next = next;
    this.present = present;
    change = new ProgramChange(Layout.decode(old.layout()), present, next);
    expiries = new ExpiryCheck(client, terms.mayExpireRows ? List.of() : Surprise.of(change));
    List<Integer> mustBeEmpty = terms.mayHideTuples ? List.of() : change.hiddenTypes();
    atRisk = terms.keepsFields ? List.of() : Mixing.typesAtRisk(next);
    doubted =
        nameOf(jar).equals(old.program())
            ? List.of()
            : Stream.of(change.doubtedTypes(), mustBeEmpty, atRisk)
                .flatMap(List::stream)
                .distinct()
                .toList();
  }

  /**
   * Completes once the revision is saved; its partitions may take a moment more.
   *
   * @param next the jar's program, defined on the layout of {@code old}
   */
  public static CompletableFuture<SpaceSpec> to(
      ClientContext client, SpaceSpec old, byte[] jar, Schema next) {
    return to(client, old, jar, next, Terms.ofDeploy(false, false));
  }

  public static CompletableFuture<SpaceSpec> to(
      ClientContext client, SpaceSpec old, byte[] jar, Schema next, Terms terms) {
    return LostDeploy.restore(client, old, jar)
        .thenCompose(running ->
            definedOn(running, client, old, jar, next)
                .thenCompose(schema -> withLostLayouts(client, running, jar, schema, terms)));
  }

  private static CompletableFuture<SpaceSpec> withLostLayouts(
      ClientContext client, SpaceSpec old, byte[] jar, Schema next, Terms terms) {
    Layout known = Layout.decode(old.layout());
    if (known.including(next.layout()).equals(known)) return begin(client, old, jar, next, terms);
    return LostLayouts.restore(client, old)
        .thenCompose(whole ->
            definedOn(whole, client, old, jar, next)
                .thenCompose(schema -> begin(client, whole, jar, schema, terms)));
  }

  /** A program that does not fit is the caller's mistake, and no fault of this process. */
  private static CompletableFuture<Schema> definedOn(
      SpaceSpec whole, ClientContext client, SpaceSpec old, byte[] jar, Schema next) {
    if (whole.revision() == old.revision()) return completedFuture(next);
    return client
        .define(whole, jar)
        .exceptionally(failure -> {
          throw new Refused(
              Reason.INVALID,
              "tuples of a lost deploy may remain, and " + Futures.cause(failure).getMessage());
        });
  }

  private static CompletableFuture<SpaceSpec> begin(
      ClientContext client, SpaceSpec old, byte[] jar, Schema next, Terms terms) {
    // After an accepted loss, the caller may have the only copy of the present jar.
    return (nameOf(jar).equals(old.program()) ? client.define(old, jar) : client.download(old))
        .thenApply(present -> new Deployer(client, old, jar, next, present, terms))
        .exceptionallyCompose(failure ->
            Futures.isRefusal(failure, Reason.INVALID)
                ? completedFuture(new Deployer(client, old, jar, next, null, terms))
                : failedFuture(failure))
        .thenCompose(deployer ->
            deployer
                .dataVersion()
                .thenCompose(deployer::compareWithPresent)
                .thenCompose(_ -> deployer.attempt(MOST_ATTEMPTS)));
  }

  /** If the present program does not load, its partitions remember. */
  private CompletableFuture<Long> dataVersion() {
    if (present != null) return completedFuture((long) present.dataVersion());
    return client.onLoop(this::storedDataVersion);
  }

  private CompletableFuture<Long> storedDataVersion() {
    Partitions partitions = client.open(old).partitions;
    long millis = client.settings.timeoutMillis();
    return partitions
        .onAll(one ->
            partitions.ask(one, new Request.GetDataVersion(), Reply.Counted.class, 0, millis))
        .thenApply(all -> all.stream().mapToLong(Reply.Counted::count).max().orElseThrow());
  }

  private CompletableFuture<?> compareWithPresent(long dataVersion) {
    if (next.dataVersion() < dataVersion) {
      throw new Refused(
          Reason.INVALID,
          ("%s has data version %d, which a program of version %d would misread; deploy one that"
                  + " reads it, or restore an earlier backup")
              .formatted(old.name(), dataVersion, next.dataVersion()));
    }
    return FieldCheck.of(
            client, old, next, () -> completedFuture(Stream.ofNullable(present).toList()))
        .thenCompose(_ ->
            present == null
                ? completedFuture(true)
                : new ProgramRoom(client, old, present, next).check().thenApply(_ -> true));
  }

  private CompletableFuture<List<Long>> taskGrowths() {
    return new ProgramRoom(client, old, present == null ? next : present, next).growths();
  }

  private CompletableFuture<SpaceSpec> attempt(int attemptsLeft) {
    return run()
        .exceptionallyCompose(failure -> {
          if (hasGoneBack || !(Futures.cause(failure) instanceof Refused))
            return failedFuture(failure);
          return client
              .currentMap()
              .thenCompose(map -> {
                SpaceSpec now = map.space(old.id()).map(ClusterMap.Space::spec).orElse(null);
                if (now == null || (now.revision() == revision && !overtaken))
                  return failedFuture(failure);
                if (attemptsLeft == 1 || !hasSameProgram(now)) throw changed(old.name());
                return new Deployer(client, now, jar, next, present, terms)
                    .attempt(attemptsLeft - 1);
              });
        });
  }

  private boolean hasSameProgram(SpaceSpec other) {
    return other.program().equals(old.program()) && Arrays.equals(other.layout(), old.layout());
  }

  public static Refused changed(String space) {
    return new Refused(
        Reason.UNAVAILABLE, "someone else has changed " + space + " meanwhile; try again");
  }

  private List<Integer> doubted(boolean regrouped) {
    return doubted.stream().filter(type -> change.regroups(type) == regrouped).toList();
  }

  private CompletableFuture<SpaceSpec> run() {
    if (doubted.isEmpty() && !change.gainsTiers() && !expiries.needsHold()) {
      return nameOf(jar).equals(old.program())
          ? commit(old)
          : tryOnNodes()
              .thenCompose(_ -> judgeWithoutHold())
              .thenCompose(_ -> joinRuns())
              .thenCompose(_ -> commit(old));
    }
    // A hold is a revision of the present program, and so needs that to load.
    return NodeTrials.loadFailures(client, old)
        .thenCompose(failed ->
            failed.contains(true) ? replaceUnloadable(!failed.contains(false)) : judgeAll());
  }

  /** A space that has no snapshot to show must still be able to get a mended program. */
  private CompletableFuture<?> judgeWithoutHold() {
    if (!expiries.needsSnapshot()) return completedFuture(true);
    return client
        .onLoop(() -> {
          OpenSpace open = client.open(old);
          return recentVersion(open)
              .thenCompose(it ->
                  it.version == NO_VERSION
                      ? completedFuture(true)
                      : Export.pinning(
                          open,
                          it.version,
                          () -> expiries.onSnapshot(open, it.version, true).thenApply(_ -> true)));
        })
        .exceptionallyCompose(failure ->
            Futures.isRefusal(failure, Reason.INVALID)
                ? failedFuture(failure)
                : completedFuture(true));
  }

  /** If the space has never run the present program, it first goes back to the one that it runs. */
  private CompletableFuture<SpaceSpec> replaceUnloadable(boolean loadsNowhere) {
    return client
        .onLoop(() -> RevisionWait.forgo(client.open(old).partitions, old))
        .handle((running, _) -> Optional.ofNullable(running))
        .thenCompose(running -> {
          if (running.isPresent() && !running.get().program().equals(old.program())) {
            return goBackTo(running.get());
          }
          boolean standsStill =
              loadsNowhere && running.isEmpty() && doubted(true).isEmpty() && !change.gainsTiers();
          return standsStill ? judgeStopped() : judgeAll();
        });
  }

  /** No partition can be held, but none changes either until a node loads the program after all. */
  private CompletableFuture<SpaceSpec> judgeStopped() {
    return tryOnNodes()
        .thenCompose(_ ->
            client.onLoop(() ->
                Export.ofHeld(
                    client.open(old),
                    Request.ExportHeld.WITHOUT_PROGRAM,
                    NO_VERSION,
                    doubted,
                    this::judge)))
        .thenCompose(_ ->
            client.onLoop(() ->
                expiries.onHeld(client.open(old), Request.ExportHeld.WITHOUT_PROGRAM, NO_VERSION)))
        .thenCompose(_ -> NodeTrials.loadFailures(client, old))
        .thenCompose(failed -> failed.contains(false) ? judgeAll() : commit(old));
  }

  private CompletableFuture<SpaceSpec> goBackTo(SpaceSpec running) {
    if (nameOf(jar).equals(running.program())) return commit(old);
    return client
        .jar(running)
        .thenCompose(earlier ->
            client
                .define(old, earlier)
                .thenCompose(schema ->
                    new Deployer(
                            client,
                            old,
                            earlier,
                            schema,
                            present,
                            Terms.ofDeploy(false, false).until(terms.isGivenUp()))
                        .commit(old)))
        .thenCompose(back -> {
          hasGoneBack = true;
          return to(client, back, jar, next, terms)
              .exceptionallyCompose(failure ->
                  failedFuture(
                      Futures.cause(failure) instanceof Refused refused
                          ? new Unknown(
                              refused.reason(),
                              "%s has gone back to the program that it ran, and yours was refused: %s"
                                  .formatted(old.name(), refused.getMessage()))
                          : failure));
        });
  }

  static String nameOf(byte[] jar) {
    return HexFormat.of().formatHex(Digests.sha256().digest(jar));
  }

  private CompletableFuture<?> tryOnNodes() {
    return NodeTrials.tryOnNodes(client, old, jar, next.layout().encode());
  }

  private CompletableFuture<SpaceSpec> judgeAll() {
    // The hold ends only in the new program, so a node that could not load it would prolong that.
    return NodeTrials.tryOnAllNodes(client, old, jar, next.layout().encode())
        .thenCompose(_ ->
            client.onLoop(() -> {
              OpenSpace open = client.open(old);
              return recentVersion(open)
                  .thenCompose(recent ->
                      recent.version == NO_VERSION
                              || (doubted.isEmpty() && !expiries.needsSnapshot())
                          ? judgeHeld(open, NO_VERSION)
                          : judgeFrom(open, recent));
            }));
  }

  /** In runs a fresh one may never come, as when a faulty rule has been paused. */
  private CompletableFuture<Recent> recentVersion(OpenSpace open) {
    long millis = client.settings.timeoutMillis();
    if (!next.inRuns()) return freshVersion(open, millis);
    Supplier<CompletableFuture<Recent>> latest =
        () ->
            open.partitions
                .ask(0, new Request.LatestVersion(0, 0), Reply.Version.class, 0, millis)
                .thenApply(it -> new Recent(it.version(), false));
    return expiries.needsSnapshot()
        ? freshVersion(open, Math.min(millis, FRESH_RUN_MILLIS))
            .exceptionallyCompose(_ -> client.onLoop(latest))
        : latest.get();
  }

  private static CompletableFuture<Recent> freshVersion(OpenSpace open, long millis) {
    return open.reads.fresh(millis).thenApply(it -> new Recent(it.version(), true));
  }

  /** Without the snapshot, all the tuples are judged while the space is held. */
  private CompletableFuture<SpaceSpec> judgeFrom(OpenSpace open, Recent recent) {
    long version = recent.version;
    return Export.pinning(
            open,
            version,
            () ->
                Export.ofSnapshot(open, version, doubted(false), this::judge)
                    .thenCompose(_ -> expiries.onSnapshot(open, version, recent.isFresh))
                    .thenCompose(_ -> judgeHeld(open, version)))
        .exceptionallyCompose(failure ->
            Futures.isRefusal(failure, Reason.EXPIRED)
                ? judgeHeld(open, NO_VERSION)
                : failedFuture(failure));
  }

  private CompletableFuture<Boolean> joinRuns() {
    return change.needsJointRuns() ? JointRuns.await(client, old) : completedFuture(true);
  }

  private CompletableFuture<SpaceSpec> judgeHeld(OpenSpace open, long since) {
    return joinRuns()
        .thenCompose(_ -> hold(true))
        .thenCompose(held ->
            attending(open, held, () -> judgeAndCommit(open, held, since))
                .exceptionallyCompose(failure ->
                    hold(false)
                        .handle((_, _) -> failure)
                        .thenCompose(CompletableFuture::failedFuture)));
  }

  private CompletableFuture<SpaceSpec> judgeAndCommit(OpenSpace open, SpaceSpec held, long since) {
    if (!hasSameProgram(held)) throw changed(old.name());
    // Only the held space can show that no tuple is leased, so a bag to regroup is read whole.
    return Export.ofHeld(open, held.revision(), since, doubted(false), this::judge)
        .thenCompose(
            _ -> Export.ofHeld(open, held.revision(), NO_VERSION, doubted(true), this::judge))
        .thenCompose(_ -> expiries.onHeld(open, held.revision(), since))
        .thenCompose(_ -> new MovingDoubts(open, present, next).expect(change.doubtedTypes()))
        .thenCompose(_ -> mergeRoom.reserve(client, held, this::taskGrowths))
        // Only the control group can end a sealed hold, so that must be there just before.
        .thenCompose(_ -> client.currentMap())
        .thenCompose(_ -> client.onLoop(() -> seal(open, held)))
        .thenCompose(_ -> commit(held));
  }

  private CompletableFuture<SpaceSpec> attending(
      OpenSpace open, SpaceSpec held, Supplier<CompletableFuture<SpaceSpec>> job) {
    return KeepAlive.during(
        client,
        KEEP_MILLIS,
        () -> keepHold(open, new Request.KeepHold(held.revision(), false), KEEP_MILLIS),
        () -> KeepAlive.during(client, old.id(), job));
  }

  private CompletableFuture<?> seal(OpenSpace open, SpaceSpec held) {
    return keepHold(
            open, new Request.KeepHold(held.revision(), true), client.settings.timeoutMillis())
        .whenComplete((_, failure) ->
            overtaken |= failure != null && Futures.isRefusal(failure, Reason.INVALID));
  }

  private static CompletableFuture<?> keepHold(OpenSpace open, Request.KeepHold keep, long millis) {
    return open.partitions.onAll(
        partition -> open.partitions.ask(partition, keep, Reply.Saved.class, 0, millis));
  }

  private CompletableFuture<SpaceSpec> hold(boolean held) {
    return client
        .change(
            token -> ControlRequest.PauseRule.hold(token, old.id(), held),
            () -> held && terms.isGivenUp().getAsBoolean())
        .thenApply(reply -> {
          SpaceSpec spec = ((ControlReply.Deployed) reply).spec();
          overtaken |= !held && spec.revision() != revision + 1;
          revision = spec.revision();
          return spec;
        });
  }

  private CompletableFuture<SpaceSpec> commit(SpaceSpec from) {
    byte[] layout = next.layout().withMixing(mixing()).encode();
    return client
        .change(
            token ->
                new ControlRequest.UpgradeSpace(
                    terms.token.orElse(token),
                    from.id(),
                    from.revision(),
                    jar,
                    layout,
                    rulesToPause(from)),
            terms.isGivenUp())
        .thenApply(reply -> ((ControlReply.Deployed) reply).spec());
  }

  /** A copy that was restored with its rules paused does not start a new one by itself. */
  private List<String> rulesToPause(SpaceSpec from) {
    return from.isPausedByRestore() ? change.addedPausableNames() : List.of();
  }

  private Mixing.Answer mixing() {
    if (Mixing.typesAtRisk(next).isEmpty()) {
      return Mixing.Answer.NONE;
    }
    if (terms.keepsFields) return Mixing.Answer.KEEP_FIELDS;
    // No tuple has newer data now, but a client with the newer record can still write some.
    return nameOf(jar).equals(old.program()) ? next.layout().mixing() : Mixing.Answer.PARK;
  }

  private void judge(int partition, List<Content> contents) {
    for (Content content : contents) {
      if (content instanceof Content.WaitingRemoval) continue;
      TupleType type = next.type(content.type());
      if (type == null) throw wouldHide(content);
      if (atRisk.contains(type.id())) judgeMixing(content, type);
      if (change.regroups(type.id())) judgeRegrouping(content, type);
      if (change.regroups(type.id())
          && type.merge() != null
          && content instanceof Content.Stored tuple) {
        mergeRoom.add(partition, next, type, tuple);
      }
      if (change.becomesSeenWhole(type)
          && type.partitionOf(content.position().key(), old.partitions()) != partition) {
        throw new Refused(
            Reason.BUSY,
            ("no rule can begin to read %s with all() while workers complete leases into it; stop"
                    + " them, and let the next run finish")
                .formatted(type.name()));
      }
      Optional<Position> place = type.placeOf(content.bytes());
      if (place.isPresent() && liesAt(content, type, place.get())) continue;
      // What the present program gets just as wrong is not this change's doing.
      TupleType before = change.presentType(type.id());
      if (before != null && before.placeOf(content.bytes()).equals(place)) continue;
      String remedy =
          content instanceof Content.WaitingReturn && !type.isBag()
              ? "A silent taker may give back that row for up to an hour; remove it, or wait"
              : "Add a type with another name, or use a new space";
      throw new Refused(
          Reason.INVALID,
          "%s cannot change in this way: %s. %s"
              .formatted(type.name(), objection(content, type, place, before), remedy));
    }
  }

  private Refused wouldHide(Content content) {
    TupleType type = Objects.requireNonNull(change.presentType(content.type()));
    List<String> names =
        change.hiddenTypes().stream().map(it -> change.stored().types().get(it).name()).toList();
    return new Refused(
        Reason.INVALID,
        ("the earlier program lacks %s, and would hide tuples such as %s. Convert them back or take"
                + " them first, or insist with --hide-tuples (hide_tuples=true over HTTP,"
                + " HIDE_TUPLES in Java)")
            .formatted(String.join(", ", names), type.describe(content.bytes())));
  }

  private void judgeMixing(Content content, TupleType type) {
    Set<String> records =
        Objects.requireNonNull(type.lackedParts()).recordsWithData(content.bytes());
    List<String> mixers = records.isEmpty() ? List.of() : Mixing.mixersOf(next, type, records);
    if (mixers.isEmpty()) return;
    TupleType before = change.presentType(type.id());
    throw new Refused(
        Reason.INVALID,
        ("this program lacks fields that have data, as in %s, and %s can see two such records. Each"
                + " row or place in a list would keep its own such fields, which is right for an"
                + " update, but wrong for a copy or a swap. Pause any rule that copies or swaps, and"
                + " go ahead with --keep-fields (keep_fields=true over HTTP, KEEP_FIELDS or"
                + " keepingFields in Java)")
            .formatted(
                (before == null ? type : before).describe(content.bytes()),
                String.join(" and ", mixers)));
  }

  private void judgeRegrouping(Content content, TupleType type) {
    int partition = type.partitionOf(content.position().key(), old.partitions());
    long bytes = (long) content.bytes().length + TUPLE_OVERHEAD_BYTES;
    String why;
    if (content instanceof Content.Stored tuple && tuple.leasing() != Content.Leasing.NONE) {
      why = "one of its tuples is leased; stop its workers first";
    } else if (regroupedBytes.merge(partition, bytes, Long::sum) > MAX_REGROUPED_BYTES) {
      why =
          "a partition holds over %d MiB of it; let it drain first"
              .formatted(MAX_REGROUPED_BYTES >> 20);
    } else {
      return;
    }
    throw new Refused(Reason.INVALID, type.name() + " cannot gain or lose a merge while " + why);
  }

  /** A plain bag's rows are only numbers, and a merged one parks tuples in rows of their own. */
  private boolean liesAt(Content content, TupleType type, Position place) {
    boolean mayLieAside =
        type.isBag()
            && content instanceof Content.Stored tuple
            && tuple.parked().isPresent()
            && content.position().row() < Long.MIN_VALUE / 4;
    boolean rowCounts = type.hasRows() && !mayLieAside && !change.regroups(type.id());
    return place.key().equals(content.position().key())
        && (!rowCounts || place.row() == content.position().row());
  }

  private static String objection(
      Content content, TupleType type, Optional<Position> place, @Nullable TupleType before) {
    String tuple =
        (content instanceof Content.WaitingReturn ? "the taken " : "the stored ")
            + (before == null ? type : before).describe(content.bytes());
    if (place.isEmpty()) return "the program would fail on " + tuple;
    boolean sameKey = place.get().key().equals(content.position().key());
    return "%s would get another %s".formatted(tuple, sameKey ? "row" : "key");
  }
}
