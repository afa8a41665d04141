package meridian.index;

import blackboard.api.Program;
import blackboard.client.SpaceInfo;
import blackboard.program.ProgramJar;
import blackboard.wire.Digests;
import java.util.HexFormat;

/** Tells this release's programs from earlier ones, which may differ only in a rule's body. */
public final class BundledRules {
  private static final ClassValue<String> HASHES =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> program) {
          byte[] jar = ProgramJar.of(program.asSubclass(Program.class));
          return HexFormat.of().formatHex(Digests.sha256().digest(jar));
        }
      };

  private BundledRules() {}

  public static boolean runs(SpaceInfo spec, Program program) {
    return HASHES.get(program.getClass()).equals(spec.program());
  }
}
