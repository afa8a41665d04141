package blackboard.core.host;

import blackboard.core.host.Outcome.Answered;
import blackboard.core.host.Outcome.Failed;
import blackboard.core.mesh.Detours;
import blackboard.core.mesh.Loop;
import blackboard.core.mesh.PeerMessage.Enveloped;
import blackboard.wire.Envelope;
import blackboard.wire.Envelope.Answer;
import blackboard.wire.Envelope.Redirect;
import blackboard.wire.Envelope.ToLeader;
import blackboard.wire.Envelope.ToNode;
import blackboard.wire.Envelope.ToReplica;
import blackboard.wire.Group;
import blackboard.wire.Pursuit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Calls between nodes. They travel on the peer links, and those to a group follow redirects. */
final class NodeCalls {
  private final long cluster;
  private final int self;
  private final Loop loop;
  private final Owner owner;
  private final LeaderRouter router;
  private final Detours detours;
  private final ReceivedCall.Server server;
  private final RandomGenerator random;
  private final Map<Long, Pending> awaitingReply = new LinkedHashMap<>();

  /** Starts anywhere, so that an answer meant for an earlier process matches no call. */
  private long lastId;

  NodeCalls(
      long cluster,
      int self,
      Loop loop,
      Owner owner,
      LeaderRouter router,
      Detours detours,
      ReceivedCall.Server server,
      RandomGenerator random) {
    this.cluster = cluster;
    this.self = self;
    this.loop = loop;
    this.owner = owner;
    this.router = router;
    this.detours = detours;
    this.server = server;
    this.random = random;
    lastId = random.nextLong(1L << 48);
  }

  void toLeader(Group group, byte[] body, long timeoutMillis, Consumer<Outcome> done) {
    new Pending(group, id -> new ToLeader(id, cluster, group, body), timeoutMillis, done).find(0);
  }

  void toNode(int node, byte[] body, long timeoutMillis, Consumer<Outcome> done) {
    new Pending(null, id -> new ToNode(id, cluster, body), timeoutMillis, done).send(node);
  }

  void receive(int from, Envelope envelope) {
    switch (envelope) {
      case Answer answer -> {
        Pending pending = awaitingReply.get(answer.call());
        if (pending != null) {
          pending.finish(new Answered(answer.body()));
        }
      }
      case Redirect redirect -> {
        Pending pending = awaitingReply.get(redirect.call());
        if (pending != null) {
          pending.retry(redirect.leader(), redirect.reason());
        }
      }
      case Envelope.Unread _,
          Envelope.Login _,
          Envelope.ServiceLeft _,
          Envelope.Barred _,
          Envelope.Denied _,
          Envelope.Pushed _,
          Envelope.Onward _,
          Envelope.Stranger _ -> {} // Only with clients.
      case ToLeader _, ToReplica _, ToNode _, Envelope.WhoSucceeds _ ->
          server.serve(new From(this, from), envelope);
    }
  }

  boolean needs(int node) {
    return awaitingReply.values().stream().anyMatch(pending -> pending.node == node);
  }

  void peerLost(int node) {
    for (Pending pending : List.copyOf(awaitingReply.values())) {
      if (pending.node == node && router.reaches(node)) {
        awaitingReply.remove(pending.id);
        pending.send(node);
      } else if (pending.node == node) {
        pending.retry(0, unreachable(node));
      }
    }
  }

  private static String unreachable(int node) {
    return "node " + node + " is unreachable";
  }

  private void deliver(int node, Envelope envelope) {
    if (node == self) {
      loop.execute(() -> receive(node, envelope));
    } else {
      detours.send(node, new Enveloped(envelope));
    }
  }

  private record From(NodeCalls calls, int node) implements ReceivedCall.Origin {
    @Override
    public void reply(Envelope envelope) {
      calls.deliver(node, envelope);
    }

    @Override
    public boolean isClient() {
      return false;
    }

    @Override
    public void malformed(long call, String reason) {
      reply(new Redirect(call, 0, "the request was not understood: " + reason, true));
    }
  }

  private final class Pending {
    private final @Nullable Group group;
    private @Nullable LongFunction<Envelope> request;
    private final Consumer<Outcome> done;
    private final Pursuit pursuit = new Pursuit(random);
    private long id;
    private int node;
    private String trouble = "";

    Pending(
        @Nullable Group group,
        LongFunction<Envelope> request,
        long timeoutMillis,
        Consumer<Outcome> done) {
      this.group = group;
      this.request = request;
      this.done = done;
      loop.schedule(timeoutMillis, this::timeOut);
    }

    void find(int named) {
      if (group == null || request == null) {
        return;
      }
      List<Integer> replicas = owner.replicas(group);
      List<Integer> holders = new ArrayList<>(replicas);
      holders.remove(Integer.valueOf(self));
      if (router.hasReplica(group)) {
        holders.addFirst(self);
      }
      pursuit.begin(holders);
      int presumed = named != 0 ? named : router.knownLeader(group);
      int target =
          holders.isEmpty() ? presumed : pursuit.choose(presumed, holders, router::reaches, true);
      if (target != 0 && router.reaches(target)) {
        send(target);
      } else {
        retry(0, trouble.isEmpty() ? Reasons.unreachable(replicas.size(), replicas) : trouble);
      }
    }

    void send(int target) {
      if (request == null) {
        return;
      }
      node = target;
      id = ++lastId;
      awaitingReply.put(id, this);
      deliver(target, request.apply(id));
      if (!router.reaches(target)) {
        retry(0, unreachable(target));
      }
    }

    void retry(int leader, String reason) {
      awaitingReply.remove(id);
      trouble = reason.isEmpty() ? trouble : reason;
      if (group == null) {
        loop.execute(() -> finish(new Failed(reason)));
        return;
      }
      router.learn(group, leader);
      pursuit.fail(node);
      loop.schedule(pursuit.gapMillis(), () -> find(leader));
    }

    void finish(Outcome outcome) {
      if (request != null) {
        request = null;
        awaitingReply.remove(id);
        done.accept(outcome);
      }
    }

    private void timeOut() {
      finish(new Failed(trouble.isEmpty() ? "node " + node + " did not answer in time" : trouble));
    }
  }
}
