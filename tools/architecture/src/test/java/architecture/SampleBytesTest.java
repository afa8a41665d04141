package architecture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.ledger.EntryHeader;
import blackboard.core.log.Entry;
import blackboard.core.mesh.Handshake;
import blackboard.core.mesh.PeerMessage;
import blackboard.core.progress.Balance;
import blackboard.core.raft.Message;
import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.Digests;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Output;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Key;
import blackboard.wire.space.PartitionTable;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Push;
import blackboard.wire.space.Reply;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaModifier;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The forms that no codec describes are written, at level 4, to the byte as 0.4.0 wrote them. */
class SampleBytesTest {
  private static final Group GROUP = new Group(3, 300);
  private static final byte[] BODY = {14, 2, 3};

  /** The parts of the API that are new, each of which {@code LevelCheck} refuses. */
  private static final List<String> REFUSED_AT_LEVEL_4 =
      List.of(
          "InPlace$Ints.add(",
          "Bag.leasedInOrder(",
          "Bag.neverDiscard(",
          "Bag.refuseWrites(",
          "Vectors.minPlusEliminate(",
          "Tiers.inAnyOrder(",
          "Out.inParts(",
          "Part.run(",
          "Vectors.minPlusMargins(",
          "api.ReadOnlyInts",
          "InPlace$Ints.copyInto(",
          "InPlace$Ints.setWhere(",
          "Vectors.minPlusProduct(",
          "Out.mayEmit(",
          "Out.retried(",
          "Bag.index(",
          "Table.index(",
          "Table.expireAfter(",
          "Index.",
          "OpenToWriters.",
          "Partly.",
          "Matches.",
          "Snapshot.find(",
          "Rules.pace(",
          "Bag.retry(",
          "Rules.dataVersion(",
          "Rule.at(",
          "Rule$With4.with(",
          "Rule$With5.",
          "Rule$Body5.",
          "Rule$Guard5.");

  private record Narrow(int a, long b, String c, List<Long> d, Map<String, Double> e) {}

  private record Wide(int a, long b, int[] c, long[] d, Optional<Boolean> e) {}

  private final List<String> lines = new ArrayList<>();

  @Test
  void level4IsWrittenAsItsReleaseWroteIt() throws IOException, ReflectiveOperationException {
    records();
    peerFrames();
    entries();
    parcels();
    hashes();
    programs();
    var changes =
        List.of(
            new Push.Change(new Key(-5, 7), null),
            new Push.Change(new Key(900, 0), List.of(new Reply.Row(2, true, BODY))));
    note("push", new Push(3, 400, 5, List.of(changes, List.of())).encode());
    note("first use", new FirstUse(new Key(1, -2), 3, 400).encode());

    assertThat(lines)
        .containsExactlyElementsOf(
            Files.readAllLines(Path.of("src/test/resources/formats/level4-samples.txt")));
  }

  private void records() {
    var narrow = new Narrow(-1, 300, "é", List.of(1L << 40), Map.of("b", 0.5, "a", -1.0));
    note("record", Codec.of(Narrow.class).encode(narrow));
    var wide = new Wide(-1, 300, new int[] {1, -2}, new long[] {3}, Optional.of(true));
    note("record with an array", Codec.of(Wide.class).encode(wide));
  }

  private void peerFrames() throws ReflectiveOperationException {
    note("handshake", new Handshake.Refusal("no").frame());
    var post = new PeerMessage.Post(GROUP, new Group(3, 1), 4, 5, 6, BODY);
    var entries = List.of(new Entry(7, 1, BODY), new Entry(7, 0, new byte[2048]));
    var append = new Message.Append(7, 200, 6, 199, 2, 9, true, false, entries);
    Object batch = make("blackboard.core.mesh", "PeerFrame");
    call(batch, "add", new PeerMessage.ForReplica(GROUP, append));
    call(batch, "add", post);
    call(batch, "add", new PeerMessage.Relayed(8, post));
    call(batch, "add", new PeerMessage.Hint(GROUP, 2));
    byte[][] parts = (byte[][]) call(batch, "take");
    note("batch, before a large body of " + parts[1].length, parts[0]);
  }

