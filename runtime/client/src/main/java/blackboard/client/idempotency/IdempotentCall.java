package blackboard.client.idempotency;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.context.CallContext;
import blackboard.client.context.ClientContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.context.PastPrograms;
import blackboard.client.idempotency.EarlierAttempts.Attempt;
import blackboard.client.idempotency.FirstUses.Anchor;
import blackboard.client.idempotency.FirstUses.Seen;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.CallContent;
import blackboard.client.typing.Types;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Begins a call under an idempotency key: finds out what the key was first used for, and refuses
 * any other call. A deploy can change a call's bytes and partitions, so a repeat is worked out with
 * the program of the first attempt.
 *
 * @param lastRevision a partition that is past it refuses to note the key's use
 */
public record IdempotentCall(CallContext space, String key, long begunMillis, int lastRevision) {
  /** A call that begins now, if there is an idempotency key. */
  public static Optional<IdempotentCall> of(CallContext space) {
    return space.idempotencyKey.map(
        key -> new IdempotentCall(space, key, space.open.partitions.millis()));
  }

  public IdempotentCall(CallContext space, String key, long begunMillis) {
    this(space, key, begunMillis, Request.Write.UNFENCED);
  }

  public IdempotentCall upTo(int revision) {
    return new IdempotentCall(space, key, begunMillis, revision);
  }

  /**
   * A kind of call.
   *
   * @param anchor a partition that it cannot do without; if none, its session's home is one
   * @param cut a hash of how it is shared out among partitions, if it can need several
   * @param traces what an attempt at it leaves once it has been made whole
   * @param others the forms that it may have had under another program, the truest last
   */
  public record Forms<F>(
      Function<F, CallContent> content,
      Function<F, OptionalInt> anchor,
      ToIntFunction<F> cut,
      Function<F, List<Trace>> traces,
      List<Function<Types, F>> others) {
    List<F> under(Types program) {
      return others.stream()
          .flatMap(each -> PastPrograms.ifAccepted(() -> each.apply(program)))
          .toList();
    }
  }

  /** What a kind of call notes in its key's use, and how that lets it know its own repeats. */
  interface Notes<F> {
    /** Adds to a use that has only its session, its program and its places. */
    default KeyUse addTo(KeyUse use) {
      return use;
    }

    /**
     * The form that the call had at a use which is not plainly its own.
     *
     * @param byProgram works that out with the use's program, or refuses the call
     */
    default CompletableFuture<F> asFirst(KeyUse first, Supplier<CompletableFuture<F>> byProgram) {
      return byProgram.get();
    }

    static <F> Notes<F> none() {
      return new Notes<>() {};
    }
  }

  /** For a call that is the same under every program. */
  public <T> CompletableFuture<T> run(
      CallContent content, OptionalInt anchor, Function<Replay, CompletableFuture<T>> make) {
    // The cut tells its use from one that has no place.
    var forms = new Forms<CallContent>(it -> it, _ -> anchor, _ -> 1, _ -> List.of(), List.of());
    return run(
        FirstUse.ANY_PROGRAM,
        Request.Write.UNFENCED,
        content,
        forms,
        Notes.none(),
        _ -> completedFuture(Optional.empty()),
        (replay, _) -> make.apply(replay));
  }

  /** Makes a call in the form that its first attempt had. */
  public <F, T> CompletableFuture<T> run(
      Types types, F form, Forms<F> forms, BiFunction<Replay, F, CompletableFuture<T>> make) {
    return run(types, form, forms, Notes.none(), _ -> completedFuture(Optional.empty()), make);
  }

  /**
   * @param atOnce may take the key for this use and make the call, in one request. If it gives
   *     nothing, it has changed nothing
   */
  <F, T> CompletableFuture<T> run(
      Types types,
      F form,
      Forms<F> forms,
      Notes<F> notes,
      Function<KeyUse, CompletableFuture<Optional<T>>> atOnce,
      BiFunction<Replay, F, CompletableFuture<T>> make) {
    return run(markOf(types.spec), types.spec.revision(), form, forms, notes, atOnce, make);
  }

