package blackboard.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VanishedClientsTest {
  @Test
  void theTableShowsWhoAcknowledgesNothing() {
    String rows =
        """
           1: 0100007F:0050 0200007F:1000 01 00000001:00000000 01:00000050 00000003     0        0 11 2
           2: 0100007F:0050 0200007F:1001 01 00000001:00000000 01:00000140 0000000A     0        0 12 2
           3: 0000000000000000FFFF00000100007F:0050 0000000000000000FFFF00000200007F:1002 01 00010000:00000000 04:00000140 00000000  1000        3 13 2
        """;
    var local = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 80);

    assertThat(TcpTable.unanswered(rows.lines()))
        .containsExactly(
            new TcpTable.Ends(
                local, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 0x1001)),
            new TcpTable.Ends(
                local, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 0x1002)));
  }

  @Test
  void aWatchedConnectionIsClosedOnceTheTableShowsIt() {
    Set<TcpTable.Ends> lost = new HashSet<>();
    var clients = new VanishedClients(() -> lost);
    var channel = new EmbeddedChannel();
    clients.watch(channel);
    clients.look();
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isTrue();

    lost.add(new TcpTable.Ends(channel.localAddress(), channel.remoteAddress()));
    clients.look();
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isFalse();
  }
}
