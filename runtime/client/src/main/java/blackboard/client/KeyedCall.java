package blackboard.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Begins a call under an idempotency key: finds out what the key was first used for, and refuses
 * any other call. A deploy can change a call's bytes and partitions, so a repeat is worked out with
 * the program of the first attempt.
 */
record KeyedCall(AsyncSpace space, String key, long begunMillis) {
  /** What is remembered of a key. Up to 0.3.0 that was only the session. */
  record FirstUse(Key session, int program) {}

  private static final int ANY_PROGRAM = 0;
  private static final Codec<Object> USES = Codec.ofTuple(FirstUse.class, false, 1);

  /** For a call that is the same under every program. */
  <T> CompletableFuture<T> run(
      Replay.Content content, Function<Replay, CompletableFuture<T>> make) {
    Key session = sessionOf(content);
    return space.settingOut(() ->
        firstUse(new FirstUse(session, ANY_PROGRAM))
            .thenCompose(first -> make.apply(replay(first, session))));
  }

  /**
   * Makes a call in the form that its first attempt had.
   *
   * @param forms those that it may have had under another program
   */
  <F, T> CompletableFuture<T> run(
      Types types,
      F form,
      Function<F, Replay.Content> content,
      List<Function<Types, F>> forms,
      BiFunction<Replay, F, CompletableFuture<T>> make) {
    var mine = new FirstUse(sessionOf(content.apply(form)), markOf(types.spec));
    return space.settingOut(() ->
        firstUse(mine)
            .thenCompose(first -> {
              if (first.program() == ANY_PROGRAM || first.program() == mine.program()) {
                return make.apply(replay(first, mine.session()), form);
              }
              return asFirstMade(first, content, forms, make, () -> different(key));
            }));
  }

  /** For a call that the present program refuses, which can only be a repeat. It uses no key up. */
  <F, T> CompletableFuture<T> repeat(
      Refused otherwise,
      Function<F, Replay.Content> content,
      Function<Types, F> form,
      BiFunction<Replay, F, CompletableFuture<T>> make) {
    return space.settingOut(() ->
        remember(new byte[0])
            .exceptionallyCompose(failure ->
                failedFuture(Futures.isRefusal(failure, Reason.INVALID) ? otherwise : failure))
            .thenCompose(first ->
                first.program() == ANY_PROGRAM
                    ? failedFuture(otherwise)
                    : asFirstMade(first, content, List.of(form), make, () -> otherwise)));
  }

  private <F, T> CompletableFuture<T> asFirstMade(
      FirstUse first,
      Function<F, Replay.Content> content,
      List<Function<Types, F>> forms,
      BiFunction<Replay, F, CompletableFuture<T>> make,
      Supplier<Refused> ifNone) {
    Client client = space.open.client;
    return programOf(first)
        .thenApplyAsync(
            program ->
                forms.stream()
                    .flatMap(each -> ifPossible(each, program).stream())
                    .filter(it -> sessionOf(content.apply(it)).equals(first.session()))
                    .findFirst()
                    .orElseThrow(ifNone),
            client.background)
        .thenCompose(was -> client.onLoop(() -> make.apply(replay(first, first.session()), was)));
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

  private Key sessionOf(Replay.Content content) {
    return content.add(key).finish();
  }

  /** Enough of a jar's hash to find it among the few in a space's history. */
  private static int markOf(SpaceSpec spec) {
    return spec.program().hashCode() | 1;
  }

  private CompletableFuture<FirstUse> firstUse(FirstUse mine) {
    return remember(USES.encode(mine));
  }

  private CompletableFuture<FirstUse> remember(byte[] value) {
    Partitions partitions = space.open.partitions;
    Key keyAlone = sessionOf(new Replay.Content("key"));
    return partitions
        .changeAs(
            keyAlone,
            1,
            partitions.home(keyAlone),
            id -> new Request.Remember(id, value),
            Reply.Remembered.class,
            begunMillis,
            space.timeoutMillis)
        .thenApply(first -> (FirstUse) USES.decode(first.value()))
        .exceptionallyCompose(failure ->
            failedFuture(
                Futures.cause(failure) instanceof Unknown unknown
                    ? new Refused(
                        unknown.reason(), "cannot look up the key: " + unknown.getMessage())
                    : tooLateIfExpired(failure)));
  }

  private static Throwable tooLateIfExpired(Throwable failure) {
    return Futures.isRefusal(failure, Reason.EXPIRED) ? Writes.heldUp() : failure;
  }

  private Replay replay(FirstUse first, Key session) {
    if (!first.session().equals(session)) throw different(key);
    return new Replay(
        space.open.partitions,
        key,
        session,
        begunMillis,
        () -> {
          var _ = new KeyedCall(space, key, space.open.partitions.millis()).firstUse(first);
        });
  }

  private CompletableFuture<Types> programOf(FirstUse first) {
    Client client = space.open.client;
    return client
        .control(
            new ControlRequest.GetHistory(space.open.partitions.space),
            Duration.ofMillis(space.timeoutMillis))
        .thenCompose(reply -> {
          SpaceSpec spec =
              ((ControlReply.History) reply)
                  .revisions().reversed().stream()
                      .filter(it -> markOf(it) == first.program())
                      .findFirst()
                      .orElseThrow(() ->
                          new Unknown(
                              Reason.UNAVAILABLE,
                              "the idempotency key '%s' was used too many deploys ago to tell for what"
                                  .formatted(key)));
          return space.open.earlier(spec);
        });
  }

  static Refused different(String key) {
    return new Refused(
        Reason.INVALID,
        "the idempotency key '" + key + "' was used for a different request; use a new one");
  }
}
