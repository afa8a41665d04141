package blackboard.program;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A parked task's error, with its stack and causes. They are stored as one text, so whatever
 * carries an error, such as a backup, carries its stack too.
 *
 * @param stack lines that start with {@code at} or {@code caused by}, or count omitted frames
 */
public record StackText(String error, List<String> stack) {
  /** It comes before each line of the stack, since a message may have line breaks of its own. */
  private static final String SEPARATOR = "\0\n";

  private static final int MAX_MESSAGE_CHARS = 1000;
  private static final int MAX_LINE_CHARS = 300;
  private static final int MAX_FRAMES = 12;
  private static final int MAX_CAUSES = 4;

  /**
   * Describes what the calling thread has caught. It leaves out the frames that led to the call.
   */
  public static StackText of(Throwable thrown) {
    var stack = new ArrayList<String>();
    try {
      StackTraceElement[] outer = new Throwable().getStackTrace();
      Throwable next = thrown;
      for (int depth = 0; next != null && depth <= MAX_CAUSES; depth++) {
        if (depth > 0) stack.add("caused by " + headline(next));
        StackTraceElement[] frames = next.getStackTrace();
        stack.addAll(lines(above(frames, outer)));
        next = next.getCause();
      }
    } catch (RuntimeException | Error _) {
      stack.add("... the rest could not be read");
    }
    return new StackText(
        describe(thrown), stack.stream().map(line -> cut(line, MAX_LINE_CHARS)).toList());
  }

  /** The error and the line of user code that it came from. */
  public static String describe(Throwable thrown) {
    try {
      return headline(thrown) + " at " + Lines.of(thrown);
    } catch (RuntimeException | Error _) {
      // A program's own exception class can override these methods with more faulty code.
      return thrown.getClass().getSimpleName() + " (its message could not be read)";
    }
  }

  public static StackText parse(String stored) {
    List<String> parts = List.of(stored.split(SEPARATOR, -1));
    return new StackText(parts.getFirst(), parts.subList(1, parts.size()));
  }

  public String toStored() {
    return stack.isEmpty() ? error : error + SEPARATOR + String.join(SEPARATOR, stack);
  }

  private static String headline(Throwable thrown) {
    String message = thrown.getMessage();
    return thrown.getClass().getSimpleName()
        + (message == null ? "" : ": " + cut(message, MAX_MESSAGE_CHARS));
  }

  private static String cut(String text, int chars) {
    return text.substring(0, Math.min(text.length(), chars)).replace(SEPARATOR, " \n");
  }

  private static List<StackTraceElement> above(
      StackTraceElement[] frames, StackTraceElement[] outer) {
    int end = frames.length;
    for (int i = outer.length - 1; i >= 0 && end > 0; i--, end--) {
      if (!method(frames[end - 1]).equals(method(outer[i]))) break;
    }
    return Arrays.asList(frames).subList(0, end);
  }

  /** The program's frames, after the innermost one, which tells what the program had called. */
  private static List<String> lines(List<StackTraceElement> frames) {
    var lines = new ArrayList<String>();
    int omitted = 0;
    for (StackTraceElement frame : frames) {
      if (!lines.isEmpty() && !Lines.isInProgram(frame)) continue;
      if (lines.size() < MAX_FRAMES) {
        lines.add("at " + method(frame) + "(" + Lines.of(frame) + ")");
      } else {
        omitted++;
      }
    }
    if (omitted > 0) lines.add("... " + omitted + " more");
    return lines;
  }

  private static String method(StackTraceElement frame) {
    return frame.getClassName() + "." + frame.getMethodName();
  }
}
