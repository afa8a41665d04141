package blackboard.core.engine.tuples;

import blackboard.core.engine.reservations.Handovers;

/** Which tree of a partition's store holds what. These numbers are part of the disk format. */
public final class Trees {
  /** One row: the partition's phase, clock and counters. */
  public static final int META = 0;

  /** Also in {@link #META}, at (this, 0, type): whether a bag's tuples lie merged. */
  public static final long META_BAGS = 1;

  /** Also in {@link #META}, at (this, 0, 0): when a bag was last regrouped. */
  public static final long META_REGROUPED = 2;

  /** Also in {@link #META}, at (this, 0, 0): how many tasks each rule has fired. */
  public static final long META_TASKS = 4;

  /** Also in {@link #META}, at (this, 0, 0): the tiers that it has taken up in place. */
  public static final long META_TIERS = 5;

  /** Also in {@link #META}, at (this, 0, 0): a deploy's wish for joint runs. */
  public static final long META_JOINING = 35;

  /** Also in {@link #META}, at (this, 0, 0): the newest version that it has torn. */
  public static final long META_TORN = 9;

  /** Also in {@link #META}, at (this, 0, 0): the space's life, if a partition has gone back. */
  public static final long META_LIFE = 16;

  /** Also in {@link #META}, at (this, 0, number): the start of a tuple that is being restored. */
  public static final long META_PIECES = 24;

  /** Also in {@link #META}, at (this, 0, 0): how many pauses of its revision were called off. */
  public static final long META_CALL_OFFS = 32;

  /** Also in {@link #META}, at (this, 0, 0): the spec of the last revision that it has run. */
  public static final long META_RUNNING = 33;

  /** Also in {@link #META}, at (this, 0, 0): what it has promised to deploys. */
  public static final long META_PLEDGES = 34;

  /** Also in {@link #META}, at (this, 0, 0): when it was taken over from 0.3.0 or before. */
  public static final long META_INHERITED = 39;

  /** Also in {@link #META}, at (this, 0, type): how far a bag has been regrouped, until it is. */
  public static final long META_REGROUPING = 40;

  /** Also in {@link #META}, at (this, their order): the tuples of the key being regrouped. */
  public static final long META_LIFTED = 41;

  /** Likewise, the failures of those that are parked. */
  public static final long META_LIFTED_PARKED = 42;

  /** Likewise, when they arrived. */
  public static final long META_LIFTED_ARRIVED = 43;

  /** Also in {@link #META}, at (this, 0, number): when all lower numbers had been drawn. */
  public static final long META_MARKS = 56;

  /** The partition's format level. */
  public static final long META_LEVEL = 64;

  /** Also in {@link #META}, at (this, 0, 0): the data version, unless it is 0. */
  public static final long META_DATA_VERSION = 65;

  /** Also in {@link #META}, at (this, a source): how far that is appended. */
  public static final long META_SOURCES = 80;

  /** Also in {@link #META}, at (this, holder, type): a drain's latest batch. */
  public static final long META_DRAINS = 81;

  /** Likewise: the batch that was open at the backup, until its holder is back. */
  public static final long META_RESTORED_BATCHES = 82;

  /** Also in {@link #META}, at (this, a source): its progress before coming runs. */
  public static final long META_SOURCES_BEFORE = 83;

  /**
   * Also in {@link #META}, at (this, 0, number): a {@link StoredIndex}. The entries of all indexes
   * are the rows of that tree whose keys begin with a negative number.
   */
  public static final long META_INDEXES = 96;

  /**
   * Also in {@link #META}, at (this, the number of its place's first, its own number): arrivals yet
   * to be merged.
   */
  public static final long META_OWED_MERGES = 120;

  /** Also in {@link #META}, at (this, 0, time): how {@link WallClock} was set. */
  public static final long META_WALL_CLOCK = 147;

  /** Also in {@link #META}, at (this, its order, row): a regrouped tuple's key. */
  public static final long META_BY_ARRIVAL = 148;

