package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;

import blackboard.check.History.Span;
import blackboard.wire.Network.Connection;
import blackboard.wire.Network.Receiver;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Connections that behave as TCP's do. Frames are lost when a connection breaks, and reordered when
 * a broken one's last frames arrive after those of its replacement. A cut stalls one direction and
 * tells neither end. What a connection has sent may arrive after any delay, even if it has closed
 * or its process has died meanwhile, as from a proxy or a kernel that goes on resending.
 */
final class SimNetwork {
  private static final long CONNECT_TIMEOUT_NANOS = 3 * SECONDS;

  private static final long RESEND_NANOS = 60 * Timeline.MILLIS;
  private static final int READ_BYTES = 512;
  private static final int PACKET_BYTES = 1500;

  private record Listener(SimProcess process, Receiver receiver) {}

  /** Sees each frame as it is sent. */
  interface Tap {
    void sent(String from, String to, ByteBuffer frame);
  }

  private record Direction(String from, String to) {}

  private record Cut(int count, long sinceNanos) {
    Cut plus(int more) {
      return new Cut(count + more, sinceNanos);
    }
  }

  private static final class Uplink {
    long bytesPerSecond;
    long freeNanos;

    /** Queues a frame, and says how long it is until the frame has left. */
    long carry(int bytes, long nowNanos) {
      freeNanos = Math.max(freeNanos, nowNanos) + SECONDS * bytes / bytesPerSecond;
      return freeNanos - nowNanos;
    }
  }

  private final Timeline timeline;
  private final Dice dice;
  private final Weather weather;
  private final Coverage coverage;
  private long dialCount;
  private final Map<String, Listener> listeners = new HashMap<>();
  private final Map<String, String> misdirected = new HashMap<>();
  private final Set<String> withoutPower = new HashSet<>();
  private final Map<Direction, Cut> cuts = new HashMap<>();
  private final List<Direction> narrowed = new ArrayList<>();
  private final Map<String, Long> delayNanos = new HashMap<>();
  private final Map<String, Double> lossShares = new HashMap<>();
  private final Map<Direction, Long> nanosPerByte = new HashMap<>();
  private final Set<Direction> trickling = new HashSet<>();
  private final Map<String, Uplink> uplinks = new HashMap<>();
  private final Map<String, Long> bytesTo = new HashMap<>();
  private final Set<End> open = new LinkedHashSet<>();
  private final List<End> stalled = new ArrayList<>();
  private final Map<String, List<Span>> cutOffs = new HashMap<>();
  private int endCount;
  private long handshakeNanos;
  private long frameCount;
  private @Nullable Tap tap;

  SimNetwork(Timeline timeline, Dice dice, Weather weather, Coverage coverage) {
    this.timeline = timeline;
    this.dice = dice;
    this.weather = weather;
    this.coverage = coverage;
  }

  /** Has new connections to one address reach another, as a stale name would. */
  void misdirect(String address, String to) {
    misdirected.put(address, to);
  }

  void listen(SimProcess process, Receiver receiver) {
    listeners.put(process.address(), new Listener(process, receiver));
    withoutPower.remove(process.address());
    retryStalled();
  }

  Connection connect(SimProcess from, String address, Receiver receiver) {
    dialCount++;
    End end = new End(from, address, receiver);
    if (!from.alive()) {
      end.close();
    }
    end.transmitSoon();
    timeline.after(
        CONNECT_TIMEOUT_NANOS,
        () -> {
          if (end.peer == null) {
            end.outgoing.clear();
            end.report("connect timed out");
          }
        });
    return end;
  }

  long dialCount() {
    return dialCount;
  }

  /** Stalls all that some addresses send to others, until the result is run. Cuts may overlap. */
  Runnable cut(List<String> senders, List<String> receivers) {
    List<Direction> directions = new ArrayList<>();
    for (String from : senders) {
      receivers.stream()
          .filter(to -> !to.equals(from))
          .forEach(to -> directions.add(new Direction(from, to)));
    }
    for (Direction direction : directions) {
      cuts.merge(direction, new Cut(1, timeline.nanos()), (old, _) -> old.plus(1));
    }
    long began = timeline.nanos();
    return () -> {
      noteCutOff(Stream.concat(senders.stream(), receivers.stream()), began, timeline.nanos());
      for (Direction direction : directions) {
        cuts.computeIfPresent(direction, (_, cut) -> cut.count == 1 ? null : cut.plus(-1));
      }
      retryStalled();
    };
  }

