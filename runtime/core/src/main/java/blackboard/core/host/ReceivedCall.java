package blackboard.core.host;

import blackboard.core.machine.Caller;
import blackboard.core.mesh.Loop;
import blackboard.wire.Envelope;
import blackboard.wire.Envelope.Answer;
import blackboard.wire.Envelope.Redirect;
import blackboard.wire.access.Grant;
import blackboard.wire.codec.MalformedException;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A call that this node has received. It gets at most one reply. */
final class ReceivedCall implements Caller {
  /** Smaller answers are not counted. They are bounded by the calls that they answer. */
  static final int LARGE_ANSWER_BYTES = 4 << 10;

  /** Where calls come from: a client's connection, or a node. */
  interface Origin {
    void reply(Envelope envelope);

    boolean isClient();

    /** Any thread may ask. */
    default Grant grant() {
      return Grant.OWNER;
    }

    /** See {@link Caller#audit}. Only clients make such changes. */
    default void audit(String deed) {}

    /** Runs a job on the loop, once what was audited would outlast a power cut. */
    default void afterAudit(Runnable job) {
      job.run();
    }

    /** Any thread may ask. */
    default boolean isGone() {
      return false;
    }

    /** Any thread may ask. */
    default boolean isSilent() {
      return false;
    }

    /** The body of a call made no sense. */
    void malformed(long call, String reason);

    /** Only clients are pushed to. Returns whether this one has much unread. */
    default boolean push(Envelope.Pushed pushed) {
      return false;
    }

    /** Counts the answers that are on their way to the loop. Any thread may call this. */
    default void addUnsent(long bytes) {}

    /** Sets room aside for an answer, or gives it back. Any thread may call this. */
    default boolean tryReserve(long bytes) {
      return true;
    }

    /** Counts the open calls that push. */
    default void addPushers(int more) {}

    /** See {@link Caller#inTurn}. */
    default void inTurn(int callBytes, IntSupplier answer) {
      var _ = answer.getAsInt();
    }

    /** Runs a job on a reader's thread. Any thread may call this. */
    default void later(long delayMillis, Runnable job) {
      throw new UnsupportedOperationException("only a client's call can be put off");
    }
  }

  /** What takes calls. */
  interface Server {
    void serve(Origin origin, Envelope envelope);
  }

  private final Loop loop;
  private final long readNanos;
  private final Origin origin;
  private final long id;
  private @Nullable Set<ReceivedCall> unanswered;
  private boolean replied;
  private boolean pushes;
  private boolean audited;
  private long reservedBytes;
  private volatile boolean swamped;

  ReceivedCall(Loop loop, Origin origin, long id) {
    this.loop = loop;
    readNanos = loop.nanos();
    this.origin = origin;
    this.id = id;
  }

  /** Admits this call, and keeps it in a set until it has had its reply. */
  void joinUntilAnswered(Set<ReceivedCall> calls) {
    unanswered = calls;
    calls.add(this);
  }

  @Override
  public void answer(byte[] body) {
    boolean large = body.length > LARGE_ANSWER_BYTES;
    if (large) origin.addUnsent(body.length);
    loop.execute(() -> {
      answerOnLoop(body);
      if (large) origin.addUnsent(-body.length);
    });
  }

  @Override
  public boolean reserveAnswer(long bytes) {
    if (bytes <= LARGE_ANSWER_BYTES) {
      return true;
    }
    boolean reserved = origin.tryReserve(bytes);
    loop.execute(() -> {
      if (reserved) {
        reservedBytes += bytes;
        if (replied) unreserve();
      } else if (claim()) {
        origin.reply(new Envelope.Unread(id, false, "its node has too many large answers waiting"));
      }
    });
    return reserved;
  }

  private void unreserve() {
    if (reservedBytes > 0) origin.tryReserve(-reservedBytes);
    reservedBytes = 0;
  }

  @Override
  public boolean isClient() {
    return origin.isClient();
  }

  @Override
  public Object connection() {
    return origin;
  }

  @Override
  public Grant grant() {
    return origin.grant();
  }

  @Override
  public void deny(String reason) {
    loop.execute(() -> {
      if (claim()) origin.reply(new Envelope.Denied(id, reason));
    });
  }

  @Override
  public void audit(String deed) {
    loop.execute(() -> {
      audited = true;
      origin.audit(deed);
    });
  }

  @Override
  public boolean isGone() {
    return origin.isGone();
  }

  @Override
  public long millisAtNode() {
    return (loop.nanos() - readNanos) / 1_000_000;
  }

  @Override
  public boolean isSilent() {
    return origin.isSilent();
  }

  @Override
  public void push(long listener, byte[] body) {
    loop.execute(() -> {
      if (!replied) {
        origin.addPushers(pushes ? 0 : 1);
        pushes = true;
        swamped = origin.push(new Envelope.Pushed(listener, body));
      }
    });
  }

  @Override
  public boolean isSwamped() {
    return swamped;
  }

  @Override
  public void later(long delayMillis, Runnable job) {
    origin.later(delayMillis, () -> handle(job));
  }

  @Override
  public void inTurn(int callBytes, IntSupplier answer) {
    origin.inTurn(
        callBytes,
        () -> {
          int[] bytes = {0};
          handle(() -> bytes[0] = answer.getAsInt());
          return bytes[0];
        });
  }

  void answerOnLoop(byte[] body) {
    if (!claim()) return;
    if (audited) {
      origin.afterAudit(() -> origin.reply(new Answer(id, body)));
    } else {
      origin.reply(new Answer(id, body));
    }
  }

  void redirect(int leader, String reason) {
    if (claim()) {
      origin.reply(new Redirect(id, leader, reason, unanswered != null));
    }
  }

  /**
   * Runs a handler, on any thread. Bad bytes are the caller's fault, and must not stop the node.
   */
  void handle(Runnable handler) {
    try {
      handler.run();
    } catch (MalformedException e) {
      loop.execute(() -> {
        if (claim()) {
          origin.malformed(id, String.valueOf(e.getMessage()));
        }
      });
    }
  }

  private boolean claim() {
    if (replied) {
      return false;
    }
    replied = true;
    unreserve();
    origin.addPushers(pushes ? -1 : 0);
    if (unanswered != null) {
      unanswered.remove(this);
    }
    return true;
  }
}
