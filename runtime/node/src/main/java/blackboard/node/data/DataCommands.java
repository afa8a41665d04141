package blackboard.node.data;

import static blackboard.node.data.Documents.object;
import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException;
import blackboard.client.Events;
import blackboard.client.InDoubt;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.client.Progress;
import blackboard.client.Saved;
import blackboard.client.Scan;
import blackboard.client.Space;
import blackboard.client.idempotency.TupleSource;
import blackboard.client.takes.Handover;
import blackboard.client.transport.Futures;
import blackboard.client.verbs.Resolving;
import blackboard.node.command.CommandException;
import blackboard.program.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The verbs of a space on the command line. */
@SuppressWarnings("NullAway.Init")
public final class DataCommands {
  private static final int PAGE = 10_000;
  private static final String EXIT = "Exits with 3 if there is none.";

  private DataCommands() {}

  /** {@code blackboard write}. */
  @Command(name = "write", description = "Writes tuples, given as a JSON array or as JSON lines.")
  public static final class Write extends SpaceCommand {
    private static final int PART_TUPLES = 100_000;

    @Parameters(index = "0", paramLabel = "TYPE", description = "The tuple type.")
    private String type;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "JSON",
        description = "Default: standard input.")
    private Optional<String> text = Optional.empty();

    @Mixin private Once once;

    private long saved;
    private long version;

    @Override
    boolean run(Space space) throws IOException {
      if (text.isPresent()) {
        byte[] bytes = text.get().getBytes(UTF_8);
        save(space, () -> json.tuples(type, bytes), json.source(type, bytes));
      } else {
        saveInput(space);
      }
      print(List.of(object("saved", saved, "version", version)));
      return true;
    }

    /** The input is read twice, so that a mistake anywhere in it writes nothing. */
    private void saveInput(Space space) throws IOException {
      Path copy = Files.createTempFile("blackboard-write", ".json");
      try {
        try (OutputStream out = Files.newOutputStream(copy)) {
          System.in.transferTo(out);
        }
        var whole = new TupleText(json, type, () -> open(copy));
        Schema program = space.async().schema();
        try {
          String known = space.async().type(type).name();
          json.tuples(program, known, Files.newInputStream(copy), tuple -> check(space, tuple));
        } catch (BlackboardException.Refused refused) {
          repeat(space, whole, refused);
          return;
        }
        saveRest(space, program, copy, whole);
      } catch (BlackboardException e) {
        if (saved > 0) note("The first " + saved + " tuples were saved.");
        throw e;
      } finally {
        Files.delete(copy);
      }
    }

    /**
     * A deploy that the first part meets starts a new pass. Later ones change nothing: the write
     * began before them, and their programs might refuse its rest.
     */
    private void saveRest(Space space, Schema program, Path input, TupleText whole)
        throws IOException {
      List<Record> part = new ArrayList<>();
      long[] index = {-saved};
      Schema[] reader = {program};
      json.tuples(
          program,
          type,
          Files.newInputStream(input),
          tuple -> {
            if (index[0]++ < 0 || !reader[0].equals(program)) return;
            part.add(tuple);
            if (part.size() < PART_TUPLES) return;
            savePart(space, part, whole);
            if (saved == PART_TUPLES) reader[0] = readerOfRest(space, program, input);
          });
      if (reader[0].equals(program)) {
        savePart(space, part, whole);
      } else {
        saveRest(space, reader[0], input, whole);
      }
    }

    /** The present program if it accepts the input, or else the one that has. */
    private Schema readerOfRest(Space space, Schema checked, Path input) {
      Schema present = space.async().schema();
      if (present.equals(checked)) return checked;
      try {
        json.tuples(present, type, open(input), tuple -> check(space, tuple));
        return present;
      } catch (BlackboardException.Refused _) {
        return checked;
      }
    }

    /** An earlier program may have accepted the input under this key. */
    private void repeat(Space space, TupleText whole, BlackboardException.Refused otherwise) {
      for (long from = 0; saved == from; from += PART_TUPLES) {
        save(
            space,
            () -> {
              throw otherwise;
            },
            whole.part(from, PART_TUPLES));
      }
    }

