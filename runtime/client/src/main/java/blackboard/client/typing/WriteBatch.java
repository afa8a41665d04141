package blackboard.client.typing;

import blackboard.client.Saved;
import blackboard.program.Schema;
import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tuples of one write, encoded and cut into pieces for their partitions. */
public final class WriteBatch {
  public static final int PIECE_BYTES = 512 << 10;

  /** Only a piece of tuples that are mostly zeros reaches this before it is full. */
  private static final int MOST_PIECE_BYTES = 2 * PIECE_BYTES;

  /** Counted for each tuple on top of its bytes, which bounds the count of tiny ones. */
  private static final int TUPLE_OVERHEAD_BYTES = 24;

  /** Tuples for one partition, which applies them all or none. */
  public static final class Piece {
    public final int partition;

    /** Its number among its partition's pieces, from 1. */
    public final long sequence;

    public final List<Tuple> tuples = new ArrayList<>();
    private final List<Key> keys = new ArrayList<>();
    public int bytes;
    private int stableBytes;
    public long version;
    public boolean isSaved;

    Piece(int partition, long sequence) {
      this.sequence = sequence;
      this.partition = partition;
    }

    /** Its tuples' keys, which are kept only where {@link Types#writesMayAwaitRun}. */
    public @Nullable List<Key> keys() {
      return keys.size() == tuples.size() ? keys : null;
    }
  }

  /** Each partition's pieces, in order. */
  public final Map<Integer, List<Piece>> pieces = new TreeMap<>();

  /** The program that placed the tuples. */
  public final Types types;

  public int lastRevision = Request.Write.UNFENCED;

  private final @Nullable Piece[] filling;
  private final List<Piece> pieceOfTuple = new ArrayList<>();
  private long bytes;

  /** Whether every piece is known to end where {@link #isFull} says. */
  private boolean hasStableCut = true;

  public WriteBatch(Types types) {
    this(types, types.spec.partitions());
  }

  private WriteBatch(Types types, int partitions) {
    this.types = types;
    filling = new Piece[partitions];
  }

  void add(int partition, Tuple tuple, Key key) {
    add(partition, tuple);
    if (types.writesMayAwaitRun) pieceOfTuple.getLast().keys.add(key);
  }

  public void add(int partition, Tuple tuple) {
    Piece piece = filling[partition];
    boolean isFull = piece != null && isFull(piece, tuple);
    boolean isTooLarge = piece != null && piece.bytes + size(tuple) > MOST_PIECE_BYTES;
    hasStableCut &= isFull || !isTooLarge;
    add(partition, tuple, isFull || isTooLarge);
  }

  private void add(int partition, Tuple tuple, boolean beginsPiece) {
    Piece piece = filling[partition];
    if (piece == null || beginsPiece) {
      piece = new Piece(partition, piece == null ? 1 : piece.sequence + 1);
      filling[partition] = piece;
      pieces.computeIfAbsent(partition, _ -> new ArrayList<>()).add(piece);
    }
    piece.tuples.add(tuple);
    piece.bytes += size(tuple);
    piece.stableBytes += stableSize(tuple);
    pieceOfTuple.add(piece);
    bytes += size(tuple);
  }

  /** This ignores trailing zeros, so a deploy that adds a field moves no cut. */
  private static boolean isFull(Piece piece, Tuple next) {
    return piece.stableBytes + CallContent.stableLength(next) + TUPLE_OVERHEAD_BYTES > PIECE_BYTES;
  }

  private static int size(Tuple tuple) {
    return tuple.bytes().length + TUPLE_OVERHEAD_BYTES;
  }

  /**
   * The write in the pieces that any client of 0.4.0 makes of it, however large those are. A keyed
   * write whose cut is not stored must have this one.
   */
  public WriteBatch withStableCut() {
    return hasStableCut ? this : rearranged(this::partitionOf, WriteBatch::isFull);
  }

  /** The same tuples in other pieces. */
  public WriteBatch rearranged(
      IntUnaryOperator partitionOfTuple, BiPredicate<Piece, Tuple> endsBefore) {
    // A plan from before a restore may name more partitions than there are.
    var other =
        new WriteBatch(types, IntStream.range(0, size()).map(partitionOfTuple).max().orElse(0) + 1);
    other.lastRevision = lastRevision;
    other.hasStableCut = false;
    List<Tuple> tuples = tuples();
    for (int i = 0; i < tuples.size(); i++) {
      int partition = partitionOfTuple.applyAsInt(i);
      Piece piece = other.filling[partition];
      other.add(partition, tuples.get(i), piece != null && endsBefore.test(piece, tuples.get(i)));
    }
    return other;
  }

  /** A tuple of mostly zeros must count in full. Rounding keeps an upgrade from moving a cut. */
  public static int stableSize(Tuple tuple) {
    return Math.max(
        CallContent.stableLength(tuple) + TUPLE_OVERHEAD_BYTES, tuple.bytes().length & -4096);
  }

  public boolean hasStableCut() {
    return hasStableCut;
  }

  public int size() {
    return pieceOfTuple.size();
  }

  /** The partition of the tuple that has this index in the caller's order. */
  public int partitionOf(int tuple) {
    return pieceOfTuple.get(tuple).partition;
  }

  public long bytes() {
    return bytes;
  }

  /** In the caller's order. */
  public List<Tuple> tuples() {
    Map<Piece, Iterator<Tuple>> rest = new HashMap<>();
    return pieceOfTuple.stream()
        .map(piece -> rest.computeIfAbsent(piece, _ -> piece.tuples.iterator()).next())
        .toList();
  }

  /** Why a program lets no client make this write, if so. */
  public Optional<String> whyForbidden(Schema program) {
    for (List<Piece> ofPartition : pieces.values()) {
      for (Piece piece : ofPartition) {
        Optional<String> why = program.whyNoWrite(piece.tuples);
        if (why.isPresent()) return why;
      }
    }
    return Optional.empty();
  }

  public boolean anyTuple(Predicate<Tuple> test) {
    return allPieces().anyMatch(piece -> piece.tuples.stream().anyMatch(test));
  }

  /** Each tuple's index in the caller's order, piece after piece. */
  public int[] indexesByPiece() {
    Map<Piece, Integer> next = new HashMap<>();
    int start = 0;
    for (Piece piece : allPieces().toList()) {
      next.put(piece, start);
      start += piece.tuples.size();
    }
    int[] indexes = new int[start];
    for (int i = 0; i < indexes.length; i++) {
      indexes[next.merge(pieceOfTuple.get(i), 1, Integer::sum) - 1] = i;
    }
    return indexes;
  }

  public int triggersAt(int partition) {
    return pieces.getOrDefault(partition, List.of()).stream()
        .mapToInt(piece -> types.schema.countTriggers(piece.tuples))
        .sum();
  }

  public Stream<Piece> allPieces() {
    return pieces.values().stream().flatMap(List::stream);
  }

  public CallContent content() {
    var content = new CallContent("write");
    allPieces().forEach(piece -> piece.tuples.forEach(content::add));
    return content;
  }

  /** A hash of which of the content's tuples go to which partition. */
  public int cut() {
    var cut = new CallContent("cut");
    allPieces().forEach(it -> cut.add(it.partition).add(it.tuples.size()));
    return (int) cut.finish().low();
  }

  /** Once every piece has its version. */
  public Saved saved() {
    long[] versions = new long[pieceOfTuple.size()];
    Arrays.setAll(versions, i -> pieceOfTuple.get(i).version);
    return new Saved(versions);
  }
}
