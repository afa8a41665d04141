package blackboard.node.http;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.RollbackOption;
import blackboard.client.SpaceInfo;
import blackboard.node.data.Documents;
import blackboard.program.ProgramJar;
import blackboard.program.error.ProgramException;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Need;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The handlers that create, change and drop spaces. They block, so each runs on a spare thread.
 *
 * @param withToken connects with a named token, so that the control group logs who made a change
 */
record SpaceAdmin(
    Blackboard cluster,
    Function<String, Blackboard> withToken,
    Executor mayBlock,
    Consumer<String> log) {
  private static final byte[] ZIP_MAGIC = {'P', 'K', 3, 4};

  CompletableFuture<Response> list(HttpCall call) {
    return cluster
        .client()
        .map()
        .thenApply(map ->
            Response.json(
                Map.of(
                    "spaces",
                    map.specs().stream()
                        .filter(
                            spec -> call.grant().orElseThrow().allows(Need.MONITOR, spec.name()))
                        .map(SpaceInfo::of)
                        .map(Documents::spec)
                        .toList())));
  }

  CompletableFuture<Response> deploy(HttpCall call) {
    OptionalInt partitions =
        call.number("partitions", 1, ControlRequest.MAX_PARTITIONS).stream()
            .mapToInt(Math::toIntExact)
            .findFirst();
    OptionalInt replicas =
        call.number("replicas", ClusterMap.USUAL_REPLICAS, ClusterMap.MOST_REPLICAS).stream()
            .mapToInt(Math::toIntExact)
            .findFirst();
    var options =
        new Deployment(
            partitions,
            call.flag("traced"),
            replicas,
            call.flag("keep_fields"),
            call.flag("expire_rows"));
    return CompletableFuture.supplyAsync(() -> jar(call), mayBlock)
        .thenCompose(jar -> revise(call, as -> as.deploy(call.path("space"), jar, options)));
  }

  private static byte[] jar(HttpCall call) {
    Optional<String> file = call.query("source");
    if (file.isEmpty()) {
      if (Arrays.mismatch(ZIP_MAGIC, call.body()) == ZIP_MAGIC.length) return call.body();
      throw HttpError.badRequest(
          "the body is not a jar; for a source file, name it as in ?source=Bank.java");
    }
    if (!file.get().matches("\\w+\\.java"))
      throw HttpError.badRequest("source must be a name such as Bank.java");
    try {
      Path folder = Files.createTempDirectory("blackboard-deploy");
      Path source = folder.resolve(file.get());
      try {
        return ProgramJar.read(Files.write(source, call.body()));
      } catch (ProgramException e) {
        throw HttpError.badRequest(
            String.valueOf(e.getMessage()).replace(source.toString(), file.get()));
      } finally {
        Files.deleteIfExists(source);
        Files.delete(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  CompletableFuture<Response> rollback(HttpCall call) {
    OptionalInt revision =
        call.number("revision", 1, Integer.MAX_VALUE).stream()
            .mapToInt(Math::toIntExact)
            .findFirst();
    var options =
        RollbackOption.chosen(
            call.flag("hide_tuples"), call.flag("keep_fields"), call.flag("expire_rows"));
    return revise(
        call, as -> as.rollback(call.path("space"), revision, call.idempotencyKey(), options));
  }

  CompletableFuture<Response> pause(HttpCall call, boolean paused) {
    return revise(call, as -> as.pauseRule(call.path("space"), call.path("rule"), paused));
  }

  CompletableFuture<Response> drop(HttpCall call) {
    return whileWanted(
        call,
        as -> {
          as.drop(call.path("space"));
          return Response.json(Map.of());
        });
  }

  private CompletableFuture<Response> revise(
      HttpCall call, Function<Blackboard, SpaceInfo> change) {
    return whileWanted(call, as -> Response.json(Documents.spec(change.apply(as))));
  }

  private Response asCaller(HttpCall call, Function<Blackboard, Response> change) {
    // The control group's own line has this node's address, and not the caller's.
    log.accept("audit: " + call.describe());
    if (call.grant().orElseThrow().equals(Grant.OWNER)) return change.apply(cluster);
    try (Blackboard own = withToken.apply(call.token())) {
      return change.apply(own);
    }
  }

  /** Stops a change whose caller has given up, so that it cannot undo a later one. */
  private CompletableFuture<Response> whileWanted(
      HttpCall call, Function<Blackboard, Response> change) {
    return CompletableFuture.supplyAsync(
        () -> {
          call.requireTimely();
          if (call.isGivenUp()) throw HttpError.badRequest("the client has hung up");
          return asCaller(call, as -> change.apply(as.until(call::isGivenUp, call::isInDoubt)));
        },
        mayBlock);
  }
}
