package blackboard.net;

import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.codec.Codec;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Network} on one selector thread. A turn handles the sockets that are ready, the jobs
 * from other threads, the timers that are due and the end-of-turn jobs; then it writes to each
 * connection once. So the busier the loop, the more frames share a system call.
 *
 * <p>While that thread sleeps, another may take a turn in its place. Whichever holds the lock is
 * "the loop thread".
 */
public final class NioNetwork implements Network, AutoCloseable {
  public static final int MAX_FRAME_BYTES = 128 << 20;

  /** The largest array. */
  static final int MAX_LARGE_FRAME_BYTES = Integer.MAX_VALUE - 8;

  private static final int BUFFER_BYTES = 256 << 10;
  private static final int JOBS_PER_TURN = 4096;

  /** A step of a TLS handshake takes about a millisecond, which heartbeats must wait for. */
  private static final int TLS_GREETINGS_PER_TURN = 2;

  private static final int PLAIN_GREETINGS_PER_TURN = 64;
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long LONGEST_DELAY_MILLIS = 365L * 24 * 3600 * 1000;

  private record Timer(long dueNanos, long order, Runnable job) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      long gap = dueNanos - other.dueNanos;
      return gap != 0 ? Long.signum(gap) : Long.compare(order, other.order);
    }
  }

  final FrameRoom frameRoom = new FrameRoom(Runtime.getRuntime().maxMemory() / 8);

  private final Selector selector;
  private final Optional<Credentials> credentials;
  private final Consumer<Throwable> failed;
  private final Thread thread;
  private final Queue<Runnable> jobs = new ConcurrentLinkedQueue<>();

  /** Set while no thread will look at the jobs. Whoever clears it must see that one does. */
  private final AtomicBoolean asleep = new AtomicBoolean();

  /** Only the selector's own thread uses this. */
  private final Queue<SelectionKey> readyKeys = new ArrayDeque<>();

  // The lock guards all that follows, and the connections.
  private final ReentrantLock lock = new ReentrantLock();
  final Polling polling = new Polling();
  private final Queue<Timer> timers = new PriorityQueue<>();
  private final Queue<Runnable> endOfTurn = new ArrayDeque<>();
  private final Queue<NioConnection> unflushed = new ArrayDeque<>();
  private final ByteBuffer readBuffer = ByteBuffer.allocate(BUFFER_BYTES);
  private final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final TlsBuffers tlsBuffers;
  private long timerCount;
  private int greetingsLeft;
  private boolean running = true;
  private boolean keysChanged;
  private @Nullable Throwable standInsFailure;

  private NioNetwork(
      String threadName, Optional<Credentials> credentials, Consumer<Throwable> failed) {
    try {
      this.selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    this.credentials = credentials;
    this.tlsBuffers = new TlsBuffers(credentials.isPresent() ? BUFFER_BYTES : 0);
    this.failed = failed;
    this.thread = Thread.ofPlatform().name(threadName).daemon().unstarted(this::run);
  }

  /**
   * Starts the loop on a daemon thread.
   *
   * @param credentials if present, every connection in and out uses TLS
   * @param failed hears of anything that a job or receiver throws, after which the loop has ended
   */
  public static NioNetwork start(
      String threadName, Optional<Credentials> credentials, Consumer<Throwable> failed) {
    NioNetwork network = new NioNetwork(threadName, credentials, failed);
    network.thread.start();
    return network;
  }

  /**
   * Takes a port, from any thread. Without credentials, only one that other machines can't reach.
   */
  public Listener bind(Address address) throws IOException {
    InetSocketAddress resolved = address.resolve();
    if (credentials.isEmpty() && !resolved.getAddress().isLoopbackAddress()) {
      throw new IOException(
          "listening on %s would let other machines deploy code here; make credentials with"
                  .formatted(address)
              + " 'blackboard credentials' and pass --credentials");
    }
    if (credentials.filter(it -> !it.isMember()).isPresent()) {
      throw new IOException(
          "listening on %s needs %s among the credentials"
              .formatted(address, Credentials.MEMBER_FILE));
    }
    return new Listener(this, address, resolved);
  }

  boolean isOwners(String token) {
    return credentials.filter(it -> it.isOwners(token)).isPresent();
  }

  @Override
  public Optional<String> shownToken() {
    return credentials.filter(it -> !it.isMember()).map(Credentials::token);
  }

  @Override
  public Connection connect(String address, Receiver receiver) {
    NioConnection connection = new NioConnection(this, receiver, address);
    shownToken()
        .map(token -> Codec.of(Envelope.class).encode(new Envelope.Login(token)))
        .ifPresent(connection::send);
    // The receiver must not hear of a failure before its caller has the connection.
    execute(() -> dial(connection, address));
    return connection;
  }

  @Override
  public void execute(Runnable job) {
    jobs.add(job);
    wake();
  }

  @Override
  public void executeOrStandIn(Runnable job) {
    jobs.add(job);
    if (!asleep.get() || !asleep.compareAndSet(true, false)) {
      return;
    }
    if (onLoopThread() || !lock.tryLock() || !standInAndUnlock()) {
      selector.wakeup();
    }
  }

  @Override
  public void schedule(long delayMillis, Runnable job) {
    requireLoopThread();
    long delayNanos = Math.min(delayMillis, LONGEST_DELAY_MILLIS) * NANOS_PER_MILLI;
    timers.add(new Timer(nanos() + delayNanos, timerCount++, job));
  }

  @Override
  public void atEndOfTurn(Runnable job) {
    requireLoopThread();
    endOfTurn.add(job);
  }

  @Override
  public long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  /** Lets the loop spend a core on {@link Polling}. Call it on the loop thread. */
  public void allowPolling() {
    polling.allow();
  }

  /** Whether the caller is the loop, which must not block. */
  public boolean onLoopThread() {
    return Thread.currentThread().equals(thread) || lock.isHeldByCurrentThread();
  }

  /** Runs the jobs already queued, closes every socket and, on another thread, waits for that. */
  @Override
  public void close() {
    execute(() -> running = false);
    if (!onLoopThread()) {
      try {
        thread.join();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Another thread would damage the loop's queues only now and then, and leave no trace. */
  void requireLoopThread() {
    if (!onLoopThread()) {
      throw new IllegalStateException("only " + thread.getName() + " may do this");
    }
  }

  SelectionKey register(SelectableChannel socket, int interest) throws IOException {
    keysChanged = true;
    return socket.register(selector, interest);
  }

  void setInterest(SelectionKey key, int interest) {
    if (key.isValid() && key.interestOps() != interest) {
      keysChanged = true;
      key.interestOps(interest);
    }
  }

  /** A socket with a key stays open until the selector's next round, so that must come. */
  void close(SelectableChannel socket) {
    closeQuietly(socket);
    execute(() -> {});
  }

  Transport transport(SocketChannel socket, TlsTransport.End end) {
    return credentials.isPresent()
        ? new TlsTransport(socket, credentials.get(), end, tlsBuffers)
        : new Transport.Plain(socket);
  }

  /** Whether this turn has time for another newcomer. One that must wait is selected again. */
  boolean mayGreet() {
    return greetingsLeft-- > 0;
  }

  ByteBuffer readBuffer() {
    return readBuffer.clear();
  }

  ByteBuffer writeBuffer() {
    return writeBuffer.clear();
  }

  void flushSoon(NioConnection connection) {
    unflushed.add(connection);
  }

  private static void closeQuietly(Closeable resource) {
    try {
      resource.close();
    } catch (IOException _) {
      // The descriptor is gone all the same, and nothing written to it was promised.
    }
  }

  private void dial(NioConnection connection, String text) {
    Address address;
    try {
      address = Address.parse(text);
    } catch (IllegalArgumentException e) {
      connection.fail(String.valueOf(e.getMessage()));
      return;
    }
    InetAddress literal;
    try {
      literal = InetAddress.ofLiteral(address.host());
    } catch (IllegalArgumentException _) {
      Thread.startVirtualThread(() -> lookUp(connection, address));
      return;
    }
    connection.dial(new InetSocketAddress(literal, address.port()));
  }

  private void lookUp(NioConnection connection, Address address) {
    try {
      InetSocketAddress resolved = address.resolve();
      execute(() -> connection.dial(resolved));
    } catch (UnknownHostException _) {
      execute(() -> connection.fail("unknown host " + address.host()));
    }
  }

  private void wake() {
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      selector.wakeup();
    }
  }

  private void run() {
    try {
      lock.lock();
      try {
        while (select()) {
          greetingsLeft =
              credentials.isPresent() ? TLS_GREETINGS_PER_TURN : PLAIN_GREETINGS_PER_TURN;
          while (!readyKeys.isEmpty()) {
            ready(readyKeys.remove());
          }
          finishTurn();
        }
      } finally {
        running = false;
        selector.keys().forEach(key -> closeQuietly(key.channel()));
        closeQuietly(selector);
        lock.unlock();
      }
      if (standInsFailure != null) {
        failed.accept(standInsFailure);
      }
    } catch (Throwable failure) {
      failed.accept(failure);
    }
  }

  /** Takes a turn without the sockets, and returns whether the selector's thread may sleep on. */
  private boolean standInAndUnlock() {
    try {
      Timer awaited = timers.peek();
      // The second is for what the first left for after its frames.
      for (int turns = 0; turns < 2 && running && !jobs.isEmpty(); turns++) {
        finishTurn();
      }
      asleep.set(true);
      return running && jobs.isEmpty() && !keysChanged && Objects.equals(awaited, timers.peek());
    } catch (Throwable failure) {
      standInsFailure = failure;
      running = false;
      return false;
    } finally {
      lock.unlock();
    }
  }

  private void finishTurn() {
    Runnable job;
    for (int count = 0; count < JOBS_PER_TURN && (job = jobs.poll()) != null; count++) {
      job.run();
    }
    long now = nanos();
    while (!timers.isEmpty() && timers.element().dueNanos() - now < 0) {
      timers.remove().job().run();
    }
    while (!endOfTurn.isEmpty() || !unflushed.isEmpty()) {
      if (!endOfTurn.isEmpty()) {
        endOfTurn.remove().run();
      } else {
        unflushed.remove().flush();
      }
    }
  }

  /** Waits until there is something to do, and returns false if the loop has ended. */
  private boolean select() throws IOException {
    if (!running) {
      return false;
    }
    long startNanos = nanos();
    if (polling.pays() && poll(startNanos + Polling.MOST_NANOS)) {
      return true;
    }
    keysChanged = false;
    // A job added after this is seen to need a wake-up; one added before it is seen below.
    asleep.set(true);
    long waitNanos = nanosToTimer();
    if (waitNanos <= 0 || !jobs.isEmpty()) {
      asleep.set(false);
      selector.selectNow(readyKeys::add);
      return true;
    }
    lock.unlock();
    try {
      selector.select(readyKeys::add, Math.ceilDiv(waitNanos, NANOS_PER_MILLI));
      asleep.set(false);
    } finally {
      lock.lock();
    }
    // A stand-in may have set it again meanwhile.
    asleep.setRelease(false);
    polling.slept(nanos() - startNanos);
    return running;
  }

  /** Returns whether there is something to do before a deadline. */
  private boolean poll(long endNanos) throws IOException {
    while (selector.selectNow(readyKeys::add) == 0 && jobs.isEmpty() && nanosToTimer() > 0) {
      if (nanos() - endNanos > 0) {
        return false;
      }
      yieldCore();
    }
    return true;
  }

  @SuppressWarnings("ThreadPriorityCheck") // Any thread with real work should have the core.
  private static void yieldCore() {
    Thread.yield();
  }

  private long nanosToTimer() {
    Timer next = timers.peek();
    return next == null ? Long.MAX_VALUE : next.dueNanos() - nanos();
  }

  private void ready(SelectionKey key) {
    if (!key.isValid()) {
      return;
    }
    if (key.attachment() instanceof NioConnection connection) {
      connection.ready(key);
    } else {
      // Last, so that handshakes which have begun are finished before more begin.
      endOfTurn.add((Runnable) key.attachment());
    }
  }
}
