package meridian.service;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.AsyncSpace;
import blackboard.client.MirrorView;
import blackboard.client.Saved;
import blackboard.web.HttpError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import meridian.graph.BadInputException;
import meridian.index.DataLoss;
import meridian.index.MissingRowException;
import meridian.index.NotFoundException;
import meridian.index.NotLoadedException;
import meridian.index.RoadIndex;
import meridian.index.profile.SideMover;
import meridian.index.traffic.IndexGrowth;
import meridian.index.traffic.TrafficBatch;
import meridian.index.traffic.TrafficBatch.Remark;
import meridian.rules.Releases;
import meridian.rules.Steer;
import org.jspecify.annotations.Nullable;

/**
 * Saves one request's rows so that each counts once, whichever maps come and go meanwhile.
 *
 * <p>A tuple names one map's vertices, and counts only if its run is at most that map's last. Rows
 * whose tuples came too late are written again for the next map. A request under an idempotency key
 * may be the repeat of one that a retired map took, so it starts with the oldest of those: there
 * the cluster gives it the first attempt's runs, or else runs that are too late.
 */
final class Writer {
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /** How often a request waits for others' runs to learn whether there is room for it. */
  private static final int MOST_WAITS = 3;

  private static final int MOST_RUNS_FOR_A_MOVE = 1000;

  /** Drafts are not held to the size of a cell, so they stop once traffic has added this many. */
  private static final int MOST_EDGES_FOR_DRAFTS = 50_000;

  /** Makes the tuples of the rows that are wanted. It may be called more than once. */
  interface Translator {
    TrafficBatch translate(RoadIndex index, IntPredicate wanted);

    /**
     * The same tuples, if they can be had much sooner than the remarks. They are then saved while
     * those are worked out. Its count of new edges may be too high.
     */
    default @Nullable TrafficBatch draft(RoadIndex index, IntPredicate wanted) {
      return null;
    }

    /** The remarks on a draft, as far as they can be had without other regions' rows. */
    default TrafficBatch onTrust(RoadIndex index, IntPredicate wanted) {
      return translate(index, wanted);
    }

    /** False for a moment after a release, while traffic that it would overtake is being moved. */
    default boolean mayWrite(MirrorView view) {
      return SideMover.hasGiven(view);
    }
  }

  /** Computes on a view: on the spot, or on the threads for long jobs. */
  interface Runner {
    <T> CompletableFuture<T> run(MirrorView view, Function<MirrorView, T> body);
  }

  /** Writes tuples. */
  interface Saver {
    CompletableFuture<Saved> save(AsyncSpace space, List<Record> tuples);
  }

  /**
   * What became of the rows.
   *
   * @param runs for each, the first run that includes it, or -1 if it was rejected
   * @param run the first that includes all of them
   * @param map the last that has judged them
   */
  record Outcome(long[] runs, List<Remark> rejections, List<Remark> warnings, long run, long map) {}

  /**
   * The rows as tuples for one map.
   *
   * @param batch null if a retired map would have refused the request or has lost rows, or if the
   *     served one may not be written yet
   * @param hasLostRows whether a retired map lacks rows that the request needs
   * @param draftOf the view in which to judge the rows, if the batch is only a draft
   * @param safeUntil the run up to which the tuples count for certain
   * @param growth none for a draft or a retired map
   */
  private record Attempt(
      long map,
      boolean served,
      @Nullable TrafficBatch batch,
      boolean hasLostRows,
      @Nullable MirrorView draftOf,
      long safeUntil,
      IndexGrowth growth,
      long run) {}

  private record Judged(TrafficBatch batch, IndexGrowth growth) {}

  private final SpaceLink.Open open;
  private final Optional<String> key;
  private final Translator translator;
  private final Runner runner;
  private final Saver saver;

  /** Null until a map has taken some of the request; then the rows at 0 are left for the next. */
  private long @Nullable [] runs;

