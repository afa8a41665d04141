package blackboard.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Client;
import blackboard.client.SpaceInfo;
import blackboard.node.data.TupleJson;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Role;
import blackboard.wire.control.ClusterMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The spaces that requests have named. The node's own map shows whether one is still current, which
 * saves most requests a round trip.
 */
final class OpenSpaces {
  record Open(AsyncSpace space, TupleJson json, SpaceInfo spec) {}

  /** The node calls as the cluster's owner, so it tells the leaders of a caller who is less. */
  private record Name(String space, boolean isForWriters) {}

  private final Client client;
  private final Map<Name, Open> byName = new ConcurrentHashMap<>();
  private volatile Supplier<Optional<ClusterMap>> nodesMap = Optional::empty;

  OpenSpaces(Client client) {
    this.client = client;
  }

  void trust(Supplier<Optional<ClusterMap>> map) {
    nodesMap = map;
  }

  private boolean isCurrent(Open open) {
    SpaceInfo spec = open.spec();
    return nodesMap
        .get()
        .flatMap(map -> map.space(spec.id()))
        .filter(space -> space.spec().revision() == spec.revision())
        .isPresent();
  }

  /**
   * Makes a request in a space. This node's map may be behind, so one that its program refuses is
   * made again if the cluster has a newer program, or another space of that name.
   */
  <T> CompletableFuture<T> use(
      String space, Grant grant, Executor thread, Function<Open, CompletableFuture<T>> work) {
    var name = new Name(space, grant.role() == Role.WRITE);
    Function<Open, CompletableFuture<T>> request = open -> work.apply(admitted(grant, open));
    return open(name, thread)
        .thenCompose(open ->
            completedFuture(open)
                .thenCompose(request)
                .exceptionallyCompose(failure ->
                    mayBeOutdated(open, failure)
                        .thenCompose(again ->
                            again
                                ? load(name, thread).thenCompose(request)
                                : failedFuture(failure))));
  }

  /** A token is judged by a space's name, which another space may have taken since. */
  private Open admitted(Grant grant, Open open) {
    Predicate<ClusterMap> hasBoth =
        map -> map.space(open.spec().id()).isPresent() && map.grants().all().contains(grant);
    if (grant.equals(Grant.OWNER)
        || nodesMap.get().filter(hasBoth).isPresent()
        || client.knownMap().filter(hasBoth).isPresent()) {
      return open;
    }
    throw new Refused(Reason.UNAVAILABLE, "the space or the token has just changed; try again");
  }

  private CompletableFuture<Boolean> mayBeOutdated(Open open, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (!(cause instanceof Refused refused)
        || (refused.reason() != Reason.INVALID && refused.reason() != Reason.NOT_FOUND)) {
      return completedFuture(false);
    }
    return hasChanged(open, String.valueOf(refused.getMessage()));
  }

  private CompletableFuture<Boolean> hasChanged(Open open, String whyAsked) {
    return client
        .confirmedMap()
        .thenApply(map ->
            map.space(open.spec().name())
                .map(ClusterMap.Space::spec)
                .filter(now ->
                    now.id() != open.spec().id() || !now.program().equals(open.spec().program()))
                .isPresent())
        .exceptionally(_ -> {
          throw new Refused(
              Reason.UNAVAILABLE,
              whyAsked + "; but too few nodes answer to tell if the space has changed");
        });
  }

  /** Completes at once, or else on the given thread: what follows runs the program's code. */
  private CompletableFuture<Open> open(Name name, Executor thread) {
    Open known = byName.get(name);
    if (known != null && isCurrent(known)) return completedFuture(known);
    byName.values().removeIf(open -> !isCurrent(open));
    return load(name, thread);
  }

  private CompletableFuture<Open> load(Name name, Executor thread) {
    return (name.isForWriters() ? client.spaceForWriters(name.space()) : client.space(name.space()))
        .thenApplyAsync(
            space -> {
              var open = new Open(space, new TupleJson(space), space.spec());
              byName.put(name, open);
              return open;
            },
            thread);
  }
}
