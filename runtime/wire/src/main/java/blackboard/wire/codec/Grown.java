package blackboard.wire.codec;

/**
 * A released record that has gained fields at its end, each marked {@link Since}. They are written
 * only if the released fields say so, so a value without them has its release's bytes. The record
 * must also have a public constructor that takes only the released fields.
 *
 * <p>Only the fields from before level 7 are written in this way. Any record can gain later ones.
 */
public interface Grown {
  /** Whether the marked fields follow. It may look only at the released ones. */
  boolean hasLaterFields();
}
