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
      if (isInProgram(frame)) return of(frame);
    }
    return "the program";
  }

  static String of(StackTraceElement frame) {
    String file = frame.getFileName();
    return (file == null ? frame.getClassName() : file) + ":" + frame.getLineNumber();
  }

  static boolean isInProgram(StackTraceElement frame) {
    String name = frame.getClassName();
    return frame.getModuleName() == null
        && !name.startsWith("blackboard.wire.")
        && !name.startsWith("blackboard.program.")
        && !name.startsWith("blackboard.core.")
        && !name.startsWith("blackboard.api.");
  }
}
