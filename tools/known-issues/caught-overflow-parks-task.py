#!/usr/bin/env python3
# flake8: noqa: E501
# A rule rounds an amount, and rejects it if java.math throws. For 1e999999999 the JDK throws at
# once, so the task must fire. CONTROL=1: the amount is no number.

from harness.sized_nodes import CONTROL, call, judge, ok, start, until

SOURCE = b"""import blackboard.api.*;
import java.math.*;
public class Pay implements Program {
  public record Form(long id, String amount) {}
  public record Verdict(long id, String text) {}
  static String check(String amount) {
    try { return new BigDecimal(amount).setScale(2, RoundingMode.HALF_UP).toPlainString(); }
    catch (ArithmeticException | NumberFormatException e) { return "rejected"; }
  }
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var verdicts = rules.bag(Verdict.class, ids, Verdict::id);
    rules.rule("check", rules.bag(Form.class, ids, Form::id)).fire((form, out) -> out.emit(verdicts, new Verdict(form.id(), check(form.amount()))));
  }
}"""
S = "/v1/spaces/d"


def attempt() -> int:
    start(0, "256m", "--create")
    until(lambda: call("GET", "/ready")[0] == 200)
    ok("PUT", S + "?partitions=1&source=Pay.java", SOURCE)
    ok("POST", S + "/tuples/Form", [{"id": 1, "amount": "many" if CONTROL else "1e999999999"}])
    end = ok("POST", S + "/await")
    verdicts = ok("GET", S + "/tuples/Verdict")["tuples"]
    print(end, verdicts)
    return 1 if end["failed_tasks"] else 0 if verdicts else 2


judge(attempt)
