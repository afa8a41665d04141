package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Timings;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Begins a call under an idempotency key: finds out what the key was first used for, and refuses
 * any other call. A deploy can change a call's bytes and partitions, so a repeat is worked out with
 * the program of the first attempt.
 */
record KeyedCall(AsyncSpace space, String key, long begunMillis) {
  /**
   * A kind of call.
   *
   * @param anchor a partition that it cannot do without; if none, its session's home is one
   * @param cut a hash of how it is shared out among partitions, if it can need several
   * @param others the forms that it may have had under another program
   */
  record Forms<F>(
      Function<F, Replay.Content> content,
      Function<F, OptionalInt> anchor,
      ToIntFunction<F> cut,
      List<Function<Types, F>> others) {
    List<F> under(Types program) {
      return others.stream().flatMap(each -> ifPossible(each, program).stream()).toList();
    }
  }

  /** For a call that is the same under every program. */
  <T> CompletableFuture<T> run(
      Replay.Content content, OptionalInt anchor, Function<Replay, CompletableFuture<T>> make) {
    return run(
        FirstUse.ANY_PROGRAM,
        content,
        new Forms<Replay.Content>(it -> it, _ -> anchor, _ -> 0, List.of()),
        (replay, _) -> make.apply(replay));
  }

  /** Makes a call in the form that its first attempt had. */
  <F, T> CompletableFuture<T> run(
      Types types, F form, Forms<F> forms, BiFunction<Replay, F, CompletableFuture<T>> make) {
    return run(markOf(types.spec), form, forms, make);
  }

  private <F, T> CompletableFuture<T> run(
      int program, F form, Forms<F> forms, BiFunction<Replay, F, CompletableFuture<T>> make) {
    Key session = sessionOf(forms, form);
    int anchor = anchorOf(forms, form, session);
    var mine = new FirstUse(session, program, forms.cut().applyAsInt(form) + anchor);
    Function<FirstUse, CompletableFuture<F>> asFirst =
        first -> {
          boolean isUnchanged = first.session().equals(session) && first.places() == mine.places();
          if (first.isAcrossDeployFrom(mine) && !isUnchanged) {
            return asFirstMade(first, forms, () -> different(key));
          }
          return first.session().equals(session)
              ? completedFuture(form)
              : failedFuture(different(key));
        };
    return space.settingOut(() ->
        uses()
            .claim(mine, anchor)
            .thenCompose(seen ->
                seen.presumed()
                    ? refuseIfHidden(mine, forms, anchor, seen.lost()).thenApply(_ -> seen)
                    : completedFuture(seen))
            .thenCompose(seen -> begin(seen, forms, asFirst, make)));
  }

  /** For a call that the present program refuses, which can only be a repeat. It uses no key up. */
  <F, T> CompletableFuture<T> repeat(
      Refused otherwise, Forms<F> forms, BiFunction<Replay, F, CompletableFuture<T>> make) {
    return space.settingOut(() ->
        uses()
            .askHome()
            .thenCompose(known ->
                begin(
                    new KeyUses.Seen(known.orElseThrow(() -> otherwise)),
                    forms,
                    first ->
                        first.program() == FirstUse.ANY_PROGRAM
                            ? failedFuture(otherwise)
                            : asFirstMade(first, forms, () -> otherwise),
                    make)));
  }

  private <F, T> CompletableFuture<T> begin(
      KeyUses.Seen seen,
      Forms<F> forms,
      Function<FirstUse, CompletableFuture<F>> asFirst,
      BiFunction<Replay, F, CompletableFuture<T>> make) {
    BiFunction<FirstUse, F, CompletableFuture<T>> go =
        (first, form) -> {
          var kept = new KeyUses.Seen(first, seen.lost(), false);
          return make.apply(replay(kept, anchorOf(forms, form, first.session())), form);
        };
    return asFirst
        .apply(seen.first())
        .thenCompose(form ->
            uses()
                .copy(seen, anchorOf(forms, form, seen.first().session()))
                .thenCompose(first ->
                    first.equals(seen.first())
                        ? go.apply(first, form)
                        : asFirst.apply(first).thenCompose(was -> go.apply(first, was))));
  }

