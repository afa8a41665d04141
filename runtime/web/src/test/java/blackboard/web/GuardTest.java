package blackboard.web;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.wire.access.Token;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardTest {
  @Test
  void aConnectionEndsWhenItsOwnersTokenIsReplaced(@TempDir Path folder) throws IOException {
    Authority.issue(folder, List.of());
    Credentials owners = Credentials.load(folder);
    Credentials services = owners.withToken(new Token(1, 1, Token.drawSecret()).text());
    Keyring keyring = Keyring.ofCluster(services);
    var guard = new Guard(Optional.of(new WebServer.Security(services, keyring)));
    var channel = new EmbeddedChannel();
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
    request.headers().set("Authorization", "Bearer " + owners.token());

    for (int heard = 0; heard < 2; heard++) {
      keyring.updateOwner(Optional.of(Token.digest(owners.token())));
      assertThat(guard.refusal(request, new Routes(), channel, true)).isNull();
      assertThat(channel.isOpen()).isTrue();
    }

    keyring.updateOwner(Optional.of(Token.digest("its successor")));
    assertThat(channel.isOpen()).isFalse();
    assertThat(guard.refusal(request, new Routes(), channel, true)).isNotNull();
  }
}
