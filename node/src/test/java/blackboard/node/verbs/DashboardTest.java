package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import blackboard.client.Space;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DashboardTest extends OnCluster {
  @Test
  void aBrowserShowsRulesParkedTasksAndTuplesAsText(@TempDir Path folder) throws Exception {
    Optional<Path> chromium =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(each -> Path.of(each, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(chromium.isPresent(), "needs chromium on the PATH");
    Space space = deploy(new Workshop());
    space.write(new Workshop.Note(9007199254740993L, "<b>bold</b>"), new Workshop.Divide(1, 0));
    space.await(LONG);

    List<String> command =
        new ArrayList<>(
            List.of(
                chromium.get().toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + folder,
                "--virtual-time-budget=3000",
                "--dump-dom",
                nodes.http(1).orElseThrow()));
    if (System.getProperty("user.name").equals("root")) command.add(1, "--no-sandbox");
    Process browser =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String page = new String(browser.getInputStream().readAllBytes(), UTF_8);

    assertThat(browser.waitFor()).isZero();
    assertThat(page)
        .contains(
            "3 of 3 up",
            ">divide</text>",
            "by zero",
            "<td>9007199254740993</td><td>&lt;b&gt;bold&lt;/b&gt;</td>");
  }
}
