package blackboard.core.channel;

/**
 * Slows a partition's rhythm as it uses more channels. Each channel costs a batch a chunk, a few
 * rows and a message however little it carries, so a partition that talks to hundreds of others
 * gets more done in rare, long batches. One that uses few channels never waits.
 */
public final class ChannelPace {
  private static final int CHANNELS_PER_MILLI = 3;
  private static final int LONGEST_MILLIS = 400;

  private final long freeChannels;
  private int spanMillis;
  private long restEndMillis;

  public ChannelPace(long freeChannels) {
    this.freeChannels = freeChannels;
  }

  /** Notes a batch that sent chunks, and how many channels then await an acknowledgement. */
  public void sent(long startMillis, int busyChannels) {
    spanMillis =
        Math.clamp(
            Math.ceilDiv(busyChannels - freeChannels, CHANNELS_PER_MILLI), 0, LONGEST_MILLIS);
    if (startMillis >= restEndMillis) {
      restEndMillis = startMillis + spanMillis;
    }
  }

  /** How much longer than usual a batch may last. */
  public int spanMillis() {
    return spanMillis;
  }

  /** Until then, chunks that arrive wait for each other. */
  long restEndMillis() {
    return restEndMillis;
  }

  /** How long a chunk or an acknowledgement may wait at each node for others to share its frame. */
  public int lingerMillis() {
    return spanMillis / 2;
  }
}
