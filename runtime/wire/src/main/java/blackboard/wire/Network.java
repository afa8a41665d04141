package blackboard.wire;

import java.util.Optional;

/**
 * Frames between processes, with the one thread that handles them: real sockets or the simulator's.
 * A connection delivers frames in order until it closes; any suffix may be lost. Every method but
 * {@link #execute} must be called on the loop thread, which also makes every callback.
 */
public interface Network extends java.util.concurrent.Executor {
  /** Starts to connect to {@code host:port}. Frames sent meanwhile are queued. */
  Connection connect(String address, Receiver receiver);

  /** The token that this end shows to nodes, unless it has a member's key or needs none. */
  default Optional<String> shownToken() {
    return Optional.empty();
  }

  /** Runs a job on the loop thread. Any thread may call this. */
  @Override
  void execute(Runnable job);

  /**
   * As {@link #execute}, for a thread that holds no lock and has nothing else to do. If the loop is
   * asleep, the caller may take its turn for it, which is quicker than waking it.
   */
  default void executeOrStandIn(Runnable job) {
    execute(job);
  }

  /** Runs a job on the loop thread after a delay. */
  void schedule(long delayMillis, Runnable job);

  /** Runs a job once the frames and jobs that are ready now are handled, before any flush. */
  void atEndOfTurn(Runnable job);

  /** A monotonic clock. Any thread may call this. */
  long nanos();

  /** The processor time that the calling thread has used, from any start. */
  default long threadNanos() {
    return nanos();
  }

  /** The wall clock, which may be set either way. Any thread may call this. */
  default long epochMillis() {
    return System.currentTimeMillis();
  }

  /** One end of a connection. */
  interface Connection {
    /** Queues one frame, the concatenation of the parts. The arrays must not change afterwards. */
    void send(byte[]... parts);

    /** Bytes queued and not yet handed to the operating system. */
    long queuedBytes();

    /**
     * Bytes that have arrived so far, which rises during a long frame. 0 if frames arrive whole.
     */
    default long receivedBytes() {
      return 0;
    }

    /** Whether a token is that of the cluster's owner, which only this end's folder knows. */
    default boolean isOwners(String token) {
      return false;
    }

    /**
     * False if the other end has shown no member's key, which only a {@link Receiver#acceptsTokens}
     * allows. Without credentials everyone counts as a member.
     */
    default boolean isMember() {
      return true;
    }

    /** Stops or resumes reading, to push back on the sender. */
    void setReading(boolean reading);

    default boolean isReading() {
      return true;
    }

    /** Lifts the limit on frames, both ways. Between nodes a log entry of any size must pass. */
    default void allowLargeFrames() {}

    /**
     * Has the operating system discard what it has yet to deliver, once this closes or its process
     * ends. Otherwise it goes on resending that for minutes. To be called straight after {@link
     * #connect}.
     */
    default void discardOnClose() {}

    void close();
  }

  /** What hears from connections. */
  interface Receiver {
    /** Whether callers without a member's key get this far, to be asked for their tokens. */
    default boolean acceptsTokens() {
      return false;
    }

    /** The buffer is valid only during the call. */
    void frame(Connection from, java.nio.ByteBuffer frame);

    /**
     * A stranger's frame was passed over: for good if it is over {@code mostBytes}, or else because
     * other large frames hold the room for now.
     *
     * @param head its first bytes
     */
    default void skipped(Connection from, java.nio.ByteBuffer head, int bytes, int mostBytes) {
      from.close();
      closed(from, "there was no room for a frame of " + bytes + " bytes");
    }

    /** The connection failed to open, broke or was closed by the other end. */
    void closed(Connection connection, String reason);
  }
}
