package meridian.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.topics.Cursor;
import blackboard.topics.Destination;
import blackboard.topics.OwnedPartition;
import blackboard.topics.Purposes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import meridian.graph.BadInputException;
import meridian.rules.FeedEnd;
import meridian.service.FeedEnds;
import meridian.service.FeedPlace;
import meridian.service.ServiceClient;
import tools.jackson.databind.JsonNode;

/** The space behind a service, as the worker of one of a topic's partitions knows it. */
final class FedSpace implements Destination {
  private static final String ANY_TRAFFIC = "the traffic of space ";
  private static final Duration STATUS_LIFE = Duration.ofSeconds(2);

  private final ServiceClient client;
  private final OwnedPartition partition;
  private JsonNode status;
  private long statusNanos = System.nanoTime();

  FedSpace(ServiceClient client, OwnedPartition partition) {
    this.client = client;
    this.partition = partition;
    status = status(client, partition);
    if (!status.has("space_id")) {
      throw new BadInputException("upgrade the service at " + client.url() + " to follow a topic");
    }
  }

  static JsonNode status(ServiceClient client, OwnedPartition partition) {
    return insist(partition, () -> client.get("/v1/status"));
  }

  private static JsonNode insist(OwnedPartition partition, Supplier<JsonNode> call) {
    while (true) {
      try {
        return call.get();
      } catch (ServiceClient.UnavailableException | ServiceClient.TooLargeException e) {
        // These calls have no body, so only a full cluster finds one too large.
        partition.retryAfter(e.reason());
      }
    }
  }

  /**
   * It is the same for all services of one space, and for each of its maps. A drop or a restore
   * changes it.
   */
  String purpose() {
    return Purposes.afterLosses(ANY_TRAFFIC + id() + " in cluster " + cluster(), losses());
  }

  /**
   * After an accepted loss the group goes on where it was. Rows that it read again could undo those
   * that other feeds have sent since, so that is for an operator to ask.
   */
  void mentionLossSince(String formerPurpose) {
    if (Purposes.areSame(formerPurpose, purpose()) && !formerPurpose.equals(purpose())) {
      partition.say(
          "the space has accepted a loss of data, so rows that were read before may be gone. To read them again, lower the group's offset");
    }
  }

  private int id() {
    return status.path("space_id").asInt();
  }

  private String cluster() {
    return status.path("cluster").asString();
  }

  int losses() {
    return status.path("accepted_losses").asInt();
  }

  private boolean keepsPlaces() {
    return status.path(FeedPlace.IS_TAKEN).asBoolean(false);
  }

  /** A service follows its space's name through a restore, and so hides that from its callers. */
  void requireUnchanged() {
    String before = purpose();
    status = status(client, partition);
    statusNanos = System.nanoTime();
    mentionLossSince(before);
    partition.requirePurpose(purpose());
  }

  void takeGroupOver() {
    if (!keepsPlaces()) {
      throw new BadInputException(
          "the space cannot tell how far it has had the topic. Leave out --restored, and use another --group");
    }
    partition.succeed(it -> it.startsWith(ANY_TRAFFIC));
  }

  /** The parameter that says where a request ends, if the service takes one. */
  Optional<String> place(Cursor cursor, long end) {
    return Optional.of(place(cursor.name(), end, cursor.isRepeating())).filter(_ -> keepsPlaces());
  }

  private String place(String reading, long end, boolean isRepeat) {
    long feed = UUID.nameUUIDFromBytes(reading.getBytes(UTF_8)).getLeastSignificantBits();
    var place =
        new FeedPlace(new FeedEnd(feed, end), isRepeat, FeedPlace.spaceName(cluster(), id()));
    return FeedPlace.PARAMETER + "=" + place.text();
  }

  @Override
  public long savedBelow(String log, List<Reading> formerReadings) {
    return formerReadings.stream()
        .flatMapToLong(
            it -> ends(it.name()).path(FeedEnds.OFFSET).longValueOpt().stream().map(it::resumeAt))
        .findFirst()
        .orElse(0);
  }

  @Override
  public Optional<Offer> lastOffer(String reading) {
    JsonNode ends = ends(reading);
    return Optional.of(ends.path(FeedEnds.OFFERED))
        .filter(JsonNode::isNumber)
        .map(it -> new Offer(ends.path(FeedEnds.OFFSET).asLong(0), it.asLong()));
  }

  private JsonNode ends(String reading) {
    return inSameSpace(() -> client.get(target(reading, 0)));
  }

  @Override
  public boolean keepsOffsets() {
    if (!keepsPlaces() && System.nanoTime() - statusNanos > STATUS_LIFE.toNanos())
      requireUnchanged();
    return keepsPlaces();
  }

  @Override
  public boolean keptOldReadersOffsets() {
    return false;
  }

  @Override
  public void startsAt(String reading, long offset) {
    raise(reading, offset);
  }

  @Override
  public void raise(String name, long number) {
    var _ = inSameSpace(() -> client.post(target(name, number), ""));
  }

  @Override
  public long highest(String name) {
    return keepsPlaces() ? ends(name).path(FeedEnds.OFFSET).asLong(-1) : -1;
  }

  private String target(String reading, long offset) {
    return FeedEnds.PATH + "?" + place(reading, offset, false);
  }

  private JsonNode inSameSpace(Supplier<JsonNode> call) {
    return insist(
        partition,
        () -> {
          requireUnchanged();
          return call.get();
        });
  }
}
