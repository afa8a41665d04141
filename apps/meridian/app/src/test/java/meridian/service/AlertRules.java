package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The shipped alerts. Their own tests invent their series, and so cannot notice a renamed one. */
final class AlertRules {
  private AlertRules() {}

  /** Requires a scrape to have each metric that a file's alerts use, with the labels they name. */
  static void requireFedBy(String file, String scrape) throws IOException {
    Path folder = Path.of(System.getProperty("blackboard.home"), "examples/prometheus");
    List<String> alerts =
        all("(?s)- alert: (.*?summary: [^\n]*)", Files.readString(folder.resolve(file)));
    List<String> seenToFire =
        all("- alertname: (\\w+)", Files.readString(folder.resolve("alerts-test.yml")));
    assertThat(alerts).isNotEmpty();
    for (String alert : alerts) {
      assertThat(seenToFire).contains(alert.lines().findFirst().orElseThrow());
      List<String> labels = labelsIn(alert);
      for (String metric : all("((?:blackboard|meridian)_\\w+)", alert)) {
        assertThat(all("(?m)^(" + metric + "[{ ].*)", scrape))
            .as("%s with %s", metric, labels)
            .anyMatch(series -> labels.stream().allMatch(series::contains));
      }
      for (String choices : all("route=~\"([^\"]*)\"", alert)) {
        all("([^|]+)", choices)
            .forEach(route -> assertThat(scrape).containsPattern("route=\"" + route + "\""));
      }
    }
  }

  private static List<String> labelsIn(String alert) {
    List<String> labels = new ArrayList<>(all("[{,](\\w+=\"[^\"]*\")", alert));
    all("\\$labels\\.(\\w+)", alert).forEach(name -> labels.add(name + "="));
    for (String names : all(" by \\((.*?)\\)", alert)) {
      all("(\\w+)", names).forEach(name -> labels.add(name + "="));
    }
    // Prometheus adds these itself.
    labels.removeAll(List.of("job=", "instance="));
    return labels;
  }

  private static List<String> all(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(found -> found.group(1)).toList();
  }
}
