package architecture;

import static com.tngtech.archunit.core.domain.JavaModifier.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Internal;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaMember;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The protocol may change in any release, so no user's program may need to name a part of it. */
class ClientApiTest {
  @Test
  void showsNoTypeOfTheProtocol() {
    List<JavaMember> api =
        ArchitectureTest.PRODUCT.getPackage("blackboard.client").getClasses().stream()
            .filter(ClientApiTest::isForUsers)
            .flatMap(type -> type.getMembers().stream())
            .filter(member -> member.getModifiers().contains(PUBLIC))
            .filter(member -> !member.isAnnotatedWith(Internal.class))
            .toList();

    assertThat(api).extracting(JavaMember::getName).contains("await", "stats", "spec", "deploy");
    assertThat(api.stream().filter(ClientApiTest::showsInternals).map(JavaMember::getFullName))
        .isEmpty();
  }

  private static boolean isForUsers(JavaClass type) {
    return type.getModifiers().contains(PUBLIC)
        && !type.isAnnotatedWith(Internal.class)
        && type.getEnclosingClass().map(ClientApiTest::isForUsers).orElse(true);
  }

  private static boolean showsInternals(JavaMember member) {
    return member.getAllInvolvedRawTypes().stream()
        .anyMatch(type ->
            type.getName().matches("blackboard\\.(wire|program|client\\.[a-z]+)\\..*")
                || (type.getPackageName().equals("blackboard.client") && !isForUsers(type)));
  }
}
