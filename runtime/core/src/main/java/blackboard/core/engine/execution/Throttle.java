package blackboard.core.engine.execution;

import blackboard.core.engine.matching.Intake;
import blackboard.core.engine.scheduling.Agenda;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.GrowthAllowance;
import blackboard.core.engine.tuples.Outputs;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.TupleOverheads;
import blackboard.core.engine.tuples.TypePlan;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Back-pressure on tasks. A task is held back, having changed nothing, if it emits into a full
 * channel, if it would grow a full space or partition, or if it fans out widely behind a backlog.
 * The last two kinds resume when the partition has nothing else to do, so consumers go before
 * producers. journal/memory-account.md has the reasons.
 */
public final class Throttle {
  /** A task that emits this many tuples is wide. It is stopped there if it has to wait. */
  static final int WIDE_TUPLES = 256;

  private static final int BACKLOG_TASKS = 1 << 16;

  /** What queues behind paused tasks may grow many times over once it fires. */
  private static final int PAUSED_SHARES_OF_FREE = 64;

  /** Each release is tried in vain if room runs out again, so they come in portions. */
  private static final int RELEASES_PER_BATCH = 4096;

  /** Room is charged in slices, so that most tasks cost one subtraction. */
  private static final int SLICE_BYTES = 1 << 20;

  private static final int SLICES_OF_FREE = 16;

  /** A task that leaves hardly more than it found is no producer, and does not wait its turn. */
  private static final double NEUTRAL_SHARE = 0.9;

  /** A partition that is never idle still resumes a task this often. */
  private static final long STARVING_MILLIS = 2000;

  private static final long PAUSE_MILLIS = 500;
  private static final long STALL_MILLIS = 1000;
  private static final long RETRY_MILLIS = 100;
  private static final int RETRIES = 4;
  private static final int NO_CHANNEL = -1;

  /** What ends a wait for a channel, even though that stays full. */
  private enum WayOut {
    /** Its partition becomes short of room, so the task must let others pass. */
    PRESSURE,
    /** Its partition runs out of room, so the task may be due a trial. */
    SHORTAGE,
    TRIAL,
    NONE
  }

  /** The rule is named only for a trial. */
  private record Hold(int channel, WayOut wayOut, String rule) {
    static final Comparator<Hold> ORDER =
        Comparator.comparingInt(Hold::channel)
            .thenComparing(Hold::wayOut)
            .thenComparing(Hold::rule);
  }

  private final Context context;
  private final TypePlan plan;
  private final Post post;
  private final GrowthAllowance room;
  private final Agenda agenda;
  private final Intake intake;
  private final TupleOverheads weights;
  private final TreeMap<Hold, ArrayDeque<Task>> byChannel = new TreeMap<>(Hold.ORDER);
  private final ArrayDeque<Task> wide = new ArrayDeque<>();
  private final TasksAwaitingMemory cramped = new TasksAwaitingMemory();
  final Byproducts byproducts;

  /** The bytes that the present task would send on trial, by partition. */
  private final Map<Integer, Long> trials = new TreeMap<>();

  /** The last task that was tried again in a stall, to no end. */
  private @Nullable Task retriedInVain;

  /** Charged, and not yet spent in this batch. */
  private long creditBytes;

  private long spareSpentBytes;
  private boolean progressed;
  private long progressMillis;
  private long resumedMillis;
  private long retriedMillis;

  /** The full channel that last stopped a wide task. The next would likely meet it too. */
  private int pausedFor = NO_CHANNEL;

  private long pauseEndMillis;

  public Throttle(
      Context context,
      TypePlan plan,
      Post post,
      GrowthAllowance room,
      Agenda agenda,
      Intake intake) {
    this.context = context;
    this.plan = plan;
    this.post = post;
    this.room = room;
    this.agenda = agenda;
    this.intake = intake;
    weights = plan.weights;
    byproducts = new Byproducts(context.store, room, plan.schema.rules().size());
  }

