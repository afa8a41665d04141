package blackboard.client.deploy;

import blackboard.api.Bag;
import blackboard.api.InPlace;
import blackboard.api.Out;
import blackboard.api.Part;
import blackboard.api.ReadOnlyInts;
import blackboard.api.Table;
import blackboard.api.Tiers;
import blackboard.api.Vectors;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Internal;
import blackboard.program.Layout;
import blackboard.program.ProgramJar;
import blackboard.wire.FormatChange;
import blackboard.wire.FormatLevel;
import java.util.List;

/** Keeps programs to what the release of the cluster's level can load and guard. */
@Internal
public final class LevelCheck {
  private record NewMethod(Class<?> owner, String name, FormatChange change) {}

  private static final List<NewMethod> NEW_METHODS =
      List.of(
          new NewMethod(Bag.class, "refuseWrites", FormatChange.REFUSED_WRITES),
          new NewMethod(Table.class, "expireAfter", FormatChange.ROW_EXPIRY),
          new NewMethod(Tiers.class, "inAnyOrder", FormatChange.TIERS_AHEAD),
          new NewMethod(Vectors.class, "minPlusEliminate", FormatChange.ELIMINATION_KERNEL),
          new NewMethod(Out.class, "inParts", FormatChange.TASKS_IN_PARTS),
          new NewMethod(Vectors.class, "minPlusProduct", FormatChange.TASKS_IN_PARTS),
          new NewMethod(ReadOnlyInts.class, "of", FormatChange.TASKS_IN_PARTS),
          new NewMethod(Vectors.class, "minPlusMargins", FormatChange.TASKS_IN_PARTS),
          new NewMethod(Part.class, "run", FormatChange.TASKS_IN_PARTS),
          new NewMethod(InPlace.Ints.class, "copyInto", FormatChange.TASKS_IN_PARTS),
          new NewMethod(InPlace.Ints.class, "setWhere", FormatChange.ELIMINATION_KERNEL),
          new NewMethod(Out.class, "mayEmit", FormatChange.ASKING_BEFORE_EMITS),
          new NewMethod(Out.class, "retried", FormatChange.RETRY_MARKS));

  private LevelCheck() {}

  public static void require(FormatLevel level, Layout layout) {
    if (layout.inRuns() && !level.has(FormatChange.PARKED_WRITES)) {
      layout.types().forEach(LevelCheck::refuseGrownInside);
    }
  }

  public static void require(FormatLevel level, byte[] jar) {
    for (NewMethod method : NEW_METHODS) {
      if (!level.has(method.change) && ProgramJar.calls(jar, method.owner, method.name)) {
        throw new Refused(
            Reason.INVALID,
            "the program uses %s(), which the last release lacks; run 'blackboard cluster finalize' first"
                .formatted(method.name));
      }
    }
  }

  /** A jar as it is stored at a level. */
  public static byte[] toStore(FormatLevel level, byte[] jar) {
    byte[] renewed = ProgramJar.renew(jar);
    return level.has(FormatChange.UNASKED_GUARDS) ? renewed : ProgramJar.markedForGuards(renewed);
  }

  private static void refuseGrownInside(Layout.Type type) {
    if (!type.kind().isBag() && type.storedFields().hasExtensions()) {
      throw new Refused(
          Reason.INVALID,
          ("a record inside %s gains fields, which the last release refuses in a space with runs;"
                  + " run 'blackboard cluster finalize' first")
              .formatted(type.name()));
    }
  }
}
