package meridian.command;

import meridian.graph.BadInputException;
import meridian.service.ServiceClient;
import tools.jackson.databind.JsonNode;

/** Posts the requests of any number of lanes, and adds up what the service says of them. */
final class TrafficSender {
  private static final int MAX_REMARKS_SHOWN = 20;

  private final ServiceClient client;
  private final String target;
  private final String file;
  private final boolean inOrder;
  private long sent;
  private long rejected;
  private long warned;
  private long lastRun;

  /**
   * @param inOrder whether there is one lane, so that all rows before a failure are saved
   */
  TrafficSender(ServiceClient client, String target, String file, boolean inOrder) {
    this.client = client;
    this.target = target;
    this.file = file;
    this.inOrder = inOrder;
  }

  void send(TrafficPart part) {
    send(part, 0, part.size());
  }

  private void send(TrafficPart part, int first, int end) {
    try {
      note(client.post(target, part.body(first, end)), part, first);
    } catch (BadInputException e) {
      // Only the service knows how many segments some ways have.
      if (!(e instanceof ServiceClient.TooLargeException)
          || !target.startsWith("/v1/speeds")
          || end - first == 1) {
        throw failure(e, part.line(first));
      }
      send(part, first, (first + end) / 2);
      send(part, (first + end) / 2, end);
    }
  }

  private synchronized BadInputException failure(BadInputException cause, long line) {
    if (sent == 0) {
      return cause;
    }
    return inOrder
        ? new BadInputException(file, line, "saved up to here, and then: " + cause.reason())
        : new BadInputException(
            file + ": only some rows are saved, so send it again: " + cause.reason());
  }

  private synchronized void note(JsonNode reply, TrafficPart part, int first) {
    sent += reply.path("runs").size();
    lastRun =
        reply.path("runs").valueStream().mapToLong(run -> run.asLong(0)).reduce(lastRun, Math::max);
    rejected = show(reply.path("rejected"), part, first, rejected);
    warned = show(reply.path("warnings"), part, first, warned);
  }

  /** Prints remarks until enough of their kind have been shown, and returns the new count. */
  private long show(JsonNode remarks, TrafficPart part, int first, long before) {
    for (int i = 0; i < remarks.size() && before + i < MAX_REMARKS_SHOWN; i++) {
      long line = part.line(first + remarks.get(i).path("row").asInt() - 1);
      System.err.printf("%s, line %d: %s%n", file, line, remarks.get(i).path("reason").asString());
    }
    return before + remarks.size();
  }

  synchronized boolean anySent() {
    return sent > 0;
  }

  synchronized boolean anyRejected() {
    return rejected > 0;
  }

  synchronized String summary() {
    return "Saved %,d rows and rejected %,d%s%s"
        .formatted(
            sent - rejected,
            rejected,
            warned == 0 ? "" : "; %,d named an edge that was not loaded".formatted(warned),
            lastRun == 0 ? "" : "; answers include them from run " + lastRun);
  }
}
