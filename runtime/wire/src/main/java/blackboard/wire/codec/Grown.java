package blackboard.wire.codec;

/**
 * A released record that has gained fields at its end, each marked {@link Since}. They are written
 * only if the released fields say so, so a value without them has its release's bytes. The record
 * must also have a public constructor that takes only the released fields.
 *
 * <p>It is for a record that so many others hold that it cannot be replaced by a new case.
 */
public interface Grown {
  /** Whether the marked fields follow. It may look only at the released ones. */
  boolean hasLaterFields();
}
