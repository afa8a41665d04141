package blackboard.client.transport;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.Pursuit;
import blackboard.wire.RefusalCode;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import blackboard.wire.space.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gets a call to a node that can answer it, through elections, moves and failures, until its time
 * is up. It sends the same call again and again, so each must be safe to repeat. On the loop
 * thread.
 */
public final class Router {
  /** Who is to answer. */
  sealed interface Target {}

  /**
   * The group's leader.
   *
   * @param unlessLost whether to fail with {@link Outages.Lost} once the group counts as lost
   * @param mayLeave whether to fail like that now, provided that no copy can have had an effect
   */
  public record Leader(boolean unlessLost, BooleanSupplier mayLeave) implements Target {
    public Leader() {
      this(false);
    }

    public Leader(boolean unlessLost) {
      this(unlessLost, () -> false);
    }
  }

  record AnyReplica() implements Target {}

  /** Any replica, but first the one that last answered such a call. It may keep more versions. */
  public static final class SameReplica implements Target {
    private int node;
  }

  record ReplicaAt(int node) implements Target {}

  /** What to do about a refusal. */
  public enum Remedy {
    /** None, and no earlier copy of the call can have had an effect either. */
    NONE_EVER,
    NONE,
    WAIT,
    /** Send it again at once. */
    AGAIN,
    /** Ask the other replicas, once each. */
    ELSEWHERE
  }

  /**
   * A refusal, and what to do about it.
   *
   * @param retryMillis how long to {@link Remedy#WAIT} at least
   */
  public record Setback(Reason reason, String message, Remedy remedy, long retryMillis) {
    public Setback(Reason reason, String message, Remedy remedy) {
      this(reason, message, remedy, 0);
    }

    static final Setback REDATE = new Setback(Reason.UNAVAILABLE, "", Remedy.AGAIN);
  }

  /** The copies of a change. */
  interface Copies<R> {
    Expiry expiry();

    /** Hears the answer to the latest. */
    void heard(R reply);
  }

  /**
   * A call.
   *
   * @param body encodes it, given how many milliseconds ago it was first sent, or throws {@link
   *     GivenUp}
   * @param copies present if it may change something
   * @param waitMillis how long the node may hold it on purpose
   */
  public record Errand<R>(
      Group group,
      Target target,
      LongFunction<byte[]> body,
      Codec<R> replies,
      Function<R, Optional<Setback>> judge,
      Optional<Copies<R>> copies,
      long waitMillis) {}

  private static final long DOUBT_MILLIS = 10;
  private static final long LAST_TRY_MILLIS = 100;

  private final Network network;
  private final NodeConnections links;
  private final MapCache directory;
  private final LeaderSearch successors;
  private final NameConfirmations confirmations;
  private final RandomGenerator random;
  private final Map<Group, Integer> leaders = new HashMap<>();
  private final Map<Group, LeaderClock> clocks = new HashMap<>();
  private final OpenChanges openChanges;
  private final Backlogs backlogs;
  private final Outages outages = new Outages();
  private boolean closed;

  public Router(
      Network network,
      NodeConnections links,
      MapCache directory,
      NameConfirmations confirmations,
      RandomGenerator random) {
    this.network = network;
    this.links = links;
    this.directory = directory;
    successors = new LeaderSearch(network, links);
    this.confirmations = confirmations;
    this.random = random;
    openChanges = new OpenChanges(network);
    backlogs = new Backlogs(network, links);
  }

  public <R> CompletableFuture<R> send(Errand<R> errand, long timeoutMillis) {
    var trip = new Trip<>(errand, timeoutMillis);
    if (errand.copies().isPresent()) openChanges.add(trip, trip.result);
    int space = errand.group().space();
    if (confirmations.doubts(space)) {
      Futures.then(
          confirmations.await(space, trip.deadlineNanos), trip.result, _ -> trip.attempt());
    } else if (directory.known().isPresent()) {
      directory.refreshIfStale();
      trip.attempt();
    } else {
      Futures.then(directory.refresh(timeoutMillis), trip.result, _ -> trip.attempt());
    }
    return trip.result;
  }

