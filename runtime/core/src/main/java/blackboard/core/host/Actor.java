package blackboard.core.host;

import blackboard.core.machine.Machine;
import blackboard.core.machine.Urgency;
import blackboard.core.mesh.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs one machine on the shared workers, one turn at a time. A turn hands over all that is in the
 * mailbox and takes one step. A machine with more to do then goes to the back of the workers'
 * queue, so a busy partition cannot starve a quiet one.
 */
final class Actor {
  /** Something to do to the machine. */
  interface Job {
    /** Returns false to be run again in the next turn, before anything else. */
    boolean run();

    /** How long to rest before that next turn. */
    default long restMillis() {
      return 0;
    }

    /** The replica has closed, so this will not be run again. */
    default void discard() {}
  }

  private static final long NEVER = Long.MAX_VALUE;
  private static final long MAX_SLEEP_MILLIS = 3_600_000;
  private static final long IMAGE_RECHECK_MILLIS = 5;
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final Loop loop;
  private final Threads threads;
  private final AtomicLong waitingBytes;
  private final Machine machine;
  private final Runnable endImages;
  private final Runnable turn;
  private final Runnable handOverLater;

  /** An alarm cannot be cancelled, and must not keep a closed replica in memory for an hour. */
  private final AtomicReference<@Nullable Actor> whileOpen = new AtomicReference<>(this);

  // Only the loop thread uses these.
  private final List<Job> gathered = new ArrayList<>();
  private long gatheredBytes;
  private boolean handOverDue;

  // The lock guards these.
  private final List<Job> mailbox = new ArrayList<>();
  private long mailboxBytes;
  private boolean scheduled;
  private boolean woken;
  private boolean working;
  private boolean closed;
  private long alarmNanos = NEVER;

  // Only the thread that is taking a turn uses these.
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();

  /** Other threads only ask whether there is one. */
  private volatile @Nullable Tenure tenure;

  private volatile boolean isElected;

  /** {@code endImages} runs on the loop thread, again and again, while the machine awaits one. */
  Actor(Facilities shared, int space, Machine machine, Runnable endImages) {
    this.endImages = endImages;
    loop = shared.loop();
    threads = shared.threads();
    waitingBytes = shared.waitingBytes();
    this.machine = machine;
    turn = new WorkerTurn(space, this::urgency, loop.stopOnFailure(this::takeTurn));
    handOverLater =
        () -> {
          handOverDue = false;
          deliverGathered();
        };
  }

  private Urgency urgency() {
    return isElected && !hasTakenLead() ? Urgency.FIRST : machine.urgency();
  }

  /** Its group stands still from an election until the machine has got through its mailbox. */
  void setElected(boolean elected) {
    isElected = elected;
  }

  /** Adds a job, which the machine sees after the next {@link #flush}. */
  void add(Job job) {
    gathered.add(job);
  }

  void tell(Runnable event) {
    add(() -> {
      event.run();
      return true;
    });
  }

  /** Adds an event whose bytes count against the node's limit until the machine takes it. */
  void tell(Runnable event, long bytes) {
    gatheredBytes += bytes;
    waitingBytes.addAndGet(bytes);
    tell(event);
  }

  /** Runs a job on the loop thread once the machine has taken every event so far. */
  void then(Runnable onLoop) {
    tell(() -> loop.execute(onLoop));
  }

  void lead(Tenure started) {
    tell(() -> {
      tenure = started;
      machine.lead(started);
    });
  }

  /** Whether the machine has got through its mailbox to the start of a term. */
  boolean hasTakenLead() {
    return tenure != null;
  }

  void committed(int count) {
    tell(() -> {
      for (int i = 0; i < count && tenure != null; i++) {
        tenure.oldestCommitted();
        machine.committed();
      }
    });
  }

  void follow() {
    tell(() -> {
      tenure = null;
      machine.follow();
    });
  }

