package blackboard.core.mesh;

import blackboard.core.limits.HostTimings;
import blackboard.core.limits.Limits;
import blackboard.core.mesh.Handshake.Beat;
import blackboard.core.mesh.Handshake.Dismissal;
import blackboard.core.mesh.Handshake.Hello;
import blackboard.core.mesh.Handshake.Proof;
import blackboard.core.mesh.Handshake.Receipt;
import blackboard.core.mesh.Handshake.Refusal;
import blackboard.core.mesh.PeerMessage.Detoured;
import blackboard.core.mesh.PeerMessage.Hint;
import blackboard.core.mesh.PeerMessage.Post;
import blackboard.core.mesh.PeerMessage.Relayed;
import blackboard.wire.Network;
import blackboard.wire.Network.Connection;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.MemberStanding;
import blackboard.wire.control.NodeReply.Verdict;
import blackboard.wire.control.Symptoms.BadLink;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * This node's dealings with one other. Each sends its messages on a connection that it opened
 * itself, and the other sends beats back along it, so a beat never waits behind entries.
 *
 * <p>Silence is counted in this node's own ticks, not on the clock, so a node that was paused does
 * not blame its peers when it wakes.
 */
final class Link implements Network.Receiver {
  private static final int FRAME_BYTES = 1 << 20;

  /** A frame of this size is worth its system calls, and waits for no more. */
  private static final int LINGERING_BYTES = 16 << 10;

  private static final long ROOM_BYTES = 4 << 20;
  private static final long UNREAD_BYTES = 128 << 20;
  private static final int FIRST_RETRY_MILLIS = 10;
  private static final int MAX_RETRY_MILLIS = 1000;
  private static final int OPENING_TURN_MILLIS = 10;
  private static final String WITHDRAWN = "this node has withdrawn";

  final int node;
  private final Links links;
  private final Limits limits;
  private final Rhythm rhythm;
  private final BeatPlan plan;
  private final Hiccups hiccups = new Hiccups();
  private final Delivery delivery = new Delivery();
  private final PeerFrame batch = new PeerFrame();
  private @Nullable Connection outbound;
  private @Nullable Connection inbound;

  /** Who the peer last said that it is. */
  private @Nullable Incarnation peer;

  private String dialled = "";
  private long dialledNanos;
  private long session;
  private long inboundFrames;
  private boolean flushDue;

  /** Whether the batch has more than posts, which can wait their turn for a connection. */
  private boolean mustOpen;

  private boolean welcomed;

  /** Whether messages for the peer are dropped. Its hello ends that, so that it can be answered. */
  private boolean down;

  /** Whether the peer has been given up. Only its beat ends that: a hello shows one direction. */
  private boolean givenUp;

  /** Whether it was given up for its silence, which this node's beats then tell it. */
  private boolean deaf;

  private boolean retired;
  private boolean noted;
  private String lastRefusal = "";
  private String lastFailure = "";
  private int retryMillis;
  private int silentMillis;

  /** Unlike the silence of a connection, this goes on counting when the peer is dialled again. */
  private long sinceHeardMillis;

  private int idleMillis;
  private long largestFrameBytes;
  private String full = "";

  /** The time from the peer's last beat to its next. */
  private int heardPromiseMillis;

  private boolean isPeerQuiet;

  /** Whether another node has missed a beat of the peer's since this one last heard it. */
  private boolean isDoubted;

  private boolean hasSpreadDoubt;

  /** The peer's clock less this node's, as its last beat made it seem; 0 before the first. */
  private long peerAheadNanos;

  private final RoundTrips roundTrips = new RoundTrips();
  private final RecentCount lostBeats = new RecentCount();
  private final RecentCount falseAlarms = new RecentCount();
  private Vitals vitals = Vitals.UNKNOWN;

  Link(int node, Links links, Limits limits, Rhythm rhythm) {
    this.node = node;
    this.links = links;
    this.limits = limits;
    this.rhythm = rhythm;
    plan = new BeatPlan(node, links, rhythm);
  }

  boolean isGivenUp() {
    return givenUp;
  }

  boolean isOpen() {
    return outbound != null && welcomed && !down;
  }

  /** Whether it has been open for so long that the peer's standby links will be too. */
  boolean isSeasoned() {
    return isOpen() && links.nanos() - dialledNanos > HostTimings.STANDBY_KNOCK_MILLIS * 1_000_000L;
  }

