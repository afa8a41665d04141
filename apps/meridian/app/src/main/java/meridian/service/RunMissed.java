package meridian.service;

/**
 * Another region's service has skipped the run that it was asked at, or has let it go. To fetch its
 * rows instead would cost a thousand times as much as to begin again at a later run.
 */
final class RunMissed extends RuntimeException {
  /** The next run that it holds. */
  final long next;

  RunMissed(long next) {
    super(null, null, false, false);
    this.next = next;
  }
}