    private static void check(Space space, Record tuple) {
      try {
        space.async().check(tuple);
      } catch (BlackboardException e) {
        throw new JsonMistake(String.valueOf(e.getMessage()));
      }
    }

    private void savePart(Space space, List<Record> part, TupleText whole) {
      TupleSource source = whole.part(saved, PART_TUPLES);
      if (saved == 0) {
        save(space, () -> part, source);
      } else {
        count(forNextPart(space).writeMoreFrom(part, source));
      }
      part.clear();
    }

    private static InputStream open(Path input) {
      try {
        return Files.newInputStream(input);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void save(Space space, Supplier<List<Record>> records, TupleSource source) {
      count(forNextPart(space).writeFrom(records, source));
    }

    private Space forNextPart(Space space) {
      return once.apply(space, saved == 0 ? "" : "/" + saved);
    }

    private void count(Saved part) {
      version = Math.max(version, part.version());
      saved += part.versions().length;
    }
  }

  /** {@code blackboard read}. */
  @Command(
      name = "read",
      description = {"Prints the matching tuples of one consistent state.", EXIT})
  public static final class Read extends SpaceCommand {
    /** Few, since the snapshot is not renewed while a slow pipe holds up the printing. */
    private static final int PRINTED_AT_ONCE = 500;

    @Mixin private Where where;

    @Option(names = "--limit", paramLabel = "N", description = "Prints at most this many.")
    private long limit = Long.MAX_VALUE;

    @Mixin private Wait wait;

    @Override
    boolean run(Space space) {
      if (limit < 1) throw new CommandException("--limit must be positive");
      Match<Record> match = where.match();
      int most = Math.clamp(limit, 1, PAGE);
      var scan =
          new Scan<Record>(
              space.async().firstPage(match, most, wait.time),
              (size, cursor) -> space.async().page(match, Math.min(size, most), cursor));
      long left = limit;
      while (left > 0) {
        List<Record> part = scan.next(Math.min(left, PRINTED_AT_ONCE));
        if (part.isEmpty()) break;
        left -= part.size();
        print(part);
      }
      return left < limit;
    }
  }

  /** {@code blackboard count}. */
  @Command(name = "count", description = "Counts the matching tuples.")
  public static final class Count extends SpaceCommand {
    @Mixin private Where where;

    @Override
    boolean run(Space space) {
      print(List.of(space.count(where.match())));
      return true;
    }
  }

  /** {@code blackboard take}. */
  @Command(
      name = "take",
      description = {"Consumes a matching tuple and prints it.", EXIT})
  public static final class Take extends SpaceCommand {
    @Mixin private Where where;
    @Mixin private Once once;

    @Mixin private Wait wait;

    @Option(
        names = "--lease",
        paramLabel = "SECONDS",
        converter = Seconds.class,
        description =
            "Only sets it aside, and prints a lease with it. It returns unless 'complete' comes in time.")
    private Optional<Duration> lease = Optional.empty();

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "Takes up to this many, from one partition. Default: ${DEFAULT-VALUE}.")
    private int limit = 1;

    @Override
    boolean run(Space space) {
      var printout = new Printout(this);
      Runtime.getRuntime().addShutdownHook(new Thread(printout::stop));
      AsyncSpace from = once.apply(space, "").async();
      Handover<Record> taken = from.takeFor(where.match(), limit, lease, wait.time).join();
      List<?> lines = lease.isPresent() ? taken.leased() : taken.tuples();
      int shown = printout.print(taken, lines, lease.isEmpty() && taken.canGiveBack());
      // What went back is taken again, in portions that the reader has managed.
      int left = lines.size() - shown;
      while (left > 0 && !printout.isStopped()) {
        taken =
            from.takeFor(where.match(), Math.clamp(2L * shown, 1, left), lease, Duration.ZERO)
                .join();
        shown = printout.print(taken, taken.tuples(), true);
        left = taken.tuples().isEmpty() ? 0 : left - shown;
      }
      return !lines.isEmpty();
    }
  }

