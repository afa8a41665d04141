package blackboard.client.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;

/**
 * Holds a write back, whole, until each of its partitions that is behind has granted room for its
 * triggers. While none is behind, nobody is asked and nothing waits. On the loop thread.
 *
 * <p>A write waits for half its timeout at most, which leaves the rest for saving it. If a line has
 * stood for that long, and moves too slowly for a newcomer, that is refused at once.
 */
public final class WriteGate {
  /** A leader that takes longer is passed over, since the write itself will find out why. */
  private static final long ASK_MILLIS = 2000;

  /** Room that has not been used by then may have gone to others. */
  private static final long GRANT_MILLIS = 500;

  /** A line's pace is that of about so long a past. */
  private static final long PACE_MILLIS = 4000;

  /** Room may come sooner than a leader expects, and asking is cheap. */
  private static final long MOST_PAUSE_MILLIS = 200;

  private final Partitions partitions;
  private final Map<Integer, Line> lines = new HashMap<>();
  private volatile boolean isOpen = true;

  /** A write, with its triggers for each line in which it waits. */
  private static final class Write {
    final Map<Line, Integer> triggers;
    final BooleanSupplier isGivenUp;
    final CompletableFuture<Boolean> admitted = new CompletableFuture<>();

    Write(Map<Line, Integer> triggers, BooleanSupplier isGivenUp) {
      this.triggers = triggers;
      this.isGivenUp = isGivenUp;
    }

    boolean hasRoom() {
      return triggers.keySet().stream()
          .allMatch(it -> it.hasRoom() && it.waiting.getFirst().equals(this));
    }
  }

  WriteGate(Partitions partitions) {
    this.partitions = partitions;
  }

  /** Whether no partition is known to be behind. Any thread may ask. */
  public boolean isOpen() {
    return isOpen;
  }

  void noteBehind(int partition) {
    lines.computeIfAbsent(partition, Line::new);
    isOpen = false;
  }

  /**
   * Completes when a write may begin, or is refused as {@code BUSY}.
   *
   * @param triggersAt how many triggers it has for each of its partitions
   */
  public CompletableFuture<Boolean> admit(
      Iterable<Integer> ofWrite,
      IntUnaryOperator triggersAt,
      long timeoutMillis,
      BooleanSupplier isGivenUp) {
    if (isOpen) return completedFuture(true);
    long patienceMillis = timeoutMillis / 2;
    Map<Line, Integer> triggers = new LinkedHashMap<>();
    for (int partition : ofWrite) {
      Line line = lines.get(partition);
      int count = line == null ? 0 : triggersAt.applyAsInt(partition);
      if (line == null || count == 0) continue;
      if (line.isHopeless(patienceMillis)) return failedFuture(line.refusal());
      triggers.put(line, count);
    }
    if (triggers.isEmpty()) return completedFuture(true);
    var write = new Write(triggers, isGivenUp);
    triggers.keySet().forEach(line -> line.add(write));
    advance(triggers.keySet());
    if (!write.admitted.isDone()) {
      partitions.network.schedule(patienceMillis, () -> giveUp(write));
    }
    return write.admitted;
  }

  private void giveUp(Write write) {
    if (write.admitted.isDone()) return;
    List<Line> itsLines = List.copyOf(write.triggers.keySet());
    Line slowest =
        itsLines.stream().filter(it -> !it.hasRoom()).findAny().orElse(itsLines.getFirst());
    itsLines.forEach(line -> line.remove(write));
    write.admitted.completeExceptionally(slowest.refusal());
    advance(itsLines);
  }

