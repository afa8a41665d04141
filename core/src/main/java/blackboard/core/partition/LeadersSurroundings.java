package blackboard.core.partition;

import blackboard.core.machine.Leadership;
import java.util.Optional;

/** A follower cannot refuse an entry, so a leader has room only while all its followers do. */
record LeadersSurroundings(Surroundings node, Leadership leadership) implements Surroundings {
  @Override
  public long nanos() {
    return node.nanos();
  }

  @Override
  public Optional<Loaded> program() {
    return node.program();
  }

  @Override
  public Optional<String> full() {
    Optional<String> own = node.full();
    return own.isPresent() ? own : leadership.followerFull();
  }

  @Override
  public long queueBytes() {
    return node.queueBytes();
  }

  @Override
  public Turnover turnover() {
    return node.turnover();
  }
}
