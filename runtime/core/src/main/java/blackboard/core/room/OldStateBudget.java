package blackboard.core.room;

import blackboard.core.store.Purpose;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The room that all old states on a node share. When it is spent, states go in the order of their
 * {@link Purpose}, and within one purpose the space that holds most loses first. Images cannot be
 * taken away from here, so a replica that has one stops until it has ended. Any thread may use it.
 */
public final class OldStateBudget {
  private static final List<Purpose> PURPOSES = List.of(Purpose.values());

  /** However full the node is, old states may keep this part of the account for each purpose. */
  private static final int LEAST_PARTS = 64;

  /** Last versions may keep this part, unless the heap itself is full. */
  private static final int LEAST_PARTS_OF_LAST = 8;

  /** Pins that hold less together are not worth ending. */
  private static final int LEAST_PINNED_BYTES = 16 << 10;

  private final Account account;
  private final long mostSpareBytes;
  private final BooleanSupplier heapIsFull;
  private final Tally held = new Tally();

  /** Its lock is never held while another is taken. */
  private final Set<Share> shares = new LinkedHashSet<>();

  /**
   * Starts with nothing held.
   *
   * @param mostSpareBytes bounds spare versions even where there is room for more
   * @param heapIsFull says whether a collection has found the heap full, whatever the account says
   */
  public OldStateBudget(Account account, long mostSpareBytes, BooleanSupplier heapIsFull) {
    this.heapIsFull = heapIsFull;
    this.account = account;
    this.mostSpareBytes = mostSpareBytes;
  }

  /** The bytes that are held for each purpose. */
  @SuppressWarnings("EnumOrdinal") // Every step of every replica reads these.
  static final class Tally {
    private final AtomicLongArray bytes = new AtomicLongArray(PURPOSES.size());

    long of(Purpose purpose) {
      return bytes.get(purpose.ordinal());
    }

    void add(Purpose purpose, long more) {
      bytes.addAndGet(purpose.ordinal(), more);
    }
  }

  /** What one replica's old states have charged. */
  public final class Share {
    private final Tally own = new Tally();
    private final Tally ofSpace;
    private final Predicate<Purpose> giveUp;
    private final Charge versions = account.open(Use.VERSIONS);
    private final Charge pins = account.open(Use.PINS);
    private boolean closed;

    private Share(Tally ofSpace, Predicate<Purpose> giveUp) {
      this.ofSpace = ofSpace;
      this.giveUp = giveUp;
    }

    public synchronized void add(Purpose purpose, long bytes) {
      if (!closed) {
        own.add(purpose, bytes);
        ofSpace.add(purpose, bytes);
        held.add(purpose, bytes);
        (purpose == Purpose.IDLE_PIN || purpose == Purpose.RENEWED_PIN ? pins : versions)
            .add(bytes);
      }
    }

    /** Whether the replica must replace no more rows until one of its images has ended. */
    public boolean awaitsImage() {
      return own.of(Purpose.IMAGE) > 0 && isOverdrawn(Purpose.IMAGE);
    }

    /** Gives everything back for good, though the replica's thread may still be at work. */
    public void close() {
      synchronized (this) {
        PURPOSES.forEach(purpose -> add(purpose, -own.of(purpose)));
        closed = true;
      }
      synchronized (shares) {
        shares.remove(this);
      }
    }
  }

  /**
   * Starts a replica's share.
   *
   * @param giveUp lets go of the oldest state that is held for a purpose, and says whether there
   *     was one. Any replica's thread may call it.
   */
  public Share open(Quota space, Predicate<Purpose> giveUp) {
    var share = new Share(space.oldStates, giveUp);
    synchronized (shares) {
      shares.add(share);
    }
    return share;
  }

  public boolean hasTooManySpare() {
    return held.of(Purpose.SPARE_VERSION) > mostSpareBytes;
  }

  /** Has states given up until the rest fit. The caller must hold no replica's lock. */
  public void enforce() {
    if (nextToShed().isPresent()) {
      shed();
    }
  }

  /** A state's older neighbour inherits much of it, so each round starts from the first purpose. */
  private synchronized void shed() {
    boolean gaveUp = true;
    while (gaveUp) {
      gaveUp = nextToShed().filter(this::shedOne).isPresent();
    }
  }

  private Optional<Purpose> nextToShed() {
    for (Purpose purpose : PURPOSES) {
      if (purpose != Purpose.IMAGE && isOverdrawn(purpose)) {
        return Optional.of(purpose);
      }
    }
    return Optional.empty();
  }

  private boolean shedOne(Purpose purpose) {
    List<Share> all;
    synchronized (shares) {
      all = new ArrayList<>(shares);
    }
    return all.stream()
        .filter(share -> share.own.of(purpose) > 0)
        .max(
            Comparator.comparingLong((Share share) -> share.ofSpace.of(purpose))
                .thenComparingLong(share -> share.own.of(purpose)))
        .filter(largest -> largest.giveUp.test(purpose))
        .isPresent();
  }

  /** Pins share the readers' room, which shrinks as the other old states grow. */
  private boolean isOverdrawn(Purpose purpose) {
    long bytes = held.of(purpose);
    long limitBytes = account.limitBytes();
    boolean isMuch = bytes > limitBytes / LEAST_PARTS;
    return switch (purpose) {
      case SPARE_VERSION, IMAGE ->
          isMuch && (account.freeOldStateBytes() < 0 || heapIsFull.getAsBoolean());
      case IDLE_PIN ->
          bytes > LEAST_PINNED_BYTES
              && account.heldBytes(Use.PINS) > account.readersRoomBytes() / 2;
      case RENEWED_PIN ->
          bytes > LEAST_PINNED_BYTES
              && account.heldBytes(Use.PINS) > account.readersRoomBytes() / 4 * 3;
      // A full heap stops tasks, and so the run whose end would free the version.
      case LAST_VERSION ->
          (bytes > limitBytes / LEAST_PARTS_OF_LAST && account.heldBytes() > limitBytes)
              || (isMuch && heapIsFull.getAsBoolean());
      case ONLY_VERSION -> false;
    };
  }
}
