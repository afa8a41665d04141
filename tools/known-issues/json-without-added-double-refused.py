#!/usr/bin/env python3
# One deploy adds a double, and a field after it. JSON for a NEW row leaves the double out.
# CONTROL=1 gives it.


from harness.one_node import CONTROL, call, deploy, judge, node


def main():
    body = "rules.table(User.class, ids, User::id);"
    node()
    deploy("s", "public record User(long id) {}", body, 2)
    deploy("s", "public record User(long id, double creditRating, Optional<String> mail) {}", body)
    status, reply = call(
        "POST",
        "s/tuples/User",
        [dict(id=1, mail="a@b", **(dict(creditRating=0) if CONTROL else {}))],
    )
    print(status, reply)
    assert status in (200, 400)
    return status == 400


judge(main)
