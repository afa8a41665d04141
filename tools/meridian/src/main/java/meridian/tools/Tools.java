package meridian.tools;

import java.util.ArrayList;
import java.util.List;
import meridian.Main;

/** The {@code meridian} command with the tools' commands added. */
public final class Tools {
  private Tools() {}

  public static void main(String[] args) {
    List<Class<?>> commands = new ArrayList<>(Main.COMMANDS);
    commands.addFirst(DemoCommand.class);
    commands.addAll(List.of(GenerateCommand.class, StatsCommand.class, BenchCommand.class));
    commands.addAll(List.of(TopCaptureCommand.class, TopReplayCommand.class));
    Main.run(commands, args);
  }
}
