package meridian.service;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The TCP ports on which a child process listens, as Linux lists them. */
final class ListeningPorts {
  private static final String LISTENING = "0A";

  private ListeningPorts() {}

  static List<Integer> of(Process process) throws IOException {
    Path proc = Path.of("/proc", String.valueOf(process.pid()));
    Set<String> open = new HashSet<>();
    try (var descriptors = Files.newDirectoryStream(proc.resolve("fd"))) {
      for (Path descriptor : descriptors) {
        try {
          open.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // It was closed meanwhile.
        }
      }
    }
    List<String> sockets = new ArrayList<>();
    try (var tables = Files.newDirectoryStream(proc.resolve("net"), "{tcp,tcp6}")) {
      for (Path table : tables) sockets.addAll(Files.readAllLines(table));
    }
    return sockets.stream()
        .map(line -> line.strip().split(" +", -1))
        .filter(cells -> cells[3].equals(LISTENING) && open.contains("socket:[" + cells[9] + "]"))
        .map(cells -> Integer.parseInt(cells[1].substring(cells[1].indexOf(':') + 1), 16))
        .toList();
  }
}
