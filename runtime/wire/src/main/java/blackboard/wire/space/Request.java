package blackboard.wire.space;

import blackboard.api.Packed;
import blackboard.wire.codec.Since;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A call to one partition. Any of them may get {@link Reply.Refused}. */
public sealed interface Request {
  /** The most bytes that one encoded tuple may have. */
  int MAX_TUPLE_BYTES = 32 << 20;

  /** A change, sent to the leader. It applies once however often it is sent. */
  sealed interface Change extends Request {
    RequestId id();

    /**
     * Unless this is {@link Write#UNFENCED}, a partition at a later revision that has not made the
     * change answers {@link Reply.Passed}.
     */
    default int lastRevision() {
      return Write.UNFENCED;
    }
  }

  /**
   * Adds tuples to bags and stores rows in tables, all or none. Gets {@link Reply.Saved}.
   *
   * @param claim saved with them. If another value is remembered, the write is refused as invalid
   */
  record Write(RequestId id, List<Tuple> tuples, int lastRevision, @Since(7) Optional<Claim> claim)
      implements Change {
    public static final int UNFENCED = 0;

    /** What a {@link Remember} under this session and sequence would store. */
    public record Claim(Key session, long sequence, byte[] value) {}

    public Write(RequestId id, List<Tuple> tuples, int lastRevision) {
      this(id, tuples, lastRevision, Optional.empty());
    }

    public Write(RequestId id, List<Tuple> tuples) {
      this(id, tuples, UNFENCED);
    }
  }

  /**
   * Removes a table's row, if it is there. Gets {@link Reply.Saved}.
   *
   * @param keyField the field that the caller took for the key, if it named one
   */
  record Remove(RequestId id, int type, Position position, int keyField) implements Change {
    public static final int NO_FIELD = -1;
  }

  /** A removal whose key a constructor of some revision has made. */
  @Since(5)
  record RemoveUpTo(Remove removal, int lastRevision) implements Change {
    @Override
    public RequestId id() {
      return removal.id();
    }
  }

  /**
   * Writes those of a source's tuples that the partition has not had. It must have had all of its
   * earlier ones. Gets {@link Reply.Appended}, and only while the partition is at this revision.
   *
   * @param program that revision's, which has placed the tuples
   * @param savedBelow as in {@link SourceProgress}
   * @param positions each tuple's place in the source, rising
   * @param leftOut the places of the batch's bad records, whichever partition they were for
   */
  @Since(5)
  record Append(
      RequestId id,
      Key source,
      int revision,
      String program,
      long savedBelow,
      @Packed long[] positions,
      List<Tuple> tuples,
      @Since(7) @Packed long[] leftOut)
      implements Change {
    @Override
    public int lastRevision() {
      return revision;
    }
  }

  /**
   * Consumes a holder's batch if its number is at most {@code doneBatch}, and then leases it up to
   * {@code most} tuples as the next. Gets {@link Reply.Drained}. A repeat is safe by itself, so its
   * reply is not stored.
   */
  @Since(5)
  record Drain(RequestId id, int type, long holder, long doneBatch, int most, int mostBytes)
      implements Change {}

  /**
   * Takes up to {@code most} matches that are here now. Gets {@link Reply.Delivered}, {@link
   * Reply.Handed}, {@link Reply.Unfit} or {@link Reply.Untaken}. With a positive {@code
   * leaseMillis} a bag's tuple is only set aside until it is settled or the lease runs out.
   */
  record Take(RequestId id, Filter filter, int most, long leaseMillis, Taker taker)
      implements Change {
    public Take(RequestId id, Filter filter, int most, long leaseMillis) {
      this(
          id,
          filter,
          most,
          leaseMillis,
          new Taker(
              0,
              new Fit(Fit.ALL_FIELDS),
              Integer.MAX_VALUE,
              false,
              false,
              Timings.IDEMPOTENCY_MILLIS,
              Taker.ANY_REVISION));
    }

    /**
     * When this copy must have reached its leader. It was sent a taker's patience before its end.
     */
    public long arrivalEndMillis() {
      long patienceMillis = Math.clamp(taker.patienceMillis, 0, Timings.COPY_MILLIS);
      return id.endMillis() - patienceMillis + Timings.TRAVEL_MILLIS;
    }
  }

