#!/bin/bash
# usage: write.sh BINARY DIRECTORY
# Has a release's own binary bring coflows into every state, and keeps what it stored and what it showed of that.
# A release before 0.2.0 leaves only a backup. stored_test.go opens the results.
set -eu
sf=$(realpath "$1")
mkdir "$2"
out=$(realpath "$2")
cd "$(mktemp -d)"
trap 'kill -KILL $(jobs -p) 2>/dev/null; rm -rf "$PWD"' EXIT
export SHUFFLEFAIR_CONFIG=c/hosts/h0/shufflefair.toml SHUFFLEFAIR_TOKEN_FILE=c/tenants/ads.token
admin() { "$sf" "$@" --token-file c/admin.token; }
await() { for _ in $(seq 300); do "$@" >/dev/null 2>&1 && return; sleep 0.1; done; echo "never: $*" >&2; exit 1; }
is() { "$sf" list --state "$2" | grep -q " $1 "; }
register() { "$sf" register "$@" >"$1.ticket"; }
copy() { # COFLOW
	"$sf" recv /dev/null -q --ticket-file "$1.ticket" --agent c/hosts/h1/agent.sock &
	head -c 100000 /dev/zero | "$sf" send -q --to h1 --ticket-file "$1.ticket" --agent c/hosts/h0/agent.sock
	wait $!
}
tunnel() { # COFLOW ENDING [FLAG]: the server reads all and closes, resets, or holds the connection
	port=$((${port:-18000} + 1))
	"$sf" forward h1:17999 --name "$1" --listen $port "${@:3}" &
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
admin settings --slice 0.2 --retain-for 24h --idle-for 24h --queue-for 24h >/dev/null
admin tenant set search --weight 3 --max-active 1
admin host set h2 --capacity 80Mbps
sleep 3

for name in complete open half sealed cancelled unreported; do register "stream-$name" --hosts h0,h1; done
register stream-failed --idle-timeout 1s
for name in complete open half cancelled; do copy "stream-$name"; done
for name in complete sealed unreported; do "$sf" seal "stream-$name" --flows 1; done
"$sf" seal stream-half --flows 2
"$sf" cancel stream-cancelled
for name in admitted queued; do register "stream-$name" --no-wait --token-file c/tenants/search.token; done

tunnel tunnel-complete close && kill $forward && await is tunnel-complete complete
tunnel tunnel-cancelled hold && "$sf" cancel tunnel-cancelled
tunnel tunnel-open hold
tunnel tunnel-sealed hold && kill $forward
kill -KILL "${agents[2]}"
register tunnel-unanswered && "$sf" seal tunnel-unanswered --tunnels
if "$sf" forward --help | grep -q accept-broken; then
	"$sf" list --state unverified >/dev/null 2>&1 && accepted=unverified || accepted=complete
	tunnel tunnel-failed reset && kill $forward && await is tunnel-failed failed
	tunnel tunnel-accepted reset --accept-broken && kill $forward && await is tunnel-accepted "$accepted"
fi
await is stream-failed failed
sleep 3 # for a checkpoint of the counts

python3 - <(admin list --json) <(admin token list --json) <(admin host list --json) >"$out/shown.json" <<'END'
import json, sys
coflows, tokens, status = (json.load(open(path)) for path in sys.argv[1:])
setup = {key: status[key] for key in ("settings", "limits", "tenants")}
setup["hosts"] = [{key: host[key] for key in ("id", "name", "address", "capacity_mbps")} for host in status["hosts"]]
print(json.dumps({"list": coflows, "token list": tokens, "host list": setup}))
END
admin usage --from 2027-01-01 --csv >"$out/usage.csv" 2>/dev/null || rm "$out/usage.csv"
admin backup "$out/backup"
cp c/admin.token c/tenants/ads.token "$out"
"$sf" upgrade --help >/dev/null 2>&1 || exit 0

kill -KILL $coordinator
copy stream-unreported # Only the agents' files know of this acknowledgement.
kill -KILL "${agents[@]:0:2}"
tar -czf "$out/disks.tar.gz" --numeric-owner -C c coordinators/c0/data hosts/h{0,1}/data
