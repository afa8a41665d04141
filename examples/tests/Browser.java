import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One page in a real browser, which stays open while a test acts on it and on its server. */
final class Browser implements AutoCloseable, WebSocket.Listener {
  private static final int PATIENCE_SECONDS = 40;

  private final Path profile = Files.createTempDirectory("browser");
  private final Process process;
  private final HttpClient http = HttpClient.newHttpClient();
  private final WebSocket socket;
  private final Map<Integer, CompletableFuture<JsonNode>> replies = new ConcurrentHashMap<>();
  private final StringBuilder message = new StringBuilder();

  /** Skips the test if there is no browser. */
  static void assumeInstalled() {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .anyMatch(each -> Files.isExecutable(Path.of(each, "chromium"))),
        "needs chromium on the PATH");
  }

  static List<String> command(Path profile, String... more) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + profile));
    if (System.getProperty("user.name").equals("root")) command.add("--no-sandbox");
    command.addAll(List.of(more));
    return command;
  }

  /** Opens a page, and answers yes to whatever it asks to have confirmed. */
  Browser(String url) throws IOException, InterruptedException {
    process =
        new ProcessBuilder(command(profile, "--remote-debugging-port=0", "--window-size=1280,900"))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    String announced = "DevTools listening on ";
    var lines = process.errorReader().lines().iterator();
    String line = "";
    while (!line.startsWith(announced)) line = lines.next();
    Thread.startVirtualThread(() -> lines.forEachRemaining(_ -> {}));
    String port = URI.create(line.substring(announced.length())).getAuthority();
    var newTab =
        HttpRequest.newBuilder(URI.create("http://" + port + "/json/new"))
            .PUT(HttpRequest.BodyPublishers.noBody())
            .build();
    JsonNode tab = JsonMapper.shared().readTree(http.send(newTab, BodyHandlers.ofString()).body());
    socket =
        http.newWebSocketBuilder()
            .buildAsync(URI.create(tab.get("webSocketDebuggerUrl").asString()), this)
            .join();
    // A secured cluster makes its own authority, which a new profile does not know.
    call("Security.setIgnoreCertificateErrors", Map.of("ignore", true));
    open(url);
  }

  void open(String url) {
    // An address that differs only after its # would not load the page anew.
    call("Page.navigate", Map.of("url", "about:blank"));
    call("Page.navigate", Map.of("url", url));
    run("window.confirm = () => true");
  }

  void resize(int width, int height) {
    call(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    await("innerWidth === " + width);
  }

  void moveTo(String timeZone) {
    call("Emulation.setTimezoneOverride", Map.of("timezoneId", timeZone));
  }

  /** The value of a JavaScript expression. */
  JsonNode run(String expression) {
    JsonNode result =
        call(
            "Runtime.evaluate",
            Map.of("expression", expression, "awaitPromise", true, "returnByValue", true));
    if (result.has("exceptionDetails")) {
      throw new AssertionError(result.at("/exceptionDetails/exception/description").asString());
    }
    return result.at("/result/value");
  }

  /** Waits until a JavaScript expression is true, or fails with the page's text. */
  void await(String condition) {
    run(
        """
        new Promise((resolve, reject) => {
          setTimeout(() => reject(new Error(%s + " in:\\n" + document.body.innerText)), %d);
          (function look() { (%s) ? resolve() : setTimeout(look, 20); })();
        })\
        """
            .formatted(quote("never " + condition), PATIENCE_SECONDS * 1000, condition));
  }

  void awaitText(String selector, String text) {
    await(find(selector) + "?.innerText.includes(" + quote(text) + ")");
  }

  String text(String selector) {
    return run(find(selector) + ".innerText").asString();
  }

  void click(String selector) {
    await(find(selector) + "?.checkVisibility()");
    run(find(selector) + ".click()");
  }

  private static String find(String selector) {
    return "document.querySelector(" + quote(selector) + ")";
  }

  private static String quote(String text) {
    return JsonMapper.shared().writeValueAsString(text);
  }

  private JsonNode call(String method, Map<String, ?> parameters) {
    int id = replies.size() + 1;
    var reply = new CompletableFuture<JsonNode>();
    replies.put(id, reply);
    var request = Map.of("id", id, "method", method, "params", parameters);
    socket.sendText(JsonMapper.shared().writeValueAsString(request), true).join();
    JsonNode answer = reply.orTimeout(2L * PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    if (answer.has("error")) throw new AssertionError(method + ": " + answer.get("error"));
    return answer.get("result");
  }

  @Override
  public CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
    message.append(part);
    if (last) {
      JsonNode whole = JsonMapper.shared().readTree(message.toString());
      message.setLength(0);
      if (whole.has("id")) replies.get(whole.get("id").asInt()).complete(whole);
    }
    from.request(1);
    return null;
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly();
    process.onExit().join();
    http.shutdownNow();
    Command.run(new ProcessBuilder("rm", "-rf", profile.toString()));
  }
}