  /** For a change that is about to be sent with this timeout. */
  Expiry expiry(Group group, long timeoutMillis) {
    LeaderClock clock =
        clocks.computeIfAbsent(
            group, _ -> new LeaderClock(Math.floorDiv(network.nanos(), 1_000_000)));
    return new Expiry(clock, openChanges, network, timeoutMillis);
  }

  /** Lets a group's leader hear from this client. */
  void ping(Group group, long timeoutMillis) {
    Integer leader = leaders.get(group);
    if (leader == null) return;
    directory
        .known()
        .flatMap(map -> map.member(leader))
        .ifPresent(
            member -> ping(member.address(), network.nanos() + timeoutMillis * 1_000_000, _ -> {}));
  }

  /** Whether a group's leader is known, and has not fallen silent. */
  boolean hearsLeader(Group group) {
    Integer leader = leaders.get(group);
    return leader != null
        && directory
            .known()
            .flatMap(map -> map.member(leader))
            .filter(member -> links.isLively(leader, member.address()))
            .isPresent();
  }

  private void ping(String address, long deadlineNanos, Consumer<NodeConnections.Outcome> then) {
    links.call(
        NodeConnections.ANY_NODE,
        address,
        call -> new Envelope.ToNode(call, links.cluster(), NodeConnections.NOTHING_NEWER),
        deadlineNanos,
        then);
  }

  void listen(long listener, @Nullable Consumer<byte[]> heard) {
    links.listen(listener, heard);
  }

  /** Completes once no write, removal or operator's change that has been sent so far can apply. */
  public CompletableFuture<Boolean> copiesEnded() {
    return openChanges.copiesEnded();
  }

  /** The same, and no completion, renewal, retry or discard either, which a leader may hold. */
  public CompletableFuture<Boolean> heldCopiesEnded() {
    return openChanges.heldCopiesEnded();
  }

  /** Sends nothing from now on. */
  public void close() {
    closed = true;
  }

  public void forgetDroppedSpaces(ClusterMap map) {
    leaders.keySet().removeIf(group -> map.placement(group).isEmpty());
    clocks.keySet().removeIf(group -> map.placement(group).isEmpty());
    outages.forgetDropped(map);
  }

  private static final class Copy {
    boolean isRenewed;
  }

  private final class Trip<R> implements OpenChanges.Change {
    private final Errand<R> errand;
    private final @Nullable Expiry expiry;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final long startNanos = network.nanos();
    private final long deadlineNanos;
    private final Pursuit pursuit = new Pursuit(random);

    /** The nodes that fell silent with a copy of this call, which they may yet answer. */
    private final Set<Integer> stalled = new HashSet<>();

    /** The node whose answer it waits for, or 0 between attempts. */
    private int asked;

    private String askedAddress = "";

    private Copy latest = new Copy();

    /** How many copies have been given a successor, and have yet to be answered. */
    private int openRenewed;

    /** The silent nodes whose successors it has asked for. */
    private final Set<Integer> doubted = new HashSet<>();

    private boolean mayHaveApplied;
    private boolean wasRedirected;
    private boolean isFailing;
    private Reason reason = Reason.UNAVAILABLE;
    private String advice = "";
    private Duration retryAfter = Duration.ZERO;
    private String lastLoss = "no node was tried";
    private @Nullable Setback lacking;

    Trip(Errand<R> errand, long timeoutMillis) {
      this.errand = errand;
      expiry = errand.copies().map(Copies::expiry).orElse(null);
      this.deadlineNanos = startNanos + timeoutMillis * 1_000_000;
    }

    void attempt() {
      attemptBefore(deadlineNanos);
    }

