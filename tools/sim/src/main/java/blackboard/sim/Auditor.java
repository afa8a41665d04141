package blackboard.sim;

import blackboard.core.ledger.EntryHeader;
import blackboard.core.machine.Allowance;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Image;
import blackboard.core.machine.Leadership;
import blackboard.core.machine.Machine;
import blackboard.core.partition.Partition;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;

/**
 * Stands between each replica's machine and its host. It checks Raft's guarantees as they are used:
 * one leader in a term, one sequence of committed entries, and no commit by a leader that is alone.
 * It also loses, delays and repeats the messages between groups, across changes of leader.
 */
final class Auditor {
  static final String ROOM_ASKED = "client: asked a leader that was behind for room";
  private static final int ASKS_ROOM = Codec.casesOf(Request.class).indexOf(Request.AskRoom.class);

  static final String TREE_POSTS = "posts: phases and reports";
  static final String CHANNEL_POSTS = "posts: on channels";

  private static final int FIRST_WALK_STEP = 16;

  private record Late(long dueNanos, long number, Group from, byte[] body)
      implements Comparable<Late> {
    @Override
    public int compareTo(Late other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }

  private static final class Truth {
    final List<byte[]> entries = new ArrayList<>();
    final TreeMap<Long, Integer> leaders = new TreeMap<>();
    final PriorityQueue<Late> late = new PriorityQueue<>();

    /** The versions that some replica has refused to a read, as no longer kept. */
    final Set<Long> dropped = new HashSet<>();
  }

  /** Notes it if a read is refused because its version is gone. */
  private record Reader(Caller caller, byte[] request, Truth truth) implements Caller {
    @Override
    public void inTurn(int callBytes, IntSupplier answer) {
      caller.inTurn(callBytes, answer);
    }

    @Override
    public void answer(byte[] body) {
      if (ReplicaSnapshots.REPLIES.decode(body) instanceof Reply.Refused refused
          && refused.why() == Reply.Why.DROPPED
          && ReplicaSnapshots.REQUESTS.decode(request) instanceof Request.Fetch fetch) {
        truth.dropped.add(fetch.version());
      }
      caller.answer(body);
    }

    @Override
    public boolean isGone() {
      return caller.isGone();
    }

    @Override
    public boolean isClient() {
      return caller.isClient();
    }

    @Override
    public void later(long delayMillis, Runnable job) {
      caller.later(delayMillis, job);
    }
  }

  private record Proposal(byte[] entry, long nanos) {}

  private final World world;
  private final LevelAudit levels;
  private final UnaryOperator<Machine> tamper;
  private final Map<Group, Truth> groups = new TreeMap<>();
  private long lateCount;

  /** {@code tamper} may wrap each partition's machine, to plant a bug in it. */
  Auditor(World world, LevelAudit levels, UnaryOperator<Machine> tamper) {
    this.levels = levels;
    this.world = world;
    this.tamper = tamper;
  }

  Replica watch(SimNode node, Group group, Machine machine) {
    Machine watched = group.equals(Group.CONTROL) ? machine : tamper.apply(machine);
    Runnable check =
        () -> {
          if (machine instanceof Partition partition) {
            partition.checkOldStates();
            partition.checkIndexes();
          }
        };
    return new Replica(
        node, group, watched, check, groups.computeIfAbsent(group, _ -> new Truth()));
  }

  boolean hasRefusedAsDropped(Group group, long version) {
    return groups.containsKey(group) && groups.get(group).dropped.contains(version);
  }

  /** A machine under watch. Each of its calls is also a point at which its node may crash. */
  final class Replica implements Machine {
    private final SimNode node;
    private final Group group;
    private final Machine machine;
    private final Runnable checkByWalking;
    private final Truth truth;
    private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
    private long stepCount;
    private long nextWalkStep = FIRST_WALK_STEP;
    private int position;
    private boolean leading;
    private boolean restored;
    private boolean restoring;
    private int restoredPosition;

    private Replica(
        SimNode node, Group group, Machine machine, Runnable checkByWalking, Truth truth) {
      this.checkByWalking = checkByWalking;
      this.node = node;
      this.group = group;
      this.machine = machine;
      this.truth = truth;
    }

    /** Whether it began its group's latest term of leading, and has not been told of its end. */
    boolean leads() {
      return leading && truth.leaders.lastEntry().getValue() == node.id();
    }

    Machine machine() {
      return machine;
    }

    /** How many entries of this replica's group are committed. */
    int committedCount() {
      return truth.entries.size();
    }

    boolean isCurrent() {
      return !restoring && position == truth.entries.size();
    }

    /** Whether it did not see a version close, and got it with an image that may be later. */
    boolean hasFromImage(long version) {
      return restoredPosition > 0
          && EntryHeader.read(new Input(truth.entries.get(restoredPosition - 1))).closed()
              == version;
    }

    long stateChecksum() {
      CRC32C checksum = new CRC32C();
      try (Image image = machine.image()) {
        image.pieces().forEachRemaining(checksum::update);
      }
      return checksum.getValue();
    }

    private void require(boolean holds, String otherwise) {
      if (!holds) {
        throw new SimulationFailure(
            group + " on " + node + " at entry " + position + ": " + otherwise);
      }
    }

    private void commit(byte[] entry) {
      if (position == truth.entries.size()) {
        truth.entries.add(entry.clone());
      }
      require(
          position < truth.entries.size() && Arrays.equals(truth.entries.get(position), entry),
          "another replica has committed a different entry there");
      position++;
    }

    @Override
    public void apply(byte[] entry) {
      node.step();
      require(!leading, "a leader was given an entry to apply");
      commit(entry);
      machine.apply(entry);
    }

    @Override
    public void forgetPast() {
      world.coverage().count("log: a long replay dropped old versions");
      machine.forgetPast();
    }

    @Override
    public int plainLength(byte[] entry) {
      return machine.plainLength(entry);
    }

    @Override
    public long weigh(byte[] entry) {
      return machine.weigh(entry);
    }

    @Override
    public void settle() {
      machine.settle();
    }

    @Override
    public void discard() {
      machine.discard();
    }

    @Override
    public void lead(Leadership leadership) {
      node.step();
      Integer rival = truth.leaders.put(leadership.term(), node.id());
      require(rival == null, "two leaders in one term");
      world.note(node + " leads " + group + " in term " + leadership.term() + " from " + position);
      world
          .coverage()
          .count(restored ? "raft: a leader began from an image" : "raft: a leader began");
      leading = true;
      machine.lead(new Watched(leadership));
    }

    @Override
    public void committed() {
      node.step();
      Proposal proposal = proposals.remove();
      require(!node.isAloneSince(proposal.nanos, group), "a leader committed on its own");
      commit(proposal.entry);
      machine.committed();
    }

    @Override
    public void follow() {
      if (!proposals.isEmpty()) {
        world.coverage().count("raft: a leader was deposed with work uncommitted");
      }
      world.note(node + " no longer leads " + group);
      leading = false;
      proposals.clear();
      machine.follow();
    }

    @Override
    public void call(Caller caller, byte[] body) {
      node.step();
      if (machine instanceof Partition && body.length > 0 && body[0] == ASKS_ROOM) {
        world.coverage().count(ROOM_ASKED);
      }
      machine.call(caller, body);
    }

    @Override
    public void receive(Group from, byte[] body) {
      node.step();
      if (world.weather().makesMischief()) {
        int copies = world.dice().nextInt(3);
        world
            .coverage()
            .count("channels: message " + List.of("lost", "late", "repeated").get(copies));
        for (int i = 0; i < copies; i++) {
          long due = world.timeline().nanos() + world.weather().longDelayNanos();
          truth.late.add(new Late(due, lateCount++, from, body.clone()));
        }
        if (copies < 2) {
          return;
        }
      }
      machine.receive(from, body);
    }

    @Override
    public long step() {
      while (leading
          && !truth.late.isEmpty()
          && truth.late.element().dueNanos <= world.timeline().nanos()) {
        Late late = truth.late.remove();
        machine.receive(late.from, late.body);
      }
      if (++stepCount == nextWalkStep) {
        // A walk costs as much as the state, which mostly grows with the steps.
        nextWalkStep += FIRST_WALK_STEP + stepCount / 4;
        world.coverage().count("memory: the count of old states was compared with a walk");
        checkByWalking.run();
      }
      return machine.step();
    }

    @Override
    public List<Group> children() {
      return machine.children();
    }

    @Override
    public boolean awaitsImage() {
      boolean awaits = machine.awaitsImage();
      world.coverage().add("memory: a machine waited for an image", awaits ? 1 : 0);
      return awaits;
    }

    @Override
    public void read(Caller caller, byte[] body) {
      machine.read(group.equals(Group.CONTROL) ? caller : new Reader(caller, body, truth), body);
    }

    /** The first piece of each image says how many entries it stands for. */
    @Override
    public Image image() {
      node.step();
      world.coverage().count("log: image frozen");
      Image image = machine.image();
      byte[] first = ByteBuffer.allocate(Integer.BYTES).putInt(position).array();
      return new Image() {
        @Override
        public Iterator<byte[]> pieces() {
          List<byte[]> pieces = new ArrayList<>(List.of(first));
          Iterator<byte[]> rest = image.pieces();
          return new Iterator<>() {
            @Override
            public boolean hasNext() {
              return !pieces.isEmpty() || rest.hasNext();
            }

            @Override
            public byte[] next() {
              return pieces.isEmpty() ? rest.next() : pieces.removeFirst();
            }
          };
        }

        @Override
        public long sizeBytes() {
          return first.length + image.sizeBytes();
        }

        @Override
        public boolean mayBeCompressed() {
          if (image.mayBeCompressed()) {
            levels.compressed("an image");
          }
          return image.mayBeCompressed();
        }

        @Override
        public void close() {
          image.close();
        }
      };
    }

    @Override
    public Restore restore() {
      require(!leading, "a leader was told to restore");
      Restore restore = machine.restore();
      restoring = true;
      return new Restore() {
        private int imagePosition = -1;

        @Override
        public void add(byte[] piece) {
          node.step();
          if (imagePosition < 0) {
            imagePosition = ByteBuffer.wrap(piece).getInt();
          } else {
            restore.add(piece);
          }
        }

        @Override
        public long heapBytes() {
          return restore.heapBytes();
        }

        @Override
        public void finish() {
          require(imagePosition >= position, "an image took it back to entry " + imagePosition);
          world
              .coverage()
              .count(
                  position == 0
                      ? "log: started from an image"
                      : "log: a follower was overtaken by an image");
          position = imagePosition;
          restoredPosition = imagePosition;
          restored = true;
          restoring = false;
          restore.finish();
        }
      };
    }

    private final class Watched implements Leadership {
      private final Leadership leadership;

      Watched(Leadership leadership) {
        this.leadership = leadership;
      }

      @Override
      public long term() {
        return leadership.term();
      }

      @Override
      public Allowance followersAllow() {
        return leadership.followersAllow();
      }

      @Override
      public long majorityQuotaBytes() {
        return leadership.majorityQuotaBytes();
      }

      @Override
      public Optional<String> followerFull() {
        return leadership.followerFull();
      }

      @Override
      public void propose(byte[] entry) {
        note(entry);
        leadership.propose(entry);
      }

      @Override
      public void proposeQuietly(byte[] entry) {
        note(entry);
        leadership.proposeQuietly(entry);
      }

      private void note(byte[] entry) {
        node.step();
        require(leading, "a follower proposed an entry");
        levels.proposed(group, entry);
        proposals.add(new Proposal(entry, world.timeline().nanos()));
      }

      @Override
      public void sendAfterCommit(Group to, byte[] body, int lingerMillis) {
        world.coverage().count(lingerMillis == DIRECT ? TREE_POSTS : CHANNEL_POSTS);
        world.coverage().add("posts: may linger", lingerMillis > 0 ? 1 : 0);
        leadership.sendAfterCommit(to, body, lingerMillis);
      }

      @Override
      public void redirectCalls() {
        leadership.redirectCalls();
      }

      @Override
      public void sendNow(Group to, byte[] body) {
        world.coverage().count(TREE_POSTS);
        leadership.sendNow(to, body);
      }

      @Override
      public void answerAfterCommit(Caller caller, byte[] body) {
        leadership.answerAfterCommit(caller, body);
      }

      @Override
      public void answerConfirmed(Caller caller, byte[] body) {
        leadership.answerConfirmed(caller, body);
      }

      @Override
      public void whenConfirmed(Runnable job) {
        leadership.whenConfirmed(job);
      }
    }
  }
}
