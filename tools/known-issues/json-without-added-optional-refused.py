#!/usr/bin/env python3
# One deploy adds two Optional fields. JSON for a NEW row leaves the empty one out, as most
# serializers do. CONTROL=1 gives it as null.


from harness.one_node import CONTROL, call, deploy, judge, node


def main():
    body = "rules.table(User.class, ids, User::id);"
    node()
    deploy("s", "public record User(long id) {}", body, 2)
    deploy(
        "s", "public record User(long id, Optional<String> phone, Optional<String> mail) {}", body
    )
    status, reply = call(
        "POST", "s/tuples/User", [dict(id=1, mail="a@b", **(dict(phone=None) if CONTROL else {}))]
    )
    print(status, reply)
    assert status in (200, 400)
    return status == 400


judge(main)
