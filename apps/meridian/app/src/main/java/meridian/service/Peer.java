package meridian.service;

import blackboard.web.HttpError;
import blackboard.wire.Network;
import blackboard.wire.codec.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import meridian.index.region.RunMissed;
import meridian.rules.Outpost;
import org.jspecify.annotations.Nullable;

/**
 * The connection on which this service asks one other. Every question gets a reply, if only that it
 * is declined, or fails as busy or as {@link RunMissed}. Any thread may ask, or look at its state;
 * the rest is on the network's thread.
 */
final class Peer implements Network.Receiver {
  /** Silence is counted in ticks, so that a stall of this service is not blamed on the other. */
  private static final int SILENCE_TICKS = 5;

  private static final int GREETING_TICKS = 50;
  private static final long ANSWER_NANOS = 3_000_000_000L;

  private static final int RUNS_REMEMBERED = 32;

  private record Question(
      long number, byte[] frame, long nanos, CompletableFuture<Talk.Reply> reply) {}

  final Outpost outpost;
  private final Network network;
  private final long ownToken;
  private final Runnable onNews;
  private final Queue<Question> unsent = new ConcurrentLinkedQueue<>();
  private final AtomicLong lastNumber = new AtomicLong();
  private final Map<Long, Question> open = new LinkedHashMap<>();
  private final Slowness slowness = new Slowness();

  /** The newest comes first. */
  private volatile List<Long> runs = List.of();

  private Network.@Nullable Connection connection;
  private int silentTicks;
  private int greetedAs;
  private volatile long upNanos;
  private volatile boolean up;
  private boolean closed;

  Peer(Outpost outpost, Network network, long ownToken, Runnable onNews) {
    this.outpost = outpost;
    this.network = network;
    this.ownToken = ownToken;
    this.onNews = onNews;
    upNanos = network.nanos();
  }

  boolean isUp() {
    return up;
  }

  long downForNanos() {
    return up ? 0 : network.nanos() - upNanos;
  }

  boolean hasReached(long run) {
    return newestRun() >= run;
  }

  /** It is less than any run while the service is down. */
  long newestRun() {
    List<Long> shown = runs;
    return shown.isEmpty() ? Long.MIN_VALUE : shown.getFirst();
  }

  /** How long an answer may take, by its last ones. */
  long slownessNanos() {
    return slowness.nanosAt(network.nanos());
  }

  boolean hasShown(long run) {
    return runs.contains(run);
  }

  /**
   * Sends a numbered frame at once. Those asked while the network's thread is busy share a packet.
   */
  CompletableFuture<Talk.Reply> ask(LongFunction<Talk> frame) {
    long number = lastNumber.incrementAndGet();
    byte[] bytes = Talk.CODEC.encode(frame.apply(number));
    var question = new Question(number, bytes, network.nanos(), new CompletableFuture<>());
    unsent.add(question);
    network.executeOrStandIn(this::send);
    return question.reply;
  }

  private void send() {
    for (Question question = unsent.poll(); question != null; question = unsent.poll()) {
      if (up && connection != null) {
        open.put(question.number, question);
        connection.send(question.frame);
      } else {
        decline(question);
      }
    }
    noteOpen();
  }

  private void noteOpen() {
    slowness.noteOpen(open.size(), open.isEmpty() ? 0 : open.values().iterator().next().nanos);
  }

  private @Nullable Question settle(long number) {
    Question question = open.remove(number);
    if (question != null) {
      slowness.noteAnswer(question.nanos, network.nanos());
      noteOpen();
    }
    return question;
  }

  private static void decline(Question question) {
    question.reply.complete(new Talk.Declined(question.number));
  }

  /** Connects, and notices silence. Call it ten times a second. */
  void tick(boolean mayConnect, int version) {
    long now = network.nanos();
    if (connection == null && mayConnect && !closed) {
      silentTicks = 0;
      connection = network.connect(outpost.address(), this);
      greetedAs = 0;
    } else if (++silentTicks > (up ? SILENCE_TICKS : GREETING_TICKS)) {
      drop();
    }
    if (connection != null && greetedAs != version) {
      greetedAs = version;
      connection.send(Talk.CODEC.encode(new Talk.Hello(version, ownToken, outpost.token())));
    }
    List<Question> late =
        open.values().stream().takeWhile(each -> now - each.nanos > ANSWER_NANOS).toList();
    late.forEach(each -> settle(each.number));
    late.forEach(Peer::decline);
  }

  @Override
  public void frame(Network.Connection from, ByteBuffer frame) {
    if (!from.equals(connection)) {
      return;
    }
    silentTicks = 0;
    try {
      switch (Talk.CODEC.decode(frame)) {
        case Talk.Shown(long run) -> shown(run);
        case Talk.Reply reply -> {
          Question question = settle(reply.number());
          if (question != null && reply instanceof Talk.Busy) {
            question.reply.completeExceptionally(
                HttpError.busy(
                    "the service of region %d has more requests than it can answer; retry soon, or run another"
                        .formatted(outpost.region() + 1)));
          } else if (question != null && reply instanceof Talk.Missed missed) {
            question.reply.completeExceptionally(new RunMissed(missed.run()));
          } else if (question != null) {
            question.reply.complete(reply);
          }
        }
        case Talk.Hello _, Talk.Ask _, Talk.Forward _ -> drop();
      }
    } catch (MalformedException _) {
      drop();
    }
  }

  private void shown(long run) {
    up = true;
    if (newestRun() != run) {
      runs = Stream.concat(Stream.of(run), runs.stream()).limit(RUNS_REMEMBERED).toList();
      onNews.run();
    }
  }

  @Override
  public void closed(Network.Connection broken, String reason) {
    if (broken.equals(connection)) {
      drop();
    }
  }

  void close() {
    closed = true;
    drop();
  }

  private void drop() {
    if (up) {
      upNanos = network.nanos();
    }
    up = false;
    runs = List.of();
    if (connection != null) {
      connection.close();
      connection = null;
    }
    List<Question> lost = new ArrayList<>(open.values());
    open.clear();
    lost.forEach(Peer::decline);
    send();
  }
}