  /**
   * What a take's caller can receive.
   *
   * @param salt random, so that its leases differ from those of any copy of the space
   * @param mostBytes it gets no further tuple once it has so many bytes
   * @param hasNoMore whether the last tuple too must fit those bytes; if the first does not, it
   *     gets {@link Reply.TooLarge}
   * @param mayGiveBack whether it wants {@link Reply.Handed} for a take without a lease
   * @param patienceMillis how much longer it waits for the reply
   * @param revision it will decode with this one or a later. A partition that is past it answers
   *     {@link Reply.Redate}, since a take's reply is stored and names none.
   */
  record Taker(
      long salt,
      Fit fit,
      int mostBytes,
      boolean hasNoMore,
      boolean mayGiveBack,
      long patienceMillis,
      int revision) {
    /** For a caller that has chosen its own record. */
    public static final int ANY_REVISION = Integer.MAX_VALUE;

    public Taker withPatience(long millis) {
      return new Taker(salt, fit, mostBytes, hasNoMore, mayGiveBack, millis, revision);
    }
  }

  /** Under a take's own id: it gets {@link Reply.Untaken}, unless it already has a reply. */
  record Withdraw(RequestId id) implements Change {}

  /**
   * Ends the handover of a {@link Reply.Handed}, and returns those of its tuples that reached
   * nobody. Unlike a write, it replaces no row and needs no room. Gets {@link Reply.Saved}.
   *
   * @param isWhole false if the handover goes on for the other tuples, with its full time again
   * @param take if present, the tuples come without their bytes, which are in the stored reply to
   *     this request of the same session. Refused as expired if that has gone.
   * @param isOld whether its id may have been forgotten since it was first sent. It then returns
   *     tuples only if the partition still knows that it has not.
   * @param earmarks whether the taker will come for the returned tuples again. Then the handover
   *     holds nothing up any more, and until its end other takes pass over them.
   * @param lapses whether the other tuples are in doubt from now on, as after a silence
   */
  record EndHandover(
      RequestId id,
      long handover,
      int type,
      List<Away> returned,
      boolean isWhole,
      OptionalLong take,
      boolean isOld,
      boolean earmarks,
      @Since(7) boolean lapses)
      implements Change {
    public EndHandover(
        RequestId id,
        long handover,
        int type,
        List<Away> returned,
        boolean isWhole,
        OptionalLong take,
        boolean isOld,
        boolean earmarks) {
      this(id, handover, type, returned, isWhole, take, isOld, earmarks, false);
    }
  }

  /** All that a take under an idempotency key got has arrived. Gets {@link Reply.Saved}. */
  @Since(7)
  record Confirm(RequestId id, TakeId take) implements Change {}

  /** The same for a repeat whose tuples may be listed apart from its reply. */
  @Since(8)
  record ConfirmSome(RequestId id, TakenTuples tuples) implements Change {}

  /**
   * Takes tuples that are about to be returned out of the stored replies that are here. Gets {@link
   * Reply.Counted}, with how many it found.
   */
  @Since(8)
  record Disown(RequestId id, List<TakenTuples> tuples) implements Change {}

  /**
   * An operator's decision about the tuples in doubt between two ids, both included, or about the
   * first page of them. Gets {@link Reply.Resolved}.
   */
  @Since(7)
  record Resolve(RequestId id, DoubtId first, DoubtId last, Decision decision) implements Change {}

  /** What becomes of a tuple in doubt. */
  @Since(7)
  enum Decision {
    RETURN,
    DISCARD,
    /** It has been returned by a {@link Rehome}. */
    REHOMED
  }

  /**
   * Stores a tuple in doubt to which a deploy has given another key. Gets {@link Reply.Saved}, or
   * is refused as a conflict if a table has a row there.
   */
  @Since(7)
  record Rehome(RequestId id, Tuple tuple) implements Change {}

  /**
   * Says where a deploy is about to put some tables' rows that are in doubt. A {@link Rehome} is
   * refused if its row is removed from now on. Gets {@link Reply.Saved}.
   */
  @Since(8)
  record ExpectRows(RequestId id, List<ExpectedRow> rows) implements Change {}

  /** One such row, with the session that its {@link Rehome} will have. */
  @Since(8)
  record ExpectedRow(Key session, int type, Position position) {}

  /** To the leader: what has become of some keyed takes. Gets {@link Reply.Fates}. */
  @Since(8)
  record GetFates(List<TakeId> takes) implements Request {}

  /** To the leader: the tuples in doubt from an id on. Gets {@link Reply.Doubts}. */
  @Since(7)
  record ListDoubts(DoubtId first, int most) implements Request {}

  /** Gets {@link Reply.Saved}, or {@link Reply.Lapsed} if some of the leases no longer stood. */
  record Complete(RequestId id, List<Completion> completions, int lastRevision) implements Change {
    public Complete(RequestId id, List<Completion> completions) {
      this(id, completions, Write.UNFENCED);
    }
  }

