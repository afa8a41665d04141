package blackboard.web;

import blackboard.net.Credentials;
import blackboard.net.Fatal;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.spi.SelectorProvider;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;

/** A running HTTP/1.1 server. */
public final class WebServer implements AutoCloseable {
  /** Linux cuts it to {@code net.core.somaxconn}. */
  private static final int BACKLOG = 65_535;

  public static final int USUAL_BODIES_HELD = 8;

  /** The server's identity, and the tokens that it accepts. */
  public record Security(Credentials credentials, Keyring keyring) {
    public Security {
      credentials.prepareToServeHttps();
    }

    /** For a server whose keyring is kept up to date with a cluster's named tokens. */
    public static Security ofCluster(Credentials credentials) {
      return new Security(credentials, Keyring.ofCluster(credentials));
    }

    /** Adds when each of its certificates ends. */
    public void addTo(Metrics metrics, String prefix) {
      credentials
          .expiries()
          .forEach((file, end) ->
              metrics.gauge(
                  prefix + "certificate_expiry_timestamp_seconds",
                  "When a certificate that is in use ends.",
                  Labels.of("file", file),
                  end.getEpochSecond()));
    }

    /** For a server that only the holders of these very credentials call. */
    public static Security of(Credentials credentials) {
      return new Security(credentials, Keyring.of(credentials.token()));
    }
  }

  /**
   * Where and how to listen.
   *
   * @param port 0 for any free one
   * @param threads how many threads serve connections and run handlers
   * @param security required unless the host is a loopback address
   * @param bodiesHeld how many bodies of the largest size may be held at once; past that a request
   *     gets 429
   */
  public record Options(
      String host,
      int port,
      int threads,
      int maxBodyBytes,
      Optional<Security> security,
      int bodiesHeld) {
    public Options(
        String host, int port, int threads, int maxBodyBytes, Optional<Security> security) {
      this(host, port, threads, maxBodyBytes, security, USUAL_BODIES_HELD);
    }
  }

  /** The threads of one or more servers, and what those may use together. */
  public static final class Threads implements AutoCloseable {
    private final Capacity capacity;
    private final LongSupplier clock;
    private final Map<EventExecutor, Rounds> rounds = new HashMap<>();
    private final EventLoopGroup workers;

    /**
     * They accept connections and shake hands. One thread does both, so connections are accepted no
     * faster than their handshakes can be done, and the rest wait where they cost nothing.
     */
    private final EventLoopGroup greeters;

    final ThreadAssignment crew;
    private volatile boolean closed;

    public Threads(int workerCount, Capacity capacity) {
      this(workerCount, capacity, System::nanoTime);
    }

    Threads(int workerCount, Capacity capacity, LongSupplier clock) {
      this.clock = clock;
      this.capacity = capacity;
      List<BatchingSelect> selects =
          Stream.generate(BatchingSelect::new).limit(workerCount).toList();
      workers = group(workerCount, "http", selects.iterator()::next);
      greeters = group(Math.max(1, workerCount / 2), "http-accept", () -> Rounds::lookThenSleep);
      crew = new ThreadAssignment(workers, selects, greeters.next());
    }

    /** How many of the threads serve busy connections now. */
    public int workingCount() {
      return crew.working;
    }

    /** Netty only logs the death of a thread, whose connections would then hang for good. */
    private EventLoopGroup group(int count, String name, SelectStrategyFactory selects) {
      var threads = new DefaultThreadFactory(name, true);
      var ended = new IllegalStateException("an HTTP thread has ended");
      ThreadFactory watched =
          loop ->
              threads.newThread(() -> {
                loop.run();
                if (!closed) Fatal.failed(ended);
              });
      List<Rounds> each =
          Stream.generate(() -> new Rounds(selects.newSelectStrategy(), clock))
              .limit(count)
              .toList();
      var group =
          new MultiThreadIoEventLoopGroup(
              count,
              watched,
              NioIoHandler.newFactory(SelectorProvider.provider(), each.iterator()::next));
      Iterator<Rounds> inOrder = each.iterator();
      group.forEach(thread -> rounds.put(thread, inOrder.next()));
      return group;
    }

    private Rounds roundsOf(EventLoop thread) {
      return Objects.requireNonNull(rounds.get(thread));
    }

