package blackboard.tools.bench;

import blackboard.api.Program;
import blackboard.client.Space;
import blackboard.node.command.CommandException;
import blackboard.node.data.Documents;
import blackboard.tools.bench.Door.Where;
import blackboard.tools.bench.MeasuredBank.Account;
import blackboard.tools.bench.MeasuredBank.Receipt;
import blackboard.tools.bench.MeasuredBank.Transfer;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToLongBiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times one call at a time. Before each take, outside the clock, a tuple is written for it. */
@Command(
    name = "verbs",
    description =
        "The median milliseconds of each verb in Java, over HTTP and on the command line.")
final class VerbsBench extends Bench {
  private static final int PAGE = 1000;
  private static final int MIN_CALLS = 3;
  private static final double SECONDS_EACH = 0.5;

  /** A call, given a door and an id that exists, with the count that it must give. */
  private record Verb(
      String name, long expected, boolean takes, ToLongBiFunction<Door, Long> call) {}

  @Option(
      names = "--tuples",
      paramLabel = "N",
      description = "In a table, and as many in a bag. Default: ${DEFAULT-VALUE}.")
  private int tuples = PAGE;

  @Option(
      names = "--waiting",
      paramLabel = "N",
      description = "Triggers that wait meanwhile for inputs that never come. Default: none.")
  private int waiting;

  private final RandomGenerator random = new SplittableRandom();

  @Override
  Program program() {
    return new MeasuredBank();
  }

  @Override
  void validate() {
    if (tuples < PAGE) throw new CommandException("--tuples must be at least " + PAGE);
    if (waiting < 0) throw new CommandException("--waiting cannot be negative");
  }

  @Override
  void prepare(Space space) {
    writeAll(space, tuples, id -> new Account(id, id));
    writeAll(space, tuples, id -> new Receipt(id, true));
    writeAll(space, waiting, id -> new Transfer(~id, id % tuples, ~id, 0));
  }

  private static Where accounts(String field, long value) {
    return new Where(Account.class, Map.of(field, value));
  }

  private static Where receipts(String field, Object value) {
    return new Where(Receipt.class, Map.of(field, value));
  }

  private List<Verb> keyedVerbs() {
    return List.of(
        new Verb("write one", 1, false, (door, id) -> door.write(List.of(new Account(id, id)))),
        new Verb(
            "write 1,000",
            PAGE,
            false,
            (door, _) ->
                door.write(
                    random.longs(PAGE, 0, tuples).mapToObj(id -> new Account(id, id)).toList())),
        new Verb("read a table's key", 1, false, (door, id) -> door.read(accounts("id", id), 1)),
        new Verb("read a bag's key", 1, false, (door, id) -> door.read(receipts("id", id), 1)),
        new Verb("read an empty key", 0, false, (door, id) -> door.read(receipts("id", ~id), 1)),
        new Verb("take at a key", 1, true, (door, id) -> door.take(receipts("id", id))),
        new Verb("take at an empty key", 0, false, (door, id) -> door.take(receipts("id", ~id))),
        new Verb("lease and complete", 1, true, (door, id) -> door.lease(receipts("id", id))),
        new Verb(
            "count all",
            tuples,
            false,
            (door, _) -> door.count(new Where(Account.class, Map.of()))),
        new Verb(
            "first 1,000",
            PAGE,
            false,
            (door, _) -> door.read(new Where(Account.class, Map.of()), PAGE)),
        new Verb("explain at a key", 1, false, (door, id) -> door.explain(receipts("id", id))),
        new Verb("await", 1, false, (door, _) -> door.await()),
        new Verb(
            "fire a rule and await",
            2,
            false,
            (door, id) ->
                door.write(List.of(new Transfer(id, id, tuples - 1 - id, 0))) + door.await()));
  }

  /** These may look at every tuple of a type. */
  private List<Verb> searchingVerbs() {
    return List.of(
        new Verb(
            "read by another field", 1, false, (door, id) -> door.read(accounts("balance", id), 1)),
        new Verb(
            "count by another field", 1, false, (door, id) -> door.count(accounts("balance", id))),
        new Verb(
            "take by a field, none", 0, false, (door, _) -> door.take(receipts("paid", false))),
        new Verb(
            "scan all",
            tuples,
            false,
            (door, _) -> door.read(new Where(Account.class, Map.of()), Integer.MAX_VALUE)),
        // Last, because it leaves some keys empty.
        new Verb("take any", 1, true, (door, _) -> door.take(receipts("paid", true))));
  }

  @Override
  void warm(Space space) {
    doors(space).values().stream()
        .filter(door -> !(door instanceof Door.Shell))
        .forEach(door ->
            keyedVerbs().forEach(verb -> medianMillis(space, door, verb, SECONDS_EACH / 5)));
  }

  private Map<String, Door> doors(Space space) {
    Map<String, Door> doors = new LinkedHashMap<>();
    String name = space.spec().name();
    doors.put("java", new Door.Java(space));
    cluster.client().map().join().members().stream()
        .filter(member -> member.up() && !member.profile().http().isEmpty())
        .findFirst()
        .ifPresent(member ->
            doors.put(
                "http",
                new Door.Http(
                    member.profile().http() + "/v1/spaces/" + name, clusterOption.credentials())));
    List<String> options =
        Stream.concat(clusterOption.arguments().stream(), Stream.of("--space=" + name)).toList();
    doors.put(
        "command",
        new Door.Shell(Path.of(System.getProperty("blackboard.home", "."), "blackboard"), options));
    return doors;
  }

  @Override
  Map<String, Object> measure(Space space) {
    Map<String, Object> results =
        Documents.object(
            "tuples", tuples, "waiting", waiting, "partitions", space.spec().partitions());
    Map<String, Door> doors = doors(space);
    for (Verb verb : Stream.concat(keyedVerbs().stream(), searchingVerbs().stream()).toList()) {
      Map<String, Double> millis = new LinkedHashMap<>();
      doors.forEach(
          (name, door) -> millis.put(name, medianMillis(space, door, verb, SECONDS_EACH)));
      results.put(verb.name(), millis);
    }
    return results;
  }

  private double medianMillis(Space space, Door door, Verb verb, double seconds) {
    var micros = new Histogram(2);
    long start = System.nanoTime();
    while (micros.getTotalCount() < MIN_CALLS || secondsSince(start) < seconds) {
      long id = random.nextLong(tuples);
      if (verb.takes()) space.write(new Receipt(id, true));
      long called = System.nanoTime();
      long count = verb.call().applyAsLong(door, id);
      micros.recordValue((System.nanoTime() - called) / 1000);
      if (count != verb.expected()) {
        throw new CommandException(
            "'%s' gave %d tuples instead of %d".formatted(verb.name(), count, verb.expected()));
      }
    }
    return micros.getValueAtPercentile(50) / 1e3;
  }
}
