package meridian.rules.transit;

/**
 * The reply that a request has had, for its repeats.
 *
 * @param request a hash of the request and its idempotency key
 * @param rejected compressed JSON
 */
public record Receipt(long request, long run, int accepted, byte[] rejected) {
  Receipt inRun(long actual) {
    return new Receipt(request, actual, accepted, rejected);
  }
}
