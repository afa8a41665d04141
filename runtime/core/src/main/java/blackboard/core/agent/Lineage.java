package blackboard.core.agent;

import blackboard.core.host.Host;
import blackboard.core.log.FolderNote;
import blackboard.core.log.GroupLog;
import blackboard.core.log.Storage;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Knows which of a node's unsure replicas are <i>intact</i>: they were sure once, and have lost
 * nothing since unless the whole folder is an old copy. A token or an operator can rule that out.
 * Neither may vouch for a replica that was damaged or emptied, however many restarts ago that was.
 */
public final class Lineage {
  /** A replica that is unsure under one boot id, and was sure under the other. */
  @Since(5)
  record Descent(Group group, long bootId, long sureBootId) {}

  @Since(5)
  record Descents(List<Descent> all) {}

  private static final FolderNote<Descents> NOTE = new FolderNote<>(-4, Codec.of(Descents.class));

  private final Storage storage;
  private final Map<Group, Descent> descents = new TreeMap<>();

  /** Reads a folder that has just been opened. */
  public Lineage(Storage storage) {
    this.storage = storage;
    NOTE.read(storage).ifPresent(saved -> saved.all().forEach(it -> descents.put(it.group(), it)));
    for (Group group : Host.stored(storage)) {
      GroupLog log = storage.group(group);
      log.beforeReboot().ifPresent(before -> descend(log, before));
    }
  }

  private void descend(GroupLog log, GroupLog.Boot before) {
    Descent known = descents.get(log.group());
    if (before.sure()) {
      descents.put(log.group(), new Descent(log.group(), log.bootId(), before.id()));
    } else if (known != null && known.bootId() == before.id()) {
      descents.put(log.group(), new Descent(log.group(), log.bootId(), known.sureBootId()));
    }
  }

  /** Makes a replica unsure and intact. It must be closed. */
  void suspend(Group group) {
    GroupLog log = storage.group(group);
    var before = new GroupLog.Boot(log.bootId(), log.sure());
    log.doubt();
    descend(log, before);
  }

  List<Descent> intact() {
    return descents.values().stream().filter(this::isPresent).toList();
  }

  public List<Group> intactGroups() {
    return intact().stream().map(Descent::group).toList();
  }

  private boolean isPresent(Descent descent) {
    if (!storage.holds(descent.group())) {
      return false;
    }
    GroupLog log = storage.group(descent.group());
    return !log.sure() && log.bootId() == descent.bootId();
  }

  /** Lets it outlast another restart. This needs level 5. */
  void save() {
    List<Descent> intact = intact();
    if (intact.isEmpty()) {
      NOTE.delete(storage);
    } else {
      NOTE.write(storage, new Descents(intact));
    }
  }
}
