package blackboard.client.context;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.typing.Decoding;
import blackboard.client.typing.ProgramCopy;
import blackboard.client.typing.Types;
import blackboard.client.typing.WriteBatch;
import blackboard.program.TupleType;
import blackboard.wire.access.Need;
import blackboard.wire.codec.Output;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Chooses the revision of a program whose types a call uses, as upgrades come. On any thread. */
public record Typing(OpenSpace open, ProgramCopy program) {
  /** The newest program that is loaded. If the map shows a newer one, that starts to load. */
  public Types types() {
    Types last = program.last();
    Optional<SpaceSpec> spec = open.client.knownSpec(open.partitions.space);
    if (spec.isPresent() && spec.get().revision() > last.spec.revision()) {
      var _ = program.at(spec.get());
    }
    return last;
  }

  /**
   * Starts a call. If it throws for a type or field that is not known, an upgrade may have added
   * it.
   */
  public <T> CompletableFuture<T> typed(Function<Types, CompletableFuture<T>> call) {
    return typed(call, Function.identity(), (types, _) -> call.apply(types));
  }

  /**
   * The same for a call with arguments that their owner may change once this has returned.
   *
   * @param copy is used only if the call must wait for a program
   */
  public <A, T> CompletableFuture<T> typed(
      A given, Function<A, A> copy, BiFunction<Types, A, CompletableFuture<T>> call) {
    Types types = types();
    try {
      return call.apply(types, given);
    } catch (Refused refused) {
      if (refused.reason() != Reason.NOT_FOUND && refused.reason() != Reason.INVALID) {
        return failedFuture(refused);
      }
      A kept;
      try {
        kept = copy.apply(given);
      } catch (Refused unfit) {
        return failedFuture(refused.reason() == Reason.NOT_FOUND ? refused : unfit);
      }
      // A refusal by an older program proves nothing, and any one node's map may be behind.
      return open.client
          .confirmedMap()
          .exceptionallyCompose(_ ->
              failedFuture(
                  new Refused(
                      Reason.UNAVAILABLE,
                      refused.getMessage()
                          + "; but too few nodes answer to tell if the program has changed")))
          .thenCompose(_ -> knownTypes())
          .thenCompose(newer ->
              newer.spec.revision() > types.spec.revision()
                  ? call.apply(newer, kept)
                  : failedFuture(refused));
    }
  }

  /**
   * Starts a call that changes nothing. If the partitions turn out to run a later program than it
   * used, its keys, records or query may have been the wrong ones, and it is made again. A caller's
   * own copy of the program stays what it is.
   */
  public <T> CompletableFuture<T> reading(Function<Types, CompletableFuture<T>> call) {
    return typed(types -> unlessOutdated(types, call.apply(types), () -> reading(call)));
  }

  public <T> CompletableFuture<T> unlessOutdated(
      Types used, CompletableFuture<T> read, Supplier<CompletableFuture<T>> again) {
    if (!program.equals(open.downloaded)) return read;
    return read.handle((_, _) -> open.partitions.enteredRevision())
        .thenCompose(entered ->
            entered <= used.spec.revision()
                ? read
                : atLeast(entered)
                    .thenCompose(newer -> newer.schema.equals(used.schema) ? read : again.get()));
  }

  public CompletableFuture<Types> atLeast(int revision) {
    Optional<SpaceSpec> known = open.client.knownSpec(open.partitions.space);
    CompletableFuture<?> learnt =
        known.filter(spec -> spec.revision() >= revision).isPresent()
            ? completedFuture(true)
            : open.client.confirmedMap().handle((_, _) -> true);
    return learnt
        .thenCompose(_ -> knownTypes())
        .thenApply(types -> {
          if (types.spec.revision() >= revision) return types;
          if (open.client.knownSpec(open.partitions.space).isEmpty()) {
            throw new Refused(Reason.NOT_FOUND, "the space has been dropped");
          }
          throw new Refused(
              Reason.UNAVAILABLE,
              "the space runs revision %d, and no node that answers has it".formatted(revision));
        });
  }

  public CompletableFuture<Types> newestTypes() {
    return open.client.map().thenCompose(_ -> knownTypes());
  }

  private CompletableFuture<Types> knownTypes() {
    return program.at(open.client.knownSpec(open.partitions.space).orElse(types().spec));
  }

  /**
   * The program that wrote a tuple which this one cannot hold whole. Any node's map may be behind.
   * But after a rollback such tuples are common, and are not worth a call to the control group
   * each.
   */
  private CompletableFuture<Types> newerThan(Types types, int type) {
    boolean rolledBack =
        types.schema.layout().types().get(type).fields().size() > types.bind(type).stored().count();
    return (rolledBack ? open.client.map() : open.client.confirmedMap())
        .thenCompose(map ->
            program.at(
                map.space(open.partitions.space).map(ClusterMap.Space::spec).orElse(types().spec)));
  }

