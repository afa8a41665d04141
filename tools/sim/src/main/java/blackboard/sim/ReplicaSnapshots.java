package blackboard.sim;

import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Found;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Reads a space's snapshots straight from its replicas, in no time. They must all agree. */
record ReplicaSnapshots(SimCluster cluster, SpaceSpec spec) {
  static final Codec<Request> REQUESTS = Codec.of(Request.class);
  static final Codec<Reply> REPLIES = Codec.of(Reply.class);

  private record Answer(byte[] bytes, boolean isFromImage) {
    Reply.Page page() {
      return (Reply.Page) REPLIES.decode(bytes);
    }
  }

  /** No running replica of some partition can serve the version. */
  static final class UnavailableException extends RuntimeException {
    UnavailableException() {
      super(null, null, false, false);
    }
  }

  List<Found> scanAll(long version, int type, boolean takeable) {
    List<Found> found = new ArrayList<>();
    for (int partition = 0; partition < spec.partitions(); partition++) {
      found.addAll(scan(partition, version, type, takeable));
    }
    return found;
  }

  List<Found> scan(int partition, long version, int type, boolean takeable) {
    return scan(partition, version, new Filter(type, Optional.empty(), List.of()), takeable, 100);
  }

  List<Found> scan(int partition, long version, Filter filter, boolean takeable, int pageSize) {
    List<Found> found = new ArrayList<>();
    Optional<Position> after = Optional.empty();
    do {
      var scan = new Request.Scan(version, filter, takeable, after, pageSize);
      Reply.Page page = (Reply.Page) agreed(partition, scan);
      found.addAll(page.found());
      after = page.next();
    } while (after.isPresent());
    return found;
  }

  /** One that got the version with an image names the revision there, which may be newer. */
  Reply agreed(int partition, Request.Read request) {
    List<Answer> answers = answers(partition, request);
    if (request instanceof Request.Scan scan
        && !scan.filter().fields().isEmpty()
        && answers.stream().anyMatch(it -> it.page().next().isEmpty())) {
      answers.replaceAll(it -> withoutCursorToNothing(partition, scan, it));
    }
    answers.sort(Comparator.comparing(Answer::isFromImage));
    Answer first = answers.getFirst();
    Reply reply = REPLIES.decode(first.bytes);
    for (Answer other : answers) {
      byte[] bytes = other.bytes;
      if (other.isFromImage
          && REPLIES.decode(bytes) instanceof Reply.Page page
          && (first.isFromImage || page.revision() > reply.revision())) {
        bytes = REPLIES.encode(new Reply.Page(page.found(), page.next(), reply.revision()));
      }
      if (!Arrays.equals(bytes, first.bytes)) {
        throw new SimulationFailure(
            "the replicas of partition " + partition + " differ over " + request);
      }
    }
    return reply;
  }

  /**
   * During a deploy, one replica may search by an index while another scans. Only the first can
   * tell that a full page has the last match, so the other's cursor must lead to an empty last
   * page.
   */
  private Answer withoutCursorToNothing(int partition, Request.Scan scan, Answer answer) {
    Reply.Page page = answer.page();
    if (page.next().isEmpty()) return answer;
    var rest = new Request.Scan(scan.version(), scan.filter(), scan.takeable(), page.next(), 1);
    if (!((Reply.Page) agreed(partition, rest)).found().isEmpty()) return answer;
    var last = new Reply.Page(page.found(), Optional.empty(), page.revision());
    return new Answer(REPLIES.encode(last), answer.isFromImage);
  }

  /** The reply of each replica that has the version. */
  List<byte[]> ask(int partition, Request.Read request) {
    return answers(partition, request).stream().map(Answer::bytes).toList();
  }

  boolean hasRefusedAsDropped(int partition, long version) {
    return cluster.auditor().hasRefusedAsDropped(new Group(spec.id(), partition), version);
  }

  private List<Answer> answers(int partition, Request.Read request) {
    byte[] body = REQUESTS.encode(request);
    List<Answer> answers = new ArrayList<>();
    for (SimNode node : cluster.nodes()) {
      node.replica(new Group(spec.id(), partition))
          .ifPresent(it ->
              it.read(
                  reply -> answers.add(new Answer(reply, it.hasFromImage(request.version()))),
                  body));
    }
    answers.removeIf(answer -> REPLIES.decode(answer.bytes) instanceof Reply.Refused);
    if (answers.isEmpty()) {
      throw new UnavailableException();
    }
    return answers;
  }
}
