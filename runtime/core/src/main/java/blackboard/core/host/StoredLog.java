package blackboard.core.host;

import blackboard.core.log.Checkpoint;
import blackboard.core.log.Entry;
import blackboard.core.log.GroupLog;
import blackboard.core.log.Storage;
import blackboard.core.raft.Log;
import java.util.Optional;

/** A replica's share of the node's storage, as consensus sees it. */
record StoredLog(Storage storage, GroupLog log) implements Log {
  @Override
  public long bootId() {
    return log.bootId();
  }

  @Override
  public boolean sure() {
    return log.sure();
  }

  @Override
  public void markSure() {
    log.markSure();
  }

  @Override
  public void doubt() {
    log.doubt();
  }

  @Override
  public boolean isAnotherFolders(long namedBootId) {
    return log.isAnotherFolders(namedBootId);
  }

  @Override
  public void beginAmnesia() {
    log.startUnsure(true);
  }

  @Override
  public void endAmnesia() {
    log.acceptLoss();
  }

  @Override
  public void reinstate(long sureBootId) {
    log.reinstate(sureBootId);
  }

  @Override
  public byte[] state() {
    return log.state();
  }

  @Override
  public void saveState(byte[] state) {
    log.saveState(state);
  }

  @Override
  public long checkpointIndex() {
    Optional<Checkpoint> checkpoint = log.checkpoint();
    return checkpoint.isPresent() ? checkpoint.get().index() : 0;
  }

  @Override
  public long firstIndex() {
    return log.firstIndex();
  }

  @Override
  public long lastIndex() {
    return log.lastIndex();
  }

  @Override
  public long term(long index) {
    return log.term(index);
  }

  @Override
  public int kind(long index) {
    return log.kind(index);
  }

  @Override
  public Entry entry(long index) {
    return log.entry(index);
  }

  @Override
  public void append(Entry entry) {
    log.append(entry);
  }

  @Override
  public void truncateAfter(long index) {
    log.truncateAfter(index);
  }

  @Override
  public void sync(Runnable then) {
    storage.sync(then);
  }
}