  private <F, T> CompletableFuture<T> run(
      int program,
      int revision,
      F form,
      Forms<F> forms,
      Notes<F> notes,
      Function<KeyUse, CompletableFuture<Optional<T>>> atOnce,
      BiFunction<Replay, F, CompletableFuture<T>> make) {
    Attempt own = attemptOf(program, forms, form);
    KeyUse mine = notes.addTo(own.use());
    Function<KeyUse, CompletableFuture<F>> asFirst =
        first -> {
          boolean isAcrossDeploy = first.call().isAcrossDeployFrom(mine.call());
          if (first.session().equals(mine.session())
              && !first.isMovedWrite()
              && (!isAcrossDeploy || first.hasMoved() || first.places() == mine.places())) {
            return completedFuture(form);
          }
          return notes.asFirst(
              first,
              () ->
                  isAcrossDeploy
                      ? asFirstMade(first, forms, () -> different(key))
                      : failedFuture(different(key)));
        };
    var earlier = new EarlierAttempts(this, forms);
    BiFunction<KeyUse, Anchor, CompletableFuture<T>> inSteps =
        (use, anchor) ->
            uses()
                .claim(use, anchor)
                .thenCompose(seen -> earlier.consider(seen, own))
                .thenCompose(seen -> begin(seen, anchor, forms, asFirst, make));
    return space.settingOut(() ->
        anchored(
            new Anchor(own.anchor(), revision),
            forms,
            anchor ->
                earlier
                    .proposal(own, anchor)
                    .thenCompose(found ->
                        found.isPresent()
                            ? inSteps.apply(found.get(), anchor)
                            : atOnce
                                .apply(mine)
                                .thenCompose(made ->
                                    made.map(CompletableFuture::completedFuture)
                                        .orElseGet(() -> inSteps.apply(mine, anchor))))));
  }

  /** For a call that the present program refuses, which can only be a repeat. It uses no key up. */
  <F, T> CompletableFuture<T> repeat(
      Refused otherwise,
      Forms<F> forms,
      Notes<F> notes,
      BiFunction<Replay, F, CompletableFuture<T>> make) {
    int revision = space.types().spec.revision();
    Function<KeyUse, CompletableFuture<F>> asFirst =
        first ->
            first.program() == FirstUse.ANY_PROGRAM
                ? failedFuture(otherwise)
                : notes.asFirst(first, () -> asFirstMade(first, forms, () -> otherwise));
    Supplier<CompletableFuture<Seen>> lookUp =
        () ->
            uses()
                .askHome()
                .thenApply(known -> new Seen(known.orElseThrow(() -> otherwise)))
                .thenCompose(seen -> new EarlierAttempts(this, forms).place(seen, List.of()));
    Function<Anchor, CompletableFuture<T>> attempt =
        anchor -> lookUp.get().thenCompose(seen -> begin(seen, anchor, forms, asFirst, make));
    return space.settingOut(() ->
        lookUp
            .get()
            .thenCompose(seen ->
                asFirst.apply(seen.first()).thenApply(form -> anchorOf(forms, form, seen.first())))
            .thenCompose(partition -> anchored(new Anchor(partition, revision), forms, attempt)));
  }

  /** The same, if an earlier program may have accepted what has failed. */
  public <F, T> CompletableFuture<T> repeatIfRefused(
      Throwable failure, Forms<F> forms, BiFunction<Replay, F, CompletableFuture<T>> make) {
    return Futures.cause(failure) instanceof Refused refused
            && (refused.reason() == Reason.INVALID
                || refused.reason() == Reason.NOT_FOUND
                || refused.reason() == Reason.FORBIDDEN)
            && space.types().spec.revision() > 1
        ? repeat(refused, forms, Notes.none(), make)
        : failedFuture(failure);
  }

  /** Starts again with the newer program's anchor, for as long as deploys overtake the attempt. */
  private <F, T> CompletableFuture<T> anchored(
      Anchor anchor, Forms<F> forms, Function<Anchor, CompletableFuture<T>> attempt) {
    OpenSpace open = space.open;
    return attempt
        .apply(anchor)
        .exceptionallyCompose(failure ->
            Futures.cause(failure) instanceof FirstUses.Outdated
                ? space
                    .deployedAfter(anchor.revision())
                    .thenApplyAsync(it -> moved(anchor, forms, it), open.client.background)
                    .whenCompleteAsync((_, _) -> {}, open.client.network)
                    .thenCompose(moved -> anchored(moved, forms, attempt))
                : failedFuture(failure));
  }

