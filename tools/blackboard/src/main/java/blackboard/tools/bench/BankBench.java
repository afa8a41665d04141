package blackboard.tools.bench;

import blackboard.api.Program;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.command.CommandException;
import blackboard.node.data.Documents;
import blackboard.node.data.SpaceFigures;
import blackboard.program.TupleType;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times tasks that span two partitions. Each client writes a batch of transfers, waits for the
 * receipt of one of them drawn at random, and writes the next; those waits are the latencies.
 */
@Command(name = "bank", description = "Transfers between accounts on different partitions.")
final class BankBench extends Bench {
  private static final long OPENING_BALANCE = 1_000_000_000_000L;
  private static final int MAX_AMOUNT = 100;
  private static final Duration RECEIPT_WAIT = Duration.ofMinutes(2);
  private static final long SAMPLE_NANOS = 200_000_000;

  @Option(names = "--accounts", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int accounts = 1_000_000;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long to send. Default: ${DEFAULT-VALUE}.")
  private int seconds = 10;

  @Option(names = "--hot", description = "Makes every transfer pay into or out of account 0.")
  private boolean hot;

  @Option(names = "--clients", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int clients = 32;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "Transfers in each write. Default: ${DEFAULT-VALUE}.")
  private int batch = 1000;

  private final AtomicLong nextId = new AtomicLong();

  @Override
  Program program() {
    return new MeasuredBank();
  }

  @Override
  void validate() {
    if (accounts < 100 || seconds < 1 || clients < 1 || batch < 1) {
      throw new CommandException("--accounts must be at least 100, and the other counts positive");
    }
  }

  @Override
  void prepare(Space space) {
    writeAll(space, accounts, id -> new MeasuredBank.Account(id, OPENING_BALANCE));
  }

  @Override
  void warm(Space space) {
    send(space, 1, new AtomicLongArray(accounts), new ConcurrentHistogram(3));
  }

  @Override
  Map<String, Object> measure(Space space) {
    note(
        "Sending transfers for " + seconds + " s on " + space.spec().partitions() + " partitions.");
    var changes = new AtomicLongArray(accounts);
    var latencyMicros = new ConcurrentHistogram(3);
    var sending = new AtomicBoolean(true);
    var oldestMillis =
        CompletableFuture.supplyAsync(
            () -> oldestWaitMillis(space, sending), Thread::startVirtualThread);
    long firstId = nextId.get();
    long start = System.nanoTime();
    try {
      send(space, seconds, changes, latencyMicros);
    } finally {
      sending.set(false);
    }
    double elapsed = secondsSince(start);
    long transfers = nextId.get() - firstId;
    check(space, changes, firstId, transfers);
    return Documents.object(
        "transfers_per_s",
        Math.round(transfers / elapsed),
        "seconds",
        elapsed,
        "transfers",
        transfers,
        "p50_ms",
        latencyMicros.getValueAtPercentile(50) / 1e3,
        "p99_ms",
        latencyMicros.getValueAtPercentile(99) / 1e3,
        "max_ms",
        latencyMicros.getMaxValue() / 1e3,
        "oldest_wait_ms",
        oldestMillis.join(),
        "partitions",
        space.spec().partitions(),
        "accounts_checked",
        accounts);
  }

  private void send(Space space, int forSeconds, AtomicLongArray changes, Histogram latencyMicros) {
    long start = System.nanoTime();
    inParallel(
        clients,
        () -> {
          while (secondsSince(start) < forSeconds) {
            long first = nextId.getAndAdd(batch);
            List<MeasuredBank.Transfer> transfers =
                LongStream.range(first, first + batch)
                    .mapToObj(id -> draw(space, id, changes))
                    .toList();
            long sampled = first + ThreadLocalRandom.current().nextInt(batch);
            long sent = System.nanoTime();
            space.write(transfers);
            if (space
                .read(
                    Match.of(MeasuredBank.Receipt.class).where(MeasuredBank.Receipt::id, sampled),
                    RECEIPT_WAIT)
                .isEmpty()) {
              throw new CommandException("transfer " + sampled + " got no receipt");
            }
            latencyMicros.recordValue((System.nanoTime() - sent) / 1000);
          }
        });
    finish(space);
  }

  private MeasuredBank.Transfer draw(Space space, long id, AtomicLongArray changes) {
    var random = ThreadLocalRandom.current();
    TupleType type = space.async().schema().types().getFirst();
    int partitions = space.spec().partitions();
    int one = hot ? 0 : random.nextInt(accounts);
    int other = random.nextInt(accounts);
    while (one == other
        || (partitions > 1
            && type.partitionOf(one, partitions) == type.partitionOf(other, partitions))) {
      other = random.nextInt(accounts);
    }
    boolean out = random.nextBoolean();
    int amount = 1 + random.nextInt(MAX_AMOUNT);
    changes.addAndGet(one, out ? -amount : amount);
    changes.addAndGet(other, out ? amount : -amount);
    return new MeasuredBank.Transfer(id, out ? one : other, out ? other : one, amount);
  }

  private static long oldestWaitMillis(Space space, AtomicBoolean sending) {
    long oldest = 0;
    while (sending.get()) {
      oldest = Math.max(oldest, SpaceFigures.gather(space.async()).join().oldestWaitMs());
      LockSupport.parkNanos(SAMPLE_NANOS);
    }
    return oldest;
  }

  private void check(Space space, AtomicLongArray changes, long firstId, long transfers) {
    long right =
        space
            .scan(Match.of(MeasuredBank.Account.class))
            .filter(
                account -> account.balance() == OPENING_BALANCE + changes.get((int) account.id()))
            .count();
    if (right != accounts)
      throw new CommandException((accounts - right) + " accounts have a wrong balance");
    var seen = new BitSet();
    space
        .scan(Match.of(MeasuredBank.Receipt.class))
        .forEach(receipt -> {
          int index = Math.toIntExact(receipt.id() - firstId);
          if (!receipt.paid() || seen.get(index))
            throw new CommandException("an unpaid or second " + receipt);
          seen.set(index);
        });
    if (seen.cardinality() != transfers) {
      throw new CommandException(transfers + " transfers got " + seen.cardinality() + " receipts");
    }
  }
}
