import blackboard.api.*;
import blackboard.client.*;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

public class PagesOfMaps extends Lab {
  public static class Hall implements Program {
    public enum State {
      FREE,
      SOLD,
      AISLE
    }

    public record Show(long id, Map<String, Set<State>> seats, byte[] poster) {}

    public void define(Rules rules) {
      rules.table(Show.class, rules.hashed(Long.class), Show::id);
    }
  }

  public static void main(String[] args) {
    judge(
        300,
        () -> {
          Blackboard cluster = cluster(1);
          cluster.deploy("hall", Hall.class, Deployment.withPartitions(4));
          Space hall = cluster.space("hall");
          // The control's rows have as many stored bytes, in one array.
          Map<String, Set<Hall.State>> seats =
              IntStream.range(0, CONTROL ? 0 : 1000)
                  .boxed()
                  .collect(
                      Collectors.toMap(
                          i -> (char) ('A' + i / 40) + "" + (i % 40 + 1),
                          _ -> Set.of(Hall.State.FREE)));
          for (int from = 0; from < 2000; from += 200) {
            hall.write(
                IntStream.range(from, from + 200)
                    .mapToObj(id -> new Hall.Show(id, seats, new byte[CONTROL ? 5800 : 0]))
                    .toList());
          }
          var http =
              HttpClient.newBuilder()
                  .version(HttpClient.Version.HTTP_1_1)
                  .proxy(HttpClient.Builder.NO_PROXY)
                  .build();
          var get =
              HttpRequest.newBuilder(
                      URI.create("http://127.0.0.1:" + (PORT + 1) + "/v1/spaces/hall/tuples/Show"))
                  .timeout(seconds(60))
                  .build();
          Process node = nodes.get(0);
          Thread.ofPlatform()
              .daemon()
              .start(
                  () -> {
                    for (int i = 0; i < 20_000 && node.isAlive(); i++) {
                      hall.async()
                          .write(new Hall.Show(i % 2000, seats, new byte[CONTROL ? 5800 : 0]))
                          .exceptionally(_ -> null)
                          .join();
                      java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
                    }
                  });
          var refusals = new ConcurrentSkipListSet<String>();
          for (int readers : List.of(1, 2, 4, 4, 4, 8, 8, 8, 8, 8, 8, 8, 8, 8, 8)) {
            var calls =
                IntStream.range(0, readers)
                    .mapToObj(
                        _ ->
                            http.sendAsync(
                                    get,
                                    head ->
                                        head.statusCode() == 200
                                            ? HttpResponse.BodySubscribers.replacing("")
                                            : HttpResponse.BodyHandlers.ofString().apply(head))
                                .handle(
                                    (reply, e) -> {
                                      if (e == null
                                          && !Set.of(200, 429, 503).contains(reply.statusCode()))
                                        refusals.add(
                                            reply.statusCode() + " " + reply.body().strip());
                                      return e == null ? "" + reply.statusCode() : "no reply";
                                    }))
                    .toList();
            var replies = calls.stream().map(CompletableFuture::join).toList();
            say(readers + " at once: " + replies);
            if (node.waitFor(seconds(replies.contains("no reply") ? 10 : .2))) {
              String log = Files.readString(Path.of("n0.log"));
              say(
                  refusals
                      + "\nthe node exited with "
                      + node.exitValue()
                      + ": "
                      + log.substring(Math.max(0, log.length() - 1500)));
              if (!log.toLowerCase().replace(" ", "").contains("outofmemory"))
                throw new IllegalStateException("it ended for another reason");
              return true;
            }
            if (readers == 1 && !replies.contains("200") && refusals.isEmpty())
              throw new IllegalStateException("nobody got a page");
          }
          say(refusals);
          return !refusals.isEmpty();
        });
  }
}
