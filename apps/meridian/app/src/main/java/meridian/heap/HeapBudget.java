package meridian.heap;

import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;

/**
 * Divides a service's account. The roads' caches and the timetables are its residents, and each may
 * take what the other leaves. Spares get what requests do not need of the rest. Any thread may use
 * it. See journal/one-account-for-a-service.md.
 */
public final class HeapBudget {
  /** For the program, the collector, and the largest real-time message on its way in. */
  private static final long WORKING_BYTES = 256 << 20;

  public final Account account;
  public final Spares spares;

  private final long heapBytes;
  private final Charge timetables;
  private volatile long lastingTimetableBytes;

  public HeapBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    account = Account.forHeap(heapBytes);
    timetables = account.open(Use.TUPLES);
    spares = new Spares(account.open(Use.VERSIONS), this::spareRoomBytes);
  }

  private long residentsRoomBytes() {
    long most = Math.min(heapBytes / 3 * 2, account.tuplesLimitBytes());
    return Math.clamp(heapBytes - WORKING_BYTES, heapBytes / 2, most);
  }

  private long spareRoomBytes() {
    long left = account.limitBytes() - account.readersLimitBytes() - account.heldBytes(Use.TUPLES);
    return Math.clamp(left, heapBytes / 32, heapBytes / 4);
  }

  /** Records take an eighth more than a mirror counts. */
  private long roadBytes() {
    return (account.heldBytes(Use.TUPLES) - timetables.bytes()) / 8 * 9;
  }

  /** The bound for the roads' caches, which can fetch again what they give up. */
  public long roadsRoomBytes(long wantedBytes) {
    long left = Math.max(wantedBytes, residentsRoomBytes()) - lastingTimetableBytes;
    // In steps, so that the caches are not resized for each report.
    long step = heapBytes / 64;
    return left >= wantedBytes
        ? wantedBytes
        : Math.min(wantedBytes, Math.max(heapBytes / 16, left / step * step));
  }

  /** What timetables and their reports may have whatever the roads hold. */
  public long assuredTimetableBytes() {
    return heapBytes / 10 * 3;
  }

  /** What they may have now. */
  public long timetablesRoomBytes() {
    return Math.max(assuredTimetableBytes(), residentsRoomBytes() - roadBytes());
  }

  /** What they may have for a while, as when the old stands beside the new. */
  public long timetablesPeakBytes() {
    return timetablesRoomBytes() + heapBytes / 8;
  }

  /** A heap on which timetables of this size would have room, with some for reports. */
  public long heapFor(long timetableBytes) {
    return Math.min(timetableBytes * 4, (timetableBytes + roadBytes()) / 2 * 5);
  }

  /** What nobody has charged, and so may be used for a moment. */
  public long freeBytes() {
    return account.limitBytes() - account.heldBytes();
  }

  /** Notes what the timetables and reports take, and what is beside them for a while. */
  public void chargeTimetables(long lastingBytes, long passingBytes) {
    lastingTimetableBytes = lastingBytes;
    timetables.set(lastingBytes + passingBytes);
    spares.trim();
  }
}
