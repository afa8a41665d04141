package blackboard.sim;

import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Found;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads a space's snapshots straight from its replicas, in no time. They must all agree. */
record Snapshots(SimCluster cluster, SpaceSpec spec) {
  private static final Codec<Request> REQUESTS = Codec.of(Request.class);
  static final Codec<Reply> REPLIES = Codec.of(Reply.class);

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
    Filter all = new Filter(type, Optional.empty(), List.of());
    List<Found> found = new ArrayList<>();
    Optional<Position> after = Optional.empty();
    do {
      var scan = new Request.Scan(version, all, takeable, after, 100);
      Reply.Page page = (Reply.Page) agreed(partition, scan);
      found.addAll(page.found());
      after = page.next();
    } while (after.isPresent());
    return found;
  }

  Reply agreed(int partition, Request.Read request) {
    List<byte[]> replies = ask(partition, request);
    if (replies.stream().map(Snapshots::contents).distinct().count() > 1) {
      throw new Failure("the replicas of partition " + partition + " differ over " + request);
    }
    return REPLIES.decode(replies.getFirst());
  }

  /** One that has started between runs names the revision that it found, which may be newer. */
  private static ByteBuffer contents(byte[] reply) {
    return ByteBuffer.wrap(
        REPLIES.decode(reply) instanceof Reply.Page page
            ? REPLIES.encode(new Reply.Page(page.found(), page.next(), 0))
            : reply);
  }

  /** The reply of each replica that has the version. */
  List<byte[]> ask(int partition, Request.Read request) {
    byte[] body = REQUESTS.encode(request);
    List<byte[]> replies = new ArrayList<>();
    for (SimNode node : cluster.nodes()) {
      node.replica(new Group(spec.id(), partition)).ifPresent(it -> it.read(replies::add, body));
    }
    replies.removeIf(reply -> REPLIES.decode(reply) instanceof Reply.Refused);
    if (replies.isEmpty()) {
      throw new UnavailableException();
    }
    return replies;
  }
}