  private final List<Remark> rejections = new ArrayList<>();
  private final Set<Remark> warnings = new LinkedHashSet<>();
  private LongConsumer weigh = _ -> {};
  private int waits;
  private int movesAwaited;
  private volatile GrowthTurns.@Nullable Turn turn;

  Writer(
      SpaceLink.Open open,
      Optional<String> key,
      Translator translator,
      Runner runner,
      Saver saver) {
    this.open = open;
    this.key = key;
    this.translator = translator;
    this.runner = runner;
    this.saver = saver;
  }

  /**
   * @param weigh is told the heap that the rows take, before they are sent
   */
  CompletableFuture<Outcome> write(LongConsumer weigh) {
    this.weigh = weigh;
    return writeAfter(-1)
        .whenComplete((_, _) -> Optional.ofNullable(turn).ifPresent(GrowthTurns.Turn::end));
  }

  private CompletableFuture<Outcome> writeAfter(long map) {
    return prepareOnLatest(map).thenCompose(attempt -> send(attempt, map));
  }

  /** A refusal has no run to say that its map was still served, and a later one may take it. */
  private CompletableFuture<Attempt> prepareOnLatest(long after) {
    var judge = new CompletableFuture<Long>();
    return runner
        .run(
            open.mirror().latest(),
            view -> {
              judge.complete(servedMap(view));
              return prepare(view, after);
            })
        .exceptionallyCompose(failure ->
            judge.isDone() && isRefusal(failure)
                ? servedMapNow()
                    .thenCompose(map ->
                        map.equals(judge.join()) ? failedFuture(failure) : prepareOnLatest(after))
                : failedFuture(failure));
  }

  private CompletableFuture<Long> servedMapNow() {
    return open.currency()
        .caughtUp()
        .thenComposeAsync(
            _ -> open.mirror().latest().compute(Writer::servedMap), Thread::startVirtualThread);
  }

  private static long servedMap(MirrorView view) {
    return RoadIndex.of(view).catalog().map();
  }

  private static boolean isRefusal(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof BadInputException
        || cause instanceof NotFoundException
        || cause instanceof HttpError;
  }

  private Attempt prepare(MirrorView view, long after) {
    Releases releases = RoadIndex.releases(view);
    for (Releases.Retired old : releases.retired()) {
      if (key.isPresent() && old.map() > after) {
        return prepareForRetired(view, old);
      }
    }
    RoadIndex index = RoadIndex.of(view);
    long safeUntil = releases.safeUntil(view.version());
    long map = index.catalog().map();
    if (!translator.mayWrite(view)) {
      return new Attempt(map, true, null, false, null, safeUntil, IndexGrowth.NONE, view.version());
    }
    boolean hasLostData = DataLoss.affects(view);
    TrafficBatch draft = hasLostData ? null : translator.draft(index, this::isLeft);
    if (draft != null
        && RoadIndex.addedEdges(view) < MOST_EDGES_FOR_DRAFTS
        && open.budget().overlooks(IndexGrowth.closureBytes(draft), view.version())
        && open.budget().beginDraft(draft.newEdges(), view.version())) {
      return new Attempt(
          map, true, draft, false, view, safeUntil, IndexGrowth.NONE, view.version());
    }
    TrafficBatch batch = translator.translate(index, this::isLeft);
    if (hasLostData) {
      DataLoss.requireLiveCells(view, batch.tuples());
    }
    IndexGrowth growth = index.growth(batch);
    long closureBytes = IndexGrowth.closureBytes(batch);
    if (!open.budget().overlooks(closureBytes, view.version())) {
      growth = growth.withClosures(closureBytes);
    }
    return new Attempt(map, true, batch, false, null, safeUntil, growth, view.version());
  }

