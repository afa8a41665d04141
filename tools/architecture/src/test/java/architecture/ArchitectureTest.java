package architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaModifier.PUBLIC;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the code to docs/internals/architecture.md. */
class ArchitectureTest {
  static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .importPackages("blackboard", "meridian");

  @ParameterizedTest
  @CsvSource({
    "api, ''",
    "wire, api",
    "program, api wire",
    "net, wire",
    "web, wire net",
    "client, api wire program net",
    "cli, net client",
    "topics, cli",
    "core, api wire program",
    "legacy, wire program core",
    "backup, api wire program client core",
    "s3, backup",
    "check, api wire program client",
    "node, api wire program net web client cli core legacy backup",
    "kafka, wire program net client node topics",
    "tools, api wire program net web client cli core node check kafka",
    "sim, api wire program client core legacy backup check"
  })
  void aModuleUsesOnlyThoseBelowIt(String module, String below) {
    mayUse("blackboard." + module + "..", module + " " + below);
  }

  @Test
  void meridianIsAnOrdinaryApplication() {
    mayUse("meridian.rules..", "api");
    mayUse("meridian..", "api wire program net web client cli topics");
  }

  private static void mayUse(String packages, String modules) {
    String allowed = String.join("|", modules.strip().split(" ", -1));
    String own = packages.replace("..", "");
    noClasses()
        .that()
        .resideInAPackage(packages)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "(?!%s\\.|blackboard\\.(%s)\\.)(blackboard|meridian)\\..*".formatted(own, allowed))
        .check(PRODUCT);
  }

  /**
   * The values of the client's API. They share a package with its entry points, for users' sake.
   */
  private static final Pattern CLIENTS_VALUES =
      Pattern.compile(
          "blackboard\\.client\\.(BlackboardException|Completion|Explanation|InDoubt|Internal|Leased|Match"
              + "|Parked|Partial|Saved|SpaceInfo|Step)(\\$.*)?");

  /** Each package counts by itself, a module's root included. Meridian's index counts as one. */
  @Test
  void noPackagesFormACycle() {
    var packages =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            String name = type.getPackageName();
            if (!PRODUCT.contain(type.getName())) return SliceIdentifier.ignore();
            if (CLIENTS_VALUES.matcher(type.getName()).matches())
              return SliceIdentifier.of("the client's values");
            return SliceIdentifier.of(name.startsWith("meridian.index") ? "meridian.index" : name);
          }

          @Override
          public String getDescription() {
            return "the product's packages";
          }
        };
    slices().assignedFrom(packages).should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void theClientsApiShowsNoWireType() {
    String internal = "blackboard.client.Internal";
    var wire = resideInAPackage("blackboard.wire..");
    assertThat(
            PRODUCT.that(resideInAPackage("blackboard.client")).stream()
                .filter(type -> type.getModifiers().contains(PUBLIC))
                .filter(type -> !type.isAnnotatedWith(internal))
                .filter(type ->
                    type.getEnclosingClass()
                        .filter(it ->
                            it.isAnnotatedWith(internal) || !it.getModifiers().contains(PUBLIC))
                        .isEmpty())
                .flatMap(type -> type.getCodeUnits().stream())
                .filter(
                    unit -> unit.getModifiers().contains(PUBLIC) && !unit.isAnnotatedWith(internal))
                .filter(unit -> unit.getAllInvolvedRawTypes().stream().anyMatch(wire)))
        .isEmpty();
  }

  @Test
  void coreIsHandedItsThreadsClocksAndIo() {
    classes()
        .that()
        .resideInAPackage("blackboard.core..")
        .should()
        .onlyDependOnClassesThat()
        .haveNameNotMatching(
            anyOf(
                "java.lang.(Thread|Runtime|Process)(Group|Local|Builder|Handle|\\$.*)?",
                "java.(io|net|time|nio.file|nio.channels)\\..*(?<!Exception|Serializable)",
                "java.util.(Timer|Date|Random|SplittableRandom|UUID)",
                "java.security.SecureRandom",
                "java.util.concurrent.(?!Executor$|Concurrent|atomic).*"))
        .check(PRODUCT);
    noClasses()
        .that()
        .resideInAPackage("blackboard.core..")
        .should()
        .accessTargetWhere(
            named(
                anyOf(
                    "java.lang.System.(?!arraycopy).*",
                    "java.lang.(Strict)?Math.random.*",
                    ".*\\.(parallel|parallelStream|parallelSort|wait)\\(.*")))
        .check(PRODUCT);
  }

  private static String anyOf(String... patterns) {
    return String.join("|", patterns);
  }

  private static DescribedPredicate<JavaAccess<?>> named(String pattern) {
    return DescribedPredicate.describe(
        "the name matches " + pattern, access -> access.getTarget().getFullName().matches(pattern));
  }
}