  /** Also in {@link #META}, at (this, a hash of its spot, its row): a tuple has been retried. */
  public static final long META_RETRIED = 200;

  /** Also in {@link #META}, from level 7 on, at (this, sender, number): announced outputs. */
  public static final long META_EXPECTED = 168;

  /** Also in {@link #META}, from level 7 on, at (this, take, index): a tuple in doubt. */
  public static final long META_DOUBTS = 176;

  /** Also in {@link #META}, from level 7 on, at (this, 0, 0): how many those are, unless none. */
  public static final long META_DOUBT_COUNT = 177;

  /** Also in {@link #META}, from level 7 on, at (this, 0, take): a keyed take, until confirmed. */
  public static final long META_UNCONFIRMED = 178;

  /** Also in {@link #META}, from level 7 on, at (this, type, number): {@link ParkedWrites}. */
  public static final long META_PARKED_WRITES = 160;

  /**
   * Also in {@link #META}, from level 7 on, at (this, 0, 0): a cut that is known to have passed.
   */
  public static final long META_PASSED = 232;

  /** Also in {@link #META}, from level 8 on, at (this, type, 0): {@link WrittenWhilePaused}. */
  public static final long META_WRITTEN_PAUSED = 248;

  /** Like {@link #META_LIFTED}, from level 7 on: the tuples' {@link Arrival#number}s. */
  public static final long META_LIFTED_NUMBER = 161;

  /** (partition, 0, sequence): chunks that were sent and are not yet acknowledged. */
  public static final int OUTBOX = 1;

  /** (partition, 0, direction): how many chunks were sent to it, and accepted from it. */
  public static final int POSITIONS = 2;

  /** (0, 0, number): chunks of the previous version that arrived after it was left. */
  public static final int LATE = 3;

  /** Also in {@link #LATE}, at (this, 0, number): tuples taken in that version that came back. */
  public static final long LATE_RETURNS = -1;

  /** Also in {@link #LATE}, at (this, take, index): tuples taken in that version, now in doubt. */
  public static final long LATE_DOUBTS = -2;

  /** (0, 0, number): writes that wait for a run. */
  public static final int INBOX = 4;

  /** (session, sequence): the replies to clients' changes. */
  public static final int SESSIONS = 5;

  /**
   * (partition, 0, round): keys that another partition holds or waits for; and {@link Handovers}.
   */
  public static final int RESERVATIONS = 6;

  /** (key, type and partition): another partition wants to hear when this key changes. */
  public static final int WAKES = 7;

  /** (partition, 0, 0): it may hold reservations or wakes for this one. */
  public static final int ENGAGED = 8;

  /** (watch, 0, 0): clients' watches. */
  public static final int WATCHES = 9;

  /** (feed, 0, number): what the watches of one template have seen, and some client has not. */
  public static final int EVENTS = 10;

  /** (0, 0, logical time): the trace. */
  public static final int TRACE = 11;

  private static final int FIRST_OF_TYPES = 12;
  private static final int PER_TYPE = 4;

  private Trees() {}

  /** (key, row): the tuples of a type. The three trees below say more about some of them. */
  public static int tuples(int type) {
    return FIRST_OF_TYPES + type * PER_TYPE;
  }

  /** The failure of the task that a tuple triggered. */
  public static int parked(int type) {
    return tuples(type) + 1;
  }

  /** The lease under which a client has a tuple. */
  public static int leased(int type) {
    return tuples(type) + 2;
  }

  /**
   * A tuple's {@link Arrival}, if a rule waits for its age, or if it is merged and may lie for
   * long.
   */
  public static int arrived(int type) {
    return tuples(type) + 3;
  }

  /** The type that a tree belongs to; for a count of trees, how many types they cover. */
  public static int typeOf(int tree) {
    return Math.floorDiv(tree - FIRST_OF_TYPES, PER_TYPE);
  }
}
