package blackboard.core.room;

import blackboard.wire.FormatLevel;
import blackboard.wire.space.SpaceSpec;
import java.util.Optional;

/** A leader's node, with no more room than all the partition's replicas have. */
public record LeadersSurroundings(Surroundings node, LeadersRoom room) implements Surroundings {
  @Override
  public long nanos() {
    return node.nanos();
  }

  @Override
  public long threadNanos() {
    return node.threadNanos();
  }

  @Override
  public long expiryMillis() {
    return node.expiryMillis();
  }

  @Override
  public long epochMillis() {
    return node.epochMillis();
  }

  @Override
  public int slowdown() {
    return node.slowdown();
  }

  @Override
  public int pulse() {
    return node.pulse();
  }

  @Override
  public Optional<Loaded> program() {
    return node.program();
  }

  @Override
  public boolean load(SpaceSpec running) {
    return node.load(running);
  }

  @Override
  public Verdict verdictOnDiscard(int revision, int type) {
    return node.verdictOnDiscard(revision, type);
  }

  @Override
  public Optional<String> full() {
    return room.admit(LeadersRoom.Level.QUOTA, 0);
  }

  @Override
  public boolean liesApart(int partition, int other) {
    return node.liesApart(partition, other);
  }

  @Override
  public FormatLevel level() {
    return node.level();
  }

  @Override
  public Quota quota() {
    return node.quota();
  }

  @Override
  public void returnedLate(int tuples) {
    node.returnedLate(tuples);
  }

  @Override
  public SpaceDelays delays() {
    return node.delays();
  }

  @Override
  public PracticeTurn practiceTurn() {
    return node.practiceTurn();
  }

  @Override
  public long queueBytes() {
    return node.queueBytes();
  }

  @Override
  public OldStateBudget oldStates() {
    return node.oldStates();
  }
}