  /**
   * Keeps all that one address sends to another on its present connections, until the result is
   * run. None of it is lost, even if they close. New connections are not affected.
   */
  Runnable hold(String from, String to) {
    List<End> ends =
        open.stream()
            .filter(end -> end.process.address().equals(from) && end.remote.equals(to))
            .toList();
    ends.forEach(end -> end.holds++);
    long began = timeline.nanos();
    return () -> {
      noteCutOff(Stream.of(from, to), began, timeline.nanos());
      ends.forEach(end -> end.holds--);
      retryStalled();
    };
  }

  /**
   * Stalls each connection from one address to another at its first large frame, until the result
   * is run. Small frames pass, as they do on a link with a wrong MTU.
   */
  Runnable narrow(String from, String to) {
    var direction = new Direction(from, to);
    narrowed.add(direction);
    long began = timeline.nanos();
    return () -> {
      noteCutOff(Stream.of(from, to), began, timeline.nanos());
      narrowed.remove(direction);
      retryStalled();
    };
  }

  /** From now on, each connection carries only so many bytes a second in one direction. */
  void throttle(String from, String to, long bytesPerSecond) {
    nanosPerByte.put(new Direction(from, to), SECONDS / bytesPerSecond);
  }

  /** The same, and the receiver sees a long frame arrive bit by bit, as it does on a socket. */
  void trickle(String from, String to, long bytesPerSecond) {
    throttle(from, to, bytesPerSecond);
    trickling.add(new Direction(from, to));
  }

  /** From now on, all that an address sends waits in one queue, which carries so much a second. */
  void limitUplink(String from, long bytesPerSecond) {
    uplinks.computeIfAbsent(from, _ -> new Uplink()).bytesPerSecond = bytesPerSecond;
  }

  /** A list that from now on gains each cut of an address as it ends, and each long delay. */
  List<Span> cutOffsOf(String address) {
    return cutOffs.computeIfAbsent(address, _ -> new ArrayList<>());
  }

  private void noteCutOff(Stream<String> addresses, long began, long ended) {
    addresses
        .filter(cutOffs::containsKey)
        .forEach(address -> cutOffsOf(address).add(new Span(began, ended)));
  }

  /** From now on, each connection takes this much longer to open, as it does with TLS. */
  void slowDownHandshakes(long nanos) {
    handshakeNanos = nanos;
  }

  /** How many frames have been sent. */
  long frameCount() {
    return frameCount;
  }

  void tap(Tap next) {
    tap = next;
  }

  /** How many bytes have arrived at an address. */
  long bytesTo(String address) {
    return bytesTo.getOrDefault(address, 0L);
  }

  /** Holds up all that an address sends, until the result is run. */
  Runnable delay(String sender, long nanos) {
    delayNanos.merge(sender, nanos, Long::sum);
    return () -> delayNanos.merge(sender, -nanos, Long::sum);
  }

  /**
   * Has a share of what an address sends and gets wait for TCP to send it again, until the result
   * is run.
   */
  Runnable losePackets(String address, double share) {
    lossShares.put(address, share);
    return () -> lossShares.remove(address);
  }

  private boolean losesAPacket(String from, String to) {
    return !lossShares.isEmpty()
        && dice.chance(
            Math.max(lossShares.getOrDefault(from, 0.0), lossShares.getOrDefault(to, 0.0)));
  }

  boolean isCutSince(String from, String to, long nanos) {
    Cut cut = cuts.isEmpty() ? null : cuts.get(new Direction(from, to));
    return cut != null && cut.sinceNanos < nanos;
  }