  private <F> CompletableFuture<F> asFirstMade(
      FirstUse first, Forms<F> forms, Supplier<Refused> ifNone) {
    Client client = space.open.client;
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

  /**
   * Refuses a call that another program may have made at an anchor that is lost, since it would
   * apply twice.
   */
  private <F> CompletableFuture<Boolean> refuseIfHidden(
      FirstUse mine, Forms<F> forms, int anchor, Set<Integer> lost) {
    if (mine.program() == FirstUse.ANY_PROGRAM) return completedFuture(true);
    Client client = space.open.client;
    return space
        .open
        .partitions
        .ask(anchor, new Request.GetKeysAge(), Reply.Counted.class, 0, leftMillis())
        .thenCompose(age ->
            age.count() > Timings.KEEP_SHARED_ID_MILLIS
                ? completedFuture(List.<Types>of())
                : space.open.past.allBut(it -> markOf(it) == mine.program(), leftMillis()))
        .thenApplyAsync(
            programs ->
                programs.stream()
                    .flatMap(program -> forms.under(program).stream())
                    .anyMatch(was -> lost.contains(anchorOf(forms, was, sessionOf(forms, was)))),
            client.background)
        .handleAsync(
            (hidden, failure) -> {
              if (failure == null && !hidden) return true;
              String why =
                  failure == null
                      ? "the call would have gone there before the last deploys"
                      : Futures.cause(failure).getMessage();
              throw new Refused(
                  Reason.UNAVAILABLE,
                  "cannot look up the key: partitions %s have no leader, and %s"
                      .formatted(lost, why));
            },
            client.network);
  }

  private long leftMillis() {
    return Math.max(1, begunMillis + space.timeoutMillis - space.open.partitions.millis());
  }

  /** A call that belongs to this one. */
  KeyedCall part(String name) {
    return new KeyedCall(space, key + "\n" + name, begunMillis);
  }

  private static <F> Optional<F> ifPossible(Function<Types, F> form, Types program) {
    try {
      return Optional.of(form.apply(program));
    } catch (Refused _) {
      return Optional.empty();
    }
  }

  private <F> Key sessionOf(Forms<F> forms, F form) {
    return forms.content().apply(form).add(key).finish();
  }

  private <F> int anchorOf(Forms<F> forms, F form, Key session) {
    return forms.anchor().apply(form).orElseGet(() -> space.open.partitions.home(session));
  }

  /** Enough of a jar's hash to find it among the few in a space's history. */
  private static int markOf(SpaceSpec spec) {
    return spec.program().hashCode() | 1;
  }

  private KeyUses uses() {
    return new KeyUses(space, key, begunMillis);
  }

  private Replay replay(KeyUses.Seen seen, int anchor) {
    Partitions partitions = space.open.partitions;
    return new Replay(
        partitions,
        key,
        seen.first().session(),
        anchor,
        begunMillis,
        () -> new KeyUses(space, key, partitions.millis()).renew(seen, anchor));
  }

  private CompletableFuture<Types> programOf(FirstUse first) {
    PastPrograms past = space.open.past;
    return past.history(space.timeoutMillis)
        .thenCompose(revisions ->
            past.load(
                revisions.reversed().stream()
                    .filter(it -> markOf(it) == first.program())
                    .findFirst()
                    .orElseThrow(() ->
                        new Unknown(
                            Reason.UNAVAILABLE,
                            "the idempotency key '%s' was used too many deploys ago to tell for what"
                                .formatted(key)))));
  }

  static Refused different(String key) {
    return new Refused(
        Reason.INVALID,
        "the idempotency key '" + key + "' was used for a different request; use a new one");
  }
}
