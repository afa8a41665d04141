package blackboard.core.access;

import blackboard.wire.access.Need;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.Request;
import java.util.Map;
import java.util.Set;

/**
 * What each request needs of its caller. The compiler holds the switches to every case, and {@code
 * NeedsTest} holds the table to them.
 */
public final class Needs {
  /** A need, and the space that it concerns. */
  public sealed interface Demand {
    Need need();
  }

  /** The name is empty for a need that concerns no space. */
  public record ByName(Need need, String space) implements Demand {}

  public record ById(Need need, int space) implements Demand {}

  private static final Map<Need, Set<Class<? extends Request>>> AT_PARTITIONS =
      Map.of(
          Need.MONITOR,
          Set.of(Request.GetStats.class),
          Need.READ,
          Set.of(
              Request.Peek.class,
              Request.Scan.class,
              Request.Count.class,
              Request.Fetch.class,
              Request.Changes.class,
              Request.Pin.class,
              Request.FreshVersion.class,
              Request.LatestVersion.class,
              Request.Await.class,
              Request.Explain.class,
              Request.ListParked.class,
              Request.ListDoubts.class,
              Request.GetFates.class,
              Request.ExportDoubts.class,
              Request.ScanTrace.class,
              Request.Export.class,
              Request.ExportMemos.class,
              Request.ExportDifference.class,
              Request.Subscribe.class,
              Request.Amend.class,
              Request.StartWatch.class,
              Request.PollWatch.class,
              Request.StopWatch.class),
          Need.WRITE,
          Set.of(
              Request.Write.class,
              Request.AskRoom.class,
              Request.Remove.class,
              Request.RemoveUpTo.class,
              Request.Append.class,
              Request.Drain.class,
              Request.Take.class,
              Request.Withdraw.class,
              Request.EndHandover.class,
              Request.Confirm.class,
              Request.ConfirmSome.class,
              Request.Disown.class,
              Request.Resolve.class,
              Request.Rehome.class,
              Request.Complete.class,
              Request.Renew.class,
              Request.Unpark.class,
              Request.Advance.class,
              Request.Remember.class,
              Request.GetKeysAge.class,
              Request.GetOldCallsTime.class),
          Need.ADMIN,
          Set.of(
              Request.Import.class,
              Request.ImportPiece.class,
              Request.ImportMemos.class,
              Request.ImportRemovals.class,
              Request.ExportHeld.class,
              Request.CountOld.class,
              Request.ExpectRows.class,
              Request.KeepHold.class,
              Request.Forgo.class,
              Request.GetDataVersion.class,
              Request.JoinRuns.class));

  /** By the number of the case, with which an encoded request begins. */
  private static final Need[] BY_CASE =
      Codec.casesOf(Request.class).stream().map(Needs::atPartition).toArray(Need[]::new);

  private Needs() {}

  /** No token may send a request that the table lacks. */
  public static Need atPartition(Class<?> request) {
    return AT_PARTITIONS.entrySet().stream()
        .filter(row -> row.getValue().contains(request))
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(Need.NODE);
  }

  /** It reads only the first byte, so that the loop's thread never decodes a write. */
  static Need atPartition(byte[] request) {
    return BY_CASE[new Input(request).below(BY_CASE.length)];
  }

  public static Demand of(ControlRequest request) {
    return switch (request) {
      // The leader gives a jar only to those who may monitor a space that has run it.
      case ControlRequest.GetMap _,
          ControlRequest.GetClock _,
          ControlRequest.GetJar _,
          ControlRequest.GetMoves _,
          ControlRequest.GetLoads _ ->
          anywhere(Need.ANY_TOKEN);
      case ControlRequest.GetHistory it -> new ById(Need.MONITOR, it.space());
      case ControlRequest.Dated it -> of(it.change());
      case ControlRequest.CreateSpace it -> new ByName(Need.ADMIN, it.name());
      case ControlRequest.StartRestore it -> of(it.space());
      case ControlRequest.StartRestoreWith it -> of(it.space());
      case ControlRequest.FinishRestore it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.FinishRenamedRestore it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.UpgradeSpace it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.Replicate it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.PauseRule it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.ResumeAll it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.Revise it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.RetireSpace it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.DropSpace it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.Protect it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.Promote it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.Attend it -> new ById(Need.ADMIN, it.space());
      case ControlRequest.GetReceipt _ -> anywhere(Need.ANY_ADMIN);
      case ControlRequest.Drain _,
          ControlRequest.Remove _,
          ControlRequest.RaiseLevel _,
          ControlRequest.AddToken _,
          ControlRequest.RevokeToken _ ->
          anywhere(Need.CLUSTER_ADMIN);
      case ControlRequest.Join _,
          ControlRequest.Follow _,
          ControlRequest.Suspect _,
          ControlRequest.Settled _,
          ControlRequest.ReportLoad _,
          ControlRequest.GivenUp _,
          ControlRequest.Elsewhere _ ->
          anywhere(Need.NODE);
    };
  }

  public static Demand of(NodeRequest request) {
    return switch (request) {
      // The node gives a jar only to those who may monitor a space that runs it.
      case NodeRequest.GetMap _,
          NodeRequest.GetJar _,
          NodeRequest.GetStatus _,
          NodeRequest.Diagnose _,
          NodeRequest.GetLevels _,
          NodeRequest.GetWallClock _,
          NodeRequest.GetSecurity _,
          NodeRequest.ServiceBeat _,
          NodeRequest.Echo _ ->
          anywhere(Need.ANY_TOKEN);
      case NodeRequest.Reserve it -> new ById(Need.ADMIN, it.space());
      case NodeRequest.TryProgram _ -> anywhere(Need.ANY_ADMIN);
      case NodeRequest.Abandon _, NodeRequest.GetIntact _, NodeRequest.GetServices _ ->
          anywhere(Need.CLUSTER_ADMIN);
      case NodeRequest.Follow _,
          NodeRequest.Introduce _,
          NodeRequest.Forward _,
          NodeRequest.Abstain _,
          NodeRequest.IssueStopToken _,
          NodeRequest.RedeemStopToken _,
          NodeRequest.GetWaiting _,
          NodeRequest.Create _,
          NodeRequest.WantLead _ ->
          anywhere(Need.NODE);
    };
  }

  static Demand anywhere(Need need) {
    return new ByName(need, "");
  }
}