  /** The view may be a later one than the draft's, in which the map is retired. */
  private Judged judge(MirrorView view, long map, boolean trusts) {
    RoadIndex served = RoadIndex.of(view);
    if (served.catalog().map() != map) {
      return new Judged(
          translator.translate(RoadIndex.ofSpare(view, map), this::isLeft), IndexGrowth.NONE);
    }
    TrafficBatch batch =
        trusts
            ? translator.onTrust(served, this::isLeft)
            : translator.translate(served, this::isLeft);
    return new Judged(batch, served.growth(batch));
  }

  private Attempt prepareForRetired(MirrorView view, Releases.Retired old) {
    TrafficBatch batch = null;
    boolean hasLostRows = false;
    try {
      batch = translator.translate(RoadIndex.ofSpare(view, old.map()), this::isLeft);
    } catch (BadInputException | NotFoundException | HttpError _) {
      // It would have refused an earlier attempt too.
    } catch (MissingRowException | NotLoadedException _) {
      hasLostRows = true;
    }
    return new Attempt(
        old.map(),
        false,
        batch,
        hasLostRows,
        null,
        old.lastRun(),
        IndexGrowth.NONE,
        view.version());
  }

  /**
   * A damaged map can no longer say what tuples an earlier attempt had, but the cluster knows if
   * there was one: it refuses other tuples under the same key.
   */
  private CompletableFuture<Boolean> requireUnusedKey(Attempt attempt) {
    return keyed(open.space().async(), attempt.map())
        .write(Steer.NOTHING)
        .thenApply(saved -> saved.version() > attempt.safeUntil())
        .exceptionallyCompose(
            error -> Recall.isInvalid(error) ? completedFuture(false) : failedFuture(error))
        .thenCompose(isUnused -> isUnused ? completedFuture(true) : failedFuture(usedBeforeLoss()));
  }

  /** The other tuples under this key may be those of {@link #requireUnusedKey}, from elsewhere. */
  private CompletableFuture<Saved> unlessFoundUnused(Attempt attempt, Throwable error) {
    if (!Recall.isInvalid(error)) return failedFuture(error);
    return keyed(open.space().async(), attempt.map())
        .write(Steer.NOTHING)
        .exceptionallyCompose(other -> failedFuture(Recall.isInvalid(other) ? error : other))
        .thenCompose(saved ->
            saved.version() > attempt.safeUntil() ? completedFuture(saved) : failedFuture(error));
  }

  private static HttpError usedBeforeLoss() {
    return new HttpError(
        409,
        "used_before_loss",
        "this idempotency key was used before a loss of data, so nothing can tell what became of that request; send what holds now under a new key");
  }

  /** The first map's keys are as 0.2.0 wrote them. No header holds a line break. */
  private AsyncSpace keyed(AsyncSpace space, long map) {
    return key.map(text -> space.once(map == 0 ? text : text + "\n" + map)).orElse(space);
  }

  private Saver saverFor(long map) {
    return Doors.ifAny(open, map, saver);
  }

  private boolean isLeft(int row) {
    return runs == null || runs[row] == 0;
  }

  private CompletableFuture<Outcome> send(Attempt attempt, long after) {
    TrafficBatch batch = attempt.batch();
    if (batch == null && attempt.served()) {
      return writeInLaterRun(attempt.run(), after);
    }
    if (batch == null) {
      return attempt.hasLostRows()
          ? requireUnusedKey(attempt).thenCompose(_ -> writeAfter(attempt.map()))
          : writeAfter(attempt.map());
    }
    weigh.accept(batch.heapBytes());

    boolean mayUseAll = attempt.growth().isNone() || turn != null;
    return open.budget()
        .take(attempt.growth(), attempt.run(), mayUseAll)
        .thenCompose(verdict -> {
          if (verdict instanceof GrowthBudget.NeedsTurn) {
            return writeInTurn(attempt, batch, after);
          }
          return verdict instanceof GrowthBudget.Crowded && waits++ < MOST_WAITS
              ? writeAfresh(after)
              : send(attempt, batch, verdict);
        });
  }