    private void attemptBefore(long endNanos) {
      if (closed || isFailing || result.isDone()) return;
      ClusterMap map = directory.known().orElseThrow();
      Optional<Placement> placement = map.placement(errand.group());
      if (placement.isEmpty()) {
        fail(Reason.NOT_FOUND, "the space has been dropped");
        return;
      }
      long now = network.nanos();
      if (pursuit.tries() > 0 && now - endNanos >= 0) {
        // It may be a repeat under a key, and no leader need have looked for the first use.
        mayHaveApplied |= wasRedirected;
        String why = advice.isEmpty() ? lastLoss : advice;
        fail(reason, map.describe(errand.group()) + " is not available: " + why);
        return;
      }
      List<Integer> holders = placement.get().holders();
      if (lacking != null && pursuit.haveAllFailed(holders)) {
        fail(lacking.reason(), lacking.message());
        return;
      }
      if (errand.target() instanceof Leader(boolean unlessLost, BooleanSupplier mayLeave)
          && ((unlessLost && isLost(map, holders, now))
              || (mayLeave.getAsBoolean() && !isInDoubt()))) {
        result.completeExceptionally(new Outages.Lost());
        return;
      }
      pursuit.begin(holders);
      int node = choose(map, holders);
      Optional<Member> member = map.member(node);
      if (member.isEmpty()) {
        heard(node, new NodeConnections.Lost(false, "it is not a member"));
        return;
      }
      if (stalled.contains(node)) {
        heard(node, new NodeConnections.Lost(true, NodeConnections.SILENT));
      } else if (expiry != null && backlogs.existsFor(member.get().address())) {
        sendInTurn(node, member.get().address());
      } else {
        send(node, member.get().address(), now);
      }
    }

    private boolean isLost(ClusterMap map, List<Integer> holders, long now) {
      return pursuit.tries() > 0
          && outages.isLong(errand.group(), now)
          && holders.stream().allMatch(it -> pursuit.hasFailed(it) || !isLively(map, it));
    }

    private boolean isInDoubt() {
      return mayHaveApplied || openRenewed > 0;
    }

    private void sendInTurn(int node, String address) {
      int triesSoFar = pursuit.tries();
      lastLoss = "this client has more for node " + node + " than its connection has carried";
      backlogs.add(
          address,
          new Backlogs.Waiter() {
            @Override
            public void send() {
              if (review()) Trip.this.send(node, address, network.nanos());
            }

            @Override
            public boolean review() {
              if (!maySend(triesSoFar)) return false;
              if (!links.isLively(node, address)) awaitSuccessor(node);
              return true;
            }
          });
    }

    private void send(int node, String address, long now) {
      byte[] body;
      try {
        body = errand.body().apply((now - startNanos) / 1_000_000);
      } catch (GivenUp _) {
        fail(Reason.UNAVAILABLE, GivenUp.MESSAGE);
        return;
      } catch (CallerUnseen _) {
        sendLater(node, address);
        return;
      }
      boolean toLeader = errand.target() instanceof Leader;
      boolean movable = isMovable();
      long answerNanos = (errand.waitMillis() + Timings.ANSWER_MILLIS) * 1_000_000;
      asked = node;
      askedAddress = address;
      Copy copy = new Copy();
      latest = copy;
      links.call(
          node,
          address,
          call ->
              toLeader
                  ? new Envelope.ToLeader(call, links.cluster(), errand.group(), body)
                  : new Envelope.ToReplica(call, links.cluster(), errand.group(), body, movable),
          toLeader ? now + Math.min(answerNanos, deadlineNanos - now) : deadlineNanos,
          outcome -> {
            if (copy.isRenewed) {
              heardOfRenewed(outcome);
            } else if (!stalled.remove(node)) {
              heard(node, outcome);
            } else if (outcome instanceof NodeConnections.Answered(byte[] late)) {
              acceptIfGood(late);
            }
          },
          new NodeConnections.Impatience() {
            @Override
            public void doubted() {
              if (toLeader && !copy.isRenewed) awaitSuccessor(node);
            }

            @Override
            public void stalled() {
              if (!copy.isRenewed && stalled.add(node))
                heard(node, new NodeConnections.Lost(true, NodeConnections.SILENT));
            }
          });
    }

    private void sendLater(int node, String address) {
      int triesSoFar = pursuit.tries();
      asked = 0;
      lastLoss = CallerUnseen.MESSAGE;
      network.schedule(
          DOUBT_MILLIS,
          () -> {
            if (maySend(triesSoFar)) send(node, address, network.nanos());
          });
    }

    /** For a copy that was put off. If the call's time is up, this ends it. */
    private boolean maySend(int triesSoFar) {
      if (closed || isFailing || result.isDone() || pursuit.tries() != triesSoFar) return false;
      if (network.nanos() - deadlineNanos < 0) return true;
      attempt();
      return false;
    }