  /** A program that refuses the call anchors no attempt of its own. */
  private <F> Anchor moved(Anchor anchor, Forms<F> forms, Types program) {
    List<Attempt> attempts = attemptsUnder(program, forms);
    return new Anchor(
        attempts.isEmpty() ? anchor.partition() : attempts.getLast().anchor(),
        program.spec.revision());
  }

  private <F, T> CompletableFuture<T> begin(
      Seen seen,
      Anchor anchor,
      Forms<F> forms,
      Function<KeyUse, CompletableFuture<F>> asFirst,
      BiFunction<Replay, F, CompletableFuture<T>> make) {
    BiFunction<KeyUse, F, CompletableFuture<T>> go =
        (first, form) -> {
          var kept = new Seen(first, seen.homeKnows());
          return make.apply(replay(kept, anchor, anchorOf(forms, form, first)), form);
        };
    return asFirst
        .apply(seen.first())
        .thenCompose(form ->
            uses()
                .copy(seen, anchor)
                .thenCompose(first ->
                    first.isSameAs(seen.first())
                        ? go.apply(first, form)
                        : asFirst.apply(first).thenCompose(was -> go.apply(first, was))));
  }

  private <F> CompletableFuture<F> asFirstMade(
      KeyUse first, Forms<F> forms, Supplier<Refused> ifNone) {
    ClientContext client = space.open.client;
    return programOf(first)
        .thenApplyAsync(
            program ->
                forms.under(program).stream()
                    .filter(it -> sessionOf(forms, it).equals(first.session()))
                    .findFirst()
                    .orElseThrow(ifNone),
            client.background)
        .whenCompleteAsync((_, _) -> {}, client.network);
  }

  /** What the call would have been under a program. Not on the loop thread. */
  <F> List<Attempt> attemptsUnder(Types program, Forms<F> forms) {
    return forms.under(program).stream()
        .map(form -> attemptOf(markOf(program.spec), forms, form))
        .toList();
  }

  private <F> Attempt attemptOf(int program, Forms<F> forms, F form) {
    Key session = sessionOf(forms, form);
    int anchor = anchorOf(forms, form, session);
    var use = new KeyUse(session, program, placesOf(forms, form, session));
    return new Attempt(use, anchor, forms.traces().apply(form));
  }

  <F> int placesOf(Forms<F> forms, F form, Key session) {
    return forms.cut().applyAsInt(form) + anchorOf(forms, form, session);
  }

  long leftMillis() {
    return Math.max(1, begunMillis + space.timeoutMillis - space.open.partitions.millis());
  }

  /** A call that belongs to this one. */
  IdempotentCall part(String name) {
    return new IdempotentCall(space, key + "\n" + name, begunMillis);
  }

  <F> Key sessionOf(Forms<F> forms, F form) {
    return forms.content().apply(form).add(key).finish();
  }

  private <F> int anchorOf(Forms<F> forms, F form, Key session) {
    return forms.anchor().apply(form).orElseGet(() -> space.open.partitions.home(session));
  }

  private <F> int anchorOf(Forms<F> forms, F form, KeyUse first) {
    return first.hasMoved()
        ? space.open.partitions.home(first.session())
        : anchorOf(forms, form, first.session());
  }

  /** Enough of a jar's hash to find it among the few in a space's history. */
  static int markOf(SpaceSpec spec) {
    return spec.program().hashCode() | 1;
  }

  FirstUses uses() {
    return new FirstUses(space, key, begunMillis, lastRevision);
  }

  Replay replay(Seen seen, Anchor anchor, int stepsAt) {
    Partitions partitions = space.open.partitions;
    return new Replay(
        partitions,
        key,
        seen.first(),
        stepsAt,
        begunMillis,
        () ->
            new FirstUses(space, key, partitions.millis(), Request.Write.UNFENCED)
                .renew(seen, anchor.partition()));
  }

  private CompletableFuture<Types> programOf(KeyUse first) {
    PastPrograms past = space.open.past;
    return past.history(leftMillis())
        .thenCompose(revisions ->
            past.load(
                revisions.reversed().stream()
                    .filter(it -> markOf(it) == first.program())
                    .findFirst()
                    .orElseThrow(() ->
                        new Unknown(
                            Reason.UNAVAILABLE,
                            "the idempotency key '%s' was used too many deploys ago to tell for what"
                                .formatted(key))),
                leftMillis()));
  }

  public static Refused different(String key) {
    return new Refused(
        Reason.INVALID,
        "the idempotency key '" + key + "' was used for a different request; use a new one");
  }
}
