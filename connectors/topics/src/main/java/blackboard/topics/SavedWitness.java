package blackboard.topics;

import blackboard.topics.Bookmark.Witness;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The copy of a reader's {@link Witness} that its space keeps. The bookmark's own is not enough,
 * since the broker that loses a log's end can lose the bookmarks' end with it.
 *
 * <p>A space keeps only numbers that rise. So one has the epoch, and another has the offset with a
 * digest of the hash in its lowest bits. The epoch is stored first, as a later one accuses no log.
 */
final class SavedWitness {
  private static final int DIGEST_BITS = 16;
  private static final long DIGEST_MASK = (1L << DIGEST_BITS) - 1;

  /** A feed's place has at most 18 digits. */
  private static final long OFFSET_LIMIT = 1L << 43;

  private final OwnedPartition partition;
  private final Destination destination;
  private final String placeName;
  private final String epochName;
  private int savedEpoch = -1;

  SavedWitness(Source source, OwnedPartition partition, Destination destination, String log) {
    this.partition = partition;
    this.destination = destination;
    String name = "%s %d %s".formatted(log, partition.id.partition(), source.group);
    placeName = "witness " + name;
    epochName = "epoch " + name;
  }

  /** It must come before the space gets the witness's batch. */
  void save(Witness witness) {
    Integer epoch = witness.epoch();
    if (epoch != null && epoch > savedEpoch) {
      destination.raise(epochName, epoch);
      savedEpoch = epoch;
    }
    if (witness.offset() < OFFSET_LIMIT) {
      destination.raise(placeName, witness.offset() << DIGEST_BITS | digest(witness.hash()));
    }
  }

  /** The space's witness, if it lies beyond the bookmark's and the log no longer holds it. */
  Optional<Witness> lostBeyond(@Nullable Witness known) {
    long place = destination.highest(placeName);
    long offset = place >> DIGEST_BITS;
    if (place < 0 || (known != null && known.offset() >= offset)) return Optional.empty();
    long epoch = destination.highest(epochName);
    var witness = new Witness(offset, epoch < 0 ? null : (int) epoch, null);
    long digest = place & DIGEST_MASK;
    boolean holds =
        partition.insistInSameTopic(() ->
            partition.probe.stillHolds(
                witness, hash -> digest == digest(null) || digest(hash) == digest));
    return holds ? Optional.empty() : Optional.of(witness);
  }

  private static long digest(@Nullable Long hash) {
    return hash == null ? 0 : hash & DIGEST_MASK;
  }
}
