package blackboard.sim;

import blackboard.core.channel.Outgoing;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Machine;
import blackboard.core.partition.Partition;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Shows a test the requests that reach partitions, and lets it answer some in their place. */
record Interception(Function<Request, Optional<Reply>> answer)
    implements BiFunction<World, Machine, Machine> {
  @Override
  public Machine apply(World world, Machine machine) {
    if (!(machine instanceof Partition)) return machine;
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "call",
        call -> {
          var caller = (Caller) call[0];
          var body = (byte[]) call[1];
          answer
              .apply(Codec.of(Request.class).decode(body))
              .ifPresentOrElse(
                  reply -> caller.answer(Outgoing.REPLIES.encode(reply)),
                  () -> machine.call(caller, body));
        });
  }
}
