package blackboard.node.data;

import blackboard.net.Address;
import blackboard.web.Metrics;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves a long command's {@code /metrics} to anyone, since they show no data. */
final class MetricsPort {
  private MetricsPort() {}

  /** Serves nothing without an address. */
  static Closeable open(@Nullable Address address, Supplier<Metrics> metrics) throws IOException {
    if (address == null) return () -> {};
    try {
      var server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
      server.createContext("/metrics", call -> answer(call, metrics.get()));
      server.setExecutor(Thread::startVirtualThread);
      server.start();
      return () -> server.stop(0);
    } catch (IOException e) {
      throw new IOException("cannot serve metrics on " + address + ": " + e.getMessage(), e);
    }
  }

  private static void answer(HttpExchange call, Metrics metrics) throws IOException {
    try (call) {
      byte[] body = metrics.response().body();
      call.getResponseHeaders().add("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      call.sendResponseHeaders(200, body.length);
      call.getResponseBody().write(body);
    }
  }
}
