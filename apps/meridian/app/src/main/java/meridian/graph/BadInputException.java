package meridian.graph;

/** A user's file, row or flag is wrong. The message says where and why, and is all they see. */
public class BadInputException extends RuntimeException {
  public BadInputException(String message) {
    super(message);
  }

  public BadInputException(String source, long line, String cause) {
    super(source + ", line " + line + ": " + cause);
  }

  public String reason() {
    return String.valueOf(getMessage());
  }
}
