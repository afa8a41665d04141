package blackboard.program.constants;

import blackboard.program.budget.ProgramLoader;
import java.util.Map;

/** A program's loader, through which its {@link Guards} find its constants. */
public final class GuardedLoader extends ProgramLoader {
  public final Constants constants = new Constants();

  public GuardedLoader(Map<String, byte[]> classes, boolean earlyEdition) {
    super(classes, earlyEdition);
  }
}
