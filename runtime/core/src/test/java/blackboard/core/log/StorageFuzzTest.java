package blackboard.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.Group;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random work, cut short by a kill, a failed sync, a power cut or damage. After a kill or a power
 * cut, the storage must be exactly as it was at some moment no earlier than the last sync that it
 * acknowledged. After damage it must either be the same, or be unsure and hold a prefix of a log
 * that it once had.
 */
class StorageFuzzTest {
  private static final int SEEDS = Integer.getInteger("storage.seeds", 150);

  @Test
  void nothingAcknowledgedIsLostAndNothingDamagedIsTrusted() {
    runTrials(false);
  }

  @Test
  void theSameHoldsWithCompressedCheckpoints() {
    runTrials(true);
  }

  private static void runTrials(boolean compresses) {
    LongStream.range(0, SEEDS)
        .parallel()
        .forEach(seed -> {
          try {
            new Trial(seed, compresses).run();
          } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("seed " + seed, failure);
          }
        });
  }

  /** An entry and all before it. Each has a term of its own, from which its body is drawn. */
  private record Chain(long index, long term, Chain before) {
    static final Chain EMPTY = new Chain(0, 0, null);

    Chain at(long wanted) {
      return index == wanted ? this : before.at(wanted);
    }
  }

  /** One group, in terms that are quick to compare. */
  private record View(long state, long checkpoint, long lastIndex, long lastTerm) {}

  private static final class Trial {
    private final Rig rig;
    private final boolean compresses;
    private final SplittableRandom random;
    private final MemoryDisk disk;
    private final Map<Long, Chain> chains = new HashMap<>(Map.of(0L, Chain.EMPTY));

    /** Every state since the last one that was acknowledged. */
    private final List<Map<Group, View>> history = new ArrayList<>();

    private final List<Map<String, byte[]>> copies = new ArrayList<>();
    private int acknowledged;
    private long counter;

    Trial(long seed, boolean compresses) {
      this.compresses = compresses;
      rig = new Rig(seed);
      random = rig.random;
      disk = rig.disk;
      note();
    }

    void run() {
      for (int life = 0; life < 12; life++) {
        disk.operationsLeft = random.nextInt(600);
        disk.goodSyncsLeft = random.nextBoolean() ? random.nextInt(100) : Long.MAX_VALUE;
        try {
          while (true) {
            act();
          }
        } catch (MemoryDisk.Killed | UncheckedIOException _) {
          disk.goodSyncsLeft = Long.MAX_VALUE;
          disk.operationsLeft = Long.MAX_VALUE;
          disk.capacityBytes = Long.MAX_VALUE / 2;
        }
        recover();
      }
    }

    private void recover() {
      int fault = random.nextInt(4);
      boolean witnessed = disk.witness.length > 0;
      Map<String, byte[]> copy = disk.copy();
      if (fault == 1) {
        disk.cutPower(random);
      } else if (fault == 2) {
        damage(disk.copy());
      }
      copies.add(copy);
      Storage storage = rig.restart();
      boolean trusted = storage.doubt().isEmpty();
      if (fault != 2) {
        assertThat(trusted).as("%s", storage.doubt()).isEqualTo(fault != 1 && witnessed);
      }
      if (fault != 2 || trusted) {
        assertThat(history.subList(acknowledged, history.size())).contains(views());
      }
      for (GroupLog log : storage.groups()) {
        assertThat(trusted || !log.sure()).isTrue();
        checkContent(log);
      }
      if (fault == 2) {
        rig.settle();
      }
      // What a restart finds may be acknowledged with no further sync.
      history.clear();
      acknowledged = 0;
      note();
    }

    private void damage(Map<String, byte[]> files) {
      List<String> names = List.copyOf(files.keySet());
      String name = names.get(random.nextInt(names.size()));
      byte[] bytes = files.get(name);
      int at = random.nextInt(bytes.length + 1);
      switch (random.nextInt(6)) {
        case 0 -> files.remove(name);
        case 1 -> files.put(name, Arrays.copyOf(bytes, at));
        case 2 -> Arrays.fill(bytes, at, Math.min(bytes.length, at + 40), (byte) 0x7F);
        case 3 -> files.put(name, files.get(names.get(random.nextInt(names.size()))));
        case 4 -> {
          if (random.nextBoolean()) {
            files.clear();
          }
          files.putAll(copies.isEmpty() ? Map.of() : copies.get(random.nextInt(copies.size())));
        }
        default -> {
          if (at < bytes.length) {
            bytes[at] ^= (byte) (1 << random.nextInt(8));
          }
        }
      }
      disk.restore(files);
    }

    private void act() {
      GroupLog log = rig.storage.group(new Group(1, random.nextInt(1 + random.nextInt(4))));
      note();
      int dice = random.nextInt(100);
      if (dice < 35) {
        Chain next = extend(tip(log));
        log.append(new Entry(next.term(), (int) next.term() & 0xFF, body(next.term())));
      } else if (dice < 37) {
        log.truncateAfter(Math.max(log.checkpointIndex(), log.lastIndex() - random.nextInt(5)));
      } else if (dice < 40) {
        log.saveState(ByteBuffer.allocate(8).putLong(++counter).array());
        log.markSure();
      } else if (dice < 41) {
        replaceOrRemove(log);
      } else if (dice < 46) {
        log.release(log.lastIndex());
        log.retainFrom(random.nextBoolean() ? log.firstIndex() : Long.MAX_VALUE);
      } else if (dice < 54) {
        rig.storage.dueForCheckpoint().stream().filter(_ -> dice < 52).forEach(this::checkpoint);
      } else if (dice < 62) {
        int moment = history.size() - 1;
        rig.storage.sync(() -> acknowledged = moment);
      } else if (dice < 63) {
        disk.capacityBytes = random.nextInt(3) == 0 ? disk.usedBytes() + 500 : Long.MAX_VALUE / 2;
        checkContent(log);
      } else if (dice < 68) {
        rig.settle();
      } else {
        rig.step();
      }
      note();
    }

    private void checkpoint(GroupLog log) {
      long index = Math.max(log.checkpointIndex(), log.lastIndex() - random.nextInt(3));
      long term = log.term(index);
      log.writeCheckpoint(
          index, term, body(term), Rig.image(compresses, body(term), lastPiece(term)), _ -> note());
    }

    private void replaceOrRemove(GroupLog log) {
      if (random.nextInt(3) == 0) {
        rig.storage.remove(log.group());
        return;
      }
      Chain other = extend(extend(tip(log).at(Math.max(0, log.lastIndex() - random.nextInt(4)))));
      CheckpointWriter writer =
          log.receiveCheckpoint(other.index(), other.term(), body(other.term()));
      writer.add(body(other.term()), () -> {});
      writer.add(lastPiece(other.term()), () -> {});
      writer.finish(_ -> note());
      if (random.nextInt(4) == 0) {
        writer.abandon();
      }
    }

    private void checkContent(GroupLog log) {
      Chain chain = tip(log);
      assertThat(chain.index()).isEqualTo(log.lastIndex());
      for (; chain.index() >= log.firstIndex(); chain = chain.before()) {
        Entry entry = log.entry(chain.index());
        assertThat(entry.term()).isEqualTo(chain.term());
        assertThat(entry.kind()).isEqualTo((int) chain.term() & 0xFF);
        assertThat(entry.body()).isEqualTo(body(chain.term()));
      }
      assertThat(log.term(chain.index())).isEqualTo(chain.term());
      assertThat(log.firstIndex()).isLessThanOrEqualTo(log.checkpointIndex() + 1);
      if (log.checkpoint().isPresent()) {
        long term = tip(log).at(log.checkpointIndex()).term();
        assertThat(log.checkpoint().get().meta()).isEqualTo(body(term));
        try (CheckpointReader pieces = log.readCheckpoint()) {
          assertThat(pieces).toIterable().containsExactly(body(term), lastPiece(term));
        }
        long piecesBytes = (long) body(term).length + lastPiece(term).length;
        assertThat(log.checkpointBytes()).isBetween(piecesBytes, piecesBytes + 100);
      }
    }

    private Chain tip(GroupLog log) {
      return chains.get(log.term(log.lastIndex()));
    }

    private Chain extend(Chain before) {
      Chain next = new Chain(before.index() + 1, ++counter, before);
      chains.put(next.term(), next);
      return next;
    }

    private void note() {
      history.add(views());
    }

    private Map<Group, View> views() {
      Map<Group, View> views = new TreeMap<>();
      for (GroupLog log : rig.storage.groups()) {
        long state = log.state().length == 0 ? 0 : ByteBuffer.wrap(log.state()).getLong();
        long last = log.lastIndex();
        views.put(log.group(), new View(state, log.checkpointIndex(), last, log.term(last)));
      }
      return views;
    }

    /** The first piece never shrinks, and this one does if it is long enough. */
    private byte[] lastPiece(long term) {
      byte[] bytes = body(-term);
      for (int i = 0; compresses && i < bytes.length; i++) {
        bytes[i] &= 15;
      }
      return bytes;
    }

    private static byte[] body(long term) {
      SplittableRandom random = new SplittableRandom(term);
      byte[] bytes = new byte[random.nextInt(random.nextInt(20) == 0 ? 3000 : 200)];
      random.nextBytes(bytes);
      return bytes;
    }
  }
}
