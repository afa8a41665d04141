package meridian.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.net.Fatal;
import blackboard.topics.Brokers;
import blackboard.topics.Cursor;
import blackboard.topics.GroupNote;
import blackboard.topics.OwnedPartition;
import blackboard.topics.Purposes;
import blackboard.topics.RejectedTopic;
import blackboard.topics.Source;
import blackboard.topics.TopicOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import meridian.service.SentAt;
import meridian.service.ServiceClient;
import tools.jackson.databind.JsonNode;

/**
 * Sends a topic's rows to a service, with one request at a time for each partition.
 *
 * <p>Before each attempt the group stores a note of its date and of its last record, which only the
 * partition's owner can do. A successor that finds a note waits until that attempt can no longer
 * apply. It then sends just the same records under the same idempotency key, so they apply once.
 */
final class TopicTraffic {
  private static final Pattern NOTE = Pattern.compile("sending up to (\\d{1,18}) at (\\d{1,18})");

  /** A pause looks like a slow link, and must not hold a successor up for as long again. */
  private static final long MOST_TRAVEL_MILLIS = 300_000;

  private final ServiceClient client;
  private final String target;
  private final boolean speeds;
  private final boolean byWay;
  private final Semaphore connections;

  TopicTraffic(
      ServiceClient client, String target, boolean speeds, boolean byWay, int connections) {
    this.client = client;
    this.target = target + (target.contains("?") ? "&" : "?") + SentAt.PARAMETER + "=";
    this.speeds = speeds;
    this.byWay = byWay;
    this.connections = new Semaphore(connections, true);
  }

  /** Runs until the process is stopped, and returns its exit code. */
  int follow(TopicOptions.Reading options) {
    Fatal.arm("meridian");
    String group = options.groupOr("meridian-" + options.topic);
    try {
      Brokers.use(
          options,
          brokers -> {
            try (var rejected = new RejectedTopic(brokers, options)) {
              Source.follow(
                  brokers,
                  options.topic,
                  group,
                  (source, partition) -> work(source, partition, rejected, options.restored));
            }
          });
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void work(
      Source source, OwnedPartition partition, RejectedTopic rejected, boolean isRestored) {
    var clock =
        new CheckedClock(
            System::currentTimeMillis,
            () -> System.nanoTime() / 1_000_000,
            () -> FedSpace.status(client, partition).path("clock_ms").longValueOpt(),
            partition::retryAfter);
    // A broker may refuse a bookmark that a wrong clock has dated.
    var _ = clock.awaitRightMillis();
    var space = new FedSpace(client, partition);
    if (isRestored) space.takeGroupOver();
    var cursor = Cursor.open(source, partition, space.purpose(), Cursor.Compaction.MENTION, space);
    partition.inherited.ifPresent(it -> space.mentionLossSince(it.purpose()));
    cursor.repeatUpTo(outwaitPredecessor(partition));
    // Kafka may have forgotten that note, and a request that went past the mark would apply whole.
    cursor.repeatUpTo(space.highest(cursor.name()));
    int mostRecords = Integer.MAX_VALUE;
    while (true) {
      var offered = cursor.next().first(mostRecords);
      // The rows' own times are judged by this clock.
      var _ = clock.awaitRightMillis();
      var request = new TopicRequest(offered, speeds, byWay, partition::say);
      int half = request.batch.records().size() / 2;
      try {
        if (!request.isEmpty()) {
          Optional<JsonNode> reply = send(partition, space, cursor, clock, request);
          if (reply.isEmpty()) {
            mostRecords = half;
            continue;
          }
          request.note(reply.get());
          space.requireUnchanged();
        }
      } catch (ServiceClient.TooLargeException e) {
        // Only the service knows how many segments some ways have.
        if (half > 0) {
          mostRecords = half;
          continue;
        }
        request.reject(0, e.reason());
      }
      mostRecords = Math.clamp(mostRecords + 1L + mostRecords / 8, 1, Integer.MAX_VALUE);
      rejected.add(partition, request.rejections());
      cursor.done(request.batch);
    }
  }

  /** Returns the offset up to which an earlier owner may have sent rows. */
  private static long outwaitPredecessor(OwnedPartition partition) {
    var note = NOTE.matcher(partition.inherited.map(GroupNote::text).orElse(""));
    if (!note.matches()) return 0;
    long safeMillis = Long.parseLong(note.group(2)) + SentAt.APART_MILLIS;
    for (long left; (left = safeMillis - System.currentTimeMillis()) > 0; ) {
      partition.say(
          "waiting %d s, until its last owner's request can no longer apply"
              .formatted(Math.ceilDiv(left, 1000)));
      partition.sleep(left);
    }
    // What was sent to the space from before a restore is no repeat, and must wait for its turn.
    return partition.predecessorsNote().isEmpty() ? 0 : Long.parseLong(note.group(1));
  }

  /** Empty if the request takes too long to arrive, and has surely not applied, so may be split. */
  private Optional<JsonNode> send(
      OwnedPartition partition,
      FedSpace space,
      Cursor cursor,
      CheckedClock clock,
      TopicRequest request) {
    boolean maySplit = !cursor.isRepeating() && request.batch.records().size() > 1;
    String name = cursor.nameOf(request.batch);
    String body = request.body();
    // Compaction or other flags can make a repeat differ, and a used key would then be refused.
    // So would one that was used before an accepted loss.
    String text = Purposes.afterLosses(name + target + body, space.losses());
    String key = UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
    String placed = space.place(cursor, request.batch.end()).map(it -> "&" + it).orElse("");
    long travelMillis = 0;
    while (true) {
      String trouble;
      OptionalLong late = OptionalLong.empty();
      connections.acquireUninterruptibly();
      try {
        long date = clock.awaitRightMillis() + travelMillis;
        partition.announce("sending up to %d at %d".formatted(request.batch.end(), date));
        return Optional.of(client.postOnce(target + date + placed, key, body));
      } catch (ServiceClient.TooLargeException e) {
        if (e.fitsInParts()) throw e;
        trouble = e.reason();
      } catch (ServiceClient.UnavailableException e) {
        trouble = e.reason();
        late = e.lateMillis();
      } finally {
        connections.release();
      }
      maySplit &= late.isPresent();
      if (maySplit) return Optional.empty();
      // It may have applied. If it is split after all, its last part must end where it does.
      cursor.repeatUpTo(request.batch.end());
      // What cannot be split is dated for when it will arrive. Its note has a successor wait for
      // that.
      travelMillis =
          late.isEmpty() ? 0 : Math.min(travelMillis + late.getAsLong(), MOST_TRAVEL_MILLIS);
      partition.retryAfter(trouble);
      space.requireUnchanged();
    }
  }
}
