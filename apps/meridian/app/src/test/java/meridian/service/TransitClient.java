package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Speaks to one service about timetables. */
record TransitClient(URI url) {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  HttpResponse<String> get(String target) {
    return send(HttpRequest.newBuilder(url.resolve(target)));
  }

  HttpResponse<String> post(String query, byte[] message, String... headers) {
    var request =
        HttpRequest.newBuilder(url.resolve("/v1/gtfs-rt?" + query))
            .POST(HttpRequest.BodyPublishers.ofByteArray(message));
    return send(headers.length == 0 ? request : request.headers(headers));
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) {
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  static JsonNode ok(HttpResponse<String> reply) {
    assertThat(reply.statusCode()).as("%s: %s", reply.uri(), reply.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(reply.body());
  }
}
