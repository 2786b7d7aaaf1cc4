#!/bin/bash
# usage: write.sh BINARY DIRECTORY
# Has a release's own binary bring coflows into every state, and keeps what it stored and what it showed of that.
# It does so twice: the coordinator's snapshot has the coflows named early-*, and its log has the others.
# stored_test.go opens the results. Those of releases before 4a697af4 came from earlier forms of this script.
set -eu
sf=$(realpath "$1")
mkdir "$2"
out=$(realpath "$2")
cd "$(mktemp -d)"
trap '(($? == 0)) || tail ./*.log; kill -KILL $(jobs -p) 2>/dev/null; rm -rf "$PWD"' EXIT
export SHUFFLEFAIR_CONFIG=c/hosts/h0/shufflefair.toml SHUFFLEFAIR_TOKEN_FILE=c/tenants/ads.token
admin() { "$sf" "$@" --token-file c/admin.token; }
await() { for _ in $(seq 300); do "$@" >/dev/null 2>&1 && return; sleep 0.1; done; echo "never: $*" >&2; exit 1; }
is() { admin list --state "$2" | grep -q " $1 "; }
register() { "$sf" register "$@" >"$1.ticket"; }
post() { curl -sSf -H "Authorization: Bearer $(cat "$1")" -H 'Content-Type: application/json' --cacert c/ca.pem "$2" -d "$3"; }
agent() { post c/tenants/ads.token "$(cat "c/hosts/$1/agent.sock.tunnel-api")/v1/$2" "$3"; } # HOST CALL BODY
api() { post "$1" "https://127.255.255.1:17400/shufflefair.v1.$2" "$3"; }                     # TOKEN CALL BODY
field() { python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
copy() { # COFLOW [FLAG]
	"$sf" recv /dev/null -q --ticket-file "$1.ticket" --agent c/hosts/h1/agent.sock "${@:2}" &
	head -c 100000 /dev/zero | "$sf" send -q --trust-input --to h1 --ticket-file "$1.ticket" --agent c/hosts/h0/agent.sock "${@:2}"
	wait $!
}
tunnel() { # COFLOW ENDING [FLAG]: the server reads all and closes, resets, or holds the connection
	port=$((${port:-18000} + 1))
	[ -e "$1.ticket" ] && which=--ticket-file=$1.ticket || which=--name=$1
	"$sf" forward h1:17999 "$which" --listen $port "${@:3}" &
	forward=$!
	python3 peer.py "$2" $port >"$1.done" &
	await test -s "$1.done"
}
cat >peer.py <<'END'
import socket, sys, time
listener = socket.create_server(("127.255.255.3", 17999))
while (client := socket.socket()).connect_ex(("127.255.255.2", int(sys.argv[2]))):
    time.sleep(0.1)
client.sendall(bytes(5000))
server, _ = listener.accept()
listener.close()
server.recv(1000 if sys.argv[1] == "reset" else 5000, socket.MSG_WAITALL)
if sys.argv[1] != "hold":
    server.close()
    time.sleep(0.5)
    client.close()
print("done", flush=True)
time.sleep(600)
END

"$sf" init c --capacity 1Gbps --tenant ads=2,search --tunnel-ports 17999 --coordinator c0=127.255.255.1:17400 \
	--host h0=127.255.255.2:7403,h1=127.255.255.3:7403,h2=127.255.255.4:7403 >/dev/null
tar -czf "$out/init.tar.gz" --numeric-owner -C c .
"$sf" coordinator --config c/coordinators/c0/shufflefair.toml 2>c0.log &
coordinator=$!
agents=()
for host in h0 h1 h2; do
	"$sf" agent --config c/hosts/$host/shufflefair.toml 2>$host.log &
	agents+=($!)
	await test -S c/hosts/$host/agent.sock
done
admin tenant set search --weight 3 --max-active 1
admin host set h2 --capacity 80Mbps
admin apply -f - <<'END'
external = ["192.0.2.0/24:443"]
settings.share_lag = "3s"
tenants."data/etl" = {weight = 3, min = "10Mbps", cap = "40%"}
racks.r1 = {uplink = "2Gbps", hosts = ["h0", "h1"]}
owners.users.spark = "data/etl:background"
END
admin settings --slice 0.2 --retain-for 24h --idle-for 24h --queue-for 1s >/dev/null
for name in admitted expired; do register "stream-$name" --no-wait --token-file c/tenants/search.token; done
await is stream-expired failed
admin settings --queue-for 24h >/dev/null
sleep 3

streams() { # PREFIX
	for name in complete half sealed cancelled retried named; do register "$1-$name" --hosts h0,h1; done
	register "$1-open" --hosts h0,h1 --urgency background
	register "$1-failed" --idle-timeout 1s
	register "$1-queued" --no-wait --token-file c/tenants/search.token
	for name in complete open half cancelled retried named; do copy "$1-$name"; done
	copy "$1-retried" --attempt 1
	for name in complete sealed; do "$sf" seal "$1-$name" --flows 1; done
	"$sf" seal "$1-half" --flows 2
	"$sf" seal "$1-named" --flows 1 --attempts 0=1
	"$sf" urgency "$1-half" --set urgent
	"$sf" cancel "$1-cancelled"
	await is "$1-failed" failed
}
tunnels() { # PREFIX
	register "$1-complete" --entrances h0 --job nightly && tunnel "$1-complete" close && "$sf" seal "$1-complete" --tunnels --received && await is "$1-complete" complete
	tunnel "$1-cancelled" hold && "$sf" cancel "$1-cancelled"
	tunnel "$1-open" hold
	tunnel "$1-sealed" hold && kill $forward
	tunnel "$1-failed" reset && kill $forward && await is "$1-failed" failed
	tunnel "$1-accepted" reset --accept-broken && kill $forward && await is "$1-accepted" unverified
	register "$1-held" --entrances h0 && tunnel "$1-held" hold && "$sf" seal "$1-held" --tunnels --received
	register "$1-unanswered" --entrances h0 && "$sf" seal "$1-unanswered" --tunnels

	# The connections of these are read to their ends.
	register "$1-listed" --entrances h0 && tunnel "$1-listed" close
	register "$1-added" --entrances h1 && tunnel "$1-added" close
	agent h0 'register?entrances=any' "{\"name\": \"$1-anywhere\", \"provisional\": true}" | field ticket >"$1-anywhere.ticket"
	tunnel "$1-anywhere" close

	# Of two callers, only the first has given its word.
	id=$(agent h0 register "{\"name\": \"$1-shared\", \"caller\": 1}" | field id)
	register "$1-shared" --entrances h0,h2 && tunnel "$1-shared" close
	agent h0 seal "{\"id\": $id, \"caller\": 1, \"received\": true}" >/dev/null
}
jobs=$(python3 -c 'import json; print(json.dumps({"tenant": "ads", "jobs": [{"job": "j" * 60, "bytes": [1, 2]}] * 1000}))')

streams early-stream
tunnels early-tunnel
while [ "$(stat -c %s c/coordinators/c0/data/snapshots/latest)" -lt 1000 ]; do api c/admin.token AdminService/PutJobs "$jobs" >/dev/null; done

kill -KILL $coordinator
wait $coordinator || true # It holds its disk and ports until it is gone.
"$sf" coordinator --config c/coordinators/c0/shufflefair.toml 2>>c0.log &
coordinator=$!
kill -KILL "${agents[1]}"
sleep 8 # for the log to call it absent
"$sf" agent --config c/hosts/h1/shufflefair.toml 2>>h1.log &
agents[1]=$!
admin settings --queue-for 1s >/dev/null
await is early-stream-queued failed
admin settings --queue-for 24h >/dev/null
await is early-tunnel-sealed failed
agent h1 register '{"name": "stream-from-h1", "provisional": true}' >/dev/null # Its agent asks for a quota.
streams stream
tunnels tunnel
register stream-unreported --hosts h0,h1 && "$sf" seal stream-unreported --flows 1
api c/tenants/ads.token CoflowService/Register '{"name": "any", "generation": 2}' || true # It raises the generation, and says so by an error.
api c/admin.token AdminService/PutJobs '{"tenant": "search", "jobs": [{"job": "index", "bytes": [1000]}]}' >/dev/null
agent h0 hello '{}' | field standing_ticket >standing.ticket && tunnel standing close
sleep 20 # for the counts and the usage to reach the log, and the records their file

python3 - <(admin list --json) <(admin token list --json) <(admin host list --json) >"$out/shown.json" <<'END'
import json, sys
coflows, tokens, status = (json.load(open(path)) for path in sys.argv[1:])
setup = {key: status[key] for key in ("settings", "limits", "tenants")}
for tenant in setup["tenants"]:
    for live in ("received_bytes", "guaranteed_bytes", "at_cap_seconds"):
        del tenant[live]
setup["hosts"] = [{key: host[key] for key in ("id", "name", "address", "capacity_mbps")} for host in status["hosts"]]
print(json.dumps({"list": coflows, "token list": tokens, "host list": setup}))
END
admin usage --from 2027-01-01 --csv >"$out/usage.csv"
admin list --since 2027-01-01 --jsonl >"$out/records.jsonl"
admin export >"$out/policy.toml"
admin backup "$out/backup"
cp c/admin.token c/tenants/ads.token "$out"

kill -KILL $coordinator
copy stream-unreported # Only the agents' files know of this acknowledgement.
kill -KILL "${agents[@]}"
tar -czf "$out/disks.tar.gz" --numeric-owner -C c coordinators/c0/data hosts/h{0,1}/data
