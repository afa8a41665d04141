package blackboard.node.http;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.SpaceInfo;
import blackboard.node.data.Documents;
import blackboard.program.ProgramException;
import blackboard.program.ProgramJar;
import blackboard.web.Call;
import blackboard.web.HttpError;
import blackboard.web.Response;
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
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** The handlers that create, change and drop spaces. They block, so each runs on a spare thread. */
record SpaceAdmin(Blackboard cluster, Executor mayBlock) {
  private static final byte[] ZIP_MAGIC = {'P', 'K', 3, 4};

  CompletableFuture<Response> list(Call call) {
    return cluster
        .client()
        .map()
        .thenApply(map ->
            Response.json(
                Map.of(
                    "spaces",
                    map.specs().stream().map(SpaceInfo::of).map(Documents::spec).toList())));
  }

  CompletableFuture<Response> deploy(Call call) {
    OptionalInt partitions =
        call.number("partitions", 1, ControlRequest.MAX_PARTITIONS).stream()
            .mapToInt(Math::toIntExact)
            .findFirst();
    OptionalInt replicas =
        call.number("replicas", ClusterMap.USUAL_REPLICAS, ClusterMap.MOST_REPLICAS).stream()
            .mapToInt(Math::toIntExact)
            .findFirst();
    var options = new Deployment(partitions, call.flag("traced"), replicas);
    return CompletableFuture.supplyAsync(() -> jar(call), mayBlock)
        .thenCompose(jar -> revise(call, () -> cluster.deploy(call.path("space"), jar, options)));
  }

  private static byte[] jar(Call call) {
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

  CompletableFuture<Response> rollback(Call call) {
    OptionalInt revision =
        call.number("revision", 1, Integer.MAX_VALUE).stream()
            .mapToInt(Math::toIntExact)
            .findFirst();
    return revise(
        call, () -> cluster.rollback(call.path("space"), revision, call.idempotencyKey()));
  }

  CompletableFuture<Response> pause(Call call, boolean paused) {
    return revise(call, () -> cluster.pauseRule(call.path("space"), call.path("rule"), paused));
  }

  CompletableFuture<Response> drop(Call call) {
    return whileWanted(
        call,
        () -> {
          cluster.drop(call.path("space"));
          return Response.json(Map.of());
        });
  }

  private CompletableFuture<Response> revise(Call call, Supplier<SpaceInfo> change) {
    return whileWanted(call, () -> Response.json(Documents.spec(change.get())));
  }

  /** Interrupts a change whose caller has given up, so that it cannot undo a later one. */
  private CompletableFuture<Response> whileWanted(Call call, Supplier<Response> change) {
    var reply = new CompletableFuture<Response>();
    var task =
        new FutureTask<>(() -> {
          try {
            call.requireTimely();
            return reply.complete(change.get());
          } catch (RuntimeException | Error failure) {
            return reply.completeExceptionally(failure);
          }
        });
    call.onAbandoned(() -> {
      if (call.isGivenUp() && task.cancel(true)) {
        reply.completeExceptionally(HttpError.badRequest("the client has hung up"));
      }
    });
    mayBlock.execute(task);
    return reply;
  }
}
