package meridian.rules;

/**
 * A cell's one timer, for the first of its speeds to end. It may be early, and is then set again.
 */
public record Expiry(long cell, long second) {
  static Expiry earlier(Expiry one, Expiry other) {
    return one.second <= other.second ? one : other;
  }
}
