package blackboard.node;

import blackboard.net.Authority;
import blackboard.net.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "credentials",
    description = {
      "Makes the credentials that a cluster needs beyond loopback.",
      "Run it again on the same folder to renew the certificates or change the hosts."
    })
@SuppressWarnings("NullAway.Init")
final class CredentialsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The folder to put them in.")
  private Path folder;

  @Option(
      names = "--host",
      split = ",",
      paramLabel = "HOST",
      description =
          "A name, *.domain or IP address under which HTTPS will be reached. Default: those that the folder has.")
  private List<String> hosts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    List<String> gone = new ArrayList<>(hosts.isEmpty() ? List.of() : formerHosts());
    if (Authority.issue(folder, hosts)) {
      System.err.println(
          "The folder had no token, so it has a new one. If nodes already use another, copy that over it.");
    }
    gone.removeAll(Authority.hostsIn(folder));
    if (!gone.isEmpty()) {
      System.err.println("The certificates no longer name these hosts: " + String.join(",", gone));
    }
    System.out.println(folder.toAbsolutePath());
    System.err.printf(
        "Copy this folder, without %s, to each node. 'blackboard access add' makes one for a client.%n"
            + "Name it with --credentials or %s.%n",
        Authority.KEY_FILE, Credentials.VARIABLE);
    return 0;
  }

  /** Naming the hosts replaces a certificate that cannot be read. */
  private List<String> formerHosts() {
    try {
      return Authority.hostsIn(folder);
    } catch (IOException _) {
      return List.of();
    }
  }
}
