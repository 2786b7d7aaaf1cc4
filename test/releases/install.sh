#!/bin/bash
# Installs the last commit as a user would, from `make release` and from a git URL, and runs jobs far from any checkout.
set -euo pipefail
url=file://$(git rev-parse --show-toplevel)
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
cd "$work"

git clone --quiet "$url" source
MAVEN_OPTS=-Dmaven.test.skip make -C source release >release.log 2>&1 || { cat release.log; exit 1; }
mv source/dist .
(cd dist && sha256sum --quiet --check SHA256SUMS)
install -D "dist/shufflefair-$(go env GOOS)-$(go env GOARCH)" release/bin/shufflefair
GOBIN=$work/git/bin go install -C source ./cmd/shufflefair
rm -rf source
python3 -m pip install --quiet --target release/python dist/shufflefair-*.whl
python3 -m pip install --quiet --target git/python "git+$url#subdirectory=python"

cat >job.py <<'END'
import socket, sys, threading
import shufflefair

listener = socket.create_server((sys.argv[1], 17999))

def echo():
    with listener.accept()[0] as peer:
        peer.sendall(peer.makefile("rb").read())

threading.Thread(target=echo, daemon=True).start()
with shufflefair.Client().coflow("python") as c, c.connect("h1", 17999) as s:
    s.sendall(b"part" * 100_000)
    s.shutdown(socket.SHUT_WR)
    with s.makefile("rb") as answer:
        assert answer.read() == b"part" * 100_000
    c.confirm_received()
END

run_jobs() (
	cd "$1"
	export PATH=$PWD/bin:$PATH PYTHONPATH=$PWD/python
	shufflefair dev --hosts 2 --dir lab --tunnel-ports 17999 --json >lab.json 2>lab.log &
	trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
	timeout 60 sh -c 'until [ -s lab.json ]; do sleep 0.1; done' || { cat lab.log; exit 1; }
	export SHUFFLEFAIR_CONFIG=lab/shufflefair.toml SHUFFLEFAIR_TOKEN_FILE=lab/tenants/dev.token SHUFFLEFAIR_AGENT=lab/hosts/h0/agent.sock
	shufflefair recv copy.bin -q --coflow hello --agent lab/hosts/h1/agent.sock &
	shufflefair send bin/shufflefair -q --coflow hello --seal --to h1
	wait $!
	cmp copy.bin bin/shufflefair
	shufflefair wait hello
	timeout 60 python3 ../job.py "$(shufflefair host list --json --token-file lab/admin.token | jq -r '.hosts[1].address | split(":")[0]')"
	shufflefair wait python
	echo "ok: installed from $1: $(shufflefair version)"
)
run_jobs release
run_jobs git
