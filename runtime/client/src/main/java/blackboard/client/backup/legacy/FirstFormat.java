package blackboard.client.backup.legacy;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.backup.BackupFile;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.Content;
import blackboard.wire.space.Position;
import blackboard.wire.space.Tuple;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads the contents of a backup of format 1. It has no places, so they are computed. */
public final class FirstFormat {
  private FirstFormat() {}

  public static List<Content> contentsOf(BackupFile.Part part, Schema schema) {
    return switch (part) {
      case BackupFile.Tuples(int type, List<byte[]> tuples) ->
          tuples.stream()
              .<Content>map(bytes ->
                  new Content.Stored(
                      type,
                      place(schema, type, bytes),
                      bytes,
                      Optional.empty(),
                      OptionalLong.empty(),
                      Content.Leasing.NONE,
                      0))
              .toList();
      case BackupFile.WaitingWrite(List<Tuple> tuples) ->
          tuples.stream()
              .<Content>map(it ->
                  new Content.WaitingTuple(
                      it.type(), place(schema, it.type(), it.bytes()), it.bytes()))
              .toList();
      case BackupFile.WaitingRemoval(int type, Position position) ->
          List.of(new Content.WaitingRemoval(type, position));
      case BackupFile.Head _,
          BackupFile.Contents _,
          BackupFile.Replicas _,
          BackupFile.Memos _,
          BackupFile.Removals _,
          BackupFile.End _ ->
          List.of();
    };
  }

  private static Position place(Schema schema, int id, byte[] bytes) {
    TupleType type = schema.type(id);
    return Optional.ofNullable(type)
        .flatMap(declared -> declared.placeOf(bytes))
        .orElseThrow(() ->
            new Refused(
                Reason.INVALID,
                "the backup holds a %s that its program does not accept; back the space up again with this release"
                    .formatted(schema.layout().types().get(id).name())));
  }
}
