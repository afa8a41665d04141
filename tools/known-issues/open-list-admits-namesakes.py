#!/usr/bin/env python3
# flake8: noqa: E501,E731
# @OpenToWriters opens every record with the same simple name.


from harness.secured import CONTROL, deploy, main, need, show

NAME = "Wipe" if CONTROL else "Reset"
TYPES = f"""public sealed interface Own {{ record Reset() implements Own {{}} }}
public sealed interface Global {{ record None() implements Global {{}} record {NAME}() implements Global {{}} }}
public record Order(long id, Own own, Global global) {{}}"""


def trial(c):
    c.up()
    deploy(
        c,
        TYPES,
        "rules.bag(Order.class, ids, Order::id);",
        "@OpenToWriters({P.Order.class, P.Own.Reset.class, P.Global.None.class})",
    )
    token = c.token(c.add("app", "write", "s"))
    write = lambda case: show(
        case,
        c.call(
            c.web(1),
            "POST",
            "/v1/spaces/s/tuples/Order",
            token,
            [{"id": 1, "own": {"@type": "Reset"}, "global": {"@type": case}}],
        ),
    )[0]
    need(write("None") == 200, "a listed case is refused")
    status = write(NAME)
    need(status in (200, 403), "no answer")
    return status == 200


main(trial, nodes=1)