  void died(SimProcess process, boolean powerLost) {
    listeners.remove(process.address());
    if (powerLost) {
      withoutPower.add(process.address());
    }
    for (End end : List.copyOf(open)) {
      if (end.process.equals(process)) {
        end.silent = powerLost;
        end.close();
      }
    }
  }

  private boolean isCut(String from, String to) {
    return (!cuts.isEmpty() && cuts.containsKey(new Direction(from, to)))
        || withoutPower.contains(to);
  }

  private void retryStalled() {
    List<End> ends = List.copyOf(stalled);
    stalled.clear();
    for (End end : ends) {
      end.transmitting = false;
      end.transmitSoon();
    }
  }

  private final class End implements Connection {
    final int number = endCount++;
    final SimProcess process;
    final String remote;
    final Receiver receiver;
    final ArrayDeque<byte[][]> delayed = new ArrayDeque<>();
    final ArrayDeque<byte[][]> outgoing = new ArrayDeque<>();
    final ArrayDeque<byte[]> incoming = new ArrayDeque<>();
    @Nullable End peer;
    long outgoingBytes;
    long incomingBytes;

    /** It stands for the bytes that have arrived, of which only the rise matters. */
    long trickledNanos;

    int holds;
    boolean transmitting;
    boolean reading = true;
    boolean closed;

    /** Whether the other end is not told of the close until it sends something. */
    boolean silent;

    /** Why the connection will close once the frames that have arrived are read. */
    @Nullable String ending;

    End(SimProcess process, String remote, Receiver receiver) {
      this.process = process;
      this.remote = remote;
      this.receiver = receiver;
      open.add(this);
    }

    @Override
    public void send(byte[]... parts) {
      long nanos = delayNanos.getOrDefault(process.address(), 0L);
      if (closed) {
        return;
      }
      Uplink uplink = uplinks.isEmpty() ? null : uplinks.get(process.address());
      if (uplink != null) {
        nanos += uplink.carry(length(parts), timeline.nanos());
      }
      if (nanos == 0 && delayed.isEmpty()) {
        enqueue(parts);
      } else {
        delayed.add(parts);
        timeline.after(nanos, this::enqueueDelayed);
      }
    }

    private void enqueueDelayed() {
      if (!delayed.isEmpty()) {
        enqueue(delayed.remove());
      }
    }

    private void enqueue(byte[][] parts) {
      frameCount++;
      if (tap != null) {
        tap.sent(process.address(), remote, ByteBuffer.wrap(join(parts)));
      }
      outgoing.add(parts);
      outgoingBytes += length(parts);
      transmitSoon();
    }

    @Override
    public long queuedBytes() {
      return outgoingBytes + (peer == null ? 0 : peer.incomingBytes);
    }

    @Override
    public long receivedBytes() {
      if (peer != null
          && trickling.contains(new Direction(remote, process.address()))
          && !peer.outgoing.isEmpty()
          && !stalled.contains(peer)) {
        trickledNanos = timeline.nanos();
      }
      return trickledNanos;
    }

    @Override
    public boolean isReading() {
      return reading;
    }

    @Override
    public void setReading(boolean nowReading) {
      if (nowReading && !reading) {
        process.execute(this::read);
      } else if (reading && !nowReading) {
        coverage.count("network: a receiver pushed back");
      }
      reading = nowReading;
    }

    @Override
    public void close() {
      if (closed) {
        return;
      }
      closed = true;
      open.remove(this);
      incoming.clear();
      incomingBytes = 0;
      while (!delayed.isEmpty()) {
        enqueueDelayed();
      }
      long lingerNanos = outgoing.isEmpty() ? 0 : weather.lingerNanos();
      if (lingerNanos > 0) {
        linger(lingerNanos);
      }
      for (int lost = holds > 0 ? 0 : dice.nextInt(outgoing.size() + 1); lost > 0; lost--) {
        outgoing.removeLast();
        coverage.count("network: frame lost");
      }
      transmitSoon();
    }

    private void linger(long nanos) {
      coverage.count("network: a closed connection's frames lingered");
      holds++;
      timeline.after(
          nanos,
          () -> {
            holds--;
            retryStalled();
          });
    }

    void transmitSoon() {
      transmitSoon(false);
    }