  public <T extends Record> CompletableFuture<List<T>> decode(
      Types types, Match<T> match, List<byte[]> encoded, ReplyRoom room) {
    return Decoding.with(types, match, encoded, room, open.client.background)
        .thenApply(Decoding.Decoded::orThrow);
  }

  /** For the verbs that wait, whose tuples a later program than their own may have written. */
  public <T extends Record> CompletableFuture<Decoding.Decoded<T>> decodeWhole(
      Match<T> match, List<byte[]> encoded, ReplyRoom room) {
    Types loaded = types();
    if (!followsUpgrades(match) || encoded.isEmpty()) {
      return Decoding.with(loaded, match, encoded, room, open.client.background);
    }
    int entered = open.partitions.enteredRevision();
    return (entered > loaded.spec.revision() ? atLeast(entered) : completedFuture(loaded))
        .thenCompose(types ->
            Decoding.whole(
                types,
                match,
                encoded,
                () -> newerThan(types, types.bind(match).type().id()),
                room,
                open.client.background));
  }

  /** The search for a match needs only the role read, so no node would refuse an empty take. */
  public void requireRoleToTake() {
    open.client.refusal(Need.WRITE, program.last().spec.finalName()).ifPresent(Typing::forbid);
  }

  /** The same for a limit on writers, unless a deploy has lifted it. */
  public CompletableFuture<Boolean> requireNoLimitOnTakes(Types types) {
    if (refusalOfTake(types).isEmpty()) return completedFuture(true);
    return forbidIfDeployedDoes(types, this::refusalOfTake);
  }

  /**
   * Each leader would refuse only its own part of a write, and the other parts would apply. What
   * this copy of the program forbids is refused only if the deployed one forbids it too.
   */
  public CompletableFuture<Boolean> requireRoleToWrite(Types types, List<? extends Record> tuples) {
    if (refusalOfWrite(types, tuples).isEmpty()) return completedFuture(true);
    List<Record> copies = Types.copies(tuples);
    return forbidIfDeployedDoes(types, deployed -> refusalOfWrite(deployed, copies));
  }

  /** The same for tuples that {@code refuseWrites} forbids to every role. */
  public CompletableFuture<Boolean> requireNoneForbidden(WriteBatch batch) {
    if (batch.whyForbidden(batch.types.schema).isEmpty()) return completedFuture(true);
    return forbidIfDeployedDoes(batch.types, deployed -> batch.whyForbidden(deployed.schema));
  }

  /**
   * Throws if a program forbids this one tuple to this client, although others of its type may be
   * written.
   */
  public void requireAllowed(Types types, Record tuple) {
    TupleType type = types.schema.type(tuple.getClass().getSimpleName());
    if (type == null) return;
    if (types.schema.writersLimit().filter(it -> it.opens(type)).isPresent()) {
      refusalOfWrite(types, List.of(tuple)).ifPresent(Typing::forbid);
    }
    if (type.refusesWrites()) {
      types.schema.whyNoWrite(List.of(types.encode(tuple, new Output()))).ifPresent(Typing::forbid);
    }
  }

  private CompletableFuture<Boolean> forbidIfDeployedDoes(
      Types known, Function<Types, Optional<String>> refusal) {
    return new Typing(open, open.downloaded)
        .deployedTypes(known.spec)
        .thenApply(deployed -> {
          refusal.apply(deployed).ifPresent(Typing::forbid);
          return true;
        });
  }

  private CompletableFuture<Types> deployedTypes(SpaceSpec known) {
    return open.client
        .map()
        .thenCompose(_ -> program.at(open.client.knownSpec(open.partitions.space).orElse(known)));
  }

  private Optional<String> refusalOfTake(Types types) {
    return types
        .schema
        .writersLimit()
        .flatMap(_ -> open.client.refusal(Need.ADMIN, types.spec.finalName()));
  }

  private Optional<String> refusalOfWrite(Types types, List<? extends Record> tuples) {
    return types
        .schema
        .writersLimit()
        .flatMap(limit ->
            open.client
                .refusal(Need.ADMIN, types.spec.finalName())
                .filter(_ -> !tuples.stream().allMatch(limit::allowsWriteOf)));
  }

  private static void forbid(String why) {
    throw new Refused(Reason.FORBIDDEN, why);
  }

  /** Whether the caller gets the records of whichever program is deployed. */
  public boolean followsUpgrades(Match<?> match) {
    return match.resultType == Record.class && program.equals(open.downloaded);
  }
}