  /** Lets writes pass from the heads of these lines, and then of those that they leave. */
  private void advance(Iterable<Line> moved) {
    SequencedSet<Line> toLookAt = new LinkedHashSet<>();
    moved.forEach(toLookAt::add);
    var passed = new ArrayList<Write>();
    while (!toLookAt.isEmpty()) {
      Line line = toLookAt.removeFirst();
      if (line.waiting.isEmpty()) continue;
      Write head = line.waiting.getFirst();
      // Its sender finds that it was given up, and sends nothing.
      boolean isVoid = CallerUnseen.isSurely(head.isGivenUp);
      if (isVoid || head.hasRoom()) {
        head.triggers.forEach((each, count) -> each.pass(head, isVoid ? 0 : count));
        toLookAt.addAll(head.triggers.keySet());
        passed.add(head);
      } else {
        head.triggers.keySet().forEach(Line::askIfNeeded);
      }
    }
    passed.forEach(write -> write.admitted.complete(true));
  }

  /** The writes that wait for one partition. */
  private final class Line {
    private final int partition;
    private final SequencedSet<Write> waiting = new LinkedHashSet<>();
    private long waitingTriggers;

    /** The last write to pass may overdraw it, or a large one would never pass. */
    private long room;

    private long grantedMillis;
    private long retryMillis;
    private boolean isAsking;

    /** Whether the partition is behind no longer. */
    private boolean isAmple;

    /** Since when it has not been empty. */
    private long standsSinceMillis;

    private long pacedSinceMillis;
    private long passedTriggers;

    Line(int partition) {
      this.partition = partition;
    }

    boolean hasRoom() {
      return isAmple || (room > 0 && partitions.millis() - grantedMillis < GRANT_MILLIS);
    }

    boolean isHopeless(long patienceMillis) {
      return !waiting.isEmpty()
          && partitions.millis() - standsSinceMillis >= patienceMillis
          && expectedMillis() > patienceMillis;
    }

    private long expectedMillis() {
      long millis = partitions.millis() - pacedSinceMillis;
      return waitingTriggers * millis / Math.max(1, passedTriggers);
    }

    BlackboardException refusal() {
      long millis =
          Math.max(retryMillis, Math.clamp(expectedMillis(), MOST_PAUSE_MILLIS, PACE_MILLIS));
      return new Refused(
              Reason.BUSY,
              "writes come faster than partition %d can work them off; try again in %d ms"
                  .formatted(partition, millis))
          .retryingAfter(Duration.ofMillis(millis));
    }

    void add(Write write) {
      if (waiting.isEmpty()) {
        standsSinceMillis = partitions.millis();
        pacedSinceMillis = standsSinceMillis;
        passedTriggers = 0;
      }
      waiting.add(write);
      waitingTriggers += write.triggers.getOrDefault(this, 0);
    }

    void remove(Write write) {
      waiting.remove(write);
      waitingTriggers -= write.triggers.getOrDefault(this, 0);
    }

    void pass(Write write, int triggers) {
      remove(write);
      room -= triggers;
      passedTriggers += triggers;
      long pacedMillis = partitions.millis() - pacedSinceMillis;
      if (pacedMillis > PACE_MILLIS) {
        pacedSinceMillis += pacedMillis / 2;
        passedTriggers /= 2;
      }
    }

    void askIfNeeded() {
      if (isAsking || hasRoom() || waiting.isEmpty()) return;
      isAsking = true;
      Futures.when(
          partitions.ask(
              partition, new Request.AskRoom(waitingTriggers), Reply.Room.class, 0, ASK_MILLIS),
          this::hear,
          _ -> hear(Reply.Room.AMPLE));
    }

    private void hear(Reply.Room answer) {
      room = answer.triggers();
      grantedMillis = partitions.millis();
      retryMillis = answer.retryMillis();
      if (answer.equals(Reply.Room.AMPLE)) {
        isAmple = true;
        lines.remove(partition);
        isOpen = lines.isEmpty();
      }
      if (room > 0) {
        goOn();
      } else {
        partitions.network.schedule(Math.min(retryMillis, MOST_PAUSE_MILLIS), this::goOn);
      }
    }

    private void goOn() {
      isAsking = false;
      advance(List.of(this));
    }
  }
}
