import blackboard.api.Program;
import blackboard.api.Rules;

/** A space with runs, whose rows and outputs clients take. */
public class Tickets implements Program {
  record Price(long id, long value) {}

  record Request(long desk, long id) {}

  record Ticket(long desk, long id) {}

  @Override
  public void define(Rules rules) {
    rules.inRuns();
    var ids = rules.hashed(Long.class);
    rules.table(Price.class, ids, Price::id);
    var tickets = rules.bag(Ticket.class, ids, Ticket::desk);
    rules
        .rule("issue", rules.bag(Request.class, ids, Request::id))
        .fire((request, out) -> out.emit(tickets, new Ticket(request.desk(), request.id())));
  }
}
