package blackboard.web;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Optional;

/**
 * A second descriptor of a Linux socket, through which TCP's counters can be read even after its
 * channel has closed. Java shows neither, so this takes {@code --add-exports
 * java.base/sun.nio.ch=ALL-UNNAMED}.
 */
final class HeldSocket implements AutoCloseable {
  /**
   * What TCP has done with the bytes that were written.
   *
   * @param openBytes those that the peer has not acknowledged
   * @param isBroken whether the connection was reset or has timed out
   */
  record Counters(long acknowledgedBytes, int openBytes, boolean isBroken) {}

  private record Calls(
      MethodHandle descriptor,
      MethodHandle dup,
      MethodHandle close,
      MethodHandle shutdown,
      MethodHandle ioctl,
      MethodHandle getsockopt) {}

  private static final long SIOCOUTQ = 0x5411;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int SHUT_WR = 1;
  private static final int TCP_CLOSE = 7;

  // Offsets in struct tcp_info, as in linux/tcp.h.
  private static final int STATE = 0;
  private static final int BYTES_ACKED = 120;
  private static final int INFO_BYTES = 128;

  /** Zeros would say that nothing is left to acknowledge. */
  private static final Counters UNKNOWN = new Counters(-1, 1, true);

  private static final Optional<Calls> CALLS = link();

  private final Calls calls;
  private final int descriptor;

  private HeldSocket(Calls calls, int descriptor) {
    this.calls = calls;
    this.descriptor = descriptor;
  }

  /** On the channel's thread. Empty if it has closed, or this process cannot tell. */
  static Optional<HeldSocket> of(Channel channel) {
    if (CALLS.isEmpty()
        || !channel.isOpen()
        || !(channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket)) {
      return Optional.empty();
    }
    Calls calls = CALLS.get();
    int copy = call(() -> (int) calls.dup.invokeExact((int) calls.descriptor.invoke(socket.ch())));
    return copy < 0 ? Optional.empty() : Optional.of(new HeldSocket(calls, copy));
  }

  /** They take two calls, and bytes that are acknowledged in between would count twice. */
  Counters counters() {
    Counters now = read();
    while (now.openBytes > 0) {
      Counters again = read();
      if (again.acknowledgedBytes == now.acknowledgedBytes) return again;
      now = again;
    }
    return now;
  }

  private Counters read() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment open = arena.allocate(JAVA_INT);
      MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_INT, INFO_BYTES);
      int askedOpen = call(() -> (int) calls.ioctl.invokeExact(descriptor, SIOCOUTQ, open));
      int askedInfo =
          call(() ->
              (int) calls.getsockopt.invokeExact(descriptor, IPPROTO_TCP, TCP_INFO, info, length));
      if (askedOpen < 0 || askedInfo < 0) return UNKNOWN;
      return new Counters(
          info.get(JAVA_LONG, BYTES_ACKED),
          open.get(JAVA_INT, 0),
          info.get(JAVA_BYTE, STATE) == TCP_CLOSE);
    }
  }

  /** The peer sees no end of a closed channel while this is open, unless it is told so. */
  void endOutput() {
    int _ = call(() -> (int) calls.shutdown.invokeExact(descriptor, SHUT_WR));
  }

  @Override
  public void close() {
    int _ = call(() -> (int) calls.close.invokeExact(descriptor));
  }

  private interface NativeCall {
    int run() throws Throwable;
  }

  private static int call(NativeCall call) {
    try {
      return call.run();
    } catch (Throwable e) {
      throw new IllegalStateException("a call on a socket failed", e);
    }
  }

  private static Optional<Calls> link() {
    if (!System.getProperty("os.name").equals("Linux")) return Optional.empty();
    try {
      MethodHandle descriptor =
          MethodHandles.lookup()
              .findVirtual(
                  Class.forName("sun.nio.ch.SelChImpl"),
                  "getFDVal",
                  MethodType.methodType(int.class));
      return Optional.of(
          new Calls(
              descriptor,
              function("dup", signature(JAVA_INT)),
              function("close", signature(JAVA_INT)),
              function("shutdown", signature(JAVA_INT, JAVA_INT)),
              function(
                  "ioctl",
                  signature(JAVA_INT, JAVA_LONG, ADDRESS),
                  Linker.Option.firstVariadicArg(2)),
              function("getsockopt", signature(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS))));
    } catch (ReflectiveOperationException _) {
      return Optional.empty();
    }
  }

  private static FunctionDescriptor signature(MemoryLayout... arguments) {
    return FunctionDescriptor.of(JAVA_INT, arguments);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }
}
