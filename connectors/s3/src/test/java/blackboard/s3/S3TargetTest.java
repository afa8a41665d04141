package blackboard.s3;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.backup.Target;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;

class S3TargetTest {
  @Test
  void aKeyThatIsForbiddenAndNotListedIsMissing() throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    HttpServer server = HttpServer.create(address, 0);
    server.createContext("/", S3TargetTest::onlyList);
    server.start();
    Map<String, String> settings =
        Map.of(
            "aws.endpointUrlS3", "http://127.0.0.1:" + server.getAddress().getPort(),
            "aws.region", "us-east-1",
            "aws.accessKeyId", "test",
            "aws.secretAccessKey", "test",
            "aws.disableEc2Metadata", "true");
    settings.forEach(System::setProperty);
    try (Target target = new S3Target.Provider().open("s3://backups/bank").orElseThrow()) {
      assertThat(target.read("steps", "2")).isEmpty();
      assertThatThrownBy(() -> target.read("steps", "1")).hasMessageContaining("403");
    } finally {
      settings.keySet().forEach(System::clearProperty);
      server.stop(0);
    }
  }

  private static void onlyList(HttpExchange call) throws IOException {
    boolean lists = call.getRequestURI().getQuery() != null;
    byte[] body =
        (lists
                ? "<ListBucketResult><Contents><Key>bank/steps/1</Key></Contents></ListBucketResult>"
                : "<Error><Code>AccessDenied</Code></Error>")
            .getBytes(UTF_8);
    call.sendResponseHeaders(lists ? HTTP_OK : HTTP_FORBIDDEN, body.length);
    try (call) {
      call.getResponseBody().write(body);
    }
  }
}
