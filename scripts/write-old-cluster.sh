#!/usr/bin/env bash
# Zips the data folders of three nodes of an earlier release, which have stopped at different
# entries: node 3 after 100 accounts, and the others after 200. OldReleasesTest opens them.
#   scripts/write-old-cluster.sh UNPACKED_RELEASE ZIP_FILE
set -euo pipefail
release=$1
target=$(realpath "$2")
work=$(mktemp -d)
export BLACKBOARD_CLUSTER=$work/cluster BLACKBOARD_SPACE=bank
trap '"$release/blackboard" cluster down; rm -rf "$work"' EXIT

add_accounts() {
  "$release/blackboard" write Account "$(seq "$1" "$2" | jq -sc 'map({id: ., balance: 1})')"
}

end_node() {
  kill -9 "$(cat "$BLACKBOARD_CLUSTER/node-$1.pid")"
}

"$release/blackboard" cluster up --nodes 3 --memory 400 --port 0
"$release/blackboard" deploy --partitions 3 "$release/examples/Bank.java"
add_accounts 1 100
end_node 3
add_accounts 101 200
end_node 2
end_node 1
cd "$BLACKBOARD_CLUSTER"
rm node-?/{ballast,reserve,lock} -f
python3 -m zipfile -c "$target" node-1 node-2 node-3
