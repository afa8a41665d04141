package blackboard.core.host;

import blackboard.core.log.CheckpointWriter;
import blackboard.core.raft.Members;
import blackboard.core.raft.Message.ImageEnded;
import blackboard.core.raft.Message.ImageOffer;
import blackboard.core.raft.Message.ImagePiece;
import blackboard.core.raft.Message.ImageProgress;
import blackboard.wire.codec.Codec;

/**
 * Writes a leader's image to disk as this replica's checkpoint. The machine then loads it from
 * there, just as after a restart.
 */
final class ImageReceiver {
  private final Replica replica;
  private final StoredLog log;
  private final ImageOffer offer;
  private final CheckpointWriter writer;
  final int leader;
  private int pieceCount;
  private boolean open = true;

  ImageReceiver(Replica replica, StoredLog log, int leader, ImageOffer offer) {
    this.replica = replica;
    this.log = log;
    this.leader = leader;
    this.offer = offer;
    byte[] meta = Codec.of(Members.class).encode(offer.members());
    writer = log.log().receiveCheckpoint(offer.index(), offer.indexTerm(), meta);
  }

  boolean expects(ImagePiece piece) {
    return open && piece.stream() == offer.stream() && piece.number() == pieceCount;
  }

  void add(ImagePiece piece) {
    int count = ++pieceCount;
    if (piece.last()) {
      open = false;
      writer.finish(this::finished);
    } else {
      writer.add(
          piece.bytes(), () -> replica.send(leader, new ImageProgress(offer.stream(), count)));
    }
  }

  /** Gives up, unless every piece has come. */
  void abandon() {
    if (open) {
      open = false;
      writer.abandon();
      replica.send(leader, new ImageEnded(offer.stream(), false));
    }
  }

  private void finished(boolean adopted) {
    if (adopted) {
      replica.raft.imageInstalled(offer.index(), offer.members());
    }
    boolean installed = log.checkpointIndex() >= offer.index();
    replica.send(leader, new ImageEnded(offer.stream(), installed));
  }
}
