package blackboard.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Chooses the revision of a program whose types a call uses, as upgrades come. On any thread. */
record Typing(OpenSpace open, ProgramCopy program) {
  /** The newest program that is loaded. If the map shows a newer one, that starts to load. */
  Types types() {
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
  <T> CompletableFuture<T> typed(Function<Types, CompletableFuture<T>> call) {
    Types types = types();
    try {
      return call.apply(types);
    } catch (Refused refused) {
      if (refused.reason() != Reason.NOT_FOUND && refused.reason() != Reason.INVALID) {
        return failedFuture(refused);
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
                  ? call.apply(newer)
                  : failedFuture(refused));
    }
  }

  CompletableFuture<Types> newestTypes() {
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
        types.schema.layout().types().get(type).fields().size()
            > types.bind(type).type().fields().size();
    return (rolledBack
            ? open.client.map()
            : open.client.currentMap().exceptionallyCompose(_ -> open.client.map()))
        .thenCompose(map ->
            program.at(
                map.space(open.partitions.space).map(ClusterMap.Space::spec).orElse(types().spec)));
  }

  <T extends Record> CompletableFuture<List<T>> decode(
      Types types, Match<T> match, List<byte[]> encoded) {
    return Decoding.with(types, match, encoded, open.client.background)
        .thenApply(Decoding.Decoded::orThrow);
  }

  /** For the verbs that wait. */
  <T extends Record> CompletableFuture<Decoding.Decoded<T>> decodeWhole(
      Match<T> match, List<byte[]> encoded) {
    Types types = types();
    return followsUpgrades(match)
        ? Decoding.whole(
            types,
            match,
            encoded,
            () -> newerThan(types, types.bind(match).type().id()),
            open.client.background)
        : Decoding.with(types, match, encoded, open.client.background);
  }

  /** Whether the caller gets the records of whichever program is deployed. */
  boolean followsUpgrades(Match<?> match) {
    return match.resultType == Record.class && program.equals(open.downloaded);
  }
}
