package blackboard.web;

import blackboard.net.Credentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/** A running HTTP/1.1 server. */
public final class WebServer implements AutoCloseable {
  private static final int IDLE_SECONDS = 600;
  private static final int STALL_SECONDS = 30;

  /** How many bodies of the largest size may be held at once; past that a request gets 429. */
  private static final int BODIES_HELD = 8;

  /** The server's identity, and the token that every request must carry. */
  public record Security(SSLContext tls, String token) {
    public static Security of(Credentials credentials) {
      return new Security(credentials.sslContext(), credentials.token());
    }
  }

  /**
   * Where and how to listen.
   *
   * @param port 0 for any free one
   * @param threads how many threads serve connections and run handlers
   * @param security required unless the host is a loopback address
   */
  public record Options(
      String host, int port, int threads, int maxBodyBytes, Optional<Security> security) {}

  /** The threads of one or more servers. */
  public static final class Threads implements AutoCloseable {
    private final EventLoopGroup workers;

    /** A busy worker would take in only a few connections between its rounds of requests. */
    private final EventLoopGroup acceptor;

    public Threads(int workerCount) {
      workers = group(workerCount, "http");
      acceptor = workerCount > 1 ? group(1, "http-accept") : workers;
    }

    private static EventLoopGroup group(int count, String name) {
      return new MultiThreadIoEventLoopGroup(
          count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    @Override
    public void close() {
      for (EventLoopGroup group : List.of(acceptor, workers)) {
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
    var threads = new Threads(options.threads());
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
            .group(threads.acceptor, threads.workers)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, 4096)
            .childHandler(pipeline(options, routes))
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

  private static ChannelInitializer<SocketChannel> pipeline(Options options, Routes routes) {
    var room = new AtomicLong((long) BODIES_HELD * options.maxBodyBytes());
    var decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(Protocol.MAX_HEAD_BYTES)
            .setMaxHeaderSize(Protocol.MAX_HEAD_BYTES)
            .setMaxChunkSize(1 << 20);
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        if (options.security().isPresent()) {
          SSLEngine engine = options.security().get().tls().createSSLEngine();
          engine.setUseClientMode(false);
          channel.pipeline().addLast(new SslHandler(engine));
        }
        channel
            .pipeline()
            .addLast(
                new IdleStateHandler(STALL_SECONDS, 0, IDLE_SECONDS),
                new HttpRequestDecoder(decoding),
                new HttpResponseEncoder(),
                new Conversation(routes, options, room));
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
