package blackboard.node.data;

import blackboard.program.Layout;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.wire.Envelope;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.security.SecureRandom;
import java.util.List;

/**
 * A verb takes milliseconds, and the rest of its command goes into running code for the first time:
 * the parser, the protocol, the program's loader and JSON, one after another. This runs the last
 * three on spare cores while the arguments are parsed.
 */
public final class Preload {
  private static final int FEWEST_CORES = 4;

  private static final List<Class<?>> MESSAGES =
      List.of(
          NodeRequest.GetMap.class,
          Envelope.ToNode.class,
          Envelope.Answer.class,
          NodeReply.Whole.class,
          NodeRequest.GetJar.class,
          NodeReply.Jar.class,
          Envelope.ToLeader.class,
          Request.Take.class,
          Request.Scan.class,
          Reply.Page.class);

  private Preload() {}

  /** Does nothing unless the command is a verb of a space. */
  public static void forCommand(Class<?> command) {
    if (!SpaceCommand.class.isAssignableFrom(command)) return;
    start(TupleJson::warmUp);
    if (Runtime.getRuntime().availableProcessors() < FEWEST_CORES) return;
    start(() -> {
      var _ = new SecureRandom().nextLong();
      MESSAGES.forEach(Codec::of);
    });
    start(() ->
        Layout.decode(Programs.load(ProgramJar.of(SmallProgram.class), null).layout().encode()));
  }

  private static void start(Runnable work) {
    Thread.ofPlatform().daemon().start(work);
  }
}