    @Override
    public BooleanSupplier heldCopiesEnded() {
      Copy sent = latest;
      return () ->
          expiry == null
              || !expiry.mayBeHeld()
              || result.isDone()
              || ((asked == 0 || !sent.equals(latest)) && expiry.millisInDoubt() == 0);
    }

    @Override
    public long bytes() {
      return expiry == null ? 0 : expiry.bytes();
    }

    /**
     * A ping follows the copy on its connection, so its answer shows that the copy has arrived. A
     * successor would be of no use behind a slow link, and would last too long behind a cut.
     */
    @Override
    public void renewIfDue() {
      Copy copy = latest;
      if (!awaits(copy) || expiry == null || !expiry.claimRenewal()) return;
      ping(
          askedAddress,
          deadlineNanos,
          outcome -> {
            if (outcome instanceof NodeConnections.Answered
                && awaits(copy)
                && !backlogs.existsFor(askedAddress)) {
              expiry.renew();
              copy.isRenewed = true;
              openRenewed++;
              send(asked, askedAddress, network.nanos());
            }
          });
    }

    private boolean awaits(Copy copy) {
      return !closed && !isFailing && !result.isDone() && asked != 0 && copy.equals(latest);
    }

    /** Its successor deals with anything but success. */
    private void heardOfRenewed(NodeConnections.Outcome outcome) {
      openRenewed--;
      if (outcome instanceof NodeConnections.Answered(byte[] body)) {
        acceptIfGood(body);
        if (result.isDone() && expiry != null) expiry.answered();
      } else {
        mayHaveApplied = true;
      }
    }

    /**
     * Only the first copy is, so a read that no other replica can serve comes back and is served.
     */
    private boolean isMovable() {
      return pursuit.tries() == 1 && errand.target() instanceof AnyReplica;
    }

    private void awaitSuccessor(int silentNode) {
      if (result.isDone() || !doubted.add(silentNode)) return;
      successors.await(
          directory.known().orElseThrow(),
          errand.group(),
          silentNode,
          leader -> {
            doubted.remove(silentNode);
            if (leader == 0) return;
            leaders.put(errand.group(), leader);
            if (asked == silentNode) {
              stalled.add(silentNode);
              noteLostCopy();
              asked = 0;
            }
            if (asked == 0) attemptAfter(0);
          });
    }

    /** Of several such wishes, the first that is due counts. */
    private void attemptAfter(long millis) {
      int triesSoFar = pursuit.tries();
      network.schedule(
          millis,
          () -> {
            if (pursuit.tries() == triesSoFar) attempt();
          });
    }

    /** The trip has gone on meanwhile, and deals with anything but success there. */
    private void acceptIfGood(byte[] body) {
      try {
        R reply = errand.replies().decode(body);
        if (errand.judge().apply(reply).isEmpty()) result.complete(reply);
      } catch (MalformedException _) {
        // The next copy to reach that node reports it.
      }
    }

    /** Reads start at the leader too: it has a version first, and leaders are spread evenly. */
    private int choose(ClusterMap map, List<Integer> holders) {
      if (errand.target() instanceof ReplicaAt(int node)) return node;
      int leader = leaders.getOrDefault(errand.group(), 0);
      if (errand.target() instanceof SameReplica same && holders.contains(same.node)) {
        leader = same.node;
      }
      boolean worthAsking = errand.target() instanceof Leader || !pursuit.hasFailed(leader);
      return pursuit.choose(
          worthAsking ? leader : 0, holders, node -> isLively(map, node), lacking == null);
    }

    private boolean isLively(ClusterMap map, int node) {
      return map.member(node).map(member -> links.isLively(node, member.address())).orElse(false);
    }

