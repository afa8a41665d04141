package blackboard.wire.space;

import blackboard.wire.codec.Since;
import java.util.List;

/**
 * What a space that was restored with all its rules paused knows of those pauses.
 *
 * @param isLifted whether the restore's own pause has ended
 * @param kept the rules that an operator has paused too, as in the backup. Only a resume that names
 *     one lets it go on.
 */
@Since(8)
public record RestoredPauses(boolean isLifted, List<String> kept) {}
