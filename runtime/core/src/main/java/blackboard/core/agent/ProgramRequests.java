package blackboard.core.agent;

import blackboard.core.control.OperatorChanges;
import blackboard.core.machine.Caller;
import blackboard.wire.RefusalCode;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;

/** Answers the calls that ask a node for a program's jar, or whether it can load one. */
record ProgramRequests(int self, NodeParts parts, Jars jars, Replicas replicas) {
  void giveJar(Caller caller, String program, ClusterMap map) {
    if (!caller.maySee(program, map.spaces().stream().map(ClusterMap.Space::spec).toList())) {
      Agent.answer(caller, new NodeReply.Refused("none of the token's spaces runs that program"));
      return;
    }
    var lacking = new NodeReply.Refused("node " + self + " lacks that program");
    jars.get(
        program,
        jar -> Agent.answer(caller, jar.<NodeReply>map(NodeReply.Jar::new).orElse(lacking)));
  }

  void tryToLoad(Caller caller, NodeRequest.TryProgram trial) {
    // A second copy may not fit beside the first, and going back to it needs none.
    if (replicas.hasLoaded(OperatorChanges.nameOf(trial.jar()))) {
      Agent.answer(caller, new NodeReply.Noted());
      return;
    }
    RefusalCode code = RefusalCode.PROGRAM_FAILS;
    LocalSpace.define(
        parts,
        trial.jar(),
        trial.layout(),
        _ -> Agent.answer(caller, new NodeReply.Noted()),
        why ->
            Agent.answer(
                caller,
                new NodeReply.Refused("node %d %s: %s".formatted(self, code.words(), why), code)));
  }
}