  /** {@code blackboard complete}. */
  @Command(
      name = "complete",
      description = {
        "Consumes a leased tuple and writes its outputs, all or nothing.",
        "With no LEASE, reads many from standard input, each as {\"lease\": ID, \"outputs\": {...}}."
            + " It then prints those that had expired, and exits with 3 if there are any."
      })
  public static final class Complete extends SpaceCommand {
    @Parameters(
        index = "0",
        arity = "0..1",
        paramLabel = "LEASE",
        description = "From 'take --lease'.")
    private Optional<String> lease = Optional.empty();

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "JSON",
        description = "Outputs, as {\"Type\": [{...}]}.")
    private String outputs = "{}";

    @Override
    boolean run(Space space) throws IOException {
      if (lease.isPresent()) {
        space.completeOneFrom(LeaseJson.completion(json, lease.get(), outputs.getBytes(UTF_8)));
        return true;
      }
      List<String> expired =
          space.completeFrom(LeaseJson.completions(json, System.in.readAllBytes()));
      print(List.of(object("expired", expired)));
      return expired.isEmpty();
    }
  }

  /** {@code blackboard renew}. */
  @Command(name = "renew", description = "Extends a lease, or gives its tuple back.")
  public static final class Renew extends SpaceCommand {
    @Parameters(
        index = "0",
        paramLabel = "LEASE",
        description =
            "From 'take --lease'. With -, many are read from standard input as JSON strings; those"
                + " that had expired are printed, and make it exit with 3.")
    private String lease;

    @Parameters(
        index = "1",
        paramLabel = "SECONDS",
        converter = Seconds.class,
        description = "From now; 0 gives it back.")
    private Duration more;

    @Override
    boolean run(Space space) throws IOException {
      if (!lease.equals("-")) {
        space.renew(lease, more);
        return true;
      }
      List<String> expired = space.renew(LeaseJson.names(json, System.in.readAllBytes()), more);
      print(List.of(object("expired", expired)));
      return expired.isEmpty();
    }
  }

  /** {@code blackboard remove}. */
  @Command(name = "remove", description = "Removes the row at a key of a table.")
  public static final class Remove extends SpaceCommand {
    @Mixin private Where where;

    @Option(
        names = "--row",
        paramLabel = "N",
        description = "Which row, in a table with many at each key.")
    private long row;

    @Override
    boolean run(Space space) {
      print(List.of(object("version", space.remove(where.match(), row))));
      return true;
    }
  }

  /** {@code blackboard watch}. */
  @Command(
      name = "watch",
      description = "Prints each matching tuple that arrives, until it is stopped.")
  public static final class Watch extends SpaceCommand {
    private static final Duration POLL = Duration.ofSeconds(20);

    @Mixin private Where where;

    @Option(names = "--limit", paramLabel = "N", description = "Stops after this many.")
    private long limit = Long.MAX_VALUE;

    @Override
    boolean run(Space space) {
      String first = space.watch(where.match());
      Runnable unwatch =
          () -> {
            try {
              space.within(Duration.ofSeconds(2)).unwatch(first);
            } catch (BlackboardException _) {
              // The cluster ends a watch that goes unread.
            }
          };
      var stop = new Thread(unwatch);
      Runtime.getRuntime().addShutdownHook(stop);
      note("Watching.");
      try {
        String cursor = first;
        for (long left = limit; left > 0; ) {
          Events<Record> events = space.poll(cursor, Record.class, POLL);
          print(events.tuples().stream().limit(left).toList());
          left -= events.tuples().size();
          cursor = events.cursor();
        }
      } finally {
        Runtime.getRuntime().removeShutdownHook(stop);
        unwatch.run();
      }
      return true;
    }
  }

  /** {@code blackboard await}. */
  @Command(
      name = "await",
      description = {"Waits until no task can fire.", "Exits with 3 if some still can."})
  public static final class Await extends SpaceCommand {
    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        defaultValue = "60",
        converter = Seconds.class,
        description = "How long to wait. Default: ${DEFAULT-VALUE}.")
    private Duration wait;

    @Override
    boolean run(Space space) {
      Progress progress = space.await(wait);
      print(List.of(Documents.progress(progress)));
      return progress.finished();
    }
  }

  /** {@code blackboard query}. */
  @Command(name = "query", description = "Runs one of the program's queries on a fresh snapshot.")
  public static final class Query extends SpaceCommand {
    @Parameters(
        index = "0",
        paramLabel = "QUESTION",
        description = "The name of the question's record.")
    private String question;

    @Parameters(index = "1", arity = "0..1", paramLabel = "JSON", description = "Its fields.")
    private String fields = "{}";

    @Override
    boolean run(Space space) {
      Object answer =
          space.queryFrom(json.question(question, fields.getBytes(UTF_8)), Object.class);
      print(List.of(new TupleJson.Answer(answer)));
      return true;
    }
  }

  /** {@code blackboard parked}. */
  @Command(
      name = "parked",
      description = "Lists the tasks that failed, or retries or discards them.")
  public static final class ParkedTasks extends SpaceCommand {
    @Option(names = "--retry", paramLabel = "ID|all", description = "Tries a task again.")
    private Optional<String> retry = Optional.empty();

    @Option(
        names = "--discard",
        paramLabel = "ID|all",
        description = "Removes a task's trigger for good.")
    private Optional<String> discard = Optional.empty();

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "Lists at most this many. Default: ${DEFAULT-VALUE}.")
    private int limit = 100;

    @Override
    boolean run(Space space) {
      if (retry.isPresent() && discard.isPresent())
        throw new CommandException("give --retry or --discard, not both");
      Optional<String> task = retry.or(() -> discard);
      if (task.isPresent()) {
        long count =
            space.async().unpark(task.filter(id -> !id.equals("all")), discard.isPresent()).join();
        print(List.of(object(discard.isPresent() ? "discarded" : "retried", count)));
        return true;
      }
      Parked parked = space.parked(limit);
      print(parked.tasks());
      if (parked.total() > parked.tasks().size())
        note("These are " + parked.tasks().size() + " of " + parked.total() + ".");
      return true;
    }
  }

  /** {@code blackboard in-doubt}. */
  @Command(
      name = "in-doubt",
      description =
          "Lists the taken tuples whose delivery was never confirmed, or returns or discards them.")
  public static final class TuplesInDoubt extends SpaceCommand {
    @Option(
        names = "--return",
        paramLabel = "ID|all",
        description =
            "Puts a tuple back that its taker never got. Exits with 3 if any cannot go back.")
    private Optional<String> back = Optional.empty();

    @Option(
        names = "--discard",
        paramLabel = "ID|all",
        description = "Forgets a tuple that its taker did get.")
    private Optional<String> discard = Optional.empty();

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "Lists at most this many. Default: ${DEFAULT-VALUE}.")
    private int limit = 100;

    @Override
    boolean run(Space space) {
      if (back.isPresent() && discard.isPresent())
        throw new CommandException("give --return or --discard, not both");
      Optional<String> tuple = back.or(() -> discard);
      if (tuple.isPresent()) {
        InDoubt.Resolved resolved =
            space
                .async()
                .resolveInDoubt(tuple.filter(id -> !id.equals("all")), discard.isPresent())
                .exceptionallyCompose(failure -> {
                  if (!Resolving.isObstacle(failure))
                    return CompletableFuture.failedFuture(failure);
                  note(String.valueOf(Futures.cause(failure).getMessage()));
                  return CompletableFuture.completedFuture(new InDoubt.Resolved(0, 1));
                })
                .join();
        print(List.of(Documents.resolved(resolved, discard.isPresent())));
        return resolved.left() == 0;
      }
      InDoubt listed = space.inDoubt(limit);
      print(Documents.tuples(listed));
      if (listed.total() > listed.tuples().size())
        note("These are " + listed.tuples().size() + " of " + listed.total() + ".");
      return true;
    }
  }
}