  private void entries() {
    byte[] before = new byte[301];
    byte[] after = before.clone();
    after[0] = after[4] = after[12] = 5;
    after[100] = after[103] = after[300] = -7;
    note("patch", Patch.between(before, after));

    var out = new Output();
    new EntryHeader(300, 299).write(new Store(), out);
    var delta = new Delta(out);
    delta.add(12, new Row(5, 0, 0, BODY));
    delta.replace(12, new Row(900, -1, 2, after), before);
    delta.remove(200, 4, -1, 2);
    note("entry", out.toArray());
  }

  private void parcels() throws ReflectiveOperationException {
    var out = new Output();
    for (Object parcel :
        List.of(
            make("blackboard.core", "Parcel", 40, 7L, 0L, 0L, BODY),
            make("blackboard.core", "Parcel", 1, -300L, 5L, 6L, BODY))) {
      call(make("blackboard.core", "ParcelView", parcel), "write", out);
    }
    note("parcels", out.toArray());
  }

  private void hashes() throws ReflectiveOperationException {
    Object names = make("blackboard.program", "Keying", String.class, 0L, List.of(1), 0);
    lines.add("key: " + call(names, "key", "Zürich"));
    lines.add("chunk: " + Balance.ofChunk(3, 4, 500));
    lines.add("fingerprint: " + Fit.fingerprint(BODY));
    for (var table :
        List.of(new PartitionTable(List.of(1), 97), new PartitionTable(List.of(3, 1), 97))) {
      for (long key : new long[] {1, 77_777, 999_999}) {
        lines.add(
            "partitions of %d: %d %d %d"
                .formatted(
                    key,
                    table.ofHashed(key, table.tiers() - 1),
                    table.ofRanged(key, 1_000_000, PartitionTable.ACROSS_TIERS),
                    table.ofRanged(key << 30, 1L << 50, 0)));
      }
    }
  }

  /**
   * A node of 0.4.0 must load whatever is deployed at level 4, so a change here needs a refusal.
   */
  private void programs() {
    noteDigest(
        "what programs can import",
        ArchitectureTest.PRODUCT.stream()
            .filter(it -> it.getPackageName().equals("blackboard.api"))
            .flatMap(it -> Stream.concat(it.getCodeUnits().stream(), it.getFields().stream()))
            .filter(it -> it.getModifiers().contains(JavaModifier.PUBLIC))
            .map(JavaMember::getFullName)
            .filter(name -> REFUSED_AT_LEVEL_4.stream().noneMatch(name::contains))
            .sorted()
            .toList()
            .toString()
            .getBytes(UTF_8));
  }

  private void noteDigest(String form, byte[] bytes) {
    note(form, Arrays.copyOf(Digests.sha256().digest(bytes), 16));
  }

  private void note(String form, byte[] bytes) {
    lines.add(form + ": " + HexFormat.of().formatHex(bytes));
  }

  /** Makes an object of a class that its package hides, and that lies somewhere below another. */
  private static Object make(String below, String name, Object... arguments)
      throws ReflectiveOperationException {
    Stream<Constructor<?>> constructors =
        ArchitectureTest.PRODUCT.stream()
            .filter(it -> it.getPackageName().startsWith(below) && it.getSimpleName().equals(name))
            .flatMap(it -> Arrays.stream(it.reflect().getDeclaredConstructors()));
    return taking(constructors, arguments).newInstance(arguments);
  }

  private static Object call(Object target, String name, Object... arguments)
      throws ReflectiveOperationException {
    Stream<Method> methods =
        Arrays.stream(target.getClass().getDeclaredMethods())
            .filter(it -> it.getName().equals(name));
    return taking(methods, arguments).invoke(target, arguments);
  }

  private static <T extends Executable> T taking(Stream<T> candidates, Object[] arguments) {
    T found =
        candidates.filter(it -> it.getParameterCount() == arguments.length).findAny().orElseThrow();
    found.setAccessible(true);
    return found;
  }
}
