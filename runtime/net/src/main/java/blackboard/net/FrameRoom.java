package blackboard.net;

/** The memory that all clients' unfinished large frames may hold together. On the loop thread. */
final class FrameRoom {
  /** Ordinary calls are below this, and never wait behind large ones. */
  static final int SMALL_FRAME_BYTES = 64 << 10;

  /** A call is copied several times on its way to the log, so it must be far below the heap. */
  final int mostFrameBytes;

  private long freeBytes;

  FrameRoom(long bytes) {
    freeBytes = bytes;
    mostFrameBytes = (int) Math.min(NioNetwork.MAX_FRAME_BYTES, bytes);
  }

  boolean take(int bytes) {
    if (bytes > freeBytes) return false;
    freeBytes -= bytes;
    return true;
  }

  void giveBack(int bytes) {
    freeBytes += bytes;
  }
}