  /** Whether its beat is late, though perhaps not yet late enough to give it up. */
  boolean isOverdue() {
    int slackMillis =
        Math.max(HostTimings.OVERDUE_BEATS * rhythm.beatMillis(), hiccups.longestMillis());
    return isDoubted || silentMillis > heardPromiseMillis + slackMillis;
  }

  boolean isQuiet() {
    return plan.isQuiet();
  }

  boolean isPeerQuiet() {
    return isPeerQuiet;
  }

  /** A quiet peer counts as overdue until it has answered. */
  void doubt() {
    hasSpreadDoubt = true;
    if (isPeerQuiet && !isDoubted) {
      isDoubted = true;
      askForBeat();
    }
  }

  private void askForBeat() {
    if (outbound != null && isOpen()) {
      transmit(outbound, true, new Proof(new byte[0]).frame());
    }
  }

  Optional<BadLink> fault() {
    boolean failsOnlyToDeliver =
        delivery.hasFailed() && sinceHeardMillis < HostTimings.CLOSING_MILLIS;
    return givenUp && !failsOnlyToDeliver
        ? Optional.of(new BadLink(node, true, lastFailure))
        : delivery.loss().map(why -> new BadLink(node, false, why));
  }

  Vitals vitals() {
    return vitals;
  }

  OptionalInt takeRoundTripMillis() {
    return outbound == null ? OptionalInt.empty() : roundTrips.takeMillis();
  }

  int lostBeats() {
    return lostBeats.count();
  }

  /** Sends a large frame, so that the link fails now if it cannot carry one. */
  void tryLargeFrame() {
    if (outbound != null && welcomed && !down && !delivery.isPaused()) {
      transmit(outbound, true, new Proof(new byte[Delivery.TRIAL_BYTES]).frame());
    }
  }

  boolean isOpening() {
    return outbound != null && !welcomed && !down;
  }

  /** Whether a handshake is under way, however long it has taken. */
  boolean isDialling() {
    return outbound != null && !welcomed;
  }

  /** For how long it has been opening, or 0. */
  long openingNanos() {
    return isOpening() ? links.nanos() - dialledNanos : 0;
  }

  /** Whether it has only just dialled. One that has waited longer may have dialled into a cut. */
  boolean isNew() {
    return silentMillis < HostTimings.LOOSE_BEAT_MILLIS;
  }

  int idleMillis() {
    return idleMillis;
  }

  void markUsed() {
    idleMillis = 0;
  }

  boolean hasRoom() {
    return queuedBytes() < Math.min(ROOM_BYTES, limits.queueBytes() / 2);
  }

  void send(PeerMessage message) {
    idleMillis = 0;
    boolean repeated =
        message instanceof Post || message instanceof Relayed || message instanceof Detoured;
    if (down || (repeated && queuedBytes() > 2 * limits.queueBytes())) {
      return;
    }
    batch.add(message);
    mustOpen |= !repeated && !(message instanceof Hint || message instanceof PeerMessage.Bridge);
    int lingerMillis = batch.sizeBytes() < LINGERING_BYTES ? lingerMillis(message) : 0;
    if (lingerMillis > 0 && !flushDue) {
      links.flushWithin(lingerMillis, this);
    } else if (!flushDue) {
      flushDue = true;
      links.flushAtEndOfTurn(this);
    }
    largestFrameBytes = Math.max(largestFrameBytes, batch.sizeBytes());
    if (batch.sizeBytes() >= FRAME_BYTES && outbound != null) {
      transmit(outbound, batch.isUrgent(), batch.take());
    }
  }

  private static int lingerMillis(PeerMessage message) {
    PeerMessage inner = message instanceof Relayed relayed ? relayed.message() : message;
    return inner instanceof Post post ? post.lingerMillis() : 0;
  }

  void flush() {
    flushDue = false;
    if (retired) {
      return;
    }
    if (batch.sizeBytes() > 0 && outbound == null) {
      if (mustOpen || links.mayOpenAnother()) {
        connect();
      } else {
        links.flushWithin(OPENING_TURN_MILLIS, this);
      }
    }
    mustOpen = false;
    if (batch.sizeBytes() > 0 && outbound != null) {
      transmit(outbound, batch.isUrgent(), batch.take());
    }
  }

