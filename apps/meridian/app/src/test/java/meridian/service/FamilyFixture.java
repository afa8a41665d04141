package meridian.service;

import blackboard.client.Restore;
import blackboard.node.Embedded;
import blackboard.wire.FormatLevel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The spaces of a car, a truck and a timetable, as 0.7.0 backed them up. The map is a ladder of ten
 * rungs, and three of those that only trucks may use have a closure, a weight and an incident.
 */
final class FamilyFixture {
  static final List<String> SPACES =
      List.of(FeedRig.SPACE, FeedRig.SPACE + "-truck", FeedRig.SPACE + "-transit");

  private static final List<String> MEMBERS = List.of("car", "truck", "transit");

  private FamilyFixture() {}

  /** In a cluster whose upgrade is not finalized. */
  static FeedRig restored(Path folder) throws Exception {
    var rig = new FeedRig(Embedded.start(folder.resolve("node"), FormatLevel.FLOOR.number()));
    for (String member : MEMBERS) {
      restore(rig, member);
    }
    return rig;
  }

  static void restore(FeedRig rig, String member) throws Exception {
    Path zip = Path.of(FamilyFixture.class.getResource("/family-7.zip").toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip)) {
      Restore.from(
          fixture.getPath(member),
          rig.node.client(),
          Optional.of(SPACES.get(MEMBERS.indexOf(member))),
          OptionalInt.empty());
    }
  }
}
