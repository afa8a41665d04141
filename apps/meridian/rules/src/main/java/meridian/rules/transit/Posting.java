package meridian.rules.transit;

import java.util.Optional;

/**
 * A message whose further entities have been written as {@link Piece}s, so that no task has to hold
 * them all. They still show in one run, since this one tuple causes all their tasks.
 *
 * @param madeAt its header's timestamp, or 0
 * @param firstPiece the row of the first; the others follow
 * @param receipt for a request under an idempotency key; the rules fill in its run
 */
public record Posting(
    Message head, long madeAt, long firstPiece, int pieces, Optional<Receipt> receipt) {}
