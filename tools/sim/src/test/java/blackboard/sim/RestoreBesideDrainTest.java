package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Backup;
import blackboard.client.Restore;
import blackboard.wire.control.ControlRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class RestoreBesideDrainTest {
  @Test
  void aBackupOfFiveReplicasIsRestoredWheneverTheFifthNodeLeaves() {
    for (long leadNanos = 1000; leadNanos < 20 * MILLIS; leadNanos *= 3) {
      Script script = new Script(5, 1, new TreeSum(false));
      var client = script.clients.operator();
      script.await(script.clients.change(new ControlRequest.Replicate(1, script.spec.id(), 5)));
      var file = new ByteArrayOutputStream();
      script.await(Backup.save(client, "test", file));
      script.await(script.clients.change(new ControlRequest.DropSpace(2, script.spec.id())));

      var in = new ByteArrayInputStream(file.toByteArray());
      var restored = Restore.from(client, in, Optional.of("copy"), OptionalInt.empty());
      script.runFor(leadNanos);
      script.operator.drain(script.cluster.node(5));
      script.await(restored);
      assertThat(script.await(client.currentMap()).space("copy")).isPresent();
    }
  }
}