  /** Consumes a leased tuple and emits these bag tuples with it. */
  record Completion(Lease lease, List<Tuple> outputs) {}

  /**
   * Makes leases run out this long from now; 0 returns their tuples. Gets the same replies as
   * {@link Complete}.
   */
  record Renew(RequestId id, List<Lease> leases, long leaseMillis) implements Change {
    /** Returns tuples that reached nobody, so that their leases count as no delivery. */
    public static final long UNDELIVERED = -1;
  }

  /**
   * To the leader: proposes the next step of a call that several clients may be making at once. It
   * counts if the latest step is still number {@code after}, or if none is known. Its value is a
   * {@link TakeStep}. Gets {@link Reply.Step}.
   */
  record Advance(Key session, long after, byte[] value) implements Request {}

  /** Adds part of a backup to a space that is being restored. Gets {@link Reply.Saved}. */
  record Import(RequestId id, List<Content> contents) implements Change {}

  /**
   * More of the first tuple of the next {@link Import}, whose own bytes come last. A task may have
   * stored a larger one than a call can bring. Gets {@link Reply.Saved}.
   */
  record ImportPiece(RequestId id, byte[] bytes) implements Change {}

  /** Takes imported tuples out again, if they are there. Gets {@link Reply.Saved}. */
  @Since(7)
  record ImportRemovals(RequestId id, List<Content.Place> places) implements Change {}

  /** As {@link Import}, for what a backup remembers of calls. */
  @Since(6)
  record ImportMemos(RequestId id, List<Memo> memos) implements Change {}

  /**
   * Gets {@link Reply.Remembered}, with the first value that was sent under this id. The same value
   * again renews it. An empty value only asks, and is refused as invalid if there is none.
   *
   * @param passTo a partition that must learn the value too, as soon as it can, or {@link #NOBODY}.
   *     If it is the receiver itself, the value replaces a {@link FirstUse} that has no place.
   * @param revision unless it is {@link Write#UNFENCED}, a new value is refused as invalid if a
   *     deploy may have moved tuples since
   */
  record Remember(RequestId id, byte[] value, int passTo, int revision, int lastRevision)
      implements Change {
    public static final int NOBODY = -1;

    public Remember(RequestId id, byte[] value) {
      this(id, value, NOBODY, Write.UNFENCED, Write.UNFENCED);
    }
  }

  /**
   * Retries or drops one parked trigger, or a page of those of a type. Gets {@link Reply.Unparked}.
   *
   * @param drop whether to remove the tuple instead of trying it again
   * @param rest where a page goes on. Beside a position it only marks {@link #dropIfAllowed}, in a
   *     form that 0.5.0 can read.
   */
  record Unpark(
      RequestId id,
      int type,
      Optional<Position> position,
      boolean drop,
      Optional<Reply.Unparked.Rest> rest)
      implements Change {
    /** Drops one trigger, unless the leader's program objects, as it may to a page. */
    public static Unpark dropIfAllowed(RequestId id, int type, Position position) {
      var mark = new Reply.Unparked.Rest(position, 0);
      return new Unpark(id, type, Optional.of(position), true, Optional.of(mark));
    }

    /** Whether it overrides the program's objection, as only an admin may. */
    public boolean dropsAnyway() {
      return drop && position.isPresent() && rest.isEmpty();
    }
  }

  /**
   * Starts to record each matching tuple that arrives in a bag, or is stored in a table, here. Gets
   * {@link Reply.Saved}.
   */
  record StartWatch(RequestId id, long watch, Filter filter) implements Change {}

  /** Gets {@link Reply.Saved}. */
  record StopWatch(RequestId id, long watch) implements Change {}

  /**
   * To the leader: the events from number {@code from}, counting from 0; earlier ones may then be
   * dropped. Waits for one, and ends with the one that passes {@code mostBytes}. Gets {@link
   * Reply.Events}.
   */
  record PollWatch(long watch, long from, long waitMillis, int mostBytes) implements Request {}

  /**
   * To the leader of a free-running space: the matches that are here now, waiting up to {@code
   * waitMillis} for one. With {@code takeable}, leased and parked tuples do not count. Gets {@link
   * Reply.Page}; see {@link #WHOLE_BYTES} for its next position. An empty page proves nothing about
   * a bag, whose tuples may be on their way. In a space that works in runs it is only a hint of
   * when to look again.
   *
   * @param bare whether the matches come without their bytes
   */
  record Peek(
      Filter filter, int most, boolean takeable, long waitMillis, Optional<Fit> fit, boolean bare)
      implements Request {
    /**
     * A reply that is smaller than this was not cut short for its size. Nor was a larger one that
     * has a position, after which its key has no match. 0.5.0 gives none.
     */
    public static final int WHOLE_BYTES = 256 << 10;

    public Peek(Filter filter, int most, boolean takeable, long waitMillis) {
      this(filter, most, takeable, waitMillis, Optional.empty(), false);
    }
  }

