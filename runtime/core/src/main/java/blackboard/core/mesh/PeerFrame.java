package blackboard.core.mesh;

import blackboard.core.log.Entry;
import blackboard.core.mesh.PeerMessage.ForReplica;
import blackboard.core.mesh.PeerMessage.Post;
import blackboard.core.mesh.PeerMessage.Relayed;
import blackboard.core.raft.Message.Append;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages for one peer that travel in one frame:
 *
 * <pre>
 * | length of the head | head: messages, with their small bodies | large bodies, in order |
 * </pre>
 *
 * The large bodies of entries and posts go to the socket as they are, without a copy.
 */
final class PeerFrame {
  private static final int PLAIN = 0;
  private static final int APPEND = 1;
  private static final int POST = 2;
  private static final int RELAYED_POST = 3;
  private static final int LARGE_BYTES = 2048;
  private static final int KEPT_HEAD_BYTES = 64 << 10;
  private static final Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

  private Output head = new Output();
  private final List<byte[]> large = new ArrayList<>();
  private long largeBytes;
  private boolean isUrgent;

  boolean isUrgent() {
    return isUrgent;
  }

  long sizeBytes() {
    return head.size() + largeBytes;
  }

  void add(PeerMessage message) {
    isUrgent |= message.isUrgent();
    if (head.size() == 0) {
      head.fixedInt(0);
    }
    if (message instanceof ForReplica(Group group, Append append)) {
      head.fixedByte(APPEND);
      write(group);
      write(append);
    } else if (message instanceof Post post) {
      head.fixedByte(POST);
      write(post);
    } else if (message instanceof Relayed(int node, Post post)) {
      head.fixedByte(RELAYED_POST);
      head.varInt(node);
      write(post);
    } else {
      head.fixedByte(PLAIN);
      CODEC.write(message, head);
    }
  }

  /** Empties the batch into the parts of a frame. */
  byte[][] take() {
    head.fixedIntAt(0, head.size() - Integer.BYTES);
    byte[][] parts = new byte[1 + large.size()][];
    parts[0] = head.toArray();
    for (int i = 0; i < large.size(); i++) {
      parts[i + 1] = large.get(i);
    }
    clear();
    return parts;
  }

  void clear() {
    if (head.size() > KEPT_HEAD_BYTES) {
      head = new Output();
    }
    head.reset();
    large.clear();
    largeBytes = 0;
    isUrgent = false;
  }

  static List<PeerMessage> read(ByteBuffer frame) {
    ByteBuffer rest = frame.duplicate();
    Input head = new Input(take(rest, new Input(take(rest, Integer.BYTES)).fixedInt()));
    List<PeerMessage> messages = new ArrayList<>();
    while (head.hasRemaining()) {
      int form = head.fixedByte();
      messages.add(
          switch (form) {
            case PLAIN -> CODEC.read(head);
            case APPEND -> new ForReplica(readGroup(head), readAppend(head, rest));
            case POST -> readPost(head, rest);
            case RELAYED_POST -> new Relayed(head.varInt(), readPost(head, rest));
            default -> throw new MalformedException("no peer message has form " + form);
          });
    }
    return messages;
  }

  private void write(Group group) {
    head.varInt(group.space());
    head.varInt(group.partition());
  }

  private static Group readGroup(Input head) {
    return new Group(head.varInt(), head.varInt());
  }

  private void write(Post post) {
    write(post.from());
    write(post.to());
    head.varInt(post.origin());
    head.varInt(post.hops());
    head.varInt(post.lingerMillis());
    write(post.body());
  }

  private static Post readPost(Input head, ByteBuffer rest) {
    return new Post(
        readGroup(head),
        readGroup(head),
        head.varInt(),
        head.varInt(),
        head.varInt(),
        readBody(head, rest));
  }

  private void write(Append append) {
    head.unsigned(append.entries().size());
    for (Entry entry : append.entries()) {
      head.unsigned(entry.term());
      head.fixedByte(entry.kind());
      write(entry.body());
    }
    head.unsigned(append.term());
    head.unsigned(append.previousIndex());
    head.unsigned(append.previousTerm());
    head.unsigned(append.commitIndex());
    head.varLong(append.reachedEpoch());
    head.unsigned(append.round());
    head.bool(append.probe());
    head.bool(append.toLearner());
  }

  private static Append readAppend(Input head, ByteBuffer rest) {
    int count = head.count();
    List<Entry> entries = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      entries.add(
          new Entry(head.unsigned(), Byte.toUnsignedInt(head.fixedByte()), readBody(head, rest)));
    }
    return new Append(
        head.unsigned(),
        head.unsigned(),
        head.unsigned(),
        head.unsigned(),
        head.varLong(),
        head.unsigned(),
        head.bool(),
        head.bool(),
        entries);
  }

  private void write(byte[] body) {
    head.varInt(body.length);
    if (body.length < LARGE_BYTES) {
      head.raw(body);
    } else {
      large.add(body);
      largeBytes += body.length;
    }
  }

  private static byte[] readBody(Input head, ByteBuffer rest) {
    int length = head.varInt();
    return length < LARGE_BYTES ? head.raw(length) : take(rest, length);
  }

  private static byte[] take(ByteBuffer from, int length) {
    if (length < 0 || length > from.remaining()) {
      throw new MalformedException(
          "a frame claims " + length + " more bytes and has " + from.remaining());
    }
    byte[] bytes = new byte[length];
    from.get(bytes);
    return bytes;
  }
}