    /** A frame that is right behind another has travelled with it. */
    void transmitSoon(boolean isRightBehind) {
      if (transmitting) {
        return;
      }
      transmitting = true;
      boolean late = weather.isLate();
      long nanos = late ? weather.longDelayNanos() : isRightBehind ? 0 : weather.latencyNanos();
      if (late) {
        coverage.count("network: frames late");
        noteCutOff(
            Stream.of(process.address(), remote), timeline.nanos(), timeline.nanos() + nanos);
      }
      if (losesAPacket(process.address(), remote)) {
        nanos += RESEND_NANOS;
      }
      Long pace = nanosPerByte.get(new Direction(process.address(), remote));
      if (pace != null && !outgoing.isEmpty()) {
        nanos += pace * length(outgoing.element());
      }
      timeline.after(nanos + (peer == null ? handshakeNanos : 0), this::transmit);
    }

    void transmit() {
      if (holds > 0
          || isCut(process.address(), remote)
          || (peer == null && isCut(remote, process.address()))) {
        stalled.add(this);
        return;
      }
      if (!closed && ending == null && weather.resets()) {
        coverage.count("network: connection reset");
        report("connection reset");
        timeline.after(weather.longDelayNanos(), this::transmit);
        return;
      }
      transmitting = false;
      End to = peer == null ? accept() : peer;
      if (to == null || to.closed) {
        outgoing.clear();
        if (to == null || to.silent) {
          report(to == null ? "connection refused" : "connection reset by peer");
        }
        return;
      }
      var direction = new Direction(process.address(), remote);
      boolean isNarrow = narrowed.contains(direction);
      while (!outgoing.isEmpty() && !(isNarrow && length(outgoing.element()) > PACKET_BYTES)) {
        byte[] frame = join(outgoing.remove());
        to.incoming.add(frame);
        to.incomingBytes += frame.length;
        outgoingBytes -= frame.length;
        bytesTo.merge(remote, (long) frame.length, Long::sum);
        if (!outgoing.isEmpty() && nanosPerByte.containsKey(direction)) {
          to.process.execute(to::read);
          transmitSoon(trickling.contains(direction));
          return;
        }
      }
      if (!outgoing.isEmpty()) {
        transmitting = true;
        stalled.add(this);
      } else if (closed && !silent) {
        to.ending = "closed by peer";
      }
      to.process.execute(to::read);
    }

    @Nullable End accept() {
      Listener listener = listeners.get(misdirected.getOrDefault(remote, remote));
      if (listener != null && !closed) {
        peer = new End(listener.process, process.address(), listener.receiver);
        peer.peer = this;
      }
      return peer;
    }

    void report(String reason) {
      if (!closed && ending == null) {
        ending = reason;
        process.execute(this::read);
      }
    }

    void read() {
      // As from a socket, frames that were read together are delivered whatever the first one does.
      for (int bufferedBytes = 0;
          (reading || bufferedBytes > 0) && !closed && !incoming.isEmpty(); ) {
        byte[] frame = incoming.remove();
        bufferedBytes = (bufferedBytes > 0 ? bufferedBytes : READ_BYTES) - frame.length;
        incomingBytes = incoming.isEmpty() ? 0 : incomingBytes - frame.length;
        timeline.observe(Arrays.hashCode(frame));
        receiver.frame(this, ByteBuffer.wrap(frame));
        // A receiver that kept the buffer now finds rubbish in it, as it would in a real node.
        Arrays.fill(frame, (byte) 0xA5);
      }
      if (ending != null && !closed && incoming.isEmpty()) {
        close();
        receiver.closed(this, ending);
      }
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof End end && end.number == number;
    }

    @Override
    public int hashCode() {
      return number;
    }
  }

  private static int length(byte[][] parts) {
    int length = 0;
    for (byte[] part : parts) {
      length += part.length;
    }
    return length;
  }

  private static byte[] join(byte[][] parts) {
    ByteBuffer frame = ByteBuffer.allocate(length(parts));
    for (byte[] part : parts) {
      frame.put(part);
    }
    return frame.array();
  }
}
