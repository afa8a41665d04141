import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** The dashboard of a cluster with credentials. */
class SecuredDashboardTest {
  @TempDir Path folder;

  @Test
  void aTokenInTheAddressShowsItsOwnSpaceAndNothingUnderAnothersName() throws Exception {
    Browser.assumeInstalled();
    ok("credentials", "keys");
    try {
      ok("cluster", "up", "--nodes", "1", "--port", "0", "--memory", "600m");
      for (String space : List.of("another", "ours", "theirs")) {
        ok("deploy", "--space", space, "--partitions", "1", Cluster.HOME + "/examples/Bank.java");
      }
      ok("write", "--space", "ours", "Account", "{\"id\":1,\"balance\":987654321}");
      ok("access", "add", "reader", "--role", "read", "--space", "ours", "--out", "reader");
      String token = Files.readString(folder.resolve("reader/token")).strip();
      String url =
          JsonMapper.shared()
              .readTree(ok("cluster", "status", "--json"))
              .at("/nodes/0/http")
              .asString();

      try (var page = new Browser(url.replace("//", "//user:" + token + "@") + "/#space=ours")) {
        page.awaitText("#tuples", "987654321");
        page.click("#spaces a[href$=theirs]");
        page.awaitText("#silent", "reader");
        assertThat(page.run("document.body.textContent").asString())
            .doesNotContain("987654321", "table of 1");

        page.open(url.replace("//", "//user:" + token + "@"));
        page.awaitText("#tuples", "987654321");
      }
    } finally {
      ok("cluster", "down");
    }
  }

  private String ok(String... arguments) {
    var builder = new ProcessBuilder(Cluster.HOME.resolve("blackboard").toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("BLACKBOARD_CLUSTER", folder.resolve("cluster").toString());
    builder.environment().put("BLACKBOARD_CREDENTIALS", folder.resolve("keys").toString());
    return Command.run(builder.directory(folder.toFile())).ok();
  }
}
