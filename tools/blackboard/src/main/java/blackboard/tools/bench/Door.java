package blackboard.tools.bench;

import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.net.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One of the three ways into a space. Each verb gives how many tuples it wrote, found or counted.
 */
sealed interface Door {
  /** A type, and the field and value that narrow it, if any. */
  record Where(Class<? extends Record> type, Map<String, Object> fields) {
    String name() {
      return type.getSimpleName();
    }

    Match<? extends Record> match() {
      Match<? extends Record> match = Match.of(type);
      for (var field : fields.entrySet()) match = match.where(field.getKey(), field.getValue());
      return match;
    }

    Stream<String> assignments() {
      return fields.entrySet().stream().map(field -> field.getKey() + "=" + field.getValue());
    }
  }

  long write(List<? extends Record> tuples);

  /** Up to {@code most} matches. */
  long read(Where where, int most);

  long count(Where where);

  long take(Where where);

  /** Leases a match and completes the lease. */
  long lease(Where where);

  long explain(Where where);

  /** Gives 1 if the space has finished. */
  long await();

  record Java(Space space) implements Door {
    @Override
    public long write(List<? extends Record> tuples) {
      return space.write(tuples).versions().length;
    }

    @Override
    public long read(Where where, int most) {
      if (most == 1) return space.read(where.match()).stream().count();
      if (most <= AsyncSpace.MAX_PAGE)
        return space.page(where.match(), most, Optional.empty()).tuples().size();
      return space.scan(where.match()).limit(most).count();
    }

    @Override
    public long count(Where where) {
      return space.count(where.match());
    }

    @Override
    public long take(Where where) {
      return space.take(where.match()).stream().count();
    }

    @Override
    public long lease(Where where) {
      var leased = space.lease(where.match(), Duration.ofMinutes(1), Duration.ZERO);
      leased.ifPresent(held -> space.complete(held.lease(), List.of()));
      return leased.stream().count();
    }

    @Override
    public long explain(Where where) {
      return space.explain(where.match(), 1).size();
    }

    @Override
    public long await() {
      return space.await(Duration.ofMinutes(1)).finished() ? 1 : 0;
    }
  }

  /** Uses the JDK's blocking client, which adds less time of its own than its newer one. */
  record Http(String space, Optional<Credentials> credentials) implements Door {
    private JsonNode send(String method, String url, byte[] body) {
      try {
        var connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
        if (connection instanceof HttpsURLConnection secure) {
          secure.setSSLSocketFactory(credentials.orElseThrow().sslContext().getSocketFactory());
          secure.setRequestProperty("Authorization", "Bearer " + credentials.orElseThrow().token());
        }
        connection.setRequestMethod(method);
        if (body.length > 0) {
          connection.setDoOutput(true);
          connection.getOutputStream().write(body);
        }
        return JsonMapper.shared().readTree(connection.getInputStream().readAllBytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private JsonNode send(String method, Where where, String verb, String... more) {
      String query =
          Stream.concat(where.assignments(), Stream.of(more)).collect(Collectors.joining("&"));
      return send(method, space + "/tuples/" + where.name() + verb + "?" + query, new byte[0]);
    }

    @Override
    public long write(List<? extends Record> tuples) {
      String url = space + "/tuples/" + tuples.getFirst().getClass().getSimpleName();
      return send("POST", url, JsonMapper.shared().writeValueAsBytes(tuples)).get("saved").asLong();
    }

    @Override
    public long read(Where where, int most) {
      JsonNode page = send("GET", where, "", "page_size=" + Math.min(most, 10_000));
      long count = page.get("tuples").size();
      while (count < most && page.has("next")) {
        page = send("GET", page.get("next").asString(), new byte[0]);
        count += page.get("tuples").size();
      }
      return count;
    }

    @Override
    public long count(Where where) {
      return send("GET", where, "/count").get("count").asLong();
    }

    @Override
    public long take(Where where) {
      return send("POST", where, "/take").get("tuples").size();
    }

    @Override
    public long lease(Where where) {
      JsonNode leased = send("POST", where, "/lease");
      send("POST", space + "/leases/" + leased.get("lease").asString() + "/complete", new byte[0]);
      return leased.get("tuples").size();
    }

    @Override
    public long explain(Where where) {
      return send("GET", where, "/explain", "max_tuples=1").get("tuples").size();
    }

    @Override
    public long await() {
      return send("POST", space + "/await?wait_ms=60000", new byte[0]).get("finished").asBoolean()
          ? 1
          : 0;
    }
  }

  /** Starts the launcher for each verb. */
  record Shell(Path launcher, List<String> options) implements Door {
    private <T> T run(Stream<String> words, Function<Stream<String>, T> lines) {
      List<String> command =
          Stream.of(Stream.of(launcher.toString()), words, options.stream())
              .flatMap(part -> part)
              .toList();
      try {
        Process process =
            new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
        try (var output = process.inputReader()) {
          return lines.apply(output.lines());
        } finally {
          process.onExit().join();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private static Stream<String> words(String verb, Where where, String... more) {
      return Stream.of(Stream.of(verb, where.name()), where.assignments(), Stream.of(more))
          .flatMap(part -> part);
    }

    private static JsonNode json(Stream<String> lines) {
      return JsonMapper.shared().readTree(lines.collect(Collectors.joining()));
    }

    @Override
    public long write(List<? extends Record> tuples) {
      String type = tuples.getFirst().getClass().getSimpleName();
      return run(
              Stream.of("write", type, JsonMapper.shared().writeValueAsString(tuples)), Shell::json)
          .get("saved")
          .asLong();
    }

    @Override
    public long read(Where where, int most) {
      return run(words("read", where, "--limit=" + most), Stream::count);
    }

    @Override
    public long count(Where where) {
      return run(words("count", where), Shell::json).asLong();
    }

    @Override
    public long take(Where where) {
      return run(words("take", where), Stream::count);
    }

    @Override
    public long lease(Where where) {
      String lease = run(words("take", where, "--lease=60"), Shell::json).get("lease").asString();
      return 1 + run(Stream.of("complete", lease), Stream::count);
    }

    @Override
    public long explain(Where where) {
      return run(
          words("explain", where, "--limit=1"),
          lines -> lines.filter(line -> line.startsWith(where.name())).count());
    }

    @Override
    public long await() {
      return run(Stream.of("await"), Shell::json).get("finished").asBoolean() ? 1 : 0;
    }
  }
}
