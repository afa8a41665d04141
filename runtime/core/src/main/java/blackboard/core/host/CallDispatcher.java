package blackboard.core.host;

import blackboard.core.mesh.Loop;
import blackboard.wire.Envelope;
import blackboard.wire.Envelope.Answer;
import blackboard.wire.Envelope.Redirect;
import blackboard.wire.Envelope.ToLeader;
import blackboard.wire.Envelope.ToNode;
import blackboard.wire.Envelope.ToReplica;
import blackboard.wire.Group;
import java.util.Map;

/**
 * Passes each call, from a client or a node, to the replica or the {@link Owner} that it is for.
 */
final class CallDispatcher {
  private final Loop loop;
  private final Owner owner;
  private final Map<Group, Replica> replicas;

  CallDispatcher(Loop loop, Owner owner, Map<Group, Replica> replicas) {
    this.loop = loop;
    this.owner = owner;
    this.replicas = replicas;
  }

  void serve(ReceivedCall.Origin origin, Envelope envelope) {
    switch (envelope) {
      case ToLeader(long id, long _, Group group, byte[] body) ->
          serve(group, new ReceivedCall(loop, origin, id), ReplicaGate::call, body);
      case ToReplica(long id, long _, Group group, byte[] body, boolean movable) ->
          serve(
              group,
              new ReceivedCall(loop, origin, id),
              (gate, call, read) -> gate.read(call, read, movable),
              body);
      case Envelope.WhoSucceeds(long id, long _, Group group, int silent) ->
          serve(
              group,
              new ReceivedCall(loop, origin, id),
              (gate, call, _) -> gate.nameSuccessor(call, silent),
              new byte[0]);
      case ToNode(long id, long _, byte[] body) -> {
        ReceivedCall call = new ReceivedCall(loop, origin, id);
        call.handle(() -> owner.call(call, body));
      }
      case Answer _,
          Redirect _,
          Envelope.Unread _,
          Envelope.Pushed _,
          Envelope.Onward _,
          Envelope.Login _,
          Envelope.ServiceLeft _,
          Envelope.Barred _,
          Envelope.Denied _,
          Envelope.Stranger _ ->
          throw new IllegalArgumentException("not a call: " + envelope);
    }
  }

  private interface Entrance {
    void admit(ReplicaGate gate, ReceivedCall call, byte[] body);
  }

  private void serve(Group group, ReceivedCall call, Entrance entrance, byte[] body) {
    Replica replica = replicas.get(group);
    if (replica == null) {
      call.redirect(0, Reasons.NO_REPLICA);
    } else {
      entrance.admit(replica.gate, call, body);
    }
  }
}
