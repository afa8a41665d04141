package blackboard.wire.codec;

/** A value is of a type that can be encoded, but is too deep, too long or too precise. */
public final class PastLimitException extends IllegalArgumentException {
  PastLimitException(String message) {
    super(message);
  }
}