  private void transmit(Connection connection, boolean isUrgent, byte[]... frame) {
    connection.send(frame);
    delivery.frameSent();
    if (isUrgent) {
      delivery.urge();
    }
    if (isPeerQuiet) {
      expectQuietPeer();
    } else if (heardPromiseMillis == HostTimings.IDLE_BEAT_MILLIS && rhythm.beatsOnDemand()) {
      expectBeatSooner(HostTimings.LOOSE_BEAT_MILLIS);
    }
  }

  private void expectQuietPeer() {
    int gapMillis =
        delivery.awaitsUrgentReceipt()
            ? HostTimings.LOOSE_BEAT_MILLIS
            : HostTimings.UNHURRIED_BEAT_MILLIS;
    if (heardPromiseMillis > Math.max(gapMillis, rhythm.beatMillis())) {
      expectBeatSooner(gapMillis);
    }
  }

  /** The peer will beat at its next tick, or so long after its last beat if that is later. */
  private void expectBeatSooner(int gapMillis) {
    int lateMillis = Math.max(0, silentMillis + rhythm.beatMillis() - heardPromiseMillis);
    heardPromiseMillis = Math.max(gapMillis, rhythm.beatMillis());
    silentMillis = Math.min(silentMillis, heardPromiseMillis - rhythm.beatMillis()) + lateMillis;
  }

  /** Counts a frame from the peer, for the next beat to confirm. */
  void frameRead(Connection from) {
    inboundFrames++;
    plan.frameRead(from);
  }

  /** The peer needs this node's beats for a while. */
  void urge() {
    plan.urge();
  }

  long heardSince() {
    return peer == null ? Peers.UNKNOWN : peer.since();
  }

  /**
   * Whether the hello is from a second process, such as one on a copy of the peer's folder. The one
   * at the map's address prevails, since only the control group can give a place away for good.
   */
  boolean answersElsewhere(Hello hello) {
    // The one that was displaced dials again sooner than the other can answer.
    boolean isListed = peer != null && inbound != null && links.isListed(peer);
    return outbound != null
        && !links.isListed(hello.from())
        && (welcomed || isListed)
        && !down
        && session != hello.session()
        && !dialled.equals(hello.from().address());
  }

  /** The peer is told why when it connects again. */
  void review() {
    if (peer != null && links.standing(peer) != MemberStanding.MEMBER) {
      peer = null;
      closeInbound();
      fail("it is no longer a member");
    } else if ((inbound != null || (welcomed && outbound != null)) && links.isOutdated(session)) {
      closeInbound();
      fail(links.whyOutdated());
    }
  }

  /** This node has withdrawn. */
  void hangUp() {
    closeInbound();
    if (outbound != null) {
      fail(WITHDRAWN);
    }
  }

  void dialAgain() {
    if (outbound != null || retired) {
      return;
    }
    if (links.mayDialAgain(node)) {
      connect();
    } else {
      links.schedule(MAX_RETRY_MILLIS, this::dialAgain);
    }
  }

  /** The peer has connected to this node. */
  void accept(Connection connection, Hello hello) {
    boolean restarted = session != 0 && session != hello.session();
    boolean lost = restarted || inbound != null;
    closeInbound();
    inbound = connection;
    inboundFrames = 0;
    peerAheadNanos = restarted ? 0 : peerAheadNanos;
    deaf = false;
    plan.planFirst();
    sendPlannedBeat();
    peer = hello.from();
    session = hello.session();
    idleMillis = 0;
    if (restarted || (down && silentMillis > patienceMillis())) {
      closeOutbound();
    }
    if (outbound == null) {
      connect();
    }
    if (lost) {
      links.lost(node);
    }
    comeUp();
  }

  void inboundClosed(Connection connection) {
    if (connection.equals(inbound)) {
      inbound = null;
      links.lost(node);
      // After a power cut the other connection is dead too, and nothing would show that. A node
      // that has come back on an old disk counts on being dialled within a second.
      if (outbound != null && welcomed && (down || isOverdue())) {
        fail("it has closed its connection");
      }
    }
  }

