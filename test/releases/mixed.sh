#!/bin/bash
# This checkout's binary meets that of release 0.1.0. Each must work, or refuse with an error.
# Run it from the root of a clone that has its history. RELEASE may name another commit, and OLD and NEW may name binaries that are built already.
# test/e2e/earlier_releases_test.go checks the same against stand-ins, and needs no history.
set -u
work=$(mktemp -d)
started=()
trap 'kill "${started[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT
if [ -z "${OLD:-}" ]; then
	mkdir "$work/source" && git archive "${RELEASE:-8d5730e}" | tar -x -C "$work/source" || exit 2
	OLD=$work/old.bin && go build -C "$work/source" -o "$OLD" ./cmd/shufflefair || exit 2
fi
if [ -z "${NEW:-}" ]; then
	NEW=$work/new.bin && go build -o "$NEW" ./cmd/shufflefair || exit 2
fi
failed=0
fail() { echo "FAIL: $*"; failed=1; }

cluster() { # BINARY DIRECTORY
	"$1" dev --hosts 3 --dir "$2" --json >"$2.json" 2>/dev/null &
	started+=($!)
	for _ in $(seq 600); do [ -s "$2.json" ] && break; sleep 0.1; done
	[ -s "$2.json" ] || { echo "$1 started no cluster"; exit 2; }
	export SHUFFLEFAIR_CONFIG=$2/shufflefair.toml
}

# A sender dies with its agent after 30 kB, and the job is run again with another file.
second_writer() { # CLIENT NAME
	local lab=$work/$2
	cluster "$NEW" "$lab"
	export SHUFFLEFAIR_TOKEN_FILE=$lab/tenants/dev.token
	head -c 100000 /dev/zero | tr '\0' B >"$lab.b"
	mkfifo "$lab.a"
	timeout 20 "$NEW" recv "$lab.out" -q --coflow x --agent "$lab/hosts/h1/agent.sock" 2>/dev/null &
	local reader=$!
	"$1" send "$lab.a" -q --coflow x --to h1 --agent "$lab/hosts/h0/agent.sock" 2>/dev/null &
	local first=$!
	exec 3>"$lab.a"
	head -c 30000 /dev/zero | tr '\0' A >&3
	sleep 1
	kill -9 "$(awk '/"name": "h0"/ { getline; print $2 + 0 }' "$lab.json")" $first 2>/dev/null
	wait $first 2>/dev/null
	exec 3>&-
	sleep 0.2
	"$NEW" agent --config "$lab/hosts/h0/shufflefair.toml" 2>/dev/null &
	started+=($!)
	sleep 0.5
	"$1" send "$lab.b" -q --coflow x --seal --to h1 --agent "$lab/hosts/h0/agent.sock" 2>/dev/null
	local sent=$?
	if wait $reader && ! cmp -s "$lab.out" "$lab.b"; then
		fail "$2 client: send exited $sent and recv 0, with $(tr -cd A <"$lab.out" | wc -c) bytes of one file and $(tr -cd B <"$lab.out" | wc -c) of another. $("$NEW" wait x --timeout 5s)"
	else
		echo "ok: $2 client: no file was mixed, and send exited $sent"
	fi
}
second_writer "$NEW" new
for round in 1 2 3; do second_writer "$OLD" old$round; done # it is a race, which the mixing wins more often than not

# An upgrade begins with the new binary on the operator's machine, and the old coordinators.
cluster "$OLD" "$work/earlier"
export SHUFFLEFAIR_TOKEN_FILE=$work/earlier/admin.token
if "$NEW" token create --admin --valid-for 1s >"$work/brief.token" 2>/dev/null; then
	sleep 3
	"$OLD" host list --token-file "$work/brief.token" >/dev/null 2>&1 && fail "token create --admin --valid-for 1s exited 0, and the token never expires"
fi
if "$NEW" settings --mode observe >"$work/said" 2>&1 && ! grep -q observe "$work/said"; then
	fail "settings --mode observe exited 0, and changed nothing"
fi
if "$NEW" host drain 'h*' --wait >/dev/null 2>&1; then
	drained=$("$OLD" host list | grep -c draining)
	[ "$drained" = 3 ] || fail "host drain 'h*' --wait exited 0, and $drained of 3 hosts are draining"
fi
if "$NEW" host remove h1 h2 >"$work/said" 2>&1 && "$OLD" host list | grep -q '^h2 '; then
	fail "host remove h1 h2 exited 0 and said '$(tail -n 1 "$work/said")', and h2 is still a member"
fi
exit $failed
