package blackboard.core.agent;

import blackboard.core.machine.Caller;
import blackboard.wire.FormatChange;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The services that judge tokens themselves and take no lease, as before {@link
 * FormatChange#TOKEN_LEASES}. Each stays on the list until its connection ends.
 */
final class KnownServices {
  private record Word(Caller caller, NodeRequest.ServiceBeat beat) {}

  private final Map<Object, Word> byConnection = new LinkedHashMap<>();

  void heard(Caller caller, NodeRequest.ServiceBeat beat) {
    if (byConnection.put(caller.connection(), new Word(caller, beat)) == null) forgetEnded();
  }

  List<NodeReply.Service> list() {
    forgetEnded();
    return byConnection.values().stream()
        .map(it ->
            new NodeReply.Service(
                it.beat.service(), it.caller.connection().toString(), it.beat.have(), 0, false))
        .toList();
  }

  private void forgetEnded() {
    byConnection.values().removeIf(it -> it.caller.isGone());
  }
}