  void tick(int millis) {
    idleMillis += millis;
    sinceHeardMillis += millis;
    hiccups.pass(millis);
    delivery.tick(millis);
    lostBeats.tick(millis);
    falseAlarms.tick(millis);
    if (deaf || delivery.hasFailed()) {
      plan.urge();
    }
    if (plan.tick(millis, inbound)) {
      sendPlannedBeat();
    }
    if (outbound == null) {
      return;
    }
    // Patience has already shrunk with a tick that has just become shorter.
    silentMillis += Math.min(millis, rhythm.beatMillis());
    if (welcomed && !hasSpreadDoubt && isOverdue()) {
      hasSpreadDoubt = links.spreadDoubt(node);
    }
    if (isPeerQuiet
        && !delivery.awaitsUrgentReceipt()
        && silentMillis % HostTimings.LOOSE_BEAT_MILLIS < millis
        && links.needs(node)) {
      askForBeat();
    }
    if (silentMillis > rhythm.closingMillis(patienceMillis())) {
      closeInbound();
      fail("it has stopped answering");
    } else if (silentMillis > patienceMillis()) {
      setDeaf(true);
      goDown("it does not answer");
    } else if (queuedBytes() > 2 * limits.queueBytes() + UNREAD_BYTES + largestFrameBytes) {
      fail("it has stopped reading");
    }
  }

  private int patienceMillis() {
    // To find out costs a look at every replica, and it matters only once the beat is late.
    boolean isNeeded =
        silentMillis > heardPromiseMillis
            && (links.needs(node) || links.beatMillis(node) == rhythm.beatMillis());
    // A quiet peer's long promise counts only once.
    int restMillis =
        isPeerQuiet ? Math.max(0, heardPromiseMillis - HostTimings.IDLE_BEAT_MILLIS) : 0;
    return restMillis
        + rhythm.patienceMillis(node, heardPromiseMillis - restMillis, hiccups, isNeeded);
  }

  private void setDeaf(boolean nowDeaf) {
    if (deaf != nowDeaf) {
      deaf = nowDeaf;
      plan.urge();
      sendBeat();
    }
  }

  /** Beats out of turn, to bring news. */
  void sendBeat() {
    plan.planOutOfTurn();
    sendPlannedBeat();
  }

  private void sendPlannedBeat() {
    plan.sent(inbound);
    if (inbound != null) {
      long echoNanos = peerAheadNanos == 0 ? 0 : links.nanos() + peerAheadNanos;
      Beat beat = links.beat(plan, deaf || delivery.hasFailed(), echoNanos);
      inbound.send(links.frameOf(beat, inboundFrames, inbound));
    }
  }

  Optional<String> full() {
    return down || full.isEmpty()
        ? Optional.empty()
        : Optional.of("node " + node + " holds a replica, and " + full);
  }

  void retire() {
    retired = true;
    closeInbound();
    closeOutbound();
  }

  @Override
  public void frame(Connection from, ByteBuffer frame) {
    if (!from.equals(outbound)) {
      return;
    }
    Handshake answer;
    try {
      answer = Handshake.read(frame);
    } catch (MalformedException e) {
      answer = new Refusal(String.valueOf(e.getMessage()));
    }
    switch (answer) {
      case Beat beat -> {
        // A peer that confirms nothing can only be trusted.
        delivery.recover();
        heard(beat);
      }
      case Receipt receipt -> heard(from, receipt);
      case Refusal(String reason) -> {
        noted = noted && reason.equals(lastRefusal);
        lastRefusal = reason;
        fail(reason);
      }
      case Dismissal(Verdict verdict) -> {
        links.heed(verdict);
        fail("it says that this node is no member");
      }
      case Hello _, Proof _ -> fail("it answered a hello with something other than a beat");
    }
  }

  @Override
  public void closed(Connection connection, String reason) {
    if (connection.equals(outbound)) {
      outbound = null;
      if (!links.retireIfUnneeded(this)) {
        fail(reason);
      }
    }
  }

  private void heard(Connection on, Receipt receipt) {
    boolean hadFailed = delivery.hasFailed();
    int awakeMillis = Math.min(silentMillis, 2 * heardPromiseMillis);
    long echoNanos = receipt.beat().echoNanos();
    long roundTripMillis = echoNanos == 0 ? 0 : Math.max(0, links.nanos() - echoNanos) / 1_000_000;
    if (delivery.stalls(receipt, awakeMillis, roundTripMillis, patienceMillis())) {
      // A new connection also escapes the long waits that TCP has learnt on this one.
      on.discardOnClose();
      fail(Delivery.FAILURE);
    } else {
      if (delivery.owesProof() && !(delivery.isResting() && links.canDoWithout(node))) {
        transmit(on, true, new Proof(new byte[Delivery.PROOF_BYTES]).frame());
      }
      heard(receipt.beat());
      if (isPeerQuiet && delivery.awaitsReceipt()) {
        // The frame and the beat have crossed.
        expectQuietPeer();
      }
      if (delivery.isPaused() && !delivery.hasFailed()) {
        links.tryLargeFrames();
      }
    }
    if (hadFailed != delivery.hasFailed()) {
      sendBeat();
    }
  }