  /**
   * Hands over the jobs gathered in this turn of the loop, with one wake-up for them all. Waking a
   * thread is slow, so unless a call or a post is among them, this turn's frames leave first.
   */
  void flush() {
    if (gatheredBytes > 0) {
      deliverGathered();
    } else if (!gathered.isEmpty() && !handOverDue) {
      handOverDue = true;
      loop.network().execute(handOverLater);
    }
  }

  private void deliverGathered() {
    if (gathered.isEmpty()) {
      return;
    }
    synchronized (this) {
      mailbox.addAll(gathered);
      mailboxBytes += gatheredBytes;
    }
    gathered.clear();
    gatheredBytes = 0;
    wake();
  }

  synchronized long mailboxBytes() {
    return mailboxBytes;
  }

  /** Any thread may call this. */
  void wake() {
    synchronized (this) {
      woken = true;
      if (scheduled) {
        return;
      }
      scheduled = true;
    }
    threads.workers().execute(turn);
  }

  /** Has the machine discard its state: now, or at the end of the turn that is under way. */
  void close() {
    whileOpen.set(null);
    boolean isAtRest;
    synchronized (this) {
      closed = true;
      isAtRest = !working;
    }
    if (isAtRest) {
      discardMachine();
    }
    deliverGathered();
  }

  private void discardMachine() {
    tenure = null;
    machine.discard();
  }

  private void takeTurn() {
    boolean open;
    synchronized (this) {
      jobs.addAll(mailbox);
      mailbox.clear();
      if (mailboxBytes != 0) {
        waitingBytes.addAndGet(-mailboxBytes);
        mailboxBytes = 0;
      }
      woken = false;
      open = !closed;
      working = open;
    }
    while (!open && !jobs.isEmpty()) {
      jobs.removeFirst().discard();
    }
    long sleepMillis = open ? work() : NEVER;
    boolean closedMeanwhile;
    synchronized (this) {
      working = false;
      closedMeanwhile = open && closed;
      if (sleepMillis > 0 && !woken && !closedMeanwhile) {
        scheduled = false;
        setAlarm(sleepMillis);
        return;
      }
    }
    if (closedMeanwhile) {
      discardMachine();
    }
    threads.workers().execute(turn);
  }

  private long work() {
    while (!jobs.isEmpty()) {
      if (!jobs.getFirst().run()) {
        return machine.awaitsImage() ? awaitImage() : jobs.getFirst().restMillis();
      }
      jobs.removeFirst();
    }
    long sleepMillis = step();
    if (tenure != null) {
      tenure.handOff(sleepMillis > 0 && !isWoken());
    }
    return sleepMillis;
  }

  private long step() {
    if (tenure != null && machine.awaitsImage()) {
      return awaitImage();
    }
    // A machine that is too far ahead of the commit rests until the next one wakes it.
    return tenure != null && tenure.isFarAhead() ? NEVER : machine.step();
  }

  private long awaitImage() {
    loop.execute(endImages);
    return IMAGE_RECHECK_MILLIS;
  }

  private synchronized boolean isWoken() {
    return woken;
  }

  /** An alarm that is already set for about then, or sooner, will do: an early step is harmless. */
  private void setAlarm(long sleepMillis) {
    if (sleepMillis == NEVER) {
      return;
    }
    long delayMillis = Math.min(sleepMillis, MAX_SLEEP_MILLIS);
    long dueNanos = loop.nanos() + delayMillis * NANOS_PER_MILLI;
    if (alarmNanos == NEVER || alarmNanos - dueNanos > NANOS_PER_MILLI) {
      alarmNanos = dueNanos;
      Runnable alarm = alarm(whileOpen, dueNanos);
      loop.execute(() -> loop.schedule(delayMillis, alarm));
    }
  }

  private static Runnable alarm(AtomicReference<@Nullable Actor> whileOpen, long dueNanos) {
    return () -> Optional.ofNullable(whileOpen.get()).ifPresent(actor -> actor.ring(dueNanos));
  }

  private void ring(long dueNanos) {
    synchronized (this) {
      if (alarmNanos != dueNanos) {
        return;
      }
      alarmNanos = NEVER;
    }
    wake();
  }
}