    @Override
    public void close() {
      closed = true;
      for (EventLoopGroup group : List.of(greeters, workers)) {
        var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
      }
    }
  }

  private final Channel listener;
  private final Options options;
  private final Optional<Threads> ownThreads;

  private WebServer(Channel listener, Options options, Optional<Threads> ownThreads) {
    this.listener = listener;
    this.options = options;
    this.ownThreads = ownThreads;
  }

  public static WebServer start(Options options, Routes routes) throws IOException {
    return start(options, routes, Capacity.alone());
  }

  public static WebServer start(Options options, Routes routes, Capacity capacity)
      throws IOException {
    var threads = new Threads(options.threads(), capacity);
    try {
      return new WebServer(bind(options, routes, threads), options, Optional.of(threads));
    } catch (IOException e) {
      threads.close();
      throw e;
    }
  }

  /** Starts on threads that outlive it, as do the connections that it has accepted. */
  public static WebServer start(Options options, Routes routes, Threads threads)
      throws IOException {
    return new WebServer(bind(options, routes, threads), options, Optional.empty());
  }

  private static Channel bind(Options options, Routes routes, Threads threads) throws IOException {
    var address = new InetSocketAddress(options.host(), options.port());
    if (address.isUnresolved()) throw new IOException("unknown host " + options.host());
    if (options.security().isEmpty() && !address.getAddress().isLoopbackAddress()) {
      throw new IOException(
          "serving HTTP on " + options.host() + " needs credentials; see 'blackboard credentials'");
    }
    ChannelFuture bound =
        new ServerBootstrap()
            .group(
                threads.greeters,
                options.security().isPresent() ? threads.greeters : threads.workers)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            // One at a time, so that the door can close after any.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1))
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, new ReadBuffers())
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            // An idle connection stays, since closing it could cross a request. This finds the
            // dead.
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .handler(limit(threads))
            .childHandler(pipeline(options, routes, threads))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot serve HTTP on %s:%d: %s"
              .formatted(options.host(), options.port(), bound.cause().getMessage()),
          bound.cause());
    }
    return bound.channel();
  }

  private static ChannelInitializer<Channel> limit(Threads threads) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel listener) {
        listener
            .pipeline()
            .addLast(
                new ConnectionLimit(listener, threads.capacity, threads::roundsOf, threads.clock));
      }
    };
  }

  private static ChannelInitializer<SocketChannel> pipeline(
      Options options, Routes routes, Threads threads) {
    var room = new AtomicLong((long) options.bodiesHeld() * options.maxBodyBytes());
    var decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpRules.MAX_URL_BYTES)
            .setMaxHeaderSize(HttpRules.MAX_HEAD_BYTES)
            .setMaxChunkSize(1 << 20);
    Consumer<Channel> serve =
        channel ->
            channel
                .pipeline()
                .addLast(
                    new RepeatedHeadersDecoder(decoding),
                    new HttpResponseEncoder(),
                    new Conversation(
                        routes,
                        options,
                        room,
                        threads.capacity,
                        channel.attr(ConnectionLimit.GUEST).get(),
                        threads.crew.seat(channel.eventLoop())));
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        if (options.security().isPresent()) {
          SSLEngine engine = options.security().get().credentials().sslContext().createSSLEngine();
          engine.setUseClientMode(false);
          engine.setEnabledProtocols(new String[] {"TLSv1.3"});
          var tls = new SslHandler(engine);
          channel.pipeline().addLast(tls, new ConnectionMover(threads.workers, serve));
          // A client that closes TLS has closed its sending side, though it may keep TCP open.
          ChannelHandlerContext beneath = channel.pipeline().context(tls);
          var _ =
              tls.sslCloseFuture()
                  .addListener(closed -> {
                    if (closed.isSuccess()) {
                      beneath.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
                    } else {
                      var _ = beneath.close();
                    }
                  });
        } else {
          serve.accept(channel);
        }
      }
    };
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Such as {@code http://127.0.0.1:7101}. */
  public String url() {
    boolean bare = options.host().contains(":") && !options.host().startsWith("[");
    String host = bare ? "[" + options.host() + "]" : options.host();
    return (options.security().isPresent() ? "https://" : "http://") + host + ":" + port();
  }

  @Override
  public void close() {
    ownThreads.ifPresentOrElse(Threads::close, () -> listener.close().awaitUninterruptibly());
  }
}