  private CompletableFuture<Outcome> writeInLaterRun(long run, long after) {
    if (movesAwaited++ == MOST_RUNS_FOR_A_MOVE) {
      throw HttpError.unavailable("the profiles' traffic is still being moved to a new map");
    }
    return open.mirror()
        .atLeast(run + 1, PATIENCE)
        .thenComposeAsync(_ -> writeAfter(after), Thread::startVirtualThread);
  }

  private CompletableFuture<Outcome> writeAfresh(long after) {
    return open.mirror()
        .fresh(PATIENCE)
        .thenComposeAsync(_ -> writeAfter(after), Thread::startVirtualThread);
  }

  /** A request that gets no turn may be a repeat, which needs none. */
  private CompletableFuture<Outcome> writeInTurn(Attempt attempt, TrafficBatch batch, long after) {
    return CompletableFuture.runAsync(
            () -> turn = open.budget().turns.take(open.space(), attempt.run()),
            Thread::startVirtualThread)
        .handle((_, failure) -> Optional.ofNullable(failure).map(Writer::noTurn))
        .thenCompose(refusal ->
            refusal.isEmpty() ? writeAfresh(after) : send(attempt, batch, refusal.get()));
  }

  private static GrowthBudget.Verdict noTurn(Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return new GrowthBudget.Refused(
        cause instanceof HttpError reply
            ? reply
            : HttpError.unavailable(
                "so many new edges or origins must wait for a run, and none was saved: "
                    + cause.getMessage()));
  }

  private CompletableFuture<Outcome> send(
      Attempt attempt, TrafficBatch batch, GrowthBudget.Verdict verdict) {
    CompletableFuture<Saved> saving =
        completedFuture(batch).thenCompose(_ -> save(attempt, batch, verdict));
    MirrorView draftOf = attempt.draftOf();
    boolean trusts = draftOf != null && draftOf.areLanesCrowded();
    CompletableFuture<TrafficBatch> judged =
        draftOf == null
            ? completedFuture(batch)
            : runner
                .run(draftOf, view -> judge(view, attempt.map(), trusts))
                .thenApply(whole -> {
                  var _ =
                      noteRun(saving, open.budget().add(whole.growth(), attempt.run())::shownIn);
                  return whole.batch();
                })
                .whenComplete((_, _) -> endDraft(batch, saving, trusts));
    return saving.thenCompose(saved -> conclude(attempt, judged, saved));
  }

  /** Edges that were taken on trust count as new until a run shows what they have added. */
  private void endDraft(TrafficBatch draft, CompletableFuture<Saved> saving, boolean trusts) {
    CompletableFuture<?> known =
        trusts
            ? saving.thenCompose(saved -> open.mirror().atLeast(saved.version(), PATIENCE))
            : completedFuture(true);
    var _ = known.whenComplete((_, _) -> open.budget().endDraft(draft.newEdges()));
  }

  private CompletableFuture<Outcome> conclude(
      Attempt attempt, CompletableFuture<TrafficBatch> judged, Saved saved) {
    return (attempt.served() && saved.version() > attempt.safeUntil()
            ? lastRun(attempt.map(), saved.version(), open.mirror().latest())
            : completedFuture(attempt.safeUntil()))
        .thenCompose(
            lastRun -> judged.thenCompose(whole -> settle(attempt.map(), whole, saved, lastRun)));
  }

