package blackboard.core.raft;

import blackboard.core.log.BootIds;
import blackboard.core.log.Entry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Replicas of one group, whose messages, syncs and timers move only when a script says so. */
final class Stage {
  record Letter(int from, int to, Message message) {}

  private final Map<Integer, Node> nodes = new TreeMap<>();
  private final Members founders;
  private final List<Letter> inTransit = new ArrayList<>();
  private long lastBootId;

  Stage(int voterCount) {
    founders = Members.founding(IntStream.rangeClosed(1, voterCount).boxed().toList());
    founders.voters().forEach(id -> replace(id, founders).sure = true);
    exchange(letter -> true);
  }

  Node node(int id) {
    return nodes.get(id);
  }

  /** Starts a node on an empty disk, knowing who founded the group. */
  Node wipe(int id) {
    return replace(id, founders);
  }

  /** Starts a node on an empty disk, knowing nothing. */
  Node join(int id) {
    return replace(id, Members.NONE);
  }

  /** The same, but the node knows that it has lost a replica. */
  Node empty(int id) {
    Node node = join(id);
    node.bootId = BootIds.markAmnesia(node.bootId);
    return node;
  }

  /** Has a node that was replaced answer in its place again, as if it had only been cut off. */
  void bringBack(Node earlier) {
    nodes.put(earlier.id, earlier);
  }

  /** Delivers messages among these nodes until they fall silent. Others stay in transit. */
  void talk(int... ids) {
    exchange(letter -> isAmong(letter.from(), ids) && isAmong(letter.to(), ids));
  }

  void exchange(Predicate<Letter> passes) {
    for (int round = 0; round < 10_000; round++) {
      nodes.values().forEach(Node::settle);
      List<Letter> due = take(passes);
      if (due.isEmpty()) {
        return;
      }
      due.forEach(this::deliver);
    }
    throw new AssertionError("the replicas never fall silent");
  }

  /** Removes messages from the network, to be lost or delivered later. */
  List<Letter> take(Predicate<Letter> chosen) {
    nodes.values().forEach(Node::settle);
    List<Letter> taken = inTransit.stream().filter(chosen).toList();
    inTransit.removeIf(chosen);
    return taken;
  }

  void deliver(Letter letter) {
    node(letter.to()).raft.receive(letter.from(), letter.message());
  }

  void loseAll() {
    take(letter -> true);
  }

  /** Has the voters give up on their leader, and the first of them stand. */
  void campaign(int... voters) {
    for (int id : voters) {
      node(id).raft.peerLost(node(id).raft.leader());
    }
    node(voters[0]).fireTimers();
    talk(voters);
  }

  /** Lets time pass for these nodes, so that commits are announced and stragglers are asked. */
  void pass(int... ids) {
    for (int i = 0; i < 4; i++) {
      talk(ids);
      for (int id : ids) {
        node(id).fireTimers();
        talk(ids);
      }
    }
  }

  private Node replace(int id, Members base) {
    Node node = new Node(id, base);
    nodes.put(id, node);
    return node;
  }

  private static boolean isAmong(int id, int[] ids) {
    return Arrays.stream(ids).anyMatch(each -> each == id);
  }

  final class Node implements Log, Environment {
    private final int id;
    private final List<Entry> entries = new ArrayList<>();
    private final ArrayDeque<Runnable> syncs = new ArrayDeque<>();
    private final List<Runnable> timers = new ArrayList<>();
    private long bootId = ++lastBootId;
    private byte[] state = {};
    private boolean sure;
    private boolean flushDue;
    Raft raft;
    boolean diskStalled;

    /** Whether it abstains when it is asked to. The asker hears of that with its next timers. */
    boolean isOutgrown;

    Node(int id, Members base) {
      this.id = id;
      start(base);
    }

    /** Restarts on the same disk, which can no longer be told from an old copy. */
    void reboot() {
      bootId = ++lastBootId;
      sure = false;
      start(Members.NONE);
    }

    long write(String text) {
      return raft.propose(text.getBytes(StandardCharsets.UTF_8));
    }

    List<String> committed() {
      return entries.subList(0, (int) raft.commitIndex()).stream()
          .filter(entry -> entry.kind() == Raft.DATA)
          .map(entry -> new String(entry.body(), StandardCharsets.UTF_8))
          .toList();
    }

    void fireTimers() {
      settle();
      List<Runnable> due = List.copyOf(timers);
      timers.clear();
      due.forEach(Runnable::run);
      flushDue = true;
    }

    private void start(Members base) {
      timers.clear();
      syncs.clear();
      raft = new Raft(id, this, base, 1 << 10, this);
      raft.start();
    }

    private void settle() {
      while (flushDue || (!diskStalled && !syncs.isEmpty())) {
        while (!diskStalled && !syncs.isEmpty()) {
          syncs.remove().run();
        }
        flushDue = false;
        raft.flush();
      }
    }

    @Override
    public long bootId() {
      return bootId;
    }

    @Override
    public boolean sure() {
      return sure;
    }

    @Override
    public void markSure() {
      sure = true;
    }

    @Override
    public void doubt() {
      bootId = ++lastBootId;
      sure = false;
    }

    @Override
    public boolean isAnotherFolders(long namedBootId) {
      return sure && Seat.isSupplanted(bootId, namedBootId);
    }

    @Override
    public void beginAmnesia() {
      doubt();
      bootId = BootIds.markAmnesia(bootId);
    }

    @Override
    public void endAmnesia() {
      doubt();
    }

    @Override
    public void reinstate(long sureBootId) {
      bootId = sureBootId;
      sure = true;
    }

    @Override
    public byte[] state() {
      return state;
    }

    @Override
    public void saveState(byte[] saved) {
      state = saved;
    }

    @Override
    public long checkpointIndex() {
      return 0;
    }

    @Override
    public long firstIndex() {
      return 1;
    }

    @Override
    public long lastIndex() {
      return entries.size();
    }

    @Override
    public long term(long index) {
      return index == 0 ? 0 : entry(index).term();
    }

    @Override
    public int kind(long index) {
      return entry(index).kind();
    }

    @Override
    public Entry entry(long index) {
      return entries.get((int) index - 1);
    }

    @Override
    public void append(Entry entry) {
      entries.add(entry);
    }

    @Override
    public void truncateAfter(long index) {
      entries.subList((int) index, entries.size()).clear();
    }

    @Override
    public void sync(Runnable then) {
      syncs.add(then);
    }

    @Override
    public void send(int node, Message message) {
      inTransit.add(new Letter(id, node, message));
    }

    @Override
    public boolean reachable(int node) {
      return true;
    }

    @Override
    public boolean isAtHand(long index) {
      return true;
    }

    @Override
    public boolean hasRoom(int node) {
      return true;
    }

    @Override
    public void schedule(long delayMillis, Runnable job) {
      timers.add(job);
    }

    @Override
    public int random(int bound) {
      return 0;
    }

    @Override
    public void flushSoon() {
      flushDue = true;
    }

    @Override
    public void deposed() {}

    @Override
    public void askToAbstain(int node, Consumer<Boolean> agreed) {
      Node asked = node(node);
      boolean answer =
          asked.isOutgrown && asked.raft.abstain(id, raft.term(), raft.members().reachedEpoch());
      timers.add(() -> agreed.accept(answer));
    }

    @Override
    public void startImage(int node) {
      throw new AssertionError("no log here is ever trimmed");
    }

    @Override
    public void stopImage(int node) {}
  }
}
