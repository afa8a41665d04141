package architecture;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.FormatChange;
import blackboard.wire.FormatLevel;
import com.tngtech.archunit.core.domain.JavaAccess;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A build writes two levels, and tells them apart only by the names of their differences. */
class LevelGatesTest {
  /** These start a cluster at a level, or store, report or raise it. They gate no feature. */
  private static final Set<String> UPGRADE_MACHINERY =
      Set.of(
          "Archive",
          "BackupFile",
          "Clients",
          "Context",
          "Embedded",
          "EntryHeader",
          "Finalizer",
          "HeldSpace",
          "NodeCommand",
          "OperatorChanges",
          "Restore",
          "RollCommand",
          "StatusReport",
          "Survey");

  @Test
  void theFloorIsTheLevelBeforeTheNewest() {
    assertThat(FormatLevel.NEWEST.number() - FormatLevel.FLOOR.number()).isBetween(0, 1);
  }

  @Test
  void everyGateIsAboveTheFloor() {
    assertThat(FormatChange.values())
        .as("Delete a change that the floor has, and the code for the time before it")
        .noneMatch(FormatLevel.FLOOR::has)
        .allMatch(FormatLevel.NEWEST::has);
  }

  @Test
  void noOtherCodeComparesLevels() {
    Stream<JavaAccess<?>> uses =
        Stream.of(FormatLevel.class, FormatChange.class)
            .flatMap(type -> ArchitectureTest.PRODUCT.get(type).getAccessesToSelf().stream());
    assertThat(uses.filter(LevelGatesTest::isComparison).filter(it -> !mayCompare(it)))
        .as("Add a FormatChange, and ask level.has(...)")
        .isEmpty();
  }

  private static boolean isComparison(JavaAccess<?> use) {
    return use.getTargetOwner().isEquivalentTo(FormatLevel.class)
        ? Set.of("isAtLeast", "equals", "number").contains(use.getName())
        : use.getName().equals("level");
  }

  private static boolean mayCompare(JavaAccess<?> use) {
    String place = use.getOriginOwner().getPackageName();
    String file = use.getSourceCodeLocation().getSourceFileName().replace(".java", "");
    return Stream.of("blackboard.wire", "blackboard.sim").anyMatch(place::startsWith)
        || place.endsWith(".legacy")
        || (place.startsWith("blackboard.") && UPGRADE_MACHINERY.contains(file));
  }
}
