package meridian.rules.transit;

import java.time.Instant;
import java.util.List;

/** Some entities of a large message, which wait for its {@link Posting}. */
public record Piece(long row, Instant savedAt, List<Message.Entity> entities) {}
