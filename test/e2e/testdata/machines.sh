# Stand-ins that let one ordinary user follow a guide for many machines. A machine is a directory under $WORLD.

machine() {
	mkdir -p "$WORLD/$1"/{root,usr/local/bin,etc/systemd/system,var/lib}
	echo "$WORLD/$1"
}

# on MACHINE TEXT moves the system's paths in TEXT into the machine.
on() { sed -E "s#(/usr/local/bin|/etc/systemd/system|/var/lib/shufflefair)#$1\1#g" <<<"$2"; }

ssh() (
	export MACHINE=$(machine "$1")
	shift
	cd "$MACHINE/root"
	PATH=$MACHINE/usr/local/bin:$PATH
	unset SHUFFLEFAIR_CONFIG SHUFFLEFAIR_TOKEN_FILE
	if [ -d "$MACHINE/var/lib/shufflefair" ]; then
		export SHUFFLEFAIR_CONFIG=$MACHINE/var/lib/shufflefair/shufflefair.toml
	fi
	bash -c "$(on "$MACHINE" "$*")"
)

scp() {
	local paths=()
	for path; do
		case $path in
		*:/*) paths+=("$(machine "${path%%:*}")${path#*:}") ;;
		*:*) paths+=("$(machine "${path%%:*}")/root/${path#*:}") ;;
		*) paths+=("$path") ;;
		esac
	done
	cp -L "${paths[@]}"
}

systemctl() {
	local command
	command=$(sed -n 's/^ExecStart=//p' "$MACHINE/etc/systemd/system/${*: -1}.service")
	if [ "$1" != enable ]; then
		kill "$(cat "$MACHINE/pid")"
		while grep -qs '^State:.[^Z]' "/proc/$(cat "$MACHINE/pid")/status"; do sleep 0.05; done
	fi
	if [ "$1" != disable ]; then
		# The timeout ends a daemon whose test was killed.
		SHUFFLEFAIR_LOG_LEVEL=debug timeout --foreground 10m $(on "$MACHINE" "$command") >>"$MACHINE/log" 2>&1 &
		echo $! >"$MACHINE/pid"
	fi
}

useradd() { :; }
chown() { :; }

export -f on systemctl useradd chown
set -o errexit -o pipefail