  private CompletableFuture<Saved> save(
      Attempt attempt, TrafficBatch batch, GrowthBudget.Verdict verdict) {
    // Even a request whose rows are all rejected needs a run, to say which map has judged it.
    List<Record> tuples = batch.tuples().isEmpty() ? List.of(Steer.NOTHING) : batch.tuples();
    GrowthTurns.Turn held = turn;
    AsyncSpace space =
        (held == null ? open.space() : open.space().within(GrowthTurns.SAVING)).async();
    AsyncSpace keyed = keyed(space, attempt.map());
    if (!attempt.served()) {
      return saveOnce(keyed, tuples, attempt.map())
          .exceptionallyCompose(error -> unlessFoundUnused(attempt, error));
    }
    if (!(verdict instanceof GrowthBudget.Taken room)) {
      HttpError refusal = GrowthBudget.refusal(verdict, batch);
      if (key.isEmpty()) {
        throw refusal;
      }
      // A repeat needs no room: its edges were added when there was some.
      return new Recall(open, keyed, saverFor(attempt.map())).firstReply(tuples, refusal);
    }
    if (held != null && held.hasLapsed()) {
      room.shownIn(0);
      throw GrowthTurns.crowded();
    }
    Backlog.Entry entry = open.backlog().add(batch.tupleOfRow().length, attempt.run());
    if (entry == null) {
      room.shownIn(0);
      throw HttpError.busy("the cluster is seconds behind the traffic that it has; retry soon");
    }
    return noteRun(
        completedFuture(tuples).thenCompose(all -> saveOnce(keyed, all, attempt.map())),
        run -> {
          entry.shownIn(run);
          room.shownIn(run);
        });
  }

  /** Tells the run of a write, or 0 if it fails. */
  private static CompletableFuture<Saved> noteRun(
      CompletableFuture<Saved> saving, LongConsumer shownIn) {
    return saving.whenComplete((saved, _) -> shownIn.accept(saved == null ? 0 : saved.version()));
  }

  private CompletableFuture<Saved> saveOnce(AsyncSpace keyed, List<Record> tuples, long map) {
    CompletableFuture<Saved> saving = saverFor(map).save(keyed, tuples);
    return key.isEmpty() || map != 0
        ? saving
        : saving.exceptionallyCompose(
            error -> new Recall(open, keyed, saverFor(map)).fromEarlierRelease(tuples, error));
  }

  /** The last run in which writes for a map count, or any such run that is at least this one. */
  private CompletableFuture<Long> lastRun(long map, long run, MirrorView latest) {
    return latest
        .compute(view -> knownLastRun(map, run, view))
        .thenCompose(known ->
            known.isPresent()
                ? completedFuture(known.getAsLong())
                : open.mirror()
                    .atLeast(latest.version() + 1, PATIENCE)
                    .thenCompose(later -> lastRun(map, run, later)));
  }

  private static OptionalLong knownLastRun(long map, long run, MirrorView view) {
    Releases releases = RoadIndex.releases(view);
    if (RoadIndex.of(view).catalog().map() != map) {
      return OptionalLong.of(releases.retirement(map).map(Releases.Retired::lastRun).orElse(0L));
    }
    return run <= releases.safeUntil(view.version()) ? OptionalLong.of(run) : OptionalLong.empty();
  }

  private CompletableFuture<Outcome> settle(
      long map, TrafficBatch batch, Saved saved, long lastRun) {
    if (Arrays.stream(saved.versions()).allMatch(run -> run > lastRun)) {
      return writeAfter(map);
    }
    long[] all = runs == null ? new long[batch.tupleOfRow().length] : runs;
    long[] byRow = batch.runOfEachRow(saved.versions());
    for (int row = 0; row < all.length; row++) {
      if (all[row] == 0 && byRow[row] <= lastRun) {
        all[row] = byRow[row];
      }
    }
    runs = all;
    rejections.addAll(batch.rejections());
    batch.warnings().stream()
        .filter(remark -> remark.row() == 0 || !isLeft(remark.row() - 1))
        .forEach(warnings::add);
    if (saved.version() > lastRun) {
      return writeAfter(map);
    }
    rejections.sort(Comparator.comparingInt(Remark::row));
    List<Remark> inOrder = warnings.stream().sorted(Comparator.comparingInt(Remark::row)).toList();
    return completedFuture(new Outcome(all, rejections, inOrder, saved.version(), map));
  }
}
