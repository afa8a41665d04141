package blackboard.client.deploy;

import blackboard.api.InPlace;
import blackboard.api.OpenToWriters;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Internal;
import blackboard.program.ProgramJar;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.FormatLevel;

/** Refuses the programs that the release of the cluster's level could not run rightly. */
@Internal
public final class LevelCheck {
  private LevelCheck() {}

  public static void require(FormatLevel level, Schema program) {
    if (!level.isAtLeast(FormatLevel.V6) && program.writersLimit().isPresent()) {
      throw new Refused(
          Reason.INVALID,
          "the program uses @OpenToWriters, which 0.5.0 would ignore; run 'blackboard cluster finalize' first");
    }
    if (level.isAtLeast(FormatLevel.V5)) return;
    refuseIf(program.paceMillis() > 0, "the program uses pace()");
    refuseIf(!program.indexes().isEmpty(), "the program uses index()");
    refuseIf(program.dataVersion() > 0, "the program uses dataVersion()");
    refuseIf(
        program.types().stream().anyMatch(TupleType::isLeasedInOrder),
        "the program uses leasedInOrder()");
    refuseIf(
        program.types().stream().anyMatch(type -> type.whyNoDiscard().isPresent()),
        "the program uses neverDiscard()");
    refuseIf(
        program.types().stream().anyMatch(type -> type.storedFields().hasExtensions()),
        "the program adds a field to a nested record");
    for (RuleDef rule : program.rules()) {
      refuseIf(rule.leastDeliveries() > 0, "the program uses retry()");
      refuseIf(rule.epochMillis() != null, "the rule \"" + rule.name() + "\" uses at()");
      refuseIf(rule.inputs().size() > 4, "the rule \"" + rule.name() + "\" has five inputs");
    }
  }

  /** The same for the parts of the API that only the program's code shows. */
  public static void requireCalls(FormatLevel level, byte[] jar) {
    if (!level.isAtLeast(FormatLevel.V6) && ProgramJar.mentions(jar, OpenToWriters.Partly.class)) {
      throw new Refused(
          Reason.INVALID,
          "the program uses OpenToWriters.Partly, which 0.5.0 cannot load; run 'blackboard cluster finalize' first");
    }
    if (level.isAtLeast(FormatLevel.V5)) return;
    refuseIf(ProgramJar.calls(jar, InPlace.Ints.class, "add"), "the program uses add() in place");
  }

  private static void refuseIf(boolean isNew, String what) {
    if (isNew) {
      throw new Refused(
          Reason.INVALID,
          what + ", which 0.4.0 cannot run; run 'blackboard cluster finalize' first");
    }
  }
}
