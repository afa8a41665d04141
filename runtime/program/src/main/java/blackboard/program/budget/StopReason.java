package blackboard.program.budget;

import org.jspecify.annotations.Nullable;

/**
 * Why a piece of a program's code must stop.
 *
 * @param memory null if it ran too long
 */
record StopReason(long piece, String reason, long nanos, @Nullable Memory memory) {
  /**
   * The heap as a piece was stopped for it.
   *
   * @param othersBytes the most that other pieces can have held of it
   * @param ranOut whether it was quite full
   */
  record Memory(long liveBytes, long othersBytes, boolean ranOut) {}
}
