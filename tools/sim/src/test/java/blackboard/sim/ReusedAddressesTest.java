package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.agent.DirectCall;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Envelope;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An address is never taken for the node that once had it. */
class ReusedAddressesTest {
  private final Script script = new Script(3, 6, new TreeSum(false));

  @ParameterizedTest
  @CsvSource({"1,2", "1,3", "2,1", "2,3", "3,1", "3,2"})
  void aClientFindsANodeWhoseNameHasLedToAnother(int moved, int other) {
    SimNode node = script.cluster.node(moved);
    node.kill();
    script.world.network().misdirect(node.address(), script.cluster.node(other).address());
    script.runFor(SECONDS);
    for (int i = 0; i < 3; i++) {
      var _ = script.clients.operator().node(node.address(), new NodeRequest.GetLevels());
      script.runFor(SECONDS);
    }
    script.world.network().misdirect(node.address(), node.address());
    node.start();
    script.runFor(20 * SECONDS);
    assertThat(script.health().groups()).anyMatch(it -> it.leader() == moved);

    script.await(script.space.write(script.onePerPartition()));
    assertThat(script.readAll(Note.class)).hasSize(6);
  }

  @Test
  void noNodeAnswersForOneWhoseAddressItHasTaken() {
    SimNode moved = script.cluster.node(2);
    script.cluster.node(3).kill();
    moved.kill();
    moved.moveTo(SimNode.addressOf(3));
    moved.start();
    script.runFor(10 * SECONDS);

    var question = new NodeRequest.GetLevels();
    var call =
        new Envelope.ToNode(
            1, moved.map().orElseThrow().cluster(), Codec.of(NodeRequest.class).encode(question));
    SimProcess caller = script.cluster.node(1).process();
    for (Member member : moved.map().orElseThrow().members()) {
      Optional<NodeReply> reply =
          script.await(
              script
                  .clients
                  .operator()
                  .node(member, question)
                  .handle((it, _) -> Optional.ofNullable(it)));
      var direct = new CompletableFuture<Optional<byte[]>>();
      caller.execute(() ->
          DirectCall.make(
              caller, OptionalInt.of(member.id()), member.address(), call, 1000, direct::complete));

      assertThat(List.of(reply.isPresent(), script.await(direct).isPresent()))
          .containsOnly(member.id() != 3);
    }
  }

  @ParameterizedTest
  @CsvSource({"2,3,1", "2,1,3", "1,2,3", "1,3,2", "3,1,2", "3,2,1"})
  void anEmptiedNodeLeavesItsIdToTheMemberThatHadItsAddress(int first, int second, int third) {
    AcceptedLossTest.stopAuditing(script);
    script.cluster.node(1).kill();
    script.await(script.space.write(script.onePerPartition()));
    script.cluster.node(2).kill();
    script.cluster.node(2).moveTo(SimNode.addressOf(3));
    script.cluster.node(3).kill();
    SimNode emptied = new SimNode(4, script.cluster, script.world);
    emptied.isSpare = true;
    emptied.isAudited = false;
    emptied.moveTo(SimNode.addressOf(2));
    emptied.noteId(2);
    List<String> reasons = new ArrayList<>();
    emptied.whenItGivesUp = reasons::add;

    List<SimNode> nodes = List.of(script.cluster.node(1), script.cluster.node(2), emptied);
    for (int number : List.of(first, second, third)) {
      nodes.get(number - 1).start();
      script.runFor(15 * SECONDS);
    }

    assertThat(emptied.status()).isEmpty();
    assertThat(reasons).allMatch(it -> it.contains("another machine has run as node 2"));
    assertThat(script.readAll(Note.class)).hasSize(6);
  }
}