  private void heard(Beat beat) {
    if (links.isOutdated(beat.session())) {
      fail(links.whyOutdated());
      return;
    }
    // No patience would have bridged a longer gap.
    if (welcomed && silentMillis <= rhythm.mostPatienceMillis()) {
      hiccups.note(silentMillis - Math.max(heardPromiseMillis, rhythm.beatMillis()));
    }
    countIfLost(beat);
    silentMillis = 0;
    sinceHeardMillis = 0;
    heardPromiseMillis = Math.clamp(beat.nextMillis(), 1, HostTimings.IDLE_LINK_MILLIS);
    isPeerQuiet = beat.isQuiet();
    isDoubted = false;
    hasSpreadDoubt = false;
    peerAheadNanos = beat.sentNanos() - links.nanos();
    vitals = beat.vitals();
    if (beat.echoNanos() != 0) {
      long tripNanos = links.nanos() - beat.echoNanos();
      roundTrips.add(tripNanos, rhythm.wasHeldUp(links.nanos()));
      links.noteRoundTrip(roundTrips.isLate(tripNanos));
    }
    if (deaf && falseAlarms.count() == 0) {
      falseAlarms.add();
      rhythm.noteFalseAlarm();
    }
    setDeaf(false);
    if (!beat.full().equals(full)) {
      full = beat.full();
      links.roomChanged();
    }
    if (beat.deaf()) {
      plan.urge();
      goDown("it does not hear this node");
    } else if ((!welcomed || down || givenUp) && !delivery.hasFailed()) {
      if (noted) {
        links.note(this + " is reachable");
      }
      welcomed = true;
      session = beat.session();
      noted = false;
      retryMillis = 0;
      comeUp();
      if (givenUp) {
        givenUp = false;
        links.found(node);
      }
    }
  }

  /** TCP sends a lost beat again no sooner than the next one shows the gap. */
  private void countIfLost(Beat beat) {
    long nanos = links.nanos();
    rhythm.noteAwake(nanos);
    long lateNanos = peerAheadNanos - (beat.sentNanos() - nanos);
    if (welcomed
        && lateNanos > heardPromiseMillis * 900_000L
        && rhythm.isNotTheCauseOf(lateNanos, nanos)) {
      lostBeats.add();
    }
  }

  private void connect() {
    if (links.withdrawal().isPresent()) {
      fail(WITHDRAWN);
      return;
    }
    Optional<String> known = links.address(node);
    if (peer != null && (inbound != null || known.isEmpty())) {
      known = Optional.of(peer.address());
    }
    if (known.isEmpty()) {
      fail("its address is not known here");
      return;
    }
    welcomed = false;
    isPeerQuiet = false;
    isDoubted = false;
    // TLS starts slowly.
    heardPromiseMillis = Math.max(rhythm.beatMillis(), HostTimings.LOOSE_BEAT_MILLIS);
    silentMillis = 0;
    dialled = known.get();
    dialledNanos = links.nanos();
    delivery.beginConnection();
    outbound = links.connect(dialled, this);
  }

  private void fail(String reason) {
    closeOutbound();
    batch.clear();
    goDown(reason);
    links.schedule(retryMillis, this::dialAgain);
    retryMillis = Math.clamp(2L * retryMillis, FIRST_RETRY_MILLIS, MAX_RETRY_MILLIS);
  }

  private void goDown(String reason) {
    lastFailure = reason;
    if (!noted) {
      noted = true;
      if (links.withdrawal().isEmpty()) {
        links.note(this + " is unreachable: " + reason);
      }
    }
    if (!down) {
      down = true;
      givenUp = true;
      links.lost(node);
    }
  }

  private void comeUp() {
    if (down && outbound != null && !delivery.hasFailed()) {
      down = false;
      send(new PeerMessage.Reconnected());
    }
  }

  private long queuedBytes() {
    return batch.sizeBytes() + (outbound == null ? 0 : outbound.queuedBytes());
  }

  private void closeOutbound() {
    if (outbound != null) {
      outbound.close();
      outbound = null;
    }
  }

  private void closeInbound() {
    if (inbound != null) {
      links.forget(inbound);
      inbound.close();
      inbound = null;
    }
  }

  @Override
  public String toString() {
    return "node " + node + (dialled.isEmpty() ? "" : " at " + dialled);
  }
}
