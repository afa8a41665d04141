package blackboard.core.control;

import blackboard.core.machine.Caller;
import blackboard.core.machine.Image;
import blackboard.core.machine.Leadership;
import blackboard.core.machine.Machine;
import blackboard.core.partition.Surroundings;
import blackboard.wire.Group;
import blackboard.wire.space.SpaceSpec;
import java.util.Collections;
import java.util.Iterator;

/** Holds no tuples; it stands in until the real partition can be imported. */
record Partition(Group group, SpaceSpec spec, Surroundings surroundings)
    implements Machine, Image, Machine.Restore {
  record Load(long busyNanos, long backlog, long sizeBytes) {}

  Load load() {
    return new Load(0, 0, 0);
  }

  @Override
  public void apply(byte[] entry) {}

  @Override
  public void lead(Leadership leadership) {}

  @Override
  public void committed() {}

  @Override
  public void follow() {}

  @Override
  public void call(Caller caller, byte[] body) {}

  @Override
  public void receive(Group from, byte[] body) {}

  @Override
  public long step() {
    return Long.MAX_VALUE;
  }

  @Override
  public void read(Caller caller, byte[] body) {}

  @Override
  public Image image() {
    return this;
  }

  @Override
  public Restore restore() {
    return this;
  }

  @Override
  public Iterator<byte[]> pieces() {
    return Collections.emptyIterator();
  }

  @Override
  public long sizeBytes() {
    return 0;
  }

  @Override
  public void add(byte[] piece) {}

  @Override
  public void finish() {}
}
