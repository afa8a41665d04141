package blackboard.wire.space;

import blackboard.wire.codec.Codec;

/**
 * One step of a take, as it is logged under an idempotency key.
 *
 * @param choice a partition to try, {@link #WAIT}, {@link #NONE} or {@link #UNFIT}
 * @param chooser which attempt at the call chose it
 */
public record TakeStep(int choice, long chooser) {
  public static final int WAIT = -1;
  public static final int NONE = -2;
  public static final int UNFIT = -3;

  public static final Codec<TakeStep> CODEC = Codec.of(TakeStep.class);

  /** Whether the step is itself the call's result. */
  public boolean isResult() {
    return choice == NONE || choice == UNFIT;
  }
}