  /**
   * To the leader: why the matching tuples have not fired. Gets {@link Reply.Explained}. With a
   * {@code most} of 0 that has only the place of the first.
   */
  record Explain(Filter filter, int most) implements Request {}

  /** To the leader: the parked tasks after a trigger of a type. Gets {@link Reply.ParkedTasks}. */
  record ListParked(int most, int type, Optional<Position> after) implements Request {
    public ListParked(int most) {
      this(most, 0, Optional.empty());
    }
  }

  /**
   * To the leader, once a deploy holds the space at this revision: as {@link Export}, of the live
   * state. What version {@code since} had too may be left out.
   */
  record ExportHeld(int revision, long since, List<Integer> types, Optional<Content.Cursor> after)
      implements Request {
    /**
     * In place of a revision, if the partition stands still for want of its program. 0.5.0 refuses
     * it.
     */
    public static final int WITHOUT_PROGRAM = -1;
  }

  /**
   * To the leader, as {@link ExportHeld}: how many of a bag's tuples have reached an age. Gets
   * {@link Reply.OldTuples}.
   */
  @Since(8)
  record CountOld(int revision, int type, long ageMillis) implements Request {}

  /** To the leader. Gets {@link Reply.Stats}. */
  record GetStats() implements Request {}

  /**
   * To partition 0's leader: a readable version that covers every write acknowledged before this
   * call, or before the one that was told the goal. Gets {@link Reply.Version} or {@link
   * Reply.NotReached}.
   *
   * @param mayBeTheLast whether the last run will do, if nothing waits for another
   */
  record FreshVersion(
      long waitMillis, @Since(7) Optional<KeptGoal> goal, @Since(7) boolean mayBeTheLast)
      implements Request {
    public FreshVersion(long waitMillis) {
      this(waitMillis, Optional.empty(), false);
    }
  }

  /**
   * To partition 0's leader: the newest readable version, once it is at least {@code least} or the
   * wait is over. Gets {@link Reply.Version}, whose version is -1 while there is none.
   */
  record LatestVersion(long least, long waitMillis) implements Request {}

  /** To partition 0's leader: waits until no task can fire. Gets {@link Reply.Progress}. */
  record Await(long waitMillis, @Since(7) Optional<KeptGoal> goal) implements Request {
    public Await(long waitMillis) {
      this(waitMillis, Optional.empty());
    }
  }

  /** A read of a snapshot, sent to any replica. */
  sealed interface Read extends Request {
    long version();
  }

  /**
   * Keeps a version at this replica for a while, in place of the one that the same holder had
   * pinned. Gets {@link Reply.Version}.
   */
  record Pin(long version, long holder, long millis) implements Read {
    /** What a mirror adds to its subscriber's number, to hold the last version that was pushed. */
    public static final int GAP = 0;

    /** The same for a version that it has lately shown. */
    public static final int ANCHOR = 5;

    /** The same for the version that it is catching up with. */
    public static final int TARGET = 6;

    /** The same for the version from which it is catching up. */
    public static final int BASE = 7;

    /** Whether it is only in case a mirror has a gap, and so gives way before other pins. */
    public boolean isAnchor() {
      return millis == Timings.ANCHOR_MILLIS;
    }
  }

  /**
   * Matches after a position. A page may be short, or empty, and still go on: {@link Reply.Page}.
   *
   * @param ahead whether the reader may not need it. Then it gets {@link Reply.TooLarge} if the
   *     first match alone is over {@code mostBytes}, and the page ends before any other such match.
   */
  record Scan(
      long version,
      Filter filter,
      boolean takeable,
      Optional<Position> after,
      int most,
      int mostBytes,
      boolean ahead,
      Optional<Fit> fit)
      implements Read {
    /**
     * In place of a count: the first match without its bytes, and with its own cursor as the page's
     * next. 0.5.0 takes it for 1.
     */
    public static final int FIRST_PLACE = 0;

    public Scan(long version, Filter filter, boolean takeable, Optional<Position> after, int most) {
      this(version, filter, takeable, after, most, Integer.MAX_VALUE, false, Optional.empty());
    }
  }

  /** Gets {@link Reply.Counted}. */
  record Count(long version, Filter filter) implements Read {}

