package blackboard.program;

/** Finds the line of a user's program that a call or a failure came from. */
public final class Lines {
  private Lines() {}

  static String here() {
    return of(new Throwable());
  }

  /** {@code File.java:12}: the innermost line of the stack that is not the JDK's or ours. */
  public static String of(Throwable failure) {
    for (StackTraceElement frame : failure.getStackTrace()) {
      String name = frame.getClassName();
      if (frame.getModuleName() == null
          && !name.startsWith("blackboard.wire.")
          && !name.startsWith("blackboard.program.")
          && !name.startsWith("blackboard.core.")
          && !name.startsWith("blackboard.api.")) {
        return (frame.getFileName() == null ? name : frame.getFileName())
            + ":"
            + frame.getLineNumber();
      }
    }
    return "the program";
  }
}