  /** Puts back on the agenda the tasks whose wait is over, and drops those that are gone. */
  public void beginBatch(Predicate<Task> hasTrigger) {
    creditBytes = 0;
    spareSpentBytes = 0;
    if (progressed || cramped.count() == 0) {
      progressed = false;
      progressMillis = context.clockMillis;
    }
    if (pausedFor != NO_CHANNEL && !post.isFull(pausedFor)) {
      pausedFor = NO_CHANNEL;
    }
    if (!byChannel.isEmpty()) {
      byChannel.entrySet().removeIf(held -> isOver(held.getKey()) && release(held.getValue()));
    }
    if (cramped.count() > 0) {
      releaseCramped();
      retryIfStalled(hasTrigger);
    }
    if (wide.isEmpty() && cramped.count() == 0) {
      resumedMillis = context.clockMillis;
    } else if (context.clockMillis - resumedMillis >= STARVING_MILLIS) {
      Optional.ofNullable(resume()).ifPresent(agenda::add);
    }
  }

  /** Asked once a task without a round turns out to be wide. If not, {@link #holdWide} follows. */
  boolean mayFanOut(Attempt attempt) {
    attempt.task.wide = true;
    return holdOn(attempt, false) == null
        && (attempt.task.resumed || (wide.isEmpty() && backlog() < BACKLOG_TASKS));
  }

  private long backlog() {
    return agenda.readyCount() + intake.emittedCount() + agenda.lanes.inPausedLanesCount();
  }

  /** Whether a held task may keep all others at its key behind it, though they might consume. */
  boolean mayPause(Attempt attempt) {
    return !attempt.lacksRoom && !feedsOwnKey(attempt) && !holdsUpTooMany();
  }

  private boolean feedsOwnKey(Attempt attempt) {
    Task task = attempt.task;
    return IntStream.range(0, attempt.outputs.emittedCount())
        .mapToObj(attempt.outputs::emitted)
        .anyMatch(it -> it.high == task.high && it.low == task.low && plan.mayMakeRoom(it.type));
  }

  /** Other producers' consumers may be queuing at paused keys, and would fill the memory. */
  private boolean holdsUpTooMany() {
    return agenda.lanes.queuedBytes() > Math.max(0, room.freeBytesAtRest()) / PAUSED_SHARES_OF_FREE;
  }

  void holdWide(Attempt attempt) {
    if (!holdForChannel(attempt, holdOn(attempt, false))) {
      wide.add(attempt.task);
    }
  }

  /** Charges for a task whose body has run, or holds it and returns false. */
  boolean admits(Attempt attempt, boolean inRound) {
    if (holdForChannel(attempt, holdOn(attempt, inRound))) {
      return false;
    }
    Outputs outputs = attempt.outputs;
    long mostBytes = 2 * outputs.bytes() + (long) outputs.tuples() * weights.heaviestBytes;
    creditBytes -= mostBytes;
    if (creditBytes < 0 && !chargeSlice()) {
      creditBytes += mostBytes;
      if (!chargeExactly(attempt)) {
        return false;
      }
    }
    if (!trials.isEmpty()) {
      trials.forEach((to, bytes) -> post.noteTrial(to, attempt.task.rule.name(), bytes));
    }
    progressed = true;
    return true;
  }

  /** Whether a task that was just held had been so before, and nothing has happened since. */
  @SuppressWarnings("ReferenceEquality")
  boolean wasRetriedInVain(Task task) {
    return task == retriedInVain && isStalled();
  }

  /** A held task that may go now that nothing else is left to do. */
  public @Nullable Task resume() {
    TasksAwaitingMemory.Waiting waiting =
        cramped.count() == 0 ? null : cramped.pollNewest(this::fitsBatch);
    Task task = waiting != null ? waiting.task() : mayResumeWide() ? wide.remove() : null;
    if (task != null) {
      task.resumed = true;
      resumedMillis = context.clockMillis;
    }
    return task;
  }

  /** Whether the next batch could go on at once with a task that is not short of room. */
  public boolean hasWork() {
    return mayResumeWide()
        || (!byChannel.isEmpty() && byChannel.keySet().stream().anyMatch(this::isOver));
  }

  /** Whether any task is held for a channel, or behind one that is. */
  public boolean waitsForChannel() {
    return !byChannel.isEmpty() || !wide.isEmpty();
  }

