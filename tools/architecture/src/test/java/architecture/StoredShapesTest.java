package architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * All that a release stored has a reader: a type with the same fields, whose cases begin with the
 * same ones. A fixture holds only some cases; this compares every one.
 */
class StoredShapesTest {
  private static final Collection<String> PRESENT = ShapeList.nested();

  private static final List<String> RELEASES =
      List.of(
          "files1-partitions1-backups1-connections1-peers1.txt",
          "files1-partitions2-backups1-connections1-peers2.txt",
          "files1-partitions3-backups2-connections2-peers3.txt");

  /** 0.3.0 stored these under their readers' names. */
  private static final Set<String> RENAMED_BY_0_3 =
      Set.of("ControlState", "ClusterMap", "partition.Edit");

  /** Of these, only the replies to changes were stored. */
  private static final Map<String, Set<Integer>> STORED_CASES =
      Map.of(
          "wire.space.Reply", Set.of(0, 1, 2, 3, 4), "wire.control.ControlReply", Set.of(0, 1, 3));

  /** These have gained fields at the end, and are read by a codec that lets them be missing. */
  private static final Set<String> GROWN = Set.of("program.Layout");

  /** A type's fields, or else its cases, as a line of the list gives them. */
  private record Shape(boolean isRecord, List<String> parts) {}

  /** The ends of two names: of what was stored, and of what reads it now. */
  @ParameterizedTest
  @CsvSource({
    "LogRecord, LogRecord",
    "raft.Saved, raft.Saved",
    "Members, Members",
    "ControlState, ControlMachine.Head",
    "ControlState.Entry, ControlState.Entry",
    "ClusterMap, StoredMap",
    "Layout, Layout",
    "Meta, Meta",
    "Chunk.Header, Chunk.Header",
    "partition.Edit, verbs.Edit",
    "Failure, Failure",
    "Reservations.Stored, Reservations.Stored",
    "Leases.Term, Leases.Term",
    "Watches.Stored, Watches.Stored",
    "space.Reply, space.Reply",
    "TraceEvent, TraceEvent",
    "Taking.Step, TakeStep",
    "Tokens.Token, Tokens.Token",
    "BackupFile.Part, BackupFile.Part"
  })
  void whatAReleaseStoredHasAReader(String stored, String reader) throws IOException {
    for (String release : RELEASES) {
      var comparison = new Comparison(released(release), parse(PRESENT));
      boolean wasRenamed = release.equals(RELEASES.getLast()) && RENAMED_BY_0_3.contains(stored);
      assertThat(comparison.of(wasRenamed ? reader : stored, reader)).as(release).isEmpty();
    }
  }

  @Test
  void anAddedFieldOrAMovedCaseIsFound() {
    var old = parse(List.of("a.S = a.X | a.Y", "a.X(int n)", "a.Y(List<a.X> all)"));
    var moved = parse(List.of("a.S = a.Y | a.X", "a.X(int n)", "a.Y(List<a.X> all)"));
    var grown = parse(List.of("a.X(int n, int m)", "a.Y(List<a.X> all)"));

    assertThat(new Comparison(old, moved).of("S", "S")).isNotEmpty();
    assertThat(new Comparison(old, grown).of("Y", "Y")).containsExactly("a.X is now a.X");
  }

  private static Map<String, Shape> released(String list) throws IOException {
    return parse(Files.readAllLines(Path.of("src/test/resources/formats", list)));
  }

  private static Map<String, Shape> parse(Collection<String> lines) {
    Map<String, Shape> shapes = new TreeMap<>();
    for (String line : lines) {
      String[] halves = line.split("\\(| = ", 2);
      boolean isRecord = line.endsWith(")");
      Stream<String> parts = Stream.of(halves[1].split(", | \\| |\\)"));
      shapes.put(
          halves[0], new Shape(isRecord, parts.map(part -> part.replaceFirst(" .*", "")).toList()));
    }
    return shapes;
  }

  private record Comparison(Map<String, Shape> old, Map<String, Shape> now, Set<String> seen) {
    Comparison(Map<String, Shape> old, Map<String, Shape> now) {
      this(old, now, new HashSet<>());
    }

    List<String> of(String stored, String reader) {
      List<String> differences = new ArrayList<>();
      compare(find(old, stored), find(now, reader), differences);
      return differences;
    }

    private static String find(Map<String, Shape> shapes, String end) {
      List<String> names = shapes.keySet().stream().filter(it -> it.endsWith("." + end)).toList();
      assertThat(names).as("the types named %s", end).hasSize(1);
      return names.getFirst();
    }

    private void compare(String was, String is, List<String> differences) {
      if (!seen.add(was + " " + is)) return;
      String wrapping = "[\\w.]+(?=[\\[\\]>]*$)";
      String wasInner = was.replaceAll(".*<|[\\[\\]>]", "");
      String isInner = is.replaceAll(".*<|[\\[\\]>]", "");
      Shape before = old.get(wasInner);
      Shape after = now.get(isInner);
      if (before == null || after == null) {
        if (!was.equals(is)) differences.add(was + " is now " + is);
        return;
      }
      int count = before.parts().size();
      if (!was.replaceFirst(wrapping, "").equals(is.replaceFirst(wrapping, ""))
          || before.isRecord() != after.isRecord()
          || ((before.isRecord() && !GROWN.contains(isInner))
              ? after.parts().size() != count
              : after.parts().size() < count)) {
        differences.add(wasInner + " is now " + isInner);
        return;
      }
      for (int i = 0; i < count; i++) {
        if (!STORED_CASES.containsKey(wasInner) || STORED_CASES.get(wasInner).contains(i)) {
          compare(before.parts().get(i), after.parts().get(i), differences);
        }
      }
    }
  }
}
