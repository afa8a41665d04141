package meridian.index.region;

/**
 * Another region's service has skipped the run that it was asked at, or has let it go. To fetch its
 * rows instead would cost a thousand times as much as to begin again at a later run, so a short
 * lookup tries that first.
 */
public final class RunMissed extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The next run that it holds. */
  public final long next;

  public RunMissed(long next) {
    super(null, null, false, false);
    this.next = next;
  }
}