  public @Nullable Integer awaitedChannel() {
    return byChannel.isEmpty() ? null : byChannel.firstKey().channel;
  }

  /** Which rule waits for how much room, in words for a user. */
  public Optional<String> shortage() {
    return cramped
        .first()
        .map(first ->
            "rule %s waits to add %d bytes"
                .formatted(first.task().rule.name(), first.growth().bytes()));
  }

  public boolean waitsForRoom() {
    return cramped.count() > 0;
  }

  /** Whether a task waits for more room than there will be when earlier outputs have arrived. */
  public boolean lacksRoom() {
    return waitsForRoom()
        && cramped.first().orElseThrow().growth().bytes() > room.freeBytesAtRest();
  }

  /** Whether tasks have waited for room for a while, and none has run. */
  public boolean isStalled() {
    return waitsForRoom() && !progressed && context.clockMillis - progressMillis >= STALL_MILLIS;
  }

  public long heldCount() {
    long count = wide.size() + cramped.count();
    for (ArrayDeque<Task> tasks : byChannel.values()) {
      count += tasks.size();
    }
    return count;
  }

  public long oldestMillis() {
    long oldest = cramped.first().map(first -> first.task().enabledMillis).orElse(Long.MAX_VALUE);
    for (ArrayDeque<Task> tasks : byChannel.values()) {
      oldest = Math.min(oldest, tasks.getFirst().enabledMillis);
    }
    return wide.isEmpty() ? oldest : Math.min(oldest, wide.getFirst().enabledMillis);
  }

  /**
   * What keeps a task's outputs from leaving, if anything. A round is dear to repeat, and may be
   * what makes room elsewhere. So its task waits only if it leaves more than it takes at a
   * partition that is out of room.
   */
  private @Nullable Hold holdOn(Attempt attempt, boolean inRound) {
    if (!trials.isEmpty()) {
      trials.clear();
    }
    int emitted = attempt.outputs.emittedCount();
    int count = emitted + (inRound ? attempt.tableCount() : 0);
    BitSet weighed = null;
    for (int i = 0; i < count; i++) {
      int to = i < emitted ? attempt.outputs.partition(i) : partitionOf(attempt.table(i - emitted));
      if (to == context.partition || !(inRound ? post.isOutOfRoom(to) : post.isFull(to))) {
        continue;
      }
      weighed = weighed == null ? new BitSet() : weighed;
      Hold hold = weighed.get(to) ? null : holdAt(to, attempt, inRound);
      if (hold != null) {
        return hold;
      }
      weighed.set(to);
    }
    return null;
  }

  private @Nullable Hold holdAt(int to, Attempt attempt, boolean inRound) {
    if (!post.isOutOfRoom(to)) {
      return new Hold(to, post.isPressed(to) ? WayOut.SHORTAGE : WayOut.PRESSURE, "");
    }
    long bytes = TaskGrowth.at(it -> it == to, attempt, weights, context.partitions).bytes();
    if (inRound && bytes <= 0) {
      return null;
    }
    if (!mayMakeRoomAt(to, attempt.outputs) || !post.suitsTrial(to, bytes)) {
      return new Hold(to, WayOut.NONE, "");
    }
    String rule = attempt.task.rule.name();
    if (!post.allowsTrial(to, rule)) {
      return new Hold(to, WayOut.TRIAL, rule);
    }
    trials.put(to, bytes);
    return null;
  }

  private boolean mayMakeRoomAt(int to, Outputs outputs) {
    return IntStream.range(0, outputs.emittedCount())
        .anyMatch(i -> outputs.partition(i) == to && plan.mayMakeRoom(outputs.emitted(i).type));
  }

  private boolean isOver(Hold hold) {
    return !post.isFull(hold.channel)
        || switch (hold.wayOut) {
          case PRESSURE -> post.isPressed(hold.channel);
          case SHORTAGE -> post.isOutOfRoom(hold.channel);
          case TRIAL -> post.allowsTrial(hold.channel, hold.rule);
          case NONE -> false;
        };
  }

  private int partitionOf(TableAccess table) {
    return table.type.partitionOf(table.high, context.partitions);
  }