  /**
   * The keys of a type whose tuples differ between two versions. Gets {@link Reply.Changed}.
   *
   * @param since the older version
   */
  record Changes(long version, long since, int type) implements Read {}

  /**
   * A page of the tuples at some keys. Gets {@link Reply.Fetched}.
   *
   * @param sameFrom no later version has changed these keys, so a replica that lags may read any
   *     from this one on
   * @param since a version at which the caller holds all these keys' tuples, or -1
   * @param fromRow where to begin at the first key
   * @param mostBytes what the caller has room for
   */
  record Fetch(
      long version,
      long sameFrom,
      long since,
      int type,
      List<Key> keys,
      long fromRow,
      int mostBytes)
      implements Read {
    /** As much room as any reply needs. Its odd size tells a node that the fetch can wait. */
    public static final int CAN_WAIT = Integer.MAX_VALUE - 7;

    public boolean canWait() {
      return mostBytes == CAN_WAIT;
    }
  }

  /** The waiting writes and the tuples of some types, in order. Gets {@link Reply.Exported}. */
  record Export(long version, List<Integer> types, Optional<Content.Cursor> after)
      implements Read {}

  /** What is remembered of the calls that a version includes. Gets {@link Reply.Memos}. */
  @Since(6)
  record ExportMemos(long version, Optional<Content.Cursor> after) implements Read {}

  /** The tuples that are in doubt in a version. Gets {@link Reply.Exported}. */
  @Since(7)
  record ExportDoubts(long version, Optional<Content.Cursor> after) implements Read {}

  /**
   * A page of the stored rows in which a version differs from an older one, or from nothing. Gets
   * {@link Reply.Difference}.
   *
   * @param stamp if present, only a replica whose state of the version has this stamp answers
   */
  @Since(7)
  record ExportDifference(
      long version, OptionalLong stamp, Optional<Older> since, Optional<Content.Cursor> from)
      implements Read {
    @Since(7)
    public record Older(long version, long stamp) {}
  }

  /** The trace, if the space keeps one, from this time on. Gets {@link Reply.Traced}. */
  record ScanTrace(long version, long from) implements Read {}

  /** To the leader, from a mirror. Gets {@link Reply.Version}, with the last version pushed. */
  sealed interface Follow extends Request {
    long subscriber();
  }

  /**
   * Has a {@link Push} sent to the listener {@code subscriber} for each version after {@code
   * since}, as soon as the partition has left it. It replaces that subscriber's earlier call, and
   * is answered when its lease is over.
   */
  record Subscribe(long subscriber, long since, List<Keys> tables, long leaseMillis)
      implements Follow {}

  /** Changes the keys whose rows a subscriber is sent. */
  record Amend(long subscriber, List<Keys> added, List<Keys> dropped) implements Follow {}

  /** Some keys of a table, as encoded {@link KeyRanges}. */
  record Keys(int type, byte[] ranges) {}

  /**
   * To the leader, from the deploy that holds the space at this revision, so that the hold does not
   * lapse. Gets {@link Reply.Saved}.
   *
   * @param seals whether it must never lapse, since the deploy is about to be saved
   */
  record KeepHold(int revision, boolean seals) implements Request {}

  /**
   * To partition 0's leader: unless the space runs this program already, it must enter no revision
   * up to this one. Gets {@link Reply.Running}. With revision 0 it only asks, and any partition
   * answers.
   */
  record Forgo(int revision, String program) implements Request {}

  /**
   * To the leader: for how many milliseconds, at least, no deploy has changed where a tuple
   * belongs. Gets {@link Reply.Counted}. Only the last release's clients ask.
   */
  record GetKeysAge() implements Request {}

  /**
   * To partition 0's leader, from a deploy that is about to follow this revision with a program
   * without tiers: new runs must be joint. Gets {@link Reply.Saved}, with a version after which no
   * run is apart, or -1 if none that is open is.
   */
  record JoinRuns(int revision) implements Request {}

  /**
   * To the leader: for how many more milliseconds a keyed call may repeat one of release 0.3.0 or
   * before, which a deploy has moved since. Gets {@link Reply.Counted}.
   */
  record GetOldCallsTime() implements Request {}

  /**
   * To the leader: the data version of the last program that it ran. Gets {@link Reply.Counted}.
   */
  @Since(5)
  record GetDataVersion() implements Request {}

  /**
   * To a leader that has said that it is behind, from a client at which so many triggers wait for
   * it. Gets {@link Reply.Room}.
   */
  @Since(7)
  record AskRoom(long triggers) implements Request {}
}
