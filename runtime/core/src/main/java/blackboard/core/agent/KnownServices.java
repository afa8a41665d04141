package blackboard.core.agent;

import blackboard.core.machine.Caller;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The services that judge tokens themselves, so that a revocation can wait for them. A process that
 * ends closes its connection. One that is paused or cut off does not, and so stays on the list.
 */
final class KnownServices {
  private record Word(Caller caller, NodeRequest.ServiceBeat beat) {}

  private final Map<Object, Word> byConnection = new LinkedHashMap<>();

  void heard(Caller caller, NodeRequest.ServiceBeat beat) {
    if (byConnection.put(caller.connection(), new Word(caller, beat)) == null) forgetEnded();
  }

  NodeReply.Services list() {
    forgetEnded();
    return new NodeReply.Services(
        byConnection.values().stream()
            .map(it ->
                new NodeReply.Service(
                    it.beat.service(), it.caller.connection().toString(), it.beat.have()))
            .toList());
  }

  private void forgetEnded() {
    byConnection.values().removeIf(it -> it.caller.isGone());
  }
}