    private void heard(int node, NodeConnections.Outcome outcome) {
      asked = 0;
      switch (outcome) {
        case NodeConnections.Answered(byte[] body) -> answered(node, body);
        case NodeConnections.Redirected(int leader, String why, boolean wasAdmitted, var code) -> {
          mayHaveApplied |= wasAdmitted;
          if (wasAdmitted && expiry != null) expiry.orphaned();
          wasRedirected = true;
          lastLoss = "node " + node + " knows of no leader that this client can reach";
          if (!why.isEmpty()) {
            boolean isSwamped = code == RefusalCode.SWAMPED;
            note(isSwamped ? Reason.BUSY : Reason.UNAVAILABLE, why);
          }
          leaders.remove(errand.group(), node);
          if (leader != 0 && leader != node) {
            leaders.put(errand.group(), leader);
            if (!isLively(directory.known().orElseThrow(), leader)) awaitSuccessor(leader);
          }
          noteLeader(
              leader != 0 && leader != node && isLively(directory.known().orElseThrow(), leader));
          if (leader != 0 && isMovable()) {
            attemptAfter(0);
          } else {
            moveOn(node);
          }
        }
        case NodeConnections.Unread(boolean forGood, String why) -> {
          note(forGood ? Reason.TOO_LARGE : Reason.BUSY, why);
          if (forGood) {
            fail(reason, advice);
          } else {
            attemptAfter(pursuit.pauseMillis());
          }
        }
        case NodeConnections.Denied(boolean wasOpen, String why) -> {
          if (wasOpen) noteLostCopy();
          fail(Reason.FORBIDDEN, why);
        }
        case NodeConnections.Lost(boolean sent, String why) -> {
          if (sent) noteLostCopy();
          lastLoss = "node " + node + ": " + why;
          leaders.remove(errand.group(), node);
          noteLeader(false);
          moveOn(node);
        }
      }
    }

    private void noteLostCopy() {
      mayHaveApplied = true;
      if (expiry != null) expiry.lost();
    }

    private void noteLeader(boolean exists) {
      if (errand.target() instanceof Leader) outages.note(errand.group(), exists, network.nanos());
    }

    private void answered(int node, byte[] body) {
      noteLeader(true);
      if (errand.target() instanceof Leader) leaders.put(errand.group(), node);
      R reply;
      try {
        reply = errand.replies().decode(body);
      } catch (MalformedException e) {
        mayHaveApplied = true;
        fail(Reason.INVALID, "node " + node + " sent a reply that this client cannot read: " + e);
        return;
      }
      errand.copies().ifPresent(it -> it.heard(reply));
      Setback setback = errand.judge().apply(reply).orElse(null);
      if (setback == null) {
        if (errand.target() instanceof SameReplica same) same.node = node;
        result.complete(reply);
        return;
      }
      if (setback.remedy() != Remedy.AGAIN) note(setback.reason(), setback.message());
      switch (setback.remedy()) {
        case NONE_EVER -> result.completeExceptionally(new Refused(reason, advice));
        case NONE -> fail(reason, advice);
        case AGAIN -> attemptBefore(deadlineNanos + Expiry.GRACE_MILLIS * 1_000_000);
        case WAIT -> {
          pursuit.fail(node);
          retryAfter = Duration.ofMillis(setback.retryMillis());
          // The last try comes just before the call's end.
          long leftMillis = (deadlineNanos - network.nanos()) / 1_000_000;
          long advisedMillis = Math.min(setback.retryMillis(), leftMillis - LAST_TRY_MILLIS);
          attemptAfter(Math.max(pursuit.pauseMillis(), advisedMillis));
        }
        case ELSEWHERE -> {
          lacking = setback;
          pursuit.fail(node);
          if (errand.target() instanceof ReplicaAt) {
            fail(reason, advice);
          } else {
            attempt();
          }
        }
      }
    }

    private void note(Reason why, String message) {
      reason = why;
      advice = message;
    }

    private void moveOn(int node) {
      pursuit.fail(node);
      if (pursuit.tries() > 1) directory.doubt();
      attemptAfter(pursuit.gapMillis());
    }

    /** A change does not fail while a copy of it may yet apply. */
    private void fail(Reason why, String message) {
      isFailing = true;
      long doubtMillis = expiry == null ? 0 : expiry.millisInDoubt();
      if (doubtMillis > 0) {
        network.schedule(doubtMillis, () -> fail(why, message));
      } else if (expiry != null && isInDoubt()) {
        result.completeExceptionally(new Unknown(why, message).retryingAfter(retryAfter));
      } else {
        result.completeExceptionally(new Refused(why, message).retryingAfter(retryAfter));
      }
    }
  }
}
