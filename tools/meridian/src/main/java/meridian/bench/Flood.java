package meridian.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import meridian.service.ServiceClient;

/**
 * Opens many new connections in one second, beside the main job's own. Each makes a whole TLS
 * handshake if its service has credentials, asks for one lookup, and stays until all have ended.
 */
final class Flood {
  private static final int CONNECTIONS = 10_000;
  private static final String SERVED = "HTTP/1.1 200";
  private static final int TIMEOUT_MILLIS = 30_000;

  private final List<ServiceClient> services;
  private final Clock clock;
  private final String target;
  private final Latencies waits = new Latencies();
  private final Queue<SocketChannel> opened = new ConcurrentLinkedQueue<>();

  Flood(List<ServiceClient> services, Clock clock, String target) {
    this.services = services;
    this.clock = clock;
    this.target = target;
  }

  void run(int second, Consumer<String> progress) {
    double openingSeconds;
    try (var newcomers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < CONNECTIONS; i++) {
        double due = second + (double) i / CONNECTIONS;
        clock.sleepUntil(due);
        ServiceClient service = services.get(i % services.size());
        try {
          SocketChannel channel = dial(service);
          int number = i;
          newcomers.execute(() -> ended(due, isServed(channel, service, number)));
        } catch (IOException _) {
          ended(due, false);
        }
      }
      openingSeconds = clock.now() - second;
    }
    Latencies.Summary all = waits.summary();
    progress.accept(
        "%,d connections opened in %.2f s: %,d were served, the last after %.1f s; half waited %s ms"
            .formatted(
                CONNECTIONS,
                openingSeconds,
                CONNECTIONS - all.failed(),
                clock.now() - second,
                all.p50()));
    for (SocketChannel channel : opened) {
      try {
        channel.close();
      } catch (IOException _) {
        // It has been counted.
      }
    }
  }

  /** It does not wait, so the pace holds whatever the service does. */
  private SocketChannel dial(ServiceClient service) throws IOException {
    SocketChannel channel = SocketChannel.open();
    opened.add(channel);
    channel.configureBlocking(false);
    channel.connect(new InetSocketAddress(service.url().getHost(), HttpPool.port(service)));
    return channel;
  }

  private boolean isServed(SocketChannel channel, ServiceClient service, int number) {
    try {
      channel.configureBlocking(true);
      channel.finishConnect();
      Socket socket = channel.socket();
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.setTcpNoDelay(true);
      if (service.credentials().isPresent()) {
        // Sessions are remembered by port, so a port of its own keeps it from resuming another's.
        var factory = service.credentials().get().sslContext().getSocketFactory();
        socket = factory.createSocket(socket, service.url().getHost(), number, true);
      }
      String request =
          "GET " + service.basePath() + target + HttpPool.commonHeaders(service) + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return SERVED.equals(
          new String(socket.getInputStream().readNBytes(SERVED.length()), US_ASCII));
    } catch (IOException _) {
      return false;
    }
  }

  private synchronized void ended(double due, boolean served) {
    waits.add(served ? clock.now() - due : Double.POSITIVE_INFINITY, 1);
  }
}