  private boolean holdForChannel(Attempt attempt, @Nullable Hold hold) {
    if (hold == null) {
      return false;
    }
    Task task = attempt.task;
    task.resumed = false;
    attempt.lacksRoom = hold.wayOut != WayOut.PRESSURE;
    byChannel.computeIfAbsent(hold, _ -> new ArrayDeque<>()).add(task);
    if (task.wide && pausedFor == NO_CHANNEL) {
      pausedFor = hold.channel;
      pauseEndMillis = context.clockMillis + PAUSE_MILLIS;
    }
    return true;
  }

  /** The pause ends even if the channel stays full, for the tasks that do not need it. */
  private boolean mayResumeWide() {
    return !wide.isEmpty() && (pausedFor == NO_CHANNEL || context.clockMillis >= pauseEndMillis);
  }

  /** Returns whether none is left. */
  private boolean release(ArrayDeque<Task> held) {
    var wideOnes = new ArrayDeque<Task>(0);
    for (int left = RELEASES_PER_BATCH; left > 0 && !held.isEmpty(); left--) {
      Task task = held.remove();
      if (task.wide) {
        wideOnes.push(task);
      } else {
        agenda.add(task);
      }
    }
    wideOnes.forEach(wide::addFirst);
    return held.isEmpty();
  }

  /** Covers a negative credit and a slice more, if the quota has that much. */
  private boolean chargeSlice() {
    long freeBytes = room.freeBytes();
    if (freeBytes < -creditBytes * SLICES_OF_FREE) {
      return false;
    }
    long slice = Math.min(SLICE_BYTES, freeBytes / SLICES_OF_FREE);
    room.charge(slice - creditBytes);
    creditBytes = slice;
    return true;
  }

  private boolean chargeExactly(Attempt attempt) {
    TaskGrowth growth =
        byproducts.include(attempt.task.rule, TaskGrowth.of(attempt, weights, context.partitions));
    if (growth.bytes() <= 0) {
      return true;
    }
    Task task = attempt.task;
    if (growth.bytes() > room.freeBytes()) {
      boolean hasTurn = task.resumed || growth.share() >= NEUTRAL_SHARE;
      if (!hasTurn || growth.bytes() > spareBytes(growth)) {
        retriedInVain = task.resumed ? task : null;
        task.resumed = false;
        attempt.lacksRoom = true;
        cramped.add(task, growth);
        byproducts.cancel();
        return false;
      }
      spareSpentBytes += growth.bytes();
    }
    room.charge(growth.bytes());
    return true;
  }

  private long spareBytes(TaskGrowth growth) {
    long freeBytes = room.freeBytes();
    return freeBytes + (long) ((room.freeBytesWithSpare() - freeBytes) * growth.share());
  }

  /** A batch takes little of the spare room, so that its outputs' tasks get their turn first. */
  private boolean fitsBatch(TaskGrowth growth) {
    long spareBytes = spareBytes(growth);
    return growth.bytes() <= spareBytes
        && spareSpentBytes <= spareBytes / SLICES_OF_FREE / context.partitions;
  }

  private void releaseCramped() {
    long[] leftBytes = {room.freeBytes() / SLICES_OF_FREE};
    for (int left = RELEASES_PER_BATCH; left > 0; left--) {
      TasksAwaitingMemory.Waiting waiting =
          cramped.pollOldest(growth -> growth.bytes() <= leftBytes[0]);
      if (waiting == null) {
        return;
      }
      leftBytes[0] -= waiting.growth().bytes();
      agenda.add(waiting.task());
    }
  }

  /** A task's trigger or inputs may have changed since it was held, so that it needs less. */
  private void retryIfStalled(Predicate<Task> hasTrigger) {
    if (!isStalled() || context.clockMillis - retriedMillis < RETRY_MILLIS) {
      return;
    }
    retriedMillis = context.clockMillis;
    int retried = 0;
    Task task;
    while (retried < RETRIES && (task = cramped.pollAny()) != null) {
      if (hasTrigger.test(task)) {
        task.resumed = true;
        agenda.add(task);
        retried++;
      } else {
        // It will settle at once, and let go those behind it.
        agenda.add(task);
      }
    }
  }
}
